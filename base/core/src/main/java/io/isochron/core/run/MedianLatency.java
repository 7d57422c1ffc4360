package io.isochron.core.run;

import java.time.Duration;

/**
 * Follows the median of some waits, within bounds. Each wait moves it by one small step, so the few
 * that are very long do not count for more. Thread-safe, though a step may be lost in a race.
 */
public final class MedianLatency {
  private static final int STEPS_IN_ITSELF = 16;

  private final long least;
  private final long most;
  private volatile long nanos;

  /** Starts at {@code least}. */
  public MedianLatency(Duration least, Duration most) {
    this.least = least.toNanos();
    this.most = most.toNanos();
    nanos = this.least;
  }

  public void record(long tookNanos) {
    long now = nanos;
    long step = now / STEPS_IN_ITSELF;
    nanos = Math.clamp(tookNanos > now ? now + step : now - step, least, most);
  }

  public long nanos() {
    return nanos;
  }
}
