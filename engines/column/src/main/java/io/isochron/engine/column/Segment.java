package io.isochron.engine.column;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.ColumnIds;
import io.isochron.engine.Scan;
import io.isochron.engine.columns.ColumnChunk;
import io.isochron.engine.columns.HeapAllowance;
import io.isochron.engine.columns.Lookup;
import io.isochron.engine.columns.Piece;
import io.isochron.engine.columns.Run;
import io.isochron.engine.columns.Versions;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A run with no key twice, and the stamps on its rows.
 *
 * @param stamps shared with the same run at other deltas
 * @param lastDelta stamps of later deltas do not count here
 * @param ended the rows that have a stamp
 */
record Segment(Run run, Stamps stamps, long lastDelta, long ended) implements Piece {
  static Segment of(Run run, HeapAllowance budget) {
    return new Segment(run, new Stamps(run, budget), 0, 0);
  }

  /** The same with a sheet of so many rows, which has been added to its stamps. */
  Segment with(Sheet sheet, long rows) {
    return new Segment(run, stamps, Math.max(lastDelta, sheet.lastDelta), ended + rows);
  }

  @Override
  public long weight() {
    return run.rows() - ended;
  }

  BatchCursor scan(Scan scan, LongConsumer memory) {
    EndReader ends = new EndReader(this, scan.first(), scan.last());
    return run.read(scan.keys(), memory, (index, chunk) -> read(index, chunk, ends, scan));
  }

  private static @Nullable Batch read(int index, ColumnChunk chunk, EndReader reader, Scan scan) {
    if (!Versions.mayMatter(chunk, scan)) {
      return null;
    }
    EndReader.Ends ends = reader.of(index);
    return Versions.readExcept(chunk, scan, ends.gone(), ends.sysTo());
  }

  void lookup(Lookup lookup) {
    long delta = lookup.delta();
    EndReader reader = new EndReader(this, delta, delta);
    lookup.seek(
        run,
        (index, chunk) -> {
          long[] sysFrom =
              chunk.summary().sysFrom().max() <= delta ? null : chunk.longs(ColumnIds.SYS_FROM);
          EndReader.Ends ends = reader.of(index);
          return (_, row) ->
              (sysFrom == null || sysFrom[row] <= delta) && !ends.isGone(row) ? row : -1;
        });
  }
}
