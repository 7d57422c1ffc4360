package io.isochron.engine.columns;

import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.IntConsumer;

/**
 * The memory that one engine's merges share for long rows. A merge holds a chunk of each input, and
 * only a chunk of one long row has no small bound. Thread-safe.
 */
final class MergeRoom {
  private static final int MB = 1 << 20;

  /** A row is copied so many times on its way out. */
  private static final int COPIES = 4;

  private final int megabytes;
  private final Semaphore free;

  MergeRoom(long bytes) {
    megabytes = Math.clamp(bytes / MB, 1, Integer.MAX_VALUE);
    free = new Semaphore(megabytes, true);
  }

  /**
   * Waits for room, and tells {@code merge} how many of these runs to take, from the first: all
   * that fit, and at least two if there are two.
   */
  void admit(List<Run> runs, IntConsumer merge) {
    int count = 0;
    long held = 0;
    long longest = 0;
    for (Run run : runs) {
      long row = Math.ceilDiv(run.longRowBytes(), MB);
      if (count >= 2 && row > 0 && held + row + COPIES * Math.max(longest, row) > megabytes) {
        break;
      }
      count++;
      held += row;
      longest = Math.max(longest, row);
    }
    int needed = (int) Math.min(megabytes, held + COPIES * longest);
    if (needed > 0) { // Even for nothing, it would wait in line.
      free.acquireUninterruptibly(needed);
    }
    try {
      merge.accept(count);
    } finally {
      free.release(needed);
    }
  }
}
