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

  /** So much work, spread over several, leaves a single loop a tenth short of full. */
  private static final double FITS_ONE = 0.9;

  private static final long LEAST_CALM_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long MOST_CALM_NANOS = Duration.ofMinutes(1).toNanos();

  private final IntToLongFunction workedNanos;
  private final long[] worked;
  private long measuredAt;
  private long since;
  private double workedSince;
  private long calmNanos = LEAST_CALM_NANOS;
  private boolean hasShrunk;
  private int loops = 1;

  /** {@code workedNanos} gives the processor time that a loop has used so far. */
  LoopDemand(int most, IntToLongFunction workedNanos, long now) {
    this.workedNanos = workedNanos;
    worked = new long[most];
    measuredAt = now;
    since = now;
  }

  int loopsAt(long now) {
    double busiest = 0;
    for (int i = 0; i < worked.length; i++) {
      long nanos = workedNanos.applyAsLong(i);
      double share = (double) (nanos - worked[i]) / (now - measuredAt);
      workedSince += nanos - worked[i];
      worked[i] = nanos;
      busiest = Math.max(busiest, share);
    }
    measuredAt = now;
    if (busiest > FULL) {
      // Loops that were missed so soon are kept longer the next time.
      boolean wereMissed = hasShrunk && now - since < LEAST_CALM_NANOS;
      calmNanos = wereMissed ? Math.min(2 * calmNanos, MOST_CALM_NANOS) : calmNanos;
      hasShrunk = false;
      use(Math.min(worked.length, loops + 1), now);
    } else if (now - since > calmNanos) {
      int enough = (int) Math.ceil(workedSince / (now - since) / FITS_ONE);
      calmNanos = hasShrunk ? LEAST_CALM_NANOS : calmNanos;
      hasShrunk = enough < loops;
      use(Math.clamp(enough, 1, loops), now);
    }
    return loops;
  }

  private void use(int count, long now) {
    loops = count;
    since = now;
    workedSince = 0;
  }
}
