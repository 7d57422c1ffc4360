package io.isochron.executor.exchange;

import io.isochron.core.error.IsochronException;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Some work, which is done by whichever thread gets to it first. Thread-safe. */
public final class Job {
  private final Scheduler scheduler;
  private final AtomicReference<@Nullable Runnable> work;
  private final CompletableFuture<Done> outcome = new CompletableFuture<>();

  Job(Scheduler scheduler, Runnable work) {
    this.scheduler = scheduler;
    this.work = new AtomicReference<>(work);
  }

  CompletableFuture<Done> outcome() {
    return outcome;
  }

  boolean isDone() {
    return outcome.isDone();
  }

  boolean isQueued() {
    return work.get() != null;
  }

  /** Does the work, unless another thread has begun it. */
  void run() {
    Runnable mine = work.getAndSet(null);
    if (mine != null) {
      try {
        outcome.complete(scheduler.contain(Futures.asSupplier(mine)));
      } catch (IsochronException e) {
        outcome.completeExceptionally(e);
      }
    }
  }

  /** Sees work that has been told to stop to its end, without waiting for a thread. */
  void finish() {
    run();
    var _ = outcome.exceptionally(_ -> Done.DONE).join();
  }
}
