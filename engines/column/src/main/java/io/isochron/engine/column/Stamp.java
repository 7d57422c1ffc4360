package io.isochron.engine.column;

import io.isochron.core.batch.LongVector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.packed.PackedVector;
import io.isochron.core.packed.Scratch;

/**
 * Some rows of one chunk that one delta ended. A chunk's stamps lie end to end, in no order, in
 * memory as in a file.
 *
 * @param from where in {@code bytes} each row's distance from the one before is packed
 */
record Stamp(long delta, int count, byte[] bytes, int from, int to) {
  /** Makes one stamp after another in the same working room. One thread. */
  static final class Packer {
    private final LongVector gaps = new LongVector(0);
    private final Scratch scratch = new Scratch();
    private final ByteSink packed = new ByteSink();

    /** The first {@code count} of these rows, which ascend. It is valid until the next call. */
    Stamp pack(long delta, int[] rows, int count) {
      gaps.truncate(0);
      gaps.extend(count);
      long[] values = gaps.values();
      for (int i = 0, previous = -1; i < count; previous = rows[i++]) {
        values[i] = (long) rows[i] - previous;
      }
      packed.truncate(0);
      PackedVector.pack(gaps, scratch, packed);
      return new Stamp(delta, count, packed.array(), 0, packed.size());
    }
  }

  /** Keeps the source's array without copying it. */
  static Stamp read(ByteSource in) {
    long delta = in.readUnsigned();
    int count = (int) in.readUnsigned();
    int length = (int) in.readUnsigned();
    int from = in.skip(length);
    return new Stamp(delta, count, in.array(), from, from + length);
  }

  void write(ByteSink out) {
    out.writeUnsigned(delta);
    out.writeUnsigned(count);
    out.writeUnsigned(to - from);
    out.write(bytes, from, to - from);
  }

  /** Sets the bit of each row, among words from one on. {@code room} has a place for each. */
  void mark(long[] words, int start, long[] room) {
    gaps(room);
    long row = (long) Long.SIZE * start - 1;
    for (int i = 0; i < count; i++) {
      row += room[i];
      words[(int) (row >>> 6)] |= 1L << row;
    }
  }

  private void gaps(long[] gaps) {
    PackedVector.wrap(new ByteSource(bytes, from, to), count, false).longs(gaps);
  }

  /** Writes its {@link #count} rows to the start of an array. */
  void rows(long[] rows) {
    gaps(rows);
    rows[0]--;
    for (int i = 1; i < count; i++) {
      rows[i] += rows[i - 1];
    }
  }
}
