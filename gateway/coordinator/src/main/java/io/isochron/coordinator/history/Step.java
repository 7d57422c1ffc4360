package io.isochron.coordinator.history;

import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.TableHistory;
import java.util.Objects;

/**
 * What one move takes: the versions with {@code after < sys_to <= through}, or, if the two are
 * equal, a snapshot of that delta.
 *
 * @param rows about how many they are at most
 */
record Step(long after, long through, long rows) {
  /** The most that one move takes, unless a single delta has more. A failure loses it all. */
  static final long MOST_ROWS = 1_000_000_000;

  boolean isSnapshot() {
    return after == through;
  }

  /** The epoch of a move that begins now. */
  long epochIn(TableHistory history) {
    return through > history.horizon() ? history.epoch() : history.compactionEpoch();
  }

  /** Whether the table has since given up so much history that this step is of no use. */
  boolean isOvertaken(TableHistory atStart, TableHistory now) {
    return now.oldestStored() >= through
        || isSnapshot()
            && !Objects.equals(atStart.thinningOf(after, through), now.thinningOf(after, through));
  }

  /** For the log. */
  String describe(Table table) {
    return isSnapshot()
        ? "the snapshot of table %d at delta %d".formatted(table.id(), through)
        : "the history of table %d from delta %d to %d".formatted(table.id(), after, through);
  }
}
