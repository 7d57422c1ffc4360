package io.isochron.executor.fragment;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.Format;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.engine.fragment.Page;
import io.isochron.engine.fragment.PageCursor;
import io.isochron.executor.eval.Evaluators;
import io.isochron.executor.eval.Scope;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.rows.Memory;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import java.time.ZoneId;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One program running over one shard on an engine node. */
final class ShardRun implements Scope {
  private static final long MEMORY_BYTES = 256 << 20;

  /** Rows are copied as their buffers grow, and again on their way into a page. */
  private static final int COPIES = 3;

  private final Program program;
  private final ZoneId zone;
  private final BatchCursor batches;
  private final Memory memory;
  private final Hold hold;
  private final Memory.Share kept;
  private final Memory.Share computing;
  private final Runnable check;
  private final Evaluators evaluators = new Evaluators(this);
  private final Function<Batch, Rows> reader;
  private final UnaryOperator<Rows> sieve;

  ShardRun(
      Program program,
      int shard,
      BatchCursor batches,
      Hold hold,
      int programBytes,
      Runnable check) {
    this.hold = hold;
    this.check = check;
    Memory all = new Memory(MEMORY_BYTES, hold);
    memory = all.timesOver(COPIES);
    kept = all.share("a shard's copy of a query");
    computing = all.share("computing long values");
    kept.set(2L * programBytes); // As it came, and decoded.
    this.program = program;
    this.zone = ZoneId.of(program.zone());
    this.batches = batches;
    reader = program.layout().reader(shard);
    sieve = evaluators.sieve(program.conditions(), program.work().columns());
  }

  PageCursor pages() {
    if (!(program.work() instanceof Work.Pass pass)) {
      return atTheEnd();
    }
    Long after = program.changesAfter();
    // Gateways of format 3 would take a repeated row for a new one.
    boolean mayCutKeys = Format.written() >= 4;
    if (after == null) {
      return new KeyOrderPages(batches, reader, sieve, pass.limit(), memory, mayCutKeys);
    }
    int[] oldIds = program.layout().oldIds();
    if (program.eachDelta()) {
      BatchCursor changes = NetChanges.ofEachDelta(batches, after, oldIds);
      return new KeyOrderPages(changes, reader, sieve, pass.limit(), memory, mayCutKeys);
    }
    return new KeyOrderPages(
        NetChanges.withoutPassing(batches, after),
        reader.compose(batch -> NetChanges.of(batch, after, oldIds)),
        sieve,
        pass.limit(),
        memory,
        false);
  }

  /** The work's columns for the rows of a batch that meet the conditions. */
  RowCursor columnsOf(Batch batch) {
    return batch.rows() == 0 ? () -> null : RowCursor.of(reader.apply(batch)).map(sieve);
  }

  private PageCursor atTheEnd() {
    RowCursor read =
        () -> {
          Batch batch = batches.next();
          return batch == null ? null : reader.apply(batch);
        };
    RowCursor results = program.work().over(read.map(sieve), evaluators, memory);
    return new PageCursor() {
      private boolean failed;

      @Override
      public @Nullable Page next() {
        try {
          Rows rows = failed ? null : results.next();
          return rows == null ? null : new Page(Pages.encode(rows, null), null);
        } catch (IsochronException e) {
          failed = true;
          return new Page(Pages.encode(Failure.of(e, null)), null);
        }
      }

      @Override
      public void close() {
        results.close();
        batches.close();
      }
    };
  }

  @Override
  public ZoneId zone() {
    return zone;
  }

  @Override
  public void keep(long bytes) {
    insist(kept, kept.bytes() + bytes);
  }

  /** Several rows get only what can be spared, and are otherwise tried again in halves. */
  @Override
  public void hold(long bytes, boolean severalRows) {
    if (!severalRows || bytes <= computing.bytes()) {
      insist(computing, bytes);
    } else if (!computing.trySet(bytes)) {
      throw hold.refusal(bytes);
    }
  }

  /** If only other scans are in the way, the gateway is told to try again. */
  private void insist(Memory.Share share, long bytes) {
    long all = hold.bytes() - share.bytes() + bytes;
    try {
      share.set(bytes);
    } catch (IsochronException e) {
      throw all > MEMORY_BYTES || hold.isHopeless(all)
          ? e
          : SqlState.UNAVAILABLE.error(e.getMessage(), e);
    }
  }

  @Override
  public void checkCancelled() {
    check.run();
  }

  @Override
  public Vector resolve(Expr external, Rows arguments) {
    throw new IllegalStateException("a program holds the unbound " + external);
  }
}
