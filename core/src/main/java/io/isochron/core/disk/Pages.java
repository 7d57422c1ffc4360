package io.isochron.core.disk;

import io.isochron.core.run.NativeMemory;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Equal pieces of native memory, taken from the system as needed and then kept. Thread-safe. */
final class Pages {
  private static final int LARGEST_PAGE_BYTES = 256 << 10;
  private static final int PAGES_A_SLAB = 128;

  /** A power of two. */
  final int pageBytes;

  private final Deque<MemorySegment> free = new ArrayDeque<>();
  private long unallocated;
  private long used;

  Pages(long budgetBytes) {
    pageBytes = Integer.highestOneBit(Math.clamp(budgetBytes / 1024, 64, LARGEST_PAGE_BYTES));
    unallocated = budgetBytes / pageBytes;
  }

  /** Null if the budget is spent. */
  synchronized @Nullable MemorySegment take() {
    if (free.isEmpty() && unallocated > 0) {
      long count = Math.min(unallocated, PAGES_A_SLAB);
      MemorySegment slab = NativeMemory.allocate(count * pageBytes, Arena.ofAuto());
      for (long page = 0; page < count; page++) {
        free.add(slab.asSlice(page * pageBytes, pageBytes));
      }
      unallocated -= count;
    }
    used += free.isEmpty() ? 0 : 1;
    return free.poll();
  }

  synchronized void give(List<MemorySegment> pages) {
    pages.forEach(free::push);
    used -= pages.size();
  }

  synchronized long usedBytes() {
    return used * pageBytes;
  }
}
