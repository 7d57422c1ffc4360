package io.isochron.core.run;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Collects garbage while a process has no bulk work in hand, so that the next burst finds room in
 * the heap. A collection stops the process several times, each until every thread has reached a
 * safepoint. That takes microseconds in a lull, and up to 200 ms while bulk threads wait for cores.
 */
final class LullCollector {
  private static final Duration TICK = Duration.ofMillis(20);

  /** Right after a burst, the next is furthest away. A lull this long is not between two. */
  static final Duration LONG_LULL = Duration.ofSeconds(2);

  /** The shares of the heap at which garbage is worth collecting, after a burst and at leisure. */
  private static final double GARBAGE_AFTER_BURST = 1.0 / 3;

  private static final double GARBAGE_AT_LEISURE = 0.1;

  /** With this share of the heap in use, a collection no longer waits for other processes. */
  private static final double TOO_FULL_TO_WAIT = 0.7;

  /** Others may rest for a moment between the steps of one write. */
  private static final int CALM_TICKS = 2;

  /** Background work may wait long for a core before it reaches a yield point, or have none. */
  private static final int MOST_TICKS_TO_STOP = 10;

  /** Collections take at most one part in this many of the time. */
  private static final int DUTY = 5;

  /** What a process has done since it was last asked. */
  enum Activity {
    NOTHING,
    /** It has only used its disk, as when rows arrive that it will soon apply. */
    STAGING,
    COMPUTING
  }

  /** What the collector needs to know of a heap, and to do with it. */
  interface Heap {
    long mostBytes();

    long usedBytes();

    void collect();
  }

  private final Heap heap;
  private final LongSupplier nanoTime;
  private final Supplier<Activity> activity;
  private final IntSupplier backgroundTasks;
  private final ReentrantLock collecting = new ReentrantLock();
  private Activity last = Activity.NOTHING;
  private long lastActiveAt;
  private long leastUsed;
  private long nextAt;
  private volatile @Nullable BooleanSupplier othersAreBusy;

  /** Whether the collection after a burst is waiting for other processes. */
  private boolean isPutOff;

  private int calmTicks;

  /** For this process's heap. */
  LullCollector(Supplier<Activity> activity, IntSupplier backgroundTasks) {
    this(new OwnHeap(), System::nanoTime, activity, backgroundTasks);
  }

  LullCollector(
      Heap heap, LongSupplier nanoTime, Supplier<Activity> activity, IntSupplier backgroundTasks) {
    this.backgroundTasks = backgroundTasks;
    this.heap = heap;
    this.nanoTime = nanoTime;
    this.activity = activity;
    nextAt = nanoTime.getAsLong();
    lastActiveAt = nextAt;
  }

  /** Does nothing under any collector but ZGC, since the others stop a process throughout. */
  void start() {
    if (ManagementFactory.getGarbageCollectorMXBeans().stream()
        .map(GarbageCollectorMXBean::getName)
        .noneMatch(name -> name.startsWith("ZGC"))) {
      return;
    }
    Runnable watch =
        () -> {
          while (true) {
            LockSupport.parkNanos(TICK.toNanos());
            tick();
          }
        };
    Thread.ofPlatform().daemon().name("lull-collector").start(watch);
  }

  /** For a process whose part of a write ends while others still fill the cores. */
  void waitWhile(BooleanSupplier othersBusy) {
    othersAreBusy = othersBusy;
  }

  /** Waits out a collection. A thread that waits is at a safepoint already, and needs no core. */
  void giveWay() {
    if (collecting.isLocked()) {
      Locks.holding(collecting, () -> {});
    }
  }

  void tick() {
    Activity now = activity.get();
    long began = nanoTime.getAsLong();
    boolean followsBurst = (isPutOff || last == Activity.COMPUTING) && now != Activity.COMPUTING;
    last = now;
    lastActiveAt = now == Activity.NOTHING ? lastActiveAt : began;
    long used = heap.usedBytes();
    leastUsed = Math.min(leastUsed, used);
    double garbage = (double) (used - leastUsed) / heap.mostBytes();
    boolean isOwed = followsBurst && garbage > GARBAGE_AFTER_BURST;
    boolean isLongLull = began - lastActiveAt >= LONG_LULL.toNanos();
    calmTicks = isPutOff ? calmTicks : 0;
    isPutOff = isOwed && used < TOO_FULL_TO_WAIT * heap.mostBytes() && !othersRest();
    boolean isDue = isOwed && !isPutOff || isLongLull && garbage > GARBAGE_AT_LEISURE;
    if (isDue && began - nextAt >= 0) {
      Locks.holding(collecting, this::collect);
    }
  }

  private boolean othersRest() {
    BooleanSupplier busy = othersAreBusy;
    if (busy == null) {
      return true;
    }
    calmTicks = busy.getAsBoolean() ? 0 : calmTicks + 1;
    return calmTicks >= CALM_TICKS;
  }

  private void collect() {
    long began = nanoTime.getAsLong();
    for (int tick = 0;
        tick < MOST_TICKS_TO_STOP && collecting.getQueueLength() < backgroundTasks.getAsInt();
        tick++) {
      LockSupport.parkNanos(TICK.toNanos());
    }
    heap.collect();
    leastUsed = heap.usedBytes();
    nextAt = began + DUTY * (nanoTime.getAsLong() - began);
  }

  private static final class OwnHeap implements Heap {
    private final Runtime runtime = Runtime.getRuntime();

    @Override
    public long mostBytes() {
      return runtime.maxMemory();
    }

    @Override
    public long usedBytes() {
      return runtime.totalMemory() - runtime.freeMemory();
    }

    @Override
    public void collect() {
      runtime.gc();
    }
  }
}
