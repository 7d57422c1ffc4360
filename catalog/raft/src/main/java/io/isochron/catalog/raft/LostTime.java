package io.isochron.catalog.raft;

import java.time.Duration;
import java.util.Arrays;

/**
 * The share of the time in which this process could not run, as a thread finds it that only sleeps.
 * Such a thread overtakes busy ones, so the process's own work counts for little. Thread-safe.
 */
final class LostTime {
  private static final long PERIOD_NANOS = Duration.ofMillis(500).toNanos();
  private static final int PERIODS = 4;

  private final int[] percents = new int[PERIODS];
  private int periods;
  private long passedNanos;
  private long lostNanos;

  synchronized void slept(long askedNanos, long tookNanos) {
    passedNanos += tookNanos;
    lostNanos += Math.max(0, tookNanos - askedNanos);
    if (passedNanos >= PERIOD_NANOS) {
      periods = (periods + 1) % PERIODS;
      percents[periods] = (int) (100 * lostNanos / passedNanos);
      passedNanos = 0;
      lostNanos = 0;
    }
  }

  /** In the best of the last periods. One pause, however long, is in only one of them. */
  synchronized int leastPercent() {
    return Arrays.stream(percents).min().orElseThrow();
  }

  synchronized int meanPercent() {
    return Arrays.stream(percents).sum() / PERIODS;
  }
}
