package io.isochron.engine.memory;

import io.isochron.core.run.BufferPool;
import io.isochron.engine.rows.RunCopy;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The copies whose rows are in memory. When the budget is full the largest go first, so a table
 * that does not fit takes nothing from those that do. Thread-safe.
 */
final class Residents {
  /** Rows take about this much more with their index, and so leave room for some deltas. */
  private static final double ROOM_TO_RETURN = 1.5;

  final OffHeap memory;

  /** Each grows to megabytes, which would otherwise be a third of an apply's garbage. */
  final BufferPool<HashIndex.Builder> indexBuilders;

  private final Set<ResidentRows> all = new LinkedHashSet<>();
  private final AtomicInteger withHotRows = new AtomicInteger();
  private int copies;

  Residents(OffHeap memory, long spareHeapBytes) {
    indexBuilders = new BufferPool<>(spareHeapBytes);
    this.memory = memory;
  }

  /** Makes a place for the current rows of a copy. */
  synchronized ResidentRows admit(RunCopy stored) {
    ResidentRows rows = new ResidentRows(this, stored.applied(), stored::firstWidth);
    all.add(rows);
    return rows;
  }

  synchronized void remove(ResidentRows rows) {
    all.remove(rows);
  }

  /** Whether rows of this size could be loaded, and would not at once be evicted again. */
  boolean wouldKeep(long rowBytes) {
    long needed = (long) (ROOM_TO_RETURN * rowBytes);
    return needed <= memory.freeBytes() - memory.budget() / 16
        || largest().filter(it -> it.memoryBytes() > 2 * needed).isPresent();
  }

  /** Whether rows of this size, which are in memory already, leave room for some deltas. */
  boolean hasRoomToSpare(long rowBytes) {
    return (ROOM_TO_RETURN - 1) * rowBytes <= memory.freeBytes() - memory.budget() / 16;
  }

  boolean evictOneLargerThan(long bytes) {
    Optional<ResidentRows> victim = largest().filter(it -> it.memoryBytes() > bytes);
    victim.ifPresent(ResidentRows::evict);
    return victim.isPresent();
  }

  private synchronized Optional<ResidentRows> largest() {
    return all.stream().max(Comparator.comparingLong(ResidentRows::memoryBytes));
  }

  void countHotRows(int more) {
    withHotRows.addAndGet(more);
  }

  /** What one copy's {@link HotRows} may take. Together they get half the budget. */
  long hotRowsShare() {
    return memory.budget() / 2 / Math.max(1, withHotRows.get());
  }

  /** Counts the copies that are open, in memory or not. */
  synchronized void countCopies(int more) {
    copies += more;
  }

  synchronized Optional<String> shortage() {
    return copies <= all.size()
        ? Optional.empty()
        : Optional.of(
            ("its %d MiB for rows are full, so it serves the %d largest of its %d copies from disk,"
                    + " apart from the rows in use;"
                    + " give it more memory, add a memory node, or take a table out of this engine")
                .formatted(memory.budget() >> 20, copies - all.size(), copies));
  }
}
