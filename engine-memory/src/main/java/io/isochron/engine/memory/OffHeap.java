package io.isochron.engine.memory;

import static java.util.Objects.requireNonNull;

import io.isochron.core.error.SqlState;
import io.isochron.core.run.NativeMemory;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The native memory of one engine, within a budget. Thread-safe.
 *
 * <p>Giving memory back to the system makes every thread check in, and fresh memory faults on each
 * page. So small regions that are released wait here for their next use, and more are made ahead of
 * need.
 */
final class OffHeap {
  /** Regions up to this size come in powers of two, and are reused. */
  static final int POOLED_BYTES = NativeMemory.HUGE_PAGE_BYTES;

  private static final long MOST_IDLE_BYTES = 4L << 30;

  /** With less than this in use, nothing is made ahead. */
  private static final long SMALL_BYTES = 256 << 20;

  /** Some native memory, which is released when the last of its users has done with it. */
  final class Region {
    private final Arena arena = Arena.ofShared();
    private final AtomicInteger users = new AtomicInteger(1);
    final MemorySegment bytes;

    private Region(long size) {
      bytes = NativeMemory.allocate(size, arena);
    }

    /** Adds a user, while another is sure not to release it. */
    void retain() {
      users.incrementAndGet();
    }

    void release() {
      if (users.decrementAndGet() == 0) {
        takeBack(this);
      }
    }
  }

  private final long budget;
  private final NavigableMap<Long, Deque<Region>> idle = new TreeMap<>();
  private long idleBytes;
  private long idleLimit;
  private volatile long usedBytes;

  OffHeap(long budget) {
    this.budget = budget;
    idleLimit = Math.min(budget / 2, MOST_IDLE_BYTES);
  }

  boolean isShort() {
    return usedBytes > budget - budget / 8;
  }

  /** A region of at least this size, with any contents; null if the budget has no room. */
  @Nullable Region tryAllocate(long atLeast) {
    long size = atLeast > POOLED_BYTES ? atLeast : Long.highestOneBit(2 * atLeast - 1);
    synchronized (this) {
      if (usedBytes + size > budget) {
        return null;
      }
      usedBytes += size;
      if (idle.containsKey(size)) {
        Region region = takeIdle(size);
        region.users.set(1);
        return region;
      }
      while (usedBytes + idleBytes > budget) {
        takeIdle(idle.lastKey()).arena.close();
      }
    }
    return new Region(size);
  }

  /** Makes a region for later writes, unless enough are waiting. Returns whether it did. */
  boolean prepareOne() {
    synchronized (this) {
      long wanted =
          Math.min(2 * (usedBytes - SMALL_BYTES), Math.min(idleLimit, budget - usedBytes));
      if (idleBytes + POOLED_BYTES > wanted) {
        return false;
      }
      usedBytes += POOLED_BYTES;
    }
    new Region(POOLED_BYTES).release();
    return true;
  }

  Region allocate(long atLeast) {
    Region region = tryAllocate(atLeast);
    if (region == null) {
      throw SqlState.OUT_OF_MEMORY.error(
          "the memory engine's rows need more than its %d MiB; give this node more memory, add a memory node, or take a table out of this engine"
              .formatted(budget >> 20));
    }
    return region;
  }

  private Region takeIdle(long size) {
    Deque<Region> regions = requireNonNull(idle.get(size));
    Region region = regions.pop();
    if (regions.isEmpty()) {
      idle.remove(size);
    }
    idleBytes -= size;
    return region;
  }

  private void takeBack(Region region) {
    long size = region.bytes.byteSize();
    synchronized (this) {
      usedBytes -= size;
      if (size <= POOLED_BYTES && idleBytes + size <= idleLimit) {
        idle.computeIfAbsent(size, _ -> new ArrayDeque<>()).push(region);
        idleBytes += size;
        return;
      }
    }
    region.arena.close();
  }

  /** Frees the idle regions, and from now on each region as it is released. */
  synchronized void close() {
    idleLimit = 0;
    while (!idle.isEmpty()) {
      takeIdle(idle.lastKey()).arena.close();
    }
  }
}
