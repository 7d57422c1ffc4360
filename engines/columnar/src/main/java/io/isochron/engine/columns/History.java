package io.isochron.engine.columns;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.engine.Scan;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Reads runs of ended versions. A read of the latest delta passes over them all, unopened. */
final class History {
  private History() {}

  /** One ordered cursor for each run that matters. */
  static List<BatchCursor> scan(List<Run> runs, Scan scan, LongConsumer memory) {
    return runs.stream()
        .filter(run -> run.mayBeValid(scan.first(), scan.last()))
        .map(run -> run.read(scan.keys(), memory, (_, chunk) -> read(chunk, scan)))
        .toList();
  }

  private static @Nullable Batch read(ColumnChunk chunk, Scan scan) {
    ChunkSummary lives = chunk.summary();
    boolean unchanged = lives.sysFrom().max() <= scan.first() && lives.sysTo().min() > scan.last();
    return !(unchanged && scan.changedOnly()) && Versions.mayMatter(chunk, scan)
        ? Versions.read(chunk, scan, chunk.longs(ColumnIds.SYS_TO))
        : null;
  }

  static void lookup(List<Run> runs, Lookup lookup) {
    long delta = lookup.delta();
    for (Run run : runs) {
      if (run.mayBeValid(delta, delta)) {
        lookup.seek(
            run,
            index -> run.chunks().get(index).mayBeValid(delta, delta) ? run.chunk(index) : null,
            (_, chunk) -> judge(chunk, delta));
      }
    }
  }

  private static Lookup.Judge judge(ColumnChunk chunk, long delta) {
    BytesVector keys = chunk.keys();
    long[] sysFrom = chunk.longs(ColumnIds.SYS_FROM);
    long[] sysTo = chunk.longs(ColumnIds.SYS_TO);
    return (_, first) -> {
      for (int row = first; row < keys.size() && keys.compare(row, keys, first) == 0; row++) {
        if (sysFrom[row] <= delta && delta < sysTo[row]) {
          return row;
        }
      }
      return -1;
    };
  }
}
