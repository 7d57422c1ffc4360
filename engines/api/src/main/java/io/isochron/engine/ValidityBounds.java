package io.isochron.engine;

import io.isochron.core.batch.ColumnIds;

/**
 * When the versions of a scan begin and end, as its bounds on SYS_FROM and SYS_TO narrow that. An
 * engine that heeds these reads the changes of some deltas without reading the rest.
 *
 * @param lastTo {@code CURRENT} unless only ended versions are wanted
 */
public record ValidityBounds(long firstFrom, long lastFrom, long lastTo) {
  public static ValidityBounds of(Scan scan) {
    long firstFrom = 1;
    long lastFrom = scan.last();
    long lastTo = ColumnIds.CURRENT;
    for (Scan.Bound bound : scan.bounds()) {
      if (bound instanceof Scan.LongBound(int column, long min, long max)) {
        if (column == ColumnIds.SYS_FROM) {
          firstFrom = Math.max(firstFrom, min);
          lastFrom = Math.clamp(max, 0, lastFrom);
        } else if (column == ColumnIds.SYS_TO && max < lastTo) {
          lastTo = Math.clamp(max, 0, scan.last());
        }
      }
    }
    return new ValidityBounds(firstFrom, lastFrom, lastTo);
  }

  public boolean endedOnly() {
    return lastTo != ColumnIds.CURRENT;
  }

  public boolean admits(long sysFrom, long sysTo) {
    return firstFrom <= sysFrom && sysFrom <= lastFrom && sysTo <= lastTo;
  }
}
