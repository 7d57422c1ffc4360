package io.isochron.core.run;

import java.time.Duration;

/** The moment at which a wait gives up. */
public record Deadline(Scheduler clock, long nanoTime) {
  public boolean hasPassed() {
    return nanoTime - clock.nanoTime() <= 0;
  }

  public Duration remaining() {
    return Duration.ofNanos(Math.max(0, nanoTime - clock.nanoTime()));
  }

  /** What remains, but no more than {@code most}. */
  public Duration remainingUpTo(Duration most) {
    Duration remaining = remaining();
    return remaining.compareTo(most) < 0 ? remaining : most;
  }
}
