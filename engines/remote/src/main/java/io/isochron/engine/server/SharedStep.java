package io.isochron.engine.server;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * A step that many callers need at once, as in a group commit. One run that succeeds serves every
 * caller who had asked before it began. Thread-safe.
 */
final class SharedStep {
  private final AtomicLong begun = new AtomicLong();

  /** The number of the last run that succeeded. */
  private long succeeded;

  /** Asks for a run from now on. The result waits for one, and makes it if nobody else has. */
  BooleanSupplier ask(BooleanSupplier step) {
    long earlier = begun.get();
    return () -> runAfter(earlier, step);
  }

  private synchronized boolean runAfter(long earlier, BooleanSupplier step) {
    if (succeeded <= earlier) {
      long run = begun.incrementAndGet();
      if (!step.getAsBoolean()) {
        return false;
      }
      succeeded = run;
    }
    return true;
  }
}
