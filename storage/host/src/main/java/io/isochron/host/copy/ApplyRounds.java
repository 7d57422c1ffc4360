package io.isochron.host.copy;

import io.isochron.core.run.Locks;
import io.isochron.core.run.RetryingTask;
import io.isochron.core.run.Scheduler;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Wakes the copies that have small changes to apply, in rounds. Thread-safe.
 *
 * <p>Most of a small apply's cost does not depend on its rows. So after a costly round the node
 * rests, and each copy then takes many changes at once, while lookups see through them. On a quiet
 * node no change waits.
 */
public final class ApplyRounds {
  private static final int REST_A_UNIT_OF_WORK = 8;
  private static final Duration SHORTEST_REST = Duration.ofMillis(2);

  /** An apply that waits costs no more for it, so it leaves a slow engine to the repairs. */
  private static final int MOST_AMID_REPAIRS = 2;

  private static final Duration UPKEEP_PAUSE = Duration.ofSeconds(1);

  private final Scheduler scheduler;
  private final Duration longestRest;
  private final RetryingTask rounds;
  private final @Nullable Semaphore turns;
  private final int turnsAmidRepairs;
  private final ReentrantLock upkeep = new ReentrantLock(true);
  private final ReentrantLock comparison = new ReentrantLock(true);
  private final AtomicLong spentNanos = new AtomicLong();

  // Guarded by this.
  private Set<ApplyLoop> due = new LinkedHashSet<>();

  /** {@code mostAtOnce} is 0 for no limit. */
  public ApplyRounds(Scheduler scheduler, int mostAtOnce, Duration longestRest) {
    this.longestRest = longestRest;
    turns = mostAtOnce == 0 ? null : new Semaphore(mostAtOnce, true);
    turnsAmidRepairs = Math.ceilDiv(mostAtOnce, MOST_AMID_REPAIRS);
    this.scheduler = scheduler;
    rounds = new RetryingTask(scheduler, "applying small changes", this::round);
  }

  void wakeSoon(ApplyLoop copy) {
    boolean first;
    synchronized (this) {
      first = due.add(copy) && due.size() == 1;
    }
    if (first) {
      rounds.wake();
    }
  }

  /**
   * Runs a copy's small apply in its turn. Copies queue here and not for a thread, so that they
   * keep no open, catch-up or large apply waiting, and take all that came while they waited.
   *
   * @param amidRepairs whether other copies wait to be rebuilt or caught up
   * @param apply is told whether it may have waited
   */
  boolean inTurn(boolean amidRepairs, Predicate<Boolean> apply) {
    if (turns == null) {
      return apply.test(false);
    }
    int taken = amidRepairs ? turnsAmidRepairs : 1;
    turns.acquireUninterruptibly(taken);
    try {
      return apply.test(true);
    } finally {
      turns.release(taken);
    }
  }

  /**
   * Runs a step of upkeep. A slow engine gets one at a time, and hardly any amid repairs: dropping
   * a copy's history costs it more than building that copy.
   */
  void upkeepInTurn(BooleanSupplier amidRepairs, Runnable step) {
    if (turns == null) {
      step.run();
      return;
    }
    Locks.holding(
        upkeep,
        () -> {
          if (amidRepairs.getAsBoolean()) {
            scheduler.sleep(UPKEEP_PAUSE);
          }
          step.run();
        });
  }

  void spent(long nanos) {
    spentNanos.addAndGet(nanos);
  }

  private void round() {
    Set<ApplyLoop> woken;
    synchronized (this) {
      woken = due;
      due = new LinkedHashSet<>();
    }
    long rest = Math.min(longestRest.toNanos(), REST_A_UNIT_OF_WORK * spentNanos.getAndSet(0));
    woken.forEach(ApplyLoop::wake);
    if (rest >= SHORTEST_REST.toNanos()) {
      scheduler.sleep(Duration.ofNanos(rest));
    }
  }

  /** Copies compare themselves with cold files one at a time, since no budget counts their rows. */
  boolean compareInTurn(Supplier<Boolean> compare) {
    comparison.lock();
    try {
      return scheduler.call(Scheduler.Pool.COLD, compare);
    } finally {
      comparison.unlock();
    }
  }
}
