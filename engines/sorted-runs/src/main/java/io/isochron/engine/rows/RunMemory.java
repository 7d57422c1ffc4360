package io.isochron.engine.rows;

import java.util.LinkedHashSet;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The heap that all of an engine's copies share. Half caches the indexes and filters of runs, a
 * quarter holds small applies, and the rest is left for the buffers of running calls. Thread-safe.
 */
public final class RunMemory {
  /** A place for one section, which the cache may empty at any time. */
  static final class Slot {
    private volatile @Nullable Section section;
    private volatile boolean used;

    @Nullable Section get() {
      if (!used) {
        used = true;
      }
      return section;
    }
  }

  private final long cacheLimit;
  private final long heapRunLimit;
  private final AtomicLong heapRunBytes = new AtomicLong();

  /** The filled slots, in the order in which a clock's hand will meet them. */
  private final LinkedHashSet<Slot> clock = new LinkedHashSet<>();

  private long cachedBytes;

  public RunMemory(long bytes) {
    cacheLimit = bytes / 2;
    heapRunLimit = bytes / 4;
  }

  boolean hasRoomForRun(long bytes) {
    return heapRunBytes.get() + bytes <= heapRunLimit;
  }

  /** Whether upkeep should move runs from the heap into files, before applies have to. */
  boolean isCrowded() {
    return !hasRoomForRun(heapRunLimit / 4);
  }

  void countHeapRuns(long bytes) {
    heapRunBytes.addAndGet(bytes);
  }

  synchronized void keep(Slot slot, Section section) {
    if (clock.add(slot)) {
      slot.section = section;
      cachedBytes += section.memoryBytes();
    }
    for (int chances = clock.size(); cachedBytes > cacheLimit; chances--) {
      Slot oldest = clock.getFirst();
      if (oldest.used && chances > 0) {
        oldest.used = false;
        clock.addLast(oldest);
      } else {
        forget(oldest);
      }
    }
  }

  synchronized void forget(Slot... slots) {
    for (Slot slot : slots) {
      Section section = slot.section;
      if (section != null) {
        clock.remove(slot);
        slot.section = null;
        cachedBytes -= section.memoryBytes();
      }
    }
  }
}
