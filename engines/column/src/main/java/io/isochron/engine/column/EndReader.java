package io.isochron.engine.column;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads when the rows of a segment's chunks ended, as some deltas see it. It looks only at stamps
 * later than the first of those, so the latest delta needs none. One thread.
 */
final class EndReader {
  /**
   * The ends of one chunk's rows.
   *
   * @param gone a bit for each row that ended by the first delta; short if the last are clear
   * @param sysTo for the other rows, or null if none ended by the last delta
   */
  record Ends(long[] gone, long @Nullable [] sysTo) {
    boolean isGone(int row) {
      return row / Long.SIZE < gone.length && (gone[row / Long.SIZE] >>> row & 1) != 0;
    }
  }

  private final Segment segment;
  private final long first;
  private final long last;
  private List<Sheet> known = List.of();
  private List<Sheet.Cursor> cursors = List.of();
  private long[] rows = {};
  private long @Nullable [] sysTo;

  EndReader(Segment segment, long first, long last) {
    this.segment = segment;
    this.first = Math.min(first, segment.lastDelta());
    this.last = Math.min(last, segment.lastDelta());
  }

  Ends of(int chunk) {
    Stamps stamps = segment.stamps();
    long[] gone = stamps.ended(chunk);
    if (stamps.lastDelta() <= first || gone.length == 0) {
      return new Ends(gone, null);
    }
    sysTo = null;
    List<Sheet> sheets = stamps.borrow();
    try {
      if (!sheets.equals(known)) {
        known = sheets;
        cursors =
            sheets.stream().filter(it -> it.lastDelta > first).map(it -> it.new Cursor()).toList();
      }
      cursors.forEach(cursor -> cursor.forEach(chunk, stamp -> undo(chunk, stamp, gone)));
    } finally {
      Stamps.release(sheets);
    }
    return new Ends(gone, sysTo);
  }

  private void undo(int chunk, Stamp stamp, long[] gone) {
    if (stamp.delta() <= first) {
      return;
    }
    if (rows.length < stamp.count()) {
      rows = new long[Math.min(Batch.ROWS, 2 * stamp.count())];
    }
    stamp.rows(rows);
    for (int i = 0; i < stamp.count(); i++) {
      gone[(int) (rows[i] >>> 6)] &= ~(1L << rows[i]);
    }
    if (stamp.delta() <= last) {
      long[] ends =
          sysTo != null
              ? sysTo
              : LongVector.filled(ColumnIds.CURRENT, segment.run().chunks().get(chunk).rows())
                  .values();
      for (int i = 0; i < stamp.count(); i++) {
        ends[(int) rows[i]] = stamp.delta();
      }
      sysTo = ends;
    }
  }
}
