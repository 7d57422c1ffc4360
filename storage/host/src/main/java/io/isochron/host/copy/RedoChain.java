package io.isochron.host.copy;

import io.isochron.core.disk.BlockRef;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Where one copy's changes lie in the redo log. Not thread-safe. */
final class RedoChain {
  /** A block with each change of the copy after {@code previous} and up to {@code last}. */
  record Link(long previous, long last, String file, BlockRef block) {}

  private final NavigableMap<Long, Link> byLast = new TreeMap<>();

  // No change is missing after the one and up to the other.
  private long from;
  private long through;

  /** Notes a block that is on disk. A copy that was opened afresh logs some changes again. */
  void add(Link link) {
    byLast.merge(link.last, link, (old, _) -> old.previous < link.previous ? old : link);
    if (link.previous < from || link.previous > through) {
      from = link.previous;
      through = link.last;
    } else {
      through = Math.max(through, link.last);
    }
  }

  /** A block with the change that follows a delta, if there is one. */
  @Nullable Link after(long delta) {
    return byLast.tailMap(delta, false).values().stream()
        .filter(link -> link.previous <= delta)
        .findFirst()
        .orElse(null);
  }

  long reachFrom(long checkpointed) {
    return checkpointed < from ? checkpointed : Math.max(checkpointed, through);
  }

  /** Forgets the blocks that end by a delta. Returns whether that was all. */
  boolean forget(long delta) {
    byLast.headMap(delta, true).clear();
    from = Math.max(from, delta);
    return byLast.isEmpty();
  }
}
