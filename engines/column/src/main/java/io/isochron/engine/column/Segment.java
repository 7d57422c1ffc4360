package io.isochron.engine.column;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.ColumnIds;
import io.isochron.engine.Scan;
import io.isochron.engine.columns.ColumnChunk;
import io.isochron.engine.columns.Lookup;
import io.isochron.engine.columns.Piece;
import io.isochron.engine.columns.Run;
import io.isochron.engine.columns.Versions;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A run with no key twice, and the stamps on its rows.
 *
 * @param stamps one for each chunk; never changed
 * @param ended the rows that have a stamp
 */
record Segment(Run run, Stamps[] stamps, long ended, long memoryBytes) implements Piece {
  static Segment of(Run run) {
    Stamps[] stamps = new Stamps[run.chunks().size()];
    Arrays.fill(stamps, Stamps.NONE);
    return new Segment(run, stamps, 0, 0);
  }

  @Override
  public long weight() {
    return run.rows() - ended;
  }

  BatchCursor scan(Scan scan, LongConsumer memory) {
    return run.read(scan.keys(), memory, (index, chunk) -> read(chunk, stamps[index], scan));
  }

  private static @Nullable Batch read(ColumnChunk chunk, Stamps stamps, Scan scan) {
    if (!Versions.mayMatter(chunk, scan)) {
      return null;
    }
    return stamps.lastDelta() <= scan.first()
        ? Versions.readExcept(chunk, scan, stamps.ended())
        : Versions.read(chunk, scan, stamps.sysTo(chunk.rows(), scan.last()));
  }

  void lookup(Lookup lookup) {
    long delta = lookup.delta();
    lookup.seek(
        run,
        (index, chunk) -> {
          long[] sysFrom =
              chunk.summary().sysFrom().max() <= delta ? null : chunk.longs(ColumnIds.SYS_FROM);
          IntPredicate ended = stamps[index].endedBy(chunk.rows(), delta);
          return (_, row) ->
              (sysFrom == null || sysFrom[row] <= delta) && !ended.test(row) ? row : -1;
        });
  }
}
