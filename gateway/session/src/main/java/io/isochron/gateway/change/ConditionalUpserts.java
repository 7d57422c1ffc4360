package io.isochron.gateway.change;

import io.isochron.coordinator.write.ChangeStream;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeySort;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.core.run.MemoryBudget.Need;
import io.isochron.core.run.Scheduler;
import io.isochron.core.schema.Schema;
import io.isochron.gateway.session.SessionState;
import io.isochron.nodeapi.NewerBy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Sends a statement's changes to a table with {@code newer_by}, in a shared write. Only the commit
 * knows what other streams put before them, and a chunk keeps only a key's last change. So a round
 * sends each key's last change that is not late within it, after the last delete before that. The
 * other changes go apart, for the commit to count. One thread at a time; it blocks.
 */
final class ConditionalUpserts implements AutoCloseable {
  /** It gathers this much, since each round makes up to three chunks for each shard. */
  private static final long ROUND_BYTES = 32 << 20;

  private final ChangeStream stream;
  private final Scheduler scheduler;
  private final Consumer<Batch> sink;
  private final int column;
  private final NewerBy row;
  private final Hold memory;
  private final List<Batch> gathered = new ArrayList<>();
  private long gatheredBytes;

  /** The sink stages changes in chunks that no others share. */
  ConditionalUpserts(
      SessionState session, Schema schema, ChangeStream stream, Consumer<Batch> sink) {
    this.stream = stream;
    this.sink = sink;
    scheduler = session.cluster().scheduler();
    stream.heedNewerBy();
    column = schema.newerBy();
    row = new NewerBy(NewerByOption.order(schema));
    memory = session.memory().hold("upserts that may be late");
  }

  void add(Batch changes) {
    gathered.add(changes);
    gatheredBytes += changes.byteSize();
    if (gatheredBytes >= ROUND_BYTES || !memory.trySet(3 * gatheredBytes, Need.SPARE)) {
      flush();
    }
  }

  /** Sends what has gathered. */
  void flush() {
    if (gathered.isEmpty()) {
      return;
    }
    Round round = scheduler.call(Scheduler.Pool.WRITE, () -> new Round(Batch.concat(gathered)));
    gathered.clear();
    gatheredBytes = 0;
    Stream.of(round.early, round.last).filter(it -> it.rows() > 0).forEach(sink);
    stream.endRound(round.superseded, round.late.cardinality());
    memory.set(0);
  }

  /** Some changes, in the order in which they came. */
  private final class Round {
    private final Vector values;
    private final LongVector ops;
    private final BitSet late = new BitSet();

    private final BitSet isEarly = new BitSet();
    private final BitSet isSuperseded = new BitSet();

    /** Those that follow a delete of their key, and so owe nothing to earlier rounds. */
    private final BitSet isSettled = new BitSet();

    /** The deletes that an upsert among the last changes follows. */
    private final Batch early;

    private final Batch last;
    private final Batch superseded;

    Round(Batch changes) {
      values = changes.column(column);
      ops = changes.longs(ColumnIds.OP);
      BytesVector keys = changes.keys();
      int[] order = KeySort.order(keys);
      for (int from = 0, to = 0; from < order.length; from = to) {
        do {
          to++;
        } while (to < order.length && keys.compare(order[from], keys, order[to]) == 0);
        if (to - from > 1) {
          follow(Arrays.copyOfRange(order, from, to));
        }
      }
      early = changes.filter(isEarly::get);
      last = changes.filter(at -> !late.get(at) && !isEarly.get(at) && !isSuperseded.get(at));
      LongVector judged = new LongVector(isSuperseded.cardinality());
      isSuperseded.stream()
          .forEach(at -> judged.append(isSettled.get(at) ? ColumnIds.DELETE : ColumnIds.UPSERT));
      superseded =
          changes
              .project(ColumnIds.KEY, column)
              .filter(isSuperseded::get)
              .with(ColumnIds.OP, judged);
    }

    private boolean isDelete(int change) {
      return ops.get(change) == ColumnIds.DELETE;
    }

    /** Takes the changes of one key. */
    private void follow(int[] all) {
      row.clear();
      int kept = -1;
      int lastDelete = -1;
      for (int change : all) {
        if (isDelete(change)) {
          row.clear();
          lastDelete = change;
        } else if (!row.offer(values, change)) {
          late.set(change);
          continue;
        }
        isSuperseded.set(change);
        isSettled.set(change, lastDelete >= 0);
        kept = change;
      }
      isSuperseded.clear(kept);
      if (lastDelete >= 0 && lastDelete != kept) {
        isSuperseded.clear(lastDelete);
        isEarly.set(lastDelete);
      }
    }
  }

  @Override
  public void close() {
    memory.close();
  }
}
