package io.isochron.engine.columns;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.Bytes;
import io.isochron.engine.Scan;
import java.util.Arrays;
import java.util.stream.LongStream;

/** The least and the greatest of some numbers. With no numbers, {@code min > max}. */
public record MinMax(long min, long max) {
  static final MinMax EMPTY = new MinMax(Long.MAX_VALUE, Long.MIN_VALUE);

  /** By a string's length, the bits that it has of a big-endian word. */
  private static final long[] PREFIX_MASKS =
      LongStream.rangeClosed(0, Long.BYTES).map(n -> n == 0 ? 0 : -1L << -Byte.SIZE * n).toArray();

  /** Of values of which none is NULL. A string counts as its first eight bytes. */
  static MinMax of(Vector vector) {
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    switch (vector) {
      case LongVector longs -> {
        long[] values = longs.values();
        for (int row = 0; row < longs.size(); row++) {
          min = Math.min(min, values[row]);
          max = Math.max(max, values[row]);
        }
      }
      case BytesVector strings -> {
        return ofStrings(strings);
      }
    }
    return new MinMax(min, max);
  }

  private static MinMax ofStrings(BytesVector strings) {
    int size = strings.size();
    if (size == 0) {
      return EMPTY;
    }
    int[] offsets = strings.offsets();
    byte[] data = strings.data();
    if (data.length < offsets[size] + Long.BYTES) {
      data = Arrays.copyOf(data, offsets[size] + Long.BYTES);
    }
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int row = 0; row < size; row++) {
      long mask = PREFIX_MASKS[Math.min(offsets[row + 1] - offsets[row], Long.BYTES)];
      long prefix = Bytes.getBigEndian(data, offsets[row]) & mask ^ Long.MIN_VALUE;
      // These branches are soon never taken, and so cost less than Math.min would.
      if (prefix < min) {
        min = prefix;
      }
      if (prefix > max) {
        max = prefix;
      }
    }
    return new MinMax(min, max);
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
