package io.isochron.core.run;

import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/**
 * Keeps a process's bulk threads in Linux's idle scheduling class. A thread that wakes takes the
 * core of such a thread at once. Behind one that is merely nicer, a busy event loop often waits for
 * the next tick; journal/reads-on-separate-machines.md has the figures.
 *
 * <p>Such threads get next to nothing while ordinary ones fill their cores. So once one is starved,
 * all return to the ordinary class, until the cores have had time to spare for a while.
 */
final class IdleClass {
  private static final Duration TICK = Duration.ofMillis(400);

  /** After a thread was starved, so many ticks must find time to spare. */
  static final int CALM_TICKS = 8;

  /** With this share of the cores' time unused, no thread waits long for one. */
  private static final double SPARE_SHARE = 0.1;

  /** What it needs to know of the process's threads, and to do with them. */
  interface Threads {
    Set<Integer> ids();

    /** Empty if the thread has ended. */
    String nameOf(int thread);

    /** The nanoseconds that a thread has run, if it wants a core now; else -1. */
    long ranNanosIfRunnable(int thread);

    void setIdle(int thread, boolean isIdle);

    /** The share of the bulk cores' time that nothing has used since the last call. */
    double unusedShare();
  }

  private final Threads threads;
  private final BiPredicate<Integer, String> isBulk;
  private final Consumer<String> log;
  private final Set<Integer> bulk = new HashSet<>();

  /** A thread takes its name and its duty only after it has started, so each is sorted twice. */
  private final Map<Integer, Integer> timesSorted = new HashMap<>();

  private Map<Integer, Long> ranNanos = Map.of();
  private int calmTicksOwed;

  IdleClass(Threads threads, BiPredicate<Integer, String> isBulk, Consumer<String> log) {
    this.threads = threads;
    this.isBulk = isBulk;
    this.log = log;
  }

  /** Whether {@link #start} would succeed. */
  static boolean isAllowed() {
    Optional<StallGuard> guard = guard();
    guard.ifPresent(StallGuard::close);
    return guard.isPresent();
  }

  private static Optional<StallGuard> guard() {
    return OwnThreads.mayLeaveIdleClass() ? StallGuard.start() : Optional.empty();
  }

  /** Returns false, with nothing changed, if the process could not take a thread out again. */
  static boolean start(BitSet cores, BiPredicate<Integer, String> isBulk, Consumer<String> log) {
    StallGuard guard = guard().orElse(null);
    if (guard == null) {
      return false;
    }
    IdleClass watcher = new IdleClass(new OwnThreads(cores), isBulk, log);
    Runnable watch =
        () -> {
          while (true) {
            if (!guard.reassure()) {
              watcher.relent();
            }
            watcher.tick();
            LockSupport.parkNanos(TICK.toNanos());
          }
        };
    Thread.ofPlatform().daemon().name("idle-class").start(watch);
    return true;
  }

  void tick() {
    boolean hasSpareTime = threads.unusedShare() >= SPARE_SHARE;
    sortNewThreads();
    if (calmTicksOwed > 0) {
      if (hasSpareTime && --calmTicksOwed == 0) {
        bulk.forEach(thread -> threads.setIdle(thread, true));
      }
    } else if (hasSpareTime) {
      ranNanos = Map.of();
    } else if (isAnyStarved()) {
      relent();
    }
  }

  private void relent() {
    boolean wereIdle = calmTicksOwed == 0;
    calmTicksOwed = CALM_TICKS;
    ranNanos = Map.of();
    if (wereIdle) {
      bulk.forEach(thread -> threads.setIdle(thread, false));
      log.accept("Other work fills the cores, so bulk work now competes with point reads");
    }
  }

  /** A new thread has its starter's class, which may be the wrong one. */
  private void sortNewThreads() {
    Set<Integer> all = threads.ids();
    timesSorted.keySet().retainAll(all);
    bulk.retainAll(all);
    for (int thread : all) {
      if (timesSorted.merge(thread, 1, (times, _) -> Math.min(times + 1, 3)) < 3) {
        if (isBulk.test(thread, threads.nameOf(thread))) {
          bulk.add(thread);
        } else {
          bulk.remove(thread);
        }
        threads.setIdle(thread, calmTicksOwed == 0 && bulk.contains(thread));
      }
    }
  }

  /** Whether a thread has wanted a core since the last tick, and has had none. */
  private boolean isAnyStarved() {
    Map<Integer, Long> before = ranNanos;
    ranNanos = new HashMap<>();
    bulk.forEach(thread -> ranNanos.put(thread, threads.ranNanosIfRunnable(thread)));
    return ranNanos.entrySet().stream()
        .anyMatch(it -> it.getValue() >= 0 && it.getValue().equals(before.get(it.getKey())));
  }
}
