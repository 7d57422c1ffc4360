package io.isochron.coordinator.history;

import io.isochron.catalog.state.ColdRange;
import io.isochron.catalog.state.TableHistory;
import java.util.List;
import java.util.Optional;

/**
 * Picks cold ranges to write again as one: many small ones, which swell the catalog and slow
 * lookups, or one that lies mostly below the floor.
 */
final class Rewrites {
  private static final int WIDTH = 8;

  /** Ranges are not joined past this size, so that truncation can still free them one by one. */
  static final long FULL_BYTES = 1L << 30;

  private Rewrites() {}

  static Optional<Step> due(TableHistory history) {
    List<ColdRange> ranges = history.cold();
    if (!ranges.isEmpty() && isWhole(ranges.getFirst())) {
      ColdRange oldest = ranges.getFirst();
      if (history.kept() - oldest.after() >= oldest.through() - history.kept()) {
        return Optional.of(joining(List.of(oldest), history.kept()));
      }
    }
    for (int first = 0; first + WIDTH <= ranges.size(); first++) {
      List<ColdRange> some = ranges.subList(first, first + WIDTH);
      long bytes = some.stream().mapToLong(ColdRange::bytes).sum();
      // Each rewrite at least doubles the range that a version is in, so it has few of them.
      if (bytes <= FULL_BYTES
          && some.stream().allMatch(Rewrites::isWhole)
          && some.stream().allMatch(range -> 2 * range.bytes() <= bytes)) {
        return Optional.of(joining(some, history.kept()));
      }
    }
    return Optional.empty();
  }

  private static boolean isWhole(ColdRange range) {
    return range.damagedFiles() == 0;
  }

  private static Step joining(List<ColdRange> ranges, long floor) {
    long rows = ranges.stream().mapToLong(ColdRange::rows).sum();
    return new Step(Math.max(floor, ranges.getFirst().after()), ranges.getLast().through(), rows);
  }
}
