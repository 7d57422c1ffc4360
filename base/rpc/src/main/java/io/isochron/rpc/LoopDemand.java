package io.isochron.rpc;

import java.time.Duration;
import java.util.function.IntToLongFunction;

/**
 * Decides how many loops a load needs. A loop that is kept busy is woken less often and finds its
 * data in the cache, so the same reads cost a fifth more on two than on one. Not thread-safe.
 */
final class LoopDemand {
  /** How often it wants to be asked. */
  static final long SPAN_NANOS = Duration.ofMillis(50).toNanos();

  /** A loop that works for more of its time than this keeps its reads waiting for each other. */
  private static final double FULL = 0.8;

  private static final long CALM_NANOS = Duration.ofSeconds(1).toNanos();

  private final IntToLongFunction workedNanos;
  private final long[] worked;
  private long measuredAt;
  private long neededAt;
  private int loops = 1;

  /** {@code workedNanos} gives the processor time that a loop has used so far. */
  LoopDemand(int most, IntToLongFunction workedNanos, long now) {
    this.workedNanos = workedNanos;
    worked = new long[most];
    measuredAt = now;
    neededAt = now;
  }

  int loopsAt(long now) {
    double busiest = 0;
    double all = 0;
    for (int i = 0; i < worked.length; i++) {
      long nanos = workedNanos.applyAsLong(i);
      double share = (double) (nanos - worked[i]) / (now - measuredAt);
      worked[i] = nanos;
      busiest = Math.max(busiest, share);
      all += share;
    }
    measuredAt = now;
    if (busiest > FULL) {
      loops = Math.min(worked.length, loops + 1);
      neededAt = now;
    } else if (all > FULL * (loops - 1)) {
      neededAt = now;
    } else if (now - neededAt > CALM_NANOS) {
      loops = Math.max(1, (int) Math.ceil(all / FULL));
    }
    return loops;
  }
}
