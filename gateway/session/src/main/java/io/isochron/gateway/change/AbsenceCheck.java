package io.isochron.gateway.change;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.isochron.coordinator.write.StagedRows;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.ByShard;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeyRange;
import io.isochron.core.batch.KeySort;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.batch.Vector;
import io.isochron.core.error.IsochronException;
import io.isochron.core.run.Futures;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.core.run.MemoryBudget.Need;
import io.isochron.core.run.Scheduler;
import io.isochron.gateway.read.TableAccess;
import io.isochron.gateway.session.Cancellation;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes sure that the keys of a large INSERT have no rows. The answer can only fail the statement,
 * so its rows go ahead, and the keys are looked for in bulk meanwhile. One thread at a time.
 */
final class AbsenceCheck {
  private static final long LEAST_BYTES = 256 << 10;

  /** While the copies are busy it gathers up to this much, so that more keys share each request. */
  private static final long MOST_BYTES = 4 << 20;

  private static final int SHARDS_AT_ONCE = 16;
  private static final int[] NO_COLUMNS = {};

  private final TableAccess table;
  private final CommittedRows committed;
  private final StagedRows staged;
  private final Function<byte[], IsochronException> duplicate;
  private final Scheduler scheduler;
  private final Cancellation cancellation;
  private final Hold memory;
  private BytesVector gathered = new BytesVector(0);
  private CompletableFuture<?> checking = completedFuture(0);

  /** The write must hold the table. */
  AbsenceCheck(
      TableAccess table, StagedRows staged, Function<byte[], IsochronException> duplicate) {
    this.table = table;
    this.staged = staged;
    this.duplicate = duplicate;
    committed = new CommittedRows(table);
    scheduler = table.session().cluster().scheduler();
    cancellation = table.session().cancellation();
    memory = table.session().memory().hold("the keys of a statement");
  }

  /** Takes the first so many keys, none of which it has had. May throw for an earlier one. */
  void add(BytesVector keys, int count) {
    gathered.appendRange(keys, 0, count);
    // As much may be on its way, in two forms.
    if (gathered.byteSize() >= (checking.isDone() ? LEAST_BYTES : MOST_BYTES)
        || !memory.trySet(Math.max(memory.bytes(), 3 * gathered.byteSize()), Need.SPARE)) {
      flush();
    }
  }

  /** Throws for the first of the keys that has a row. */
  void finish() {
    flush();
    cancellation.await(checking);
  }

  void close() {
    memory.close();
  }

  private void flush() {
    var _ = cancellation.await(checking);
    BytesVector keys = gathered;
    gathered = new BytesVector(0);
    checking = scheduler.spawn(Futures.asSupplier(() -> check(keys)));
  }

  private void check(BytesVector keys) {
    ByShard byShard =
        scheduler.call(Scheduler.Pool.WRITE, () -> ByShard.of(keys, table.table().sharding()));
    AtomicInteger first = new AtomicInteger(keys.size());
    Futures.inParallel(
        scheduler,
        IntStream.range(0, table.table().shardCount())
            .filter(shard -> byShard.start(shard) < byShard.end(shard))
            .boxed()
            .toList(),
        SHARDS_AT_ONCE,
        shard -> {
          int[] rows = Arrays.copyOfRange(byShard.rows(), byShard.start(shard), byShard.end(shard));
          first.accumulateAndGet(firstPresent(shard, keys, rows), Math::min);
        });
    if (first.get() < keys.size()) {
      throw duplicate.apply(keys.get(first.get()));
    }
  }

  /** The least of one shard's places among the keys whose key has a row; or else their number. */
  private int firstPresent(int shard, BytesVector keys, int[] places) {
    KeySort.sort(keys, places, 0, places.length);
    Batch sorted =
        new Batch(
            places.length,
            new int[] {ColumnIds.KEY},
            new Vector[] {keys.select(places, places.length)});
    List<@Nullable StoredRow> changes =
        staged.mayTouch(shard, KeyRange.ALL) ? staged.find(sorted.keys()) : List.of();
    int first = keys.size();
    for (int done = 0; done < places.length; ) {
      cancellation.check();
      Batch rest = sorted.slice(done, Math.min(places.length, done + 16 * Batch.ROWS));
      LongVector since = committed.read(shard, rest, NO_COLUMNS).longs(ColumnIds.SYS_FROM);
      for (int row = 0; row < since.size(); row++, done++) {
        StoredRow change = changes.isEmpty() ? null : changes.get(done);
        if (change == null ? since.get(row) != 0 : change.exists()) {
          first = Math.min(first, places[done]);
        }
      }
    }
    return first;
  }
}
