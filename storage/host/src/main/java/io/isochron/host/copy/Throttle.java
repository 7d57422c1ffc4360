package io.isochron.host.copy;

import io.isochron.core.run.Scheduler;
import java.time.Duration;
import java.util.Optional;

/** Caps the rate at which a node applies rows, over all its copies. Thread-safe. */
public final class Throttle {
  private final Scheduler scheduler;
  private final long rowsPerSecond;
  private long busyUntil;

  /** A rate of 0 is no cap. */
  public Throttle(Scheduler scheduler, long rowsPerSecond) {
    this.scheduler = scheduler;
    this.rowsPerSecond = rowsPerSecond;
    busyUntil = scheduler.nanoTime();
  }

  /** Waits for as long as these rows, and those that came before, would take at the capped rate. */
  void pass(long rows) {
    if (rowsPerSecond > 0) {
      scheduler.sleep(reserve(rows));
    }
  }

  /** Says so while rows are waiting here. */
  synchronized Optional<String> holdUp() {
    return busyUntil - scheduler.nanoTime() > 0
        ? Optional.of("apply_rows_per_second holds it to %d rows a second".formatted(rowsPerSecond))
        : Optional.empty();
  }

  private synchronized Duration reserve(long rows) {
    long now = scheduler.nanoTime();
    long wait = Math.max(0, busyUntil - now) + (long) (rows * 1e9 / rowsPerSecond);
    busyUntil = now + wait;
    return Duration.ofNanos(wait);
  }
}
