package io.isochron.coordinator.receipts;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The threads on which receipts are worked out, which give way to every other kind of work.
 *
 * @param check throws once the work is no longer wanted
 */
public record Effort(Scheduler scheduler, Runnable check) {
  /** Each reads all of one table's shards at once. */
  private static final int TABLES_AT_ONCE = 4;

  <T> void forEach(List<T> items, Consumer<T> work) {
    Futures.inParallel(scheduler, items, TABLES_AT_ONCE, work);
  }

  /** Works on each batch while the next is being fetched. Closes the cursor. */
  void drain(BatchCursor cursor, Consumer<Batch> work) {
    try (cursor) {
      CompletableFuture<Done> running = CompletableFuture.completedFuture(Done.DONE);
      for (Batch next = cursor.next(); next != null; next = cursor.next()) {
        Batch batch = next;
        Futures.join(running);
        running =
            scheduler.compute(
                Scheduler.Pool.BACKGROUND, Futures.asSupplier(() -> work.accept(batch)));
        check.run();
        scheduler.giveWay();
      }
      Futures.join(running);
    }
  }
}
