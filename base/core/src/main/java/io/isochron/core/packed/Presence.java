package io.isochron.core.packed;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Bytes;
import java.util.Arrays;

/**
 * Which rows are not NULL. Only their values are packed, so a NULL costs a bit and does not widen
 * the range of the others.
 */
record Presence(int rows, int present, byte[] bitmap, int start) {
  static Presence read(ByteSource in, int rows) {
    int present = rows - Math.toIntExact(in.readUnsigned());
    int length = present == 0 || present == rows ? 0 : Long.BYTES * Math.ceilDiv(rows, Long.SIZE);
    return new Presence(rows, present, in.array(), in.skip(length));
  }

  /** One that outlives the buffer that this lies in. Needs a bitmap. */
  Presence copy() {
    int end = start + Long.BYTES * Math.ceilDiv(rows, Long.SIZE);
    return new Presence(rows, present, Arrays.copyOfRange(bitmap, start, end), 0);
  }

  static void write(int rows, int present, long[] words, ByteSink out) {
    out.writeUnsigned(rows - present);
    for (int i = 0; present > 0 && present < rows && i < Math.ceilDiv(rows, Long.SIZE); i++) {
      out.writeLong(words[i]);
    }
  }

  boolean isFull() {
    return present == rows;
  }

  /**
   * Which of some rows are not NULL. Fills {@code indexes} with where their values are among those
   * packed. Needs a bitmap.
   */
  Presence select(int[] selection, int count, int[] indexes) {
    long[] words = new long[Math.ceilDiv(rows, Long.SIZE)];
    int[] before = new int[words.length];
    for (int i = 0, total = 0; i < words.length; i++) {
      words[i] = word(i);
      before[i] = total;
      total += Long.bitCount(words[i]);
    }
    byte[] selected = new byte[Long.BYTES * Math.ceilDiv(count, Long.SIZE)];
    int found = 0;
    for (int first = 0; first < count; first += Long.SIZE) {
      long bits = 0;
      for (int i = first, end = Math.min(count, first + Long.SIZE); i < end; i++) {
        int row = selection[i];
        long word = words[row >>> 6];
        long bit = word >>> row & 1;
        indexes[found] = before[row >>> 6] + Long.bitCount(word & (1L << row) - 1);
        found += (int) bit;
        bits |= bit << i;
      }
      Bytes.setLong(selected, first / Byte.SIZE, bits);
    }
    return new Presence(count, found, selected, 0);
  }

  /** The same for the rows whose bits are set, which goes a word of them at a time. */
  Presence select(long[] chosen, int count, int[] indexes) {
    byte[] selected = new byte[Long.BYTES * (count / Long.SIZE + 2)];
    int found = 0;
    for (int i = 0, before = 0, done = 0; i < chosen.length; i++) {
      long word = word(i);
      found = list(Long.compress(chosen[i], word), before, indexes, found);
      before += Long.bitCount(word);
      long bits = Long.compress(word, chosen[i]);
      int at = Long.BYTES * (done / Long.SIZE);
      Bytes.setLong(selected, at, Bytes.getLong(selected, at) | bits << done);
      Bytes.setLong(selected, at + Long.BYTES, bits >>> 1 >>> ~done);
      done += Long.bitCount(chosen[i]);
    }
    return new Presence(count, found, selected, 0);
  }

  /** Writes the places of a word's set bits, plus a number, from an index on. Returns the next. */
  static int list(long word, int plus, int[] out, int at) {
    int end = at + Long.bitCount(word);
    long bits = word;
    for (int i = at; i < end; i++, bits &= bits - 1) {
      out[i] = plus + Long.numberOfTrailingZeros(bits);
    }
    return end;
  }

  /** Whether the same rows are NULL in both. */
  boolean isLike(Presence other) {
    int length = hasBitmap() ? Math.ceilDiv(rows, Byte.SIZE) : 0;
    return present == other.present
        && Arrays.equals(
            bitmap, start, start + length, other.bitmap, other.start, other.start + length);
  }

  /**
   * Given an item for each of the rows {@code from} up to {@code to}, starting at {@code first},
   * copies those of the rows that are not NULL to {@code kept} at {@code at}. Returns their number.
   */
  int keepPresent(int from, int to, int[] items, int first, int[] kept, int at) {
    if (!hasBitmap()) {
      int count = isFull() ? to - from : 0;
      System.arraycopy(items, first, kept, at, count);
      return count;
    }
    int next = at;
    for (int row = from; row < to; row = (row | Long.SIZE - 1) + 1) {
      long bits = word(row / Long.SIZE) >>> row & -1L >>> Math.max(0, row + Long.SIZE - to);
      for (int item = first + row - from; bits != 0; bits &= bits - 1) {
        kept[next++] = items[item + Long.numberOfTrailingZeros(bits)];
      }
    }
    return next - at;
  }

  void markNulls(long[] bits) {
    for (int i = 0; !isFull() && i * Long.SIZE < rows; i++) {
      bits[i] |= hasBitmap() ? ~word(i) : -1;
    }
  }

  private boolean hasBitmap() {
    return present > 0 && present < rows;
  }

  /** The packed values with the NULLs put back between them. */
  Vector spread(Vector values) {
    if (isFull()) {
      return values;
    }
    Vector spread =
        switch (values) {
          case LongVector longs -> spreadLongs(longs);
          case BytesVector strings -> spreadStrings(strings);
        };
    for (int first = 0; first < rows; first += Long.SIZE) {
      long absent = ~word(first / Long.SIZE) & -1L >>> Math.max(0, first + Long.SIZE - rows);
      for (; absent != 0; absent &= absent - 1) {
        spread.markNull(first + Long.numberOfTrailingZeros(absent));
      }
    }
    return spread;
  }

  private LongVector spreadLongs(LongVector longs) {
    long[] values = new long[rows];
    for (int first = 0, next = 0; first < rows; first += Long.SIZE) {
      for (long bits = word(first / Long.SIZE); bits != 0; bits &= bits - 1) {
        values[first + Long.numberOfTrailingZeros(bits)] = longs.get(next++);
      }
    }
    return new LongVector(values, rows);
  }

  private BytesVector spreadStrings(BytesVector strings) {
    int[] packed = strings.offsets();
    int[] offsets = new int[rows + 1];
    for (int first = 0, next = 0; first < rows; first += Long.SIZE) {
      long bits = word(first / Long.SIZE);
      for (int row = first, end = Math.min(rows, first + Long.SIZE);
          row < end;
          row++, bits >>>= 1) {
        next += (int) bits & 1;
        offsets[row + 1] = packed[next];
      }
    }
    return new BytesVector(strings.data(), offsets, rows);
  }

  private long word(int index) {
    return Bytes.getLong(bitmap, start + Long.BYTES * index);
  }
}
