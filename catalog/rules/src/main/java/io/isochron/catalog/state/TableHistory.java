package io.isochron.catalog.state;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a table's old versions are, and how long they stay there.
 *
 * @param horizon versions with {@code sys_to} up to here are in the cold store, or truncated
 * @param floor the oldest delta that may be read, or 0
 * @param epoch counts the moves to the cold store that have ended. A move names its files after the
 *     epoch it began in and can be recorded only in that epoch, so a file of an earlier one that is
 *     not listed here never will be.
 * @param cold oldest first, with no overlap; deltas between two ranges ended no version
 * @param hotFor the {@code hot_history} policy, if any
 * @param retainFor the {@code retain_history} policy, if any
 */
public record TableHistory(
    long horizon,
    long floor,
    long epoch,
    List<ColdRange> cold,
    @Nullable Age hotFor,
    @Nullable Age retainFor) {
  /** That of a new table. */
  public static TableHistory whole(@Nullable Age hotFor, @Nullable Age retainFor) {
    return new TableHistory(0, 0, 0, List.of(), hotFor, retainFor);
  }

  /** Engines need no version with {@code sys_to} up to here. */
  public long oldestHot() {
    return Math.max(horizon, floor);
  }

  public Stream<ColdFile> files() {
    return cold.stream().flatMap(range -> range.files().stream());
  }

  /** This history as a backup holds it. */
  public TableHistory withFiles(long newFloor, List<ColdRange> ranges) {
    return new TableHistory(horizon, newFloor, epoch, ranges, hotFor, retainFor);
  }
}
