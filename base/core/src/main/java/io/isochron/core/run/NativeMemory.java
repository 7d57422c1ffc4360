package io.isochron.core.run;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** Memory outside the heap. */
public final class NativeMemory {
  public static final int HUGE_PAGE_BYTES = 2 << 20;

  private NativeMemory() {}

  /** Zeroed memory that lasts as long as an arena, in huge pages where it is large enough. */
  public static MemorySegment allocate(long bytes, Arena arena) {
    MemorySegment huge =
        Linux.IS_RUNNING && bytes >= HUGE_PAGE_BYTES ? Linux.mapHugePages(bytes, arena) : null;
    return huge != null ? huge : arena.allocate(bytes, Long.BYTES);
  }
}
