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
    Divisor step = Divisor.commonStep(values, count, min, max - min);
    long largest = step.divide(max - min);
    int width = width(largest);
    out.writeUnsigned(largest);
    out.writeUnsigned(step.value());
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
    long inverse = step.inverse();
    int shift = step.shift();
    long pending = 0;
    int pendingBits = 0;
    int i = 0;
    // Each store waits for the one before, so narrow values go two at a time.
    for (int pairs = 2 * width <= WIDEST_PACKED ? count - 1 : 0; i < pairs; i += 2) {
      long first = (values[i] - min) * inverse >>> shift;
      long second = (values[i + 1] - min) * inverse >>> shift;
      pending |= (first | second << width) << pendingBits;
      Bytes.setLong(bytes, at, pending);
      pendingBits += 2 * width;
      at += pendingBits >>> 3;
      pending >>>= pendingBits & -Byte.SIZE;
      pendingBits &= Byte.SIZE - 1;
    }
    for (; i < count; i++) {
      pending |= (values[i] - min) * inverse >>> shift << pendingBits;
      Bytes.setLong(bytes, at, pending);
      pendingBits += width;
      at += pendingBits >>> 3;
      pending >>>= pendingBits & -Byte.SIZE;
      pendingBits &= Byte.SIZE - 1;
    }
  }

  private static int byteCount(int count, int width) {
    return Math.toIntExact(Math.ceilDiv((long) count * width, Byte.SIZE) + PADDING);
  }

  int count() {
    return count;
  }

  KeysInFile.Longs inFile(long position) {
    return new KeysInFile.Longs(position + start, width, base, step);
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
      return;
    }
    long bit = (long) from * width;
    int end = at + to - from;
    int i = at;
    for (int pairs = 2 * width <= WIDEST_PACKED ? end - 1 : at; i < pairs; i += 2) {
      long word = wordAt(bit);
      out[i] = base + step * (word & mask);
      out[i + 1] = base + step * (word >>> width & mask);
      bit += 2L * width;
    }
    for (; i < end; i++, bit += width) {
      out[i] = at(bit);
    }
  }

  /** Sends {@code count} values to the places that are listed from {@code places[first]} on. */
  void scatter(int from, int count, int[] places, int first, long[] out) {
    if (width == 0) {
      for (int i = first; i < first + count; i++) {
        out[places[i]] = base;
      }
      return;
    }
    long bit = (long) from * width;
    int end = first + count;
    int i = first;
    for (int pairs = 2 * width <= WIDEST_PACKED ? end - 1 : first; i < pairs; i += 2) {
      long word = wordAt(bit);
      out[places[i]] = base + step * (word & mask);
      out[places[i + 1]] = base + step * (word >>> width & mask);
      bit += 2L * width;
    }
    for (; i < end; i++, bit += width) {
      out[places[i]] = at(bit);
    }
  }

  /** The same for a dictionary's codes, for each of which {@code table[offset + code]} is sent. */
  void scatter(int from, int count, int[] table, int offset, int[] places, int first, int[] out) {
    int end = first + count;
    int i = first;
    long bit = (long) from * width;
    int least = offset + (int) base;
    for (int fours = goesByFours() ? end - 3 : first; i < fours; i += 4) {
      long word = wordAt(bit);
      out[places[i]] = table[least + (int) (word & mask)];
      out[places[i + 1]] = table[least + (int) ((word >>>= width) & mask)];
      out[places[i + 2]] = table[least + (int) ((word >>>= width) & mask)];
      out[places[i + 3]] = table[least + (int) (word >>> width & mask)];
      bit += 4L * width;
    }
    for (; i < end; i++) {
      out[places[i]] = table[offset + (int) get(from + i - first)];
    }
  }

  /** Adds some values in turn to {@code sums[first]}, and writes each sum after the last. */
  void accumulate(int from, int to, int[] sums, int first) {
    int sum = sums[first];
    int least = (int) base;
    int end = first + 1 + to - from;
    int i = first + 1;
    if (width == 0) {
      for (; i < end; i++) {
        sums[i] = sum += least;
      }
      return;
    }
    long bit = (long) from * width;
    for (int fours = goesByFours() ? end - 3 : first; i < fours; i += 4) {
      long word = wordAt(bit);
      sums[i] = sum += least + (int) (word & mask);
      sums[i + 1] = sum += least + (int) ((word >>>= width) & mask);
      sums[i + 2] = sum += least + (int) ((word >>>= width) & mask);
      sums[i + 3] = sum += least + (int) (word >>> width & mask);
      bit += 4L * width;
    }
    for (; i < end; i++, bit += width) {
      sums[i] = sum += (int) at(bit);
    }
  }

  /** Whether one word holds four values, which need no multiplying. */
  private boolean goesByFours() {
    return step == 1 && 4 * width <= WIDEST_PACKED;
  }

  long[] select(int[] indexes, int selected) {
    long[] values = new long[selected];
    if (width == 0) {
      Arrays.fill(values, base);
    } else {
      byte[] in = bytes;
      int at = start;
      long bits = width;
      long least = base;
      long unit = step;
      long kept = mask;
      for (int i = 0; i < selected; i++) {
        long bit = indexes[i] * bits;
        values[i] = least + unit * (Bytes.getLong(in, at + (int) (bit >>> 3)) >>> (bit & 7) & kept);
      }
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
    return at((long) index * width);
  }

  private long at(long bit) {
    return base + step * (wordAt(bit) & mask);
  }

  /** At least {@link #WIDEST_PACKED} bits from this one on, or 64 if it begins a byte. */
  private long wordAt(long bit) {
    return Bytes.getLong(bytes, start + (int) (bit >>> 3)) >>> (bit & 7);
  }
}
