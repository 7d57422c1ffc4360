package io.isochron.core.run;

import java.time.Duration;

/** Decides whether one event loop should have a core to itself, and poll. Not thread-safe. */
final class CoreNeed {
  /** A loop that sleeps between messages needs about twice the time for the same work. */
  private static final int COST_OF_SLEEPING = 2;

  /** Shares of a core, for a loop that sleeps: to claim one, and to keep it. */
  private static final double WORTH_A_CORE = 0.2;

  private static final double WORTH_KEEPING = 0.1;

  /** From here on polling costs little more than sleeping, even on a machine at rest. */
  private static final double NEARLY_FULL = 0.65;

  /** A reason lasts so long, and so across the gap between two writes. */
  private static final long HOLD_NANOS = Duration.ofSeconds(2).toNanos();

  /** The machine's other nodes have left a claimed core by then. */
  private static final long SETTLING_NANOS = Duration.ofMillis(800).toNanos();

  /** A loop that waits so much of its time for its core shares it with a program that stays. */
  private static final double CONTESTED = 0.15;

  private static final long LEAST_SHUN_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long MOST_SHUN_NANOS = Duration.ofHours(1).toNanos();

  /** A loop's nanoseconds so far: on a core, waiting for one, and polling in vain. */
  record Times(long ran, long waited, long polled) {}

  private Times before;
  private long measuredAt;
  private long wantsUntil;
  private long pollsUntil;
  private long uncontestedAt;
  private long shunsUntil;
  private long shunNanos = LEAST_SHUN_NANOS;

  CoreNeed(Times first, long now) {
    before = first;
    measuredAt = now;
    wantsUntil = now;
    pollsUntil = now;
    uncontestedAt = now;
    shunsUntil = now;
  }

  /**
   * Takes in the time since the last call.
   *
   * @param hasCore whether the loop had its core all through it
   * @param isCrowded whether bulk work keeps the machine's other cores busy
   */
  void measure(Times times, boolean hasCore, boolean isCrowded, long now) {
    double span = Math.max(1, now - measuredAt);
    long polled = times.polled - before.polled;
    double cost = (times.ran - before.ran - polled) / span * (polled > 0 ? COST_OF_SLEEPING : 1);
    if (!hasCore || (times.waited - before.waited) / span < CONTESTED) {
      uncontestedAt = now;
    }
    before = times;
    measuredAt = now;
    if (now - uncontestedAt > SETTLING_NANOS) {
      shunsUntil = now + shunNanos;
      shunNanos = Math.min(2 * shunNanos, MOST_SHUN_NANOS);
    }
    if (cost >= (hasCore ? WORTH_KEEPING : WORTH_A_CORE)) {
      wantsUntil = now + HOLD_NANOS;
    }
    if (isCrowded || cost >= NEARLY_FULL) {
      pollsUntil = now + HOLD_NANOS;
    }
  }

  boolean wantsCore() {
    return measuredAt - wantsUntil < 0 && measuredAt - shunsUntil >= 0;
  }

  /** Once it has that core. */
  boolean wantsToPoll() {
    return measuredAt - pollsUntil < 0;
  }
}
