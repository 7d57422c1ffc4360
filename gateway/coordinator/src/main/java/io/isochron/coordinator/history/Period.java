package io.isochron.coordinator.history;

import io.isochron.catalog.state.ColdRange;
import io.isochron.catalog.state.TableHistory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cold ranges that a read of one old delta may need.
 *
 * @param opening the snapshot that closed the period before, if there is one
 * @param closing null while it is open
 */
record Period(@Nullable ColdRange opening, List<ColdRange> ranges, @Nullable ColdRange closing) {
  /**
   * A table's periods, oldest first. The ranges that only tags keep have periods of their own, the
   * last of which is open too, so that they are not rewritten with each range that joins them.
   */
  static List<Period> allOf(TableHistory history) {
    List<Period> periods = new ArrayList<>();
    Deque<ColdRange> ranges = new ArrayDeque<>(history.cold());
    ColdRange opening = null;
    for (int nth = 0; nth <= history.snapshots().size(); nth++) {
      ColdRange closing = nth < history.snapshots().size() ? history.snapshots().get(nth) : null;
      long end = closing == null ? Long.MAX_VALUE : closing.through();
      if (end > history.kept()
          && !ranges.isEmpty()
          && ranges.getFirst().through() <= history.kept()) {
        periods.add(new Period(opening, take(ranges, history.kept() - 1), null));
        // A snapshot at the floor would have to be whole, and be made again when the floor rose.
        take(ranges, history.kept());
      }
      periods.add(new Period(opening, take(ranges, end), closing));
      opening = closing;
    }
    return periods;
  }

  private static List<ColdRange> take(Deque<ColdRange> ranges, long through) {
    List<ColdRange> taken = new ArrayList<>();
    while (!ranges.isEmpty() && ranges.getFirst().through() <= through) {
      taken.add(ranges.remove());
    }
    return taken;
  }

  long rows() {
    return ranges.stream().mapToLong(ColdRange::rows).sum();
  }

  long bytes() {
    return ranges.stream().mapToLong(ColdRange::bytes).sum();
  }
}
