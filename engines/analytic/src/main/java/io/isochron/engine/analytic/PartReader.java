package io.isochron.engine.analytic;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeyRange;
import io.isochron.core.batch.LongVector;
import io.isochron.core.packed.RowSelection;
import io.isochron.engine.Scan;
import io.isochron.engine.columns.ColumnChunk;
import io.isochron.engine.columns.HeldBytes;
import io.isochron.engine.columns.Run;
import io.isochron.engine.columns.Versions;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One part's place in a {@link Sweep}: a chunk, and what is known so far of its rows' ends. */
final class PartReader {
  /** Its part's place among those of the sweep, oldest first. */
  final int number;

  private final Run run;
  private final KeyRange range;
  private final HeldBytes held;
  private int index;
  private @Nullable ColumnChunk chunk;
  private @Nullable ColumnChunk spent;
  private long[] keyNumbers = new long[0];
  private boolean hasKeyNumbers;
  private long @Nullable [] since;
  private long @Nullable [] sysTo;
  private long @Nullable [] overridden;

  // Read once for all the chunk's windows, and only if one needs them.
  private long @Nullable [] sysFrom;
  private @Nullable Batch values;

  /** The rows of the chunk that the sweep is working on. */
  int from;

  int to;

  PartReader(int number, Part part, KeyRange range, LongConsumer memory) {
    held = new HeldBytes(memory);
    this.number = number;
    run = part.run();
    this.range = range;
    index = run.firstChunkFrom(range.from());
  }

  /** The length of their chunks' keys if all are packed as numbers of that length, or else 0. */
  static int commonNumberLength(List<PartReader> readers) {
    int length = readers.getFirst().chunk().packedKeys().numberLength();
    for (PartReader reader : readers) {
      length = reader.chunk().packedKeys().numberLength() == length ? length : 0;
    }
    return length;
  }

  int index() {
    return index;
  }

  boolean hasEnded() {
    return !run.reaches(index, range);
  }

  ColumnChunk chunk() {
    if (chunk == null) {
      chunk = run.chunk(index, spent);
    }
    return chunk;
  }

  /** Moves on to the rows up to and including this key. */
  void advanceTo(byte[] lastKey) {
    from = to;
    to = chunk().lowerBound(Arrays.copyOf(lastKey, lastKey.length + 1));
    countMemory();
  }

  /** The values count twice if there can be a copy of some, which a window holds. */
  void countMemory() {
    long numbers = keyNumbers.length + length(since) + length(sysFrom) + length(sysTo);
    long unpacked = values == null ? 0 : Math.min(2, values.rows()) * values.byteSize();
    held.set(chunk().heldBytes() + Long.BYTES * numbers + unpacked);
  }

  private static long length(long @Nullable [] numbers) {
    return numbers == null ? 0 : numbers.length;
  }

  long[] keyNumbers() {
    if (!hasKeyNumbers) {
      int rows = chunk().rows();
      keyNumbers = keyNumbers.length < rows ? new long[rows + rows / 8] : keyNumbers;
      chunk().packedKeys().numbers(0, rows, keyNumbers);
      hasKeyNumbers = true;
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

  /** What a scan asks for of the window, if anything, once its keys have been matched. */
  @Nullable Batch readWindow(Scan scan) {
    sysFrom = sysFrom != null ? sysFrom : chunk().longs(ColumnIds.SYS_FROM);
    RowSelection rows = Versions.wanted(chunk(), scan, from, to, sysFrom, sysTo);
    if (rows.count() > 0 && values == null) {
      values = chunk().read(scan.columns());
    }
    countMemory();
    if (rows.count() == 0 || values == null) {
      return null;
    }
    Batch picked =
        rows.count() == values.rows() ? values : values.select(rows.rows(), 0, rows.count());
    return Versions.withEnds(picked, scan, rows, sysTo);
  }

  /** A bit for each row that is known to have ended. */
  long[] overridden() {
    if (overridden == null) {
      overridden = new long[Math.ceilDiv(chunk().rows(), Long.SIZE)];
    }
    return overridden;
  }

  /**
   * The deletes and the rows that have ended by the latest delta, once all the chunk's keys have
   * been matched.
   */
  long[] ended() {
    long[] bits = overridden();
    for (int row = 0; sysTo != null && row < sysTo.length; row++) {
      bits[row >>> 6] |= sysTo[row] - ColumnIds.CURRENT >>> 63 << row;
    }
    if (chunk().summary().sysFrom().min() == 0) {
      chunk().markNulls(ColumnIds.SYS_FROM, bits);
    }
    return bits;
  }

  void nextChunk() {
    index++;
    spent = chunk;
    chunk = null;
    hasKeyNumbers = false;
    overridden = null;
    since = null;
    sysTo = null;
    sysFrom = null;
    values = null;
    to = 0;
    if (hasEnded()) {
      held.set(0);
    }
  }
}
