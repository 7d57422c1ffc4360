package io.isochron.coordinator.history;

import io.isochron.catalog.state.ColdFile;
import io.isochron.catalog.state.ColdRange;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives a table's cold ranges in turn, each with all its files, and no version twice. If a listing
 * has been deleted meanwhile, it goes on with the table as it is then. That cannot be done from
 * within a range, so it reads ahead all that a rewrite could join to what it has given.
 */
public final class RangeWalk {
  /** Ranges may have shrunk by the time that they are joined. */
  private static final long BYTES_AHEAD = 2 * Rewrites.FULL_BYTES;

  /** Small ranges have this many only while rewrites are far behind. */
  private static final int MOST_FILES_AHEAD = 1 << 16;

  /** A range with the files that the reader gave, and the size of all that it has. */
  private record Read(ColdRange range, long bytes, long files) {}

  private final Function<ColdRange, List<ColdFile>> reader;
  private final Supplier<List<ColdRange>> latest;
  private final Deque<Read> ahead = new ArrayDeque<>();
  private List<ColdRange> ranges;

  /** The place in {@code ranges} of the first that has not been read. */
  private int unread;

  private long givenThrough;

  /**
   * Begins with these ranges.
   *
   * @param reader throws {@code ROLLED_BACK} if a range is no longer the table's
   */
  public RangeWalk(
      List<ColdRange> ranges,
      Function<ColdRange, List<ColdFile>> reader,
      Supplier<List<ColdRange>> latest) {
    this.ranges = ranges;
    this.reader = reader;
    this.latest = latest;
  }

  /** Null after the last. Blocks. */
  public @Nullable ColdRange next() {
    while (unread < ranges.size() && (ahead.isEmpty() || couldBeJoined(ranges.get(unread)))) {
      ColdRange range = ranges.get(unread);
      try {
        ColdRange whole = new ColdRange(range.after(), range.through(), reader.apply(range));
        ahead.add(new Read(whole, range.bytes(), range.fileCount()));
        unread++;
      } catch (IsochronException e) {
        if (e.state() != SqlState.ROLLED_BACK || !goOnWith(latest.get())) {
          throw e;
        }
      }
    }
    if (ahead.isEmpty()) {
      return null;
    }
    ColdRange next = ahead.remove().range();
    givenThrough = next.through();
    return next;
  }

  /** To the range that is given next. */
  private boolean couldBeJoined(ColdRange range) {
    return ahead.stream().skip(1).mapToLong(Read::bytes).sum() + range.bytes() <= BYTES_AHEAD
        && ahead.stream().mapToLong(Read::files).sum() < MOST_FILES_AHEAD;
  }

  /**
   * Keeps what has been read as far as the first delta at which no range of the new ones is cut.
   */
  private boolean goOnWith(List<ColdRange> now) {
    long through = givenThrough;
    List<Read> read = List.copyOf(ahead);
    int kept = 0;
    while (kept < read.size() && cuts(now, through)) {
      through = read.get(kept++).range().through();
    }
    if (now.equals(ranges) || cuts(now, through)) {
      return false;
    }
    ahead.clear();
    ahead.addAll(read.subList(0, kept));
    ranges = now;
    unread = 0;
    while (unread < now.size() && now.get(unread).through() <= through) {
      unread++;
    }
    return true;
  }

  private static boolean cuts(List<ColdRange> ranges, long delta) {
    return ranges.stream().anyMatch(range -> range.after() < delta && delta < range.through());
  }
}
