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

  /** Writes which rows are NULL, and returns the others. */
  static Vector pack(Vector vector, Scratch scratch, ByteSink out) {
    if (!vector.mayHaveNulls()) {
      out.writeUnsigned(0);
      return vector;
    }
    int rows = vector.size();
    long[] words = new long[Math.ceilDiv(rows, Long.SIZE)];
    int present = 0;
    for (int i = 0; i < words.length; i++) {
      words[i] = vector.presentBits(i * Long.SIZE);
      present += Long.bitCount(words[i]);
    }
    out.writeUnsigned(rows - present);
    if (present == rows) {
      return vector;
    }
    for (int i = 0; i < words.length && present > 0; i++) {
      out.writeLong(words[i]);
    }
    return switch (vector) {
      case LongVector longs -> compact(longs.values(), words, scratch.longs(present), present);
      case BytesVector strings -> compact(strings, words, present);
    };
  }

  private static LongVector compact(long[] all, long[] words, long[] values, int present) {
    for (int i = 0, next = 0; i < words.length; i++) {
      for (long bits = words[i]; bits != 0; bits &= bits - 1) {
        values[next++] = all[i * Long.SIZE + Long.numberOfTrailingZeros(bits)];
      }
    }
    return new LongVector(values, present);
  }

  /** A NULL has no bytes, so only the offsets change. */
  private static BytesVector compact(BytesVector strings, long[] words, int present) {
    int[] offsets = new int[present + 1];
    offsets[0] = strings.start(0);
    for (int i = 0, next = 0; i < words.length; i++) {
      for (long bits = words[i]; bits != 0; bits &= bits - 1) {
        offsets[++next] = strings.end(i * Long.SIZE + Long.numberOfTrailingZeros(bits));
      }
    }
    return new BytesVector(strings.data(), offsets, present);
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

  /** Whether the same rows are NULL in both. */
  boolean isLike(Presence other) {
    int length = hasBitmap() ? Math.ceilDiv(rows, Byte.SIZE) : 0;
    return present == other.present
        && Arrays.equals(
            bitmap, start, start + length, other.bitmap, other.start, other.start + length);
  }

  /**
   * Writes a number for each of the rows {@code from} up to {@code to}: 0 for a NULL, and for the
   * others the numbers after {@code last}. Returns the last one used.
   */
  int number(int from, int to, int last, int[] numbers, int at) {
    int next = last;
    if (!hasBitmap()) {
      for (int row = from, each = isFull() ? 1 : 0; row < to; row++) {
        next += each;
        numbers[at - from + row] = next & -each;
      }
      return next;
    }
    for (int row = from; row < to; row++) {
      int bit = bitmap[start + (row >>> 3)] >>> (row & 7) & 1;
      next += bit;
      numbers[at - from + row] = next & -bit;
    }
    return next;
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
