package io.isochron.core.run;

import io.isochron.core.error.IsochronException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Futures whose failures arrive as they were thrown, not wrapped. */
public final class Futures {
  private static final Logger LOG = LoggerFactory.getLogger(Futures.class);

  private Futures() {}

  /** Waits for a future that is sure to complete, and returns its value or throws its failure. */
  public static <T> T join(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      if (unwrap(e) instanceof RuntimeException cause) {
        throw cause;
      }
      throw e;
    }
  }

  /**
   * Does some work that mostly waits on each item, on a few at once. After a failure it begins no
   * more, and throws once those that had begun have ended.
   */
  public static <T> void inParallel(
      Scheduler scheduler, List<T> items, int atOnce, Consumer<T> work) {
    AtomicInteger next = new AtomicInteger();
    Runnable worker =
        () -> {
          try {
            for (int i = next.getAndIncrement(); i < items.size(); i = next.getAndIncrement()) {
              work.accept(items.get(i));
            }
          } finally {
            next.set(items.size());
          }
        };
    join(
        CompletableFuture.allOf(
            IntStream.range(0, Math.min(atOnce, items.size()))
                .mapToObj(_ -> scheduler.spawn(asSupplier(worker)))
                .toArray(CompletableFuture<?>[]::new)));
  }

  public static Throwable unwrap(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() != null
        ? failure.getCause()
        : failure;
  }

  /** Calls one of two actions when the future completes. Neither may block or throw. */
  public static <T> void when(
      CompletableFuture<T> future, Consumer<T> success, Consumer<Throwable> failure) {
    var _ =
        future.handle(
            (value, thrown) -> {
              try {
                if (thrown == null) {
                  success.accept(value);
                } else {
                  failure.accept(unwrap(thrown));
                }
              } catch (RuntimeException | Error e) {
                // The future would hide it. A node's handler for uncaught exceptions halts.
                Thread.currentThread()
                    .getUncaughtExceptionHandler()
                    .uncaughtException(Thread.currentThread(), e);
              }
              return Done.DONE;
            });
  }

  public static void onFailure(CompletableFuture<?> future, Consumer<Throwable> action) {
    when(future, _ -> {}, action);
  }

  public static void always(CompletableFuture<?> future, Runnable action) {
    when(future, _ -> action.run(), _ -> action.run());
  }

  /** Lets a future run unwatched, where its failure costs nothing but time. */
  public static void bestEffort(CompletableFuture<?> future, String what) {
    onFailure(future, failure -> LOG.debug("{} failed: {}", what, failure.getMessage()));
  }

  /** Passes the outcome of one future to another. */
  public static <T> void forward(CompletableFuture<T> from, CompletableFuture<T> to) {
    when(from, to::complete, to::completeExceptionally);
  }

  public static Supplier<Done> asSupplier(Runnable task) {
    return () -> {
      task.run();
      return Done.DONE;
    };
  }

  /** Runs a task into a future, by the rule for failures that {@link Scheduler} gives. */
  public static <T> void runInto(
      CompletableFuture<T> result, Supplier<T> task, Consumer<Throwable> halt) {
    try {
      result.complete(task.get());
    } catch (IsochronException e) {
      result.completeExceptionally(e);
    } catch (RuntimeException | Error e) {
      halt.accept(e);
      result.completeExceptionally(e);
    }
  }
}
