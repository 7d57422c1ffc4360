package io.isochron.core.disk;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.isochron.core.run.NativeMemory;
import java.lang.foreign.Arena;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Equal pieces of native memory, taken from the system as needed and then kept. Thread-safe. */
final class Pages {
  private static final int LARGEST_PAGE_BYTES = 256 << 10;
  private static final int PAGES_A_SLAB = 32;

  /** A power of two. */
  final int pageBytes;

  private final Deque<MemorySegment> free = new ArrayDeque<>();
  private final long slabBytes;
  private final long readyBytes;
  private final AtomicLong owedBytes = new AtomicLong();
  private long unallocated;
  private long used;

  Pages(long budgetBytes) {
    pageBytes = Integer.highestOneBit(Math.clamp(budgetBytes / 1024, 64, LARGEST_PAGE_BYTES));
    slabBytes = (long) PAGES_A_SLAB * pageBytes;
    unallocated = budgetBytes / pageBytes;
    readyBytes = budgetBytes / 8;
  }

  /** Null if the budget is spent. */
  @Nullable MemorySegment take() {
    do {
      synchronized (this) {
        if (!free.isEmpty()) {
          used++;
          return free.pop();
        }
      }
    } while (grow());
    return null;
  }

  /**
   * Makes up to so many bytes ready in advance, until an eighth of the budget is. A burst that
   * follows is then spared the faults of fresh memory.
   */
  void prepare(long bytes) {
    for (long owed = owedBytes.addAndGet(bytes); owed >= slabBytes; ) {
      owed = owedBytes.addAndGet(-slabBytes);
      if (freeBytes() < readyBytes) {
        grow();
      }
    }
  }

  private synchronized long freeBytes() {
    return (long) free.size() * pageBytes;
  }

  private boolean grow() {
    long count;
    synchronized (this) {
      count = Math.min(unallocated, PAGES_A_SLAB);
      unallocated -= count;
    }
    if (count > 0) {
      MemorySegment slab = NativeMemory.allocate(count * pageBytes, Arena.ofAuto());
      synchronized (this) {
        slab.elements(MemoryLayout.sequenceLayout(pageBytes, JAVA_BYTE)).forEach(free::add);
      }
    }
    return count > 0;
  }

  synchronized void give(List<MemorySegment> pages) {
    pages.forEach(free::push);
    used -= pages.size();
  }

  synchronized long usedBytes() {
    return used * pageBytes;
  }
}
