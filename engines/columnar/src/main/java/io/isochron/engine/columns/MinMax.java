package io.isochron.engine.columns;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.Bytes;
import io.isochron.engine.Scan;
import java.util.Arrays;

/** The least and the greatest of some numbers. With no numbers, {@code min > max}. */
public record MinMax(long min, long max) {
  static final MinMax EMPTY = new MinMax(Long.MAX_VALUE, Long.MIN_VALUE);

  /** Of the values that are not NULL. A string counts as its first eight bytes. */
  static MinMax of(Vector vector) {
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    switch (vector) {
      case LongVector longs -> {
        long[] values = longs.values();
        for (int row = 0; row < longs.size(); row++) {
          if (!longs.isNull(row)) {
            min = Math.min(min, values[row]);
            max = Math.max(max, values[row]);
          }
        }
      }
      case BytesVector strings -> {
        return ofStrings(strings);
      }
    }
    return new MinMax(min, max);
  }

  /** NULLs lie among the others at random, so it passes over the empty strings with no branch. */
  private static MinMax ofStrings(BytesVector strings) {
    int size = strings.size();
    int[] offsets = strings.offsets();
    byte[] data = strings.data();
    if (data.length < offsets[size] + Long.BYTES) {
      data = Arrays.copyOf(data, offsets[size] + Long.BYTES);
    }
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    int empty = 0;
    for (int row = 0; row < size; row++) {
      int length = offsets[row + 1] - offsets[row];
      int half = Byte.SIZE / 2 * Math.min(length, Long.BYTES);
      long prefix = Bytes.getBigEndian(data, offsets[row]) & ~(-1L >>> half >>> half);
      int isEmpty = length - 1 >> 31;
      min = Math.min(min, (prefix | isEmpty) ^ Long.MIN_VALUE);
      max = Math.max(max, prefix ^ Long.MIN_VALUE);
      empty -= isEmpty;
    }
    int present = 0;
    for (int first = 0; first < size; first += Long.SIZE) {
      present += Long.bitCount(strings.presentBits(first));
    }
    return new MinMax(present > size - empty ? Long.MIN_VALUE : min, max);
  }

  /** A span that meets that of any values among which one passes the bound. */
  static MinMax of(Scan.Bound bound) {
    return switch (bound) {
      case Scan.LongBound(_, long min, long max) -> new MinMax(min, max);
      case Scan.BytesBound(_, byte[] min, var max) ->
          new MinMax(number(min), max == null ? Long.MAX_VALUE : number(max));
    };
  }

  private static long number(byte[] string) {
    return Bytes.prefix(string, 0, string.length) ^ Long.MIN_VALUE;
  }

  boolean isEmpty() {
    return min > max;
  }

  boolean meets(MinMax other) {
    return min <= other.max && max >= other.min;
  }

  MinMax union(MinMax other) {
    return new MinMax(Math.min(min, other.min), Math.max(max, other.max));
  }
}
