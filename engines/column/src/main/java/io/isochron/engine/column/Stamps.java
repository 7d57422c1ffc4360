package io.isochron.engine.column;

import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Which rows of one chunk have ended, and when. Immutable, so a reader never sees half an apply.
 *
 * @param ended a bit for each row
 * @param count the bits that are set
 * @param lastDelta the greatest of the stamps' deltas, where a scan finds it without a cache miss
 */
record Stamps(long[] ended, int count, @Nullable Stamp newest, long lastDelta, long memoryBytes) {
  static final Stamps NONE = new Stamps(new long[0], 0, null, 0, 0);

  /** About what the objects of one stamp take on the heap. */
  private static final int STAMP_BYTES = 64;

  /** These and the first {@code size} of some ascending rows, which it overwrites. */
  Stamps with(long delta, int[] rows, int size, Stamp.Packer packer) {
    long[] bits = Arrays.copyOf(ended, Math.max(ended.length, rows[size - 1] / Long.SIZE + 1));
    int added = 0;
    for (int i = 0; i < size; i++) {
      int row = rows[i];
      rows[added] = row;
      added += (int) (~bits[row / Long.SIZE] >>> row) & 1; // A row ends only once.
      bits[row / Long.SIZE] |= 1L << row;
    }
    if (added == 0) {
      return this;
    }
    Stamp stamp = packer.pack(delta, rows, added, newest);
    long grown = (long) Long.BYTES * (bits.length - ended.length) + stamp.gaps().length;
    return new Stamps(
        bits, count + added, stamp, stamp.lastDelta(), memoryBytes + grown + STAMP_BYTES);
  }

  /** The stamps of deltas after this one. It looks no further back than the first of them. */
  List<Stamp> after(long delta) {
    List<Stamp> later = new ArrayList<>();
    for (Stamp stamp = newest; stamp != null && stamp.lastDelta() > delta; stamp = stamp.older()) {
      if (stamp.delta() > delta) {
        later.add(stamp);
      }
    }
    return later;
  }

  /** Whether each of a chunk's rows had ended by a delta. */
  IntPredicate endedBy(int rows, long delta) {
    if (lastDelta <= delta) {
      return row -> row / Long.SIZE < ended.length && (ended[row / Long.SIZE] >>> row & 1) != 0;
    }
    long[] sysTo = sysTo(rows, delta);
    return row -> sysTo != null && sysTo[row] <= delta;
  }

  /** The SYS_TO of each of a chunk's rows, as it was at {@code last}; null if none had ended. */
  long @Nullable [] sysTo(int rows, long last) {
    long[] sysTo = null;
    for (Stamp stamp = newest; stamp != null; stamp = stamp.older()) {
      if (stamp.delta() <= last) {
        sysTo = sysTo != null ? sysTo : LongVector.filled(ColumnIds.CURRENT, rows).values();
        for (int row : stamp.rows()) {
          sysTo[row] = stamp.delta();
        }
      }
    }
    return sysTo;
  }
}
