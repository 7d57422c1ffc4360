package io.isochron.core.run;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Holds tasks back for a moment, before they have taken any lock. Thread-safe. */
final class WorkGate {
  private static final int ALL = Integer.MAX_VALUE;

  /** Fair, so that no task begins while a closer waits for those under way. */
  private final Semaphore passes = new Semaphore(ALL, true);

  private final Duration patience;

  WorkGate(Duration patience) {
    this.patience = patience;
  }

  <T> T pass(Supplier<T> task) {
    passes.acquireUninterruptibly();
    try {
      return task.get();
    } finally {
      passes.release();
    }
  }

  /** Runs an action with no task beside it; or beside them, if one outlasts the patience. */
  void whileClosed(Runnable action) {
    boolean isClosed = false;
    try {
      isClosed = passes.tryAcquire(ALL, patience.toNanos(), TimeUnit.NANOSECONDS);
      action.run();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      passes.release(isClosed ? ALL : 0);
    }
  }
}
