package io.isochron.loader.input;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;

/** Does a little work for each of a load's files at once, since a new JVM is slow at all of it. */
final class SideBySide {
  private static final int MOST_THREADS = 8;

  private SideBySide() {}

  /** As {@code Futures.join}, whose class needs the logging that a load starts without. */
  static <T> T join(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /** Starts the work for each number below a count. Each future throws what its own work did. */
  static <T> List<CompletableFuture<T>> start(int count, IntFunction<T> work) {
    List<CompletableFuture<T>> results = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      results.add(new CompletableFuture<>());
    }

    AtomicInteger next = new AtomicInteger();
    Runnable worker =
        () -> {
          for (int i = next.getAndIncrement(); i < count; i = next.getAndIncrement()) {
            try {
              results.get(i).complete(work.apply(i));
            } catch (RuntimeException | Error e) {
              results.get(i).completeExceptionally(e);
            }
          }
        };
    for (int i = 1; i < Math.min(count, MOST_THREADS); i++) {
      Thread.ofPlatform().daemon().start(worker);
    }
    worker.run();
    return results;
  }
}
