package io.isochron.host.summary;

import io.isochron.core.run.MemoryBudget;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.core.run.MemoryBudget.Need;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * The memory of a node's summaries. Those of old deltas stay only while there is room, and the
 * least recently used go first. Thread-safe.
 */
final class SummaryMemory {
  /** About what the objects around a summary's bytes take. */
  private static final int OVERHEAD = 200;

  private final Hold hold;
  private final long capacity;

  /** Each with what makes its owner forget it, which must not block. */
  private final LinkedHashMap<Summary, Runnable> old = new LinkedHashMap<>(16, 0.75f, true);

  private final Set<Summary> counted = new HashSet<>();
  private long oldBytes;

  SummaryMemory(MemoryBudget node, long capacity) {
    this.capacity = capacity;
    hold = node.open().hold("materialized views");
  }

  /** The most that the latest summaries of one view may take. */
  long bytesAView() {
    return capacity / 4;
  }

  /** Counts a summary until it is released, unless there is no room for it. */
  synchronized boolean tryKeep(Summary summary) {
    while (hold.bytes() + size(summary) > capacity || !hold.tryAdd(size(summary), Need.LASTING)) {
      if (old.isEmpty()) {
        return false;
      }
      evictOne();
    }
    return counted.add(summary);
  }

  /** Lets a summary be evicted from now on. */
  synchronized void retire(Summary summary, Runnable forget) {
    if (counted.contains(summary) && old.put(summary, forget) == null) {
      oldBytes += size(summary);
    }
    while (oldBytes > capacity / 4) {
      evictOne();
    }
  }

  synchronized void noteUse(Summary summary) {
    var _ = old.get(summary);
  }

  synchronized void release(Summary summary) {
    oldBytes -= old.remove(summary) == null ? 0 : size(summary);
    hold.add(counted.remove(summary) ? -size(summary) : 0);
  }

  private void evictOne() {
    Map.Entry<Summary, Runnable> eldest = old.firstEntry();
    eldest.getValue().run();
    release(eldest.getKey());
  }

  private static long size(Summary summary) {
    return (long) OVERHEAD + summary.bytes.length;
  }
}
