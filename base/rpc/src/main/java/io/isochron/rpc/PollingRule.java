package io.isochron.rpc;

import java.util.function.IntSupplier;

/**
 * When lookup loops poll. On a crowded machine Linux stops searching for an idle core, so a thread
 * that wakes often queues behind another. One that never sleeps keeps its core, and spares its
 * callers the cost of waking it. On a quiet machine that would only burn cores. One thread at a
 * time.
 */
final class PollingRule {
  /** Loops with less work than this share of a core would mostly poll in vain. */
  private static final double LEAST_WORK = 0.04;

  /** Loops that lose this share of the time share their cores with work that does not give way. */
  private static final double MOST_DISPLACED = 0.25;

  /** How much the latest period counts in an average. */
  private static final double WEIGHT = 0.2;

  private static final int REST_PERIODS = 40;

  private final int sparedCores;
  private final IntSupplier runnableThreads;
  private double runnable;
  private double displaced;
  private int rest;

  PollingRule(int sparedCores, IntSupplier runnableThreads) {
    this.sparedCores = sparedCores;
    this.runnableThreads = runnableThreads;
  }

  /** Whether to poll, after a period in which the loops worked and lost so many cores' time. */
  boolean after(double worked, double lost) {
    if (worked < LEAST_WORK) {
      return false;
    }
    runnable += WEIGHT * (runnableThreads.getAsInt() - runnable);
    displaced += WEIGHT * (lost - displaced);
    rest = displaced > MOST_DISPLACED ? REST_PERIODS : Math.max(0, rest - 1);
    // Polling loops alone never make the machine look crowded.
    return rest == 0 && runnable > sparedCores + 2;
  }

  /** Whether so many polling loops leave room on the spared cores for those of other nodes. */
  boolean fitOnSparedCores(int loops) {
    return loops <= sparedCores / 4;
  }
}
