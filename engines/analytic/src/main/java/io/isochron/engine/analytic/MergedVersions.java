package io.isochron.engine.analytic;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeyMerge;
import io.isochron.core.batch.LongVector;
import io.isochron.engine.Scan;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Parts merged by key, with each row's SYS_TO taken from the row after it, and its SINCE from the
 * first row of its key. Deletes are still there.
 */
final class MergedVersions implements BatchCursor {
  private final BatchCursor rows;
  private final Scan scan;
  private @Nullable Batch ahead;

  /** The SINCE of the next row's key if an earlier row had that key too, or else -1. */
  private long keySince = -1;

  MergedVersions(List<Part> parts, Scan scan, LongConsumer memory) {
    int[] ids = ColumnIds.union(scan.columns(), ColumnIds.SYS_FROM, ColumnIds.KEY, Part.SINCE);
    rows = KeyMerge.all(parts.stream().map(part -> part.read(scan.keys(), ids, memory)).toList());
    this.scan = scan;
  }

  @Override
  public @Nullable Batch next() {
    Batch batch = ahead != null ? ahead : rows.next();
    if (batch == null) {
      return null;
    }
    ahead = rows.next();
    int count = batch.rows();
    BytesVector keys = batch.keys();
    LongVector since = batch.longs(Part.SINCE);
    long[] sysTo = new long[count];
    long[] firstSince = new long[count];
    for (int row = 0; row < count; row++) {
      long ends = ColumnIds.CURRENT;
      if (row + 1 < count) {
        if (isRepeated(keys, row)) {
          ends = since.get(row + 1);
        }
      } else if (ahead != null && keys.compare(row, ahead.keys(), 0) == 0) {
        ends = ahead.longs(Part.SINCE).get(0);
      }
      sysTo[row] = scan.clip(ends);
      firstSince[row] = keySince < 0 ? since.get(row) : keySince;
      keySince = ends == ColumnIds.CURRENT ? -1 : firstSince[row];
    }
    return batch
        .with(ColumnIds.SYS_TO, new LongVector(sysTo, count))
        .with(Part.SINCE, new LongVector(firstSince, count));
  }

  private static boolean isRepeated(BytesVector keys, int row) {
    return keys.prefix(row) == keys.prefix(row + 1)
        && keys.length(row) == keys.length(row + 1)
        && (keys.length(row) <= Long.BYTES || keys.compare(row, keys, row + 1) == 0);
  }
}
