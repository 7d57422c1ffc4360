package io.isochron.engine.analytic;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeyRange;
import io.isochron.core.batch.LongVector;
import io.isochron.engine.Scan;
import io.isochron.engine.columns.Chunk;
import io.isochron.engine.columns.Run;
import io.isochron.engine.columns.Versions;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One part's place in a {@link Sweep}: a chunk, and what is known so far of its rows' ends. */
final class PartReader {
  private final Run run;
  private final KeyRange range;
  private int index;
  private @Nullable Chunk chunk;
  private long @Nullable [] keyNumbers;
  private long @Nullable [] since;
  private long @Nullable [] sysTo;

  /** The rows of the chunk that the sweep is working on. */
  int from;

  int to;

  PartReader(Part part, KeyRange range) {
    run = part.run();
    this.range = range;
    index = run.firstChunkFrom(range.from());
  }

  boolean hasEnded() {
    return !run.reaches(index, range);
  }

  Chunk chunk() {
    if (chunk == null) {
      chunk = run.chunk(index);
    }
    return chunk;
  }

  /** Moves on to the rows up to and including this key. */
  void advanceTo(byte[] lastKey) {
    from = to;
    to = chunk().lowerBound(Arrays.copyOf(lastKey, lastKey.length + 1));
  }

  long[] keyNumbers() {
    if (keyNumbers == null) {
      keyNumbers = chunk().packedKeys().numbers();
    }
    return keyNumbers;
  }

  long[] since() {
    if (since == null) {
      since = chunk().longs(Part.SINCE);
    }
    return since;
  }

  long[] sysTo() {
    if (sysTo == null) {
      sysTo = LongVector.filled(ColumnIds.CURRENT, chunk().rows()).values();
    }
    return sysTo;
  }

  boolean isChunkDone() {
    return to == chunk().rows();
  }

  /** What a scan asks for of the chunk, if anything, once all its keys have been matched. */
  @Nullable Batch read(Scan scan) {
    return Versions.mayMatter(chunk(), scan) ? Versions.read(chunk(), scan, sysTo) : null;
  }

  void nextChunk() {
    index++;
    chunk = null;
    keyNumbers = null;
    since = null;
    sysTo = null;
    to = 0;
  }
}
