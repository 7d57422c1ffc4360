package io.isochron.core.run;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * Collects garbage while a process has no bulk work in hand, so that the next burst finds an empty
 * heap. A collection stops lookups several times, each until every thread has reached a safepoint.
 * That takes microseconds in a lull, and many milliseconds while bulk threads wait for cores.
 */
final class LullCollector {
  private static final Duration TICK = Duration.ofMillis(20);

  /** Garbage is worth collecting once it takes one part in this many of the heap. */
  private static final int LEAST_GARBAGE = 5;

  /** Collections take at most one part in this many of the time. */
  private static final int DUTY = 5;

  /** What it needs to know of a heap, and to do with it. */
  interface Heap {
    long mostBytes();

    long usedBytes();

    void collect();
  }

  private final Heap heap;
  private final LongSupplier nanoTime;
  private final LongSupplier bulkMark;
  private final Executor withoutBackground;
  private long lastMark = -1;
  private long leastUsed;
  private long nextAt;

  /** {@code bulkMark} is negative while there is bulk work, and otherwise counts what was done. */
  LullCollector(
      Heap heap, LongSupplier nanoTime, LongSupplier bulkMark, Executor withoutBackground) {
    this.withoutBackground = withoutBackground;
    this.heap = heap;
    this.nanoTime = nanoTime;
    this.bulkMark = bulkMark;
    nextAt = nanoTime.getAsLong();
  }

  /** Does nothing under any collector but ZGC, since the others stop a process throughout. */
  static void start(LongSupplier bulkMark, Executor withoutBackground) {
    if (ManagementFactory.getGarbageCollectorMXBeans().stream()
        .map(GarbageCollectorMXBean::getName)
        .noneMatch(name -> name.startsWith("ZGC"))) {
      return;
    }
    LullCollector collector =
        new LullCollector(new OwnHeap(), System::nanoTime, bulkMark, withoutBackground);
    Runnable watch =
        () -> {
          while (true) {
            LockSupport.parkNanos(TICK.toNanos());
            collector.tick();
          }
        };
    Thread.ofPlatform().daemon().name("lull-collector").start(watch);
  }

  void tick() {
    long mark = bulkMark.getAsLong();
    boolean isLull = mark >= 0 && mark == lastMark;
    lastMark = mark;
    long used = heap.usedBytes();
    leastUsed = Math.min(leastUsed, used);
    long began = nanoTime.getAsLong();
    if (isLull && used - leastUsed > heap.mostBytes() / LEAST_GARBAGE && began - nextAt >= 0) {
      withoutBackground.execute(
          () -> {
            // The next burst may have begun while background work came to a stop.
            if (bulkMark.getAsLong() >= 0) {
              heap.collect();
              leastUsed = heap.usedBytes();
            }
          });
      nextAt = began + DUTY * (nanoTime.getAsLong() - began);
    }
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
