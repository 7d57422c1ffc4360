package io.isochron.host.summary;

import io.isochron.host.copy.CopyHandle;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * One view's summaries of one open copy, by delta. A copy that is fenced, rebuilt or opened afresh
 * gets new ones. Thread-safe.
 */
final class ShardSummaries {
  private final SummaryMemory memory;

  /** Only to tell it from its successor. A closed copy may still hold much memory. */
  private final WeakReference<CopyHandle> source;

  private final ConcurrentNavigableMap<Long, Summary> byDelta = new ConcurrentSkipListMap<>();

  /** Held while a summary is made, so that all who want the same one share the work. */
  private final ReentrantLock making = new ReentrantLock(true);

  private boolean discarded;

  ShardSummaries(SummaryMemory memory, CopyHandle source) {
    this.memory = memory;
    this.source = new WeakReference<>(source);
  }

  boolean areOf(CopyHandle copy) {
    return source.refersTo(copy);
  }

  /** The one at a delta, if it is kept. The shard did not change from {@code needed} to there. */
  @Nullable Summary find(long needed, long delta) {
    Summary found = valueOf(byDelta.floorEntry(delta));
    return found != null && found.through >= needed ? found : null;
  }

  /** The same, or else it is made. Null if the copy has dropped that delta's history. */
  @Nullable Summary make(long needed, long delta, Summation rows, long mostBytes) {
    making.lock();
    try {
      Summary found = find(needed, delta);
      long floor = rows.copy().copy().historyFloor();
      if (found != null || delta < floor) {
        return found;
      }
      rows.check().run();
      long at = Math.max(needed, floor);
      Summary base = nearest(at, floor);
      Summary made =
          rows.services().inTurn(() -> base == null ? rows.byScan(at) : rows.from(base, at));
      if (made.bytes.length > mostBytes || !made.equals(base) && !keep(made)) {
        throw Summation.tooManyGroups();
      }
      return made;
    } finally {
      making.unlock();
    }
  }

  private @Nullable Summary nearest(long delta, long floor) {
    Summary before = valueOf(byDelta.floorEntry(delta));
    Summary after = valueOf(byDelta.higherEntry(delta));
    if (before == null || before.through < floor) {
      return after;
    }
    return after == null || delta - before.through <= after.from - delta ? before : after;
  }

  private synchronized boolean keep(Summary made) {
    if (discarded) {
      return true;
    }
    Summary latest = valueOf(byDelta.lastEntry());
    boolean isOld = latest != null && made.from < latest.from;
    if (latest != null && !isOld) {
      retire(latest);
    }
    if (!memory.tryKeep(made)) {
      return isOld;
    }
    byDelta.put(made.from, made);
    if (isOld) {
      retire(made);
    }
    return true;
  }

  private void retire(Summary old) {
    memory.retire(old, () -> byDelta.remove(old.from, old));
  }

  synchronized void discard() {
    discarded = true;
    byDelta.values().forEach(memory::release);
    byDelta.clear();
  }

  private static @Nullable Summary valueOf(Map.@Nullable Entry<Long, Summary> entry) {
    return entry == null ? null : entry.getValue();
  }
}
