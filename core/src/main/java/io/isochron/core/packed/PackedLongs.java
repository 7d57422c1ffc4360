package io.isochron.core.packed;

import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Bytes;
import java.util.Arrays;

/** Longs as {@code base + step * n}, with every n in the same number of bits. */
final class PackedLongs {
  /** One unaligned word holds any value up to this wide; wider ones take all 64 bits. */
  private static final int WIDEST_PACKED = 56;

  /** Follows the bits, so that the last value too can be read as a whole word. */
  private static final int PADDING = 7;

  private static final int SEARCHES_AT_ONCE = 64;

  private final byte[] bytes;
  private final int start;
  private final int count;
  private final int width;
  private final long mask;
  private final long base;
  private final long step;
  private final long largest;

  PackedLongs(ByteSource in, int count) {
    this.count = count;
    bytes = in.array();
    base = in.readSigned();
    largest = in.readUnsigned();
    width = width(largest);
    mask = width == 0 ? 0 : -1L >>> -width;
    step = width == 0 ? 0 : in.readUnsigned();
    start = in.skip(width == 0 ? 0 : byteCount(count, width));
  }

  private static int width(long largest) {
    int needed = Long.SIZE - Long.numberOfLeadingZeros(largest);
    return needed > WIDEST_PACKED ? Long.SIZE : needed;
  }

  /** Writes the first {@code count} values, of which there is at least one. */
  static void pack(long[] values, int count, ByteSink out) {
    long min = values[0];
    long max = min;
    for (int i = 0; i < count; i++) {
      min = Math.min(min, values[i]);
      max = Math.max(max, values[i]);
    }
    out.writeSigned(min);
    if (min == max) {
      out.writeUnsigned(0);
      return;
    }
    Divisor step = commonStep(values, count, min, max - min);
    long largest = step.divide(max - min);
    int width = width(largest);
    out.writeUnsigned(largest);
    out.writeUnsigned(step.value);
    int at = out.extend(byteCount(count, width));
    byte[] bytes = out.array();
    if (width == Long.SIZE) {
      for (int i = 0; i < count; i++) {
        Bytes.setLong(bytes, at + Long.BYTES * i, step.divide(values[i] - min));
      }
    } else {
      packBits(values, count, min, step, width, bytes, at);
    }
    Arrays.fill(bytes, out.size() - PADDING, out.size(), (byte) 0);
  }

  private static void packBits(
      long[] values, int count, long min, Divisor step, int width, byte[] bytes, int at) {
    long inverse = step.inverse;
    int shift = step.shift;
    long pending = 0;
    int pendingBits = 0;
    for (int i = 0; i < count; i++) {
      long value = (values[i] - min) * inverse >>> shift;
      pending |= value << pendingBits;
      pendingBits += width;
      if (pendingBits >= Long.SIZE) {
        Bytes.setLong(bytes, at, pending);
        at += Long.BYTES;
        pendingBits -= Long.SIZE;
        pending = value >>> width - pendingBits;
      }
    }
    if (pendingBits > 0) {
      Bytes.setLong(bytes, at, pending);
    }
  }

  private static int byteCount(int count, int width) {
    return Math.toIntExact(Math.ceilDiv((long) count * width, Byte.SIZE) + PADDING);
  }

  /** The greatest common divisor of the distances from {@code min}. */
  private static Divisor commonStep(long[] values, int count, long min, long range) {
    Divisor step = Divisor.of(range > 0 ? range : 1);
    for (int i = 0; i < count && step.value > 1; i++) {
      if (!step.divides(values[i] - min)) {
        step = Divisor.of(gcd(step.value, values[i] - min));
      }
    }
    return step;
  }

  private static long gcd(long one, long other) {
    return other == 0 ? one : gcd(other, one % other);
  }

  /** Divides exactly by multiplying with an inverse (Hacker's Delight, sections 10-16 and 17). */
  private record Divisor(long value, long inverse, int shift, long largestQuotient) {
    static Divisor of(long value) {
      int shift = Long.numberOfTrailingZeros(value);
      long odd = value >>> shift;
      long inverse = odd;
      for (int correctBits = 3; correctBits < Long.SIZE; correctBits *= 2) {
        inverse *= 2 - odd * inverse;
      }
      return new Divisor(value, inverse, shift, Long.divideUnsigned(-1, value));
    }

    long divide(long multiple) {
      return Long.rotateRight(multiple * inverse, shift);
    }

    boolean divides(long number) {
      return Long.compareUnsigned(divide(number), largestQuotient) <= 0;
    }
  }

  int count() {
    return count;
  }

  long max() {
    return base + step * largest;
  }

  long[] extremes() {
    return new long[] {base, max()};
  }

  /** Values that fit in an int. */
  int[] unpackInts() {
    int[] values = new int[count];
    if (width == 0) {
      Arrays.fill(values, (int) base);
    } else {
      for (int i = 0; i < count; i++) {
        values[i] = (int) extract(i);
      }
    }
    return values;
  }

  /** Some values that fit in an int. */
  int[] selectInts(int[] indexes, int selected) {
    int[] values = new int[selected];
    for (int i = 0; i < values.length; i++) {
      values[i] = (int) get(indexes[i]);
    }
    return values;
  }

  boolean isConstant() {
    return width == 0;
  }

  long get(int index) {
    return width == 0 ? base : extract(index);
  }

  long[] unpack() {
    long[] values = new long[count];
    unpack(0, count, values, 0);
    return values;
  }

  void unpack(int from, int to, long[] out, int at) {
    if (width == 0) {
      Arrays.fill(out, at, at + to - from, base);
    } else {
      for (int i = from; i < to; i++) {
        out[at - from + i] = extract(i);
      }
    }
  }

  long[] select(int[] indexes, int selected) {
    long[] values = new long[selected];
    for (int i = 0; i < selected; i++) {
      values[i] = get(indexes[i]);
    }
    return values;
  }

  /**
   * In ascending values, for each of some ascending numbers, the first index whose value is not
   * below it, or else the last index.
   */
  int[] nearest(long[] wanted) {
    int[] indexes = new int[wanted.length];
    if (width == 0) {
      return indexes;
    }
    for (int from = 0, low = 0; from < wanted.length; from += SEARCHES_AT_ONCE) {
      int last = Math.min(wanted.length, from + SEARCHES_AT_ONCE) - 1;
      search(wanted, indexes, last, last + 1, low, count - 1);
      search(wanted, indexes, from, last, low, indexes[last]);
      low = indexes[last];
    }
    return indexes;
  }

  /** Binary searches in step and without branches, so that the processor overlaps them. */
  private void search(long[] wanted, int[] indexes, int from, int to, int low, int high) {
    Arrays.fill(indexes, from, to, low);
    for (int candidates = high - low + 1; candidates > 1; candidates -= candidates / 2) {
      int half = candidates / 2;
      for (int i = from; i < to; i++) {
        long value = extract(indexes[i] + half - 1);
        long difference = value - wanted[i];
        long below = difference ^ (value ^ wanted[i]) & (difference ^ value); // In its sign.
        indexes[i] += half & (int) (below >> 63);
      }
    }
  }

  private long extract(int index) {
    long bit = (long) index * width;
    return base + step * (Bytes.getLong(bytes, start + (int) (bit >>> 3)) >>> (bit & 7) & mask);
  }
}
