package io.isochron.coordinator.history;

import io.isochron.catalog.state.ColdRange;
import io.isochron.catalog.state.TableHistory;
import io.isochron.catalog.state.Thinning;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Picks cold ranges to write again: one that holds much that can no longer be read, or several of
 * one period, which swell the catalog and slow lookups.
 */
final class Rewrites {
  /** How many ranges of an open period are joined. */
  private static final int WIDTH = 8;

  /** A join reads all its ranges at once. */
  private static final int MOST_RANGES = 32;

  private static final long MOST_BYTES = 32L << 30;

  private Rewrites() {}

  /** A range that has lost a tag, or half of the deltas that it holds whole. */
  static Optional<Step> trim(TableHistory history) {
    return history.rangesWithin(0, history.kept()).stream()
        .filter(range -> isWhole(range) && holdsWaste(range, history))
        .findFirst()
        .map(range -> joining(List.of(range), history));
  }

  private static boolean holdsWaste(ColdRange range, TableHistory history) {
    Thinning thinning = range.thinning();
    long wholeFrom = thinning == null ? range.after() : thinning.below();
    return wholeFrom < range.through()
            && history.kept() - wholeFrom >= range.through() - history.kept()
        || thinning != null && !thinning.tagged().stream().allMatch(history::isStored);
  }

  /** A closed period becomes one range, or as few as moves can write. */
  static Optional<Step> join(Period period, TableHistory history) {
    List<ColdRange> ranges = period.ranges();
    if (period.closing() == null || ranges.size() > MOST_RANGES) {
      for (int first = 0; first + WIDTH <= ranges.size(); first++) {
        List<ColdRange> some = fitting(ranges, first, WIDTH);
        long bytes = some.stream().mapToLong(ColdRange::bytes).sum();
        // Each rewrite at least doubles the range that a version is in, so it has few of them.
        if (some.size() > 1
            && ranges.subList(first, first + WIDTH).stream().allMatch(Rewrites::isWhole)
            && some.stream().allMatch(range -> 2 * range.bytes() <= bytes)) {
          return Optional.of(joining(some, history));
        }
      }
    }
    return IntStream.range(0, period.closing() == null ? 0 : ranges.size() - 1)
        .mapToObj(first -> fitting(ranges, first, MOST_RANGES))
        .filter(some -> some.size() > 1)
        .findFirst()
        .map(some -> joining(some, history));
  }

  /** As many undamaged ranges in a row as one move can take. */
  private static List<ColdRange> fitting(List<ColdRange> ranges, int first, int most) {
    long rows = 0;
    long bytes = 0;
    int end = first;
    for (; end < Math.min(ranges.size(), first + most) && isWhole(ranges.get(end)); end++) {
      rows += ranges.get(end).rows();
      bytes += ranges.get(end).bytes();
      if (rows > Step.MOST_ROWS || bytes > MOST_BYTES) {
        break;
      }
    }
    return ranges.subList(first, end);
  }

  private static boolean isWhole(ColdRange range) {
    return range.damagedFiles() == 0;
  }

  private static Step joining(List<ColdRange> ranges, TableHistory history) {
    long rows = ranges.stream().mapToLong(ColdRange::rows).sum();
    long after = Math.max(history.oldestStored(), ranges.getFirst().after());
    return new Step(after, ranges.getLast().through(), rows);
  }
}
