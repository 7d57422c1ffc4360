package io.isochron.engine.column;

import io.isochron.core.batch.LongVector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.packed.PackedVector;
import io.isochron.core.packed.Scratch;
import org.jspecify.annotations.Nullable;

/**
 * Some rows of one chunk that one delta ended.
 *
 * @param gaps each row's distance from the one before, packed
 * @param older the chunk's stamps before this one, whose deltas are in no order
 * @param lastDelta the greatest delta of this stamp and the older ones
 */
record Stamp(long delta, int count, byte[] gaps, @Nullable Stamp older, long lastDelta) {
  Stamp(long delta, int count, byte[] gaps, @Nullable Stamp older) {
    this(delta, count, gaps, older, older == null ? delta : Math.max(delta, older.lastDelta));
  }

  /** Makes one stamp after another in the same working room. One thread. */
  static final class Packer {
    private final LongVector gaps = new LongVector(0);
    private final Scratch scratch = new Scratch();
    private final ByteSink packed = new ByteSink();

    /** The first {@code count} of these rows, which ascend. */
    Stamp pack(long delta, int[] rows, int count, @Nullable Stamp older) {
      gaps.truncate(0);
      gaps.extend(count);
      long[] values = gaps.values();
      for (int i = 0, previous = -1; i < count; previous = rows[i++]) {
        values[i] = (long) rows[i] - previous;
      }
      packed.truncate(0);
      PackedVector.pack(gaps, scratch, packed);
      return new Stamp(delta, count, packed.toArray(), older);
    }
  }

  int[] rows() {
    LongVector steps = (LongVector) PackedVector.wrap(new ByteSource(gaps), count, false).unpack();
    int[] rows = new int[count];
    for (int i = 0, row = -1; i < count; i++) {
      row += (int) steps.get(i);
      rows[i] = row;
    }
    return rows;
  }
}
