package io.isochron.coordinator.receipts;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The threads on which receipts are worked out, which give way to every other kind of work.
 *
 * @param check throws once the work is no longer wanted
 */
public record Effort(Scheduler scheduler, Runnable check) {
  /** Each reads all of one table's shards at once. */
  private static final int TABLES_AT_ONCE = 4;

  private static final int BATCHES_AHEAD = 3;

  <T> void forEach(List<T> items, Consumer<T> work) {
    Futures.inParallel(scheduler, items, TABLES_AT_ONCE, work);
  }

  /** Prepares a few batches at once, and works on them in order meanwhile. Closes the cursor. */
  <T> void drain(BatchCursor cursor, Function<Batch, T> prepare, Consumer<T> work) {
    try (cursor) {
      Deque<CompletableFuture<Done>> running = new ArrayDeque<>();
      CompletableFuture<Done> last = CompletableFuture.completedFuture(Done.DONE);
      for (Batch next = cursor.next(); next != null; next = cursor.next()) {
        Batch batch = next;
        last =
            last.thenCombine(inBackground(() -> prepare.apply(batch)), (_, prepared) -> prepared)
                .thenCompose(it -> inBackground(Futures.asSupplier(() -> work.accept(it))));
        running.add(last);
        if (running.size() > BATCHES_AHEAD) {
          Futures.join(running.remove());
        }
        check.run();
        scheduler.giveWay();
      }
      Futures.join(last);
    }
  }

  private <T> CompletableFuture<T> inBackground(Supplier<T> task) {
    return scheduler.compute(Scheduler.Pool.BACKGROUND, task);
  }
}
