package io.isochron.engine.row.index;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** What all the indexes of an engine may hold. Thread-safe. */
public final class IndexMemory {
  /** The bytes that are left for filters. */
  final AtomicLong filterRoom;

  /** How many bytes of entries one apply or build sorts at a time. */
  final long sortBytes;

  /** For entries that wait for a checkpoint. On the heap they take up to twice as much. */
  private final long recentRoom;

  private final AtomicLong recentBytes = new AtomicLong();
  private final AtomicInteger waitingIndexes = new AtomicInteger();

  public IndexMemory(long engineBytes) {
    filterRoom = new AtomicLong(engineBytes / 3);
    sortBytes = Math.clamp(engineBytes / 128, 64 << 10, 4 << 20);
    recentRoom = engineBytes / 16;
  }

  /** Notes that the entries waiting in one index have gone from one size to another. */
  void recount(long before, long after) {
    recentBytes.addAndGet(after - before);
    waitingIndexes.addAndGet(Long.signum(after) - Long.signum(before));
  }

  /**
   * Whether the room is full, and an index with so many bytes waiting has over half a fair share.
   */
  boolean isTooMuch(long bytes) {
    return recentBytes.get() > recentRoom && 2 * bytes * waitingIndexes.get() > recentRoom;
  }
}
