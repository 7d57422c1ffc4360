package io.isochron.core.batch;

import io.isochron.core.bytes.Bytes;
import java.util.Arrays;

/** Values that fit in 64 bits. */
public final class LongVector extends Vector {
  private long[] values;

  public LongVector(int capacity) {
    values = new long[capacity];
  }

  /** Takes over an array whose first {@code size} elements are the values. */
  public LongVector(long[] values, int size) {
    this.values = values;
    this.size = size;
  }

  public static LongVector filled(long value, int size) {
    long[] values = new long[size];
    Arrays.fill(values, value);
    return new LongVector(values, size);
  }

  public long get(int row) {
    return values[row];
  }

  /** The backing array, which may be longer than the vector. Valid until the next append. */
  public long[] values() {
    return values;
  }

  public void append(long value) {
    reserve(1);
    values[size++] = value;
  }

  /** Appends values for the caller to fill in {@link #values}; returns where they begin. */
  public int extend(int count) {
    reserve(count);
    size += count;
    return size - count;
  }

  @Override
  public void append(Vector source, int row) {
    append(((LongVector) source).values[row]);
    if (source.isNull(row)) {
      markNull(size - 1);
    }
  }

  @Override
  public LongVector emptyLike(int capacity) {
    return new LongVector(capacity);
  }

  @Override
  public long byteSize() {
    return (long) Long.BYTES * size;
  }

  @Override
  int capacity() {
    return values.length;
  }

  @Override
  void appendBlanks(int count) {
    reserve(count);
    Arrays.fill(values, size, size + count, 0);
    size += count;
  }

  @Override
  void copyRange(Vector source, int from, int to) {
    reserve(to - from);
    System.arraycopy(((LongVector) source).values, from, values, size, to - from);
    size += to - from;
  }

  @Override
  void copyRows(Vector source, int[] rows, int from, int to) {
    reserve(to - from);
    long[] in = ((LongVector) source).values;
    long[] out = values;
    int shift = size - from;
    for (int i = from; i < to; i++) {
      out[shift + i] = in[rows[i]];
    }
    size += to - from;
  }

  @Override
  void spreadValues(int first, long[] present, int count) {
    long[] all = values;
    if (count < (size - first) / 3) {
      // The rows after the values hold zeros already, so only the values need a visit.
      for (int word = (size - first - 1) / Long.SIZE, next = first + count; word >= 0; word--) {
        for (long bits = present[word]; bits != 0; bits ^= Long.highestOneBit(bits)) {
          long value = all[--next];
          all[next] = 0;
          all[first + word * Long.SIZE + Long.SIZE - 1 - Long.numberOfLeadingZeros(bits)] = value;
        }
      }
      return;
    }
    for (int row = size - first - 1, next = first + count; row >= 0; row--) {
      long bit = present[row >>> 6] >>> row & 1;
      next -= (int) bit;
      all[first + row] = all[next] & -bit;
    }
  }

  private void reserve(int count) {
    if (count > values.length - size) {
      values = Arrays.copyOf(values, Bytes.grown(values.length, (long) size + count));
    }
  }
}
