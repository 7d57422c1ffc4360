package io.isochron.pgvalues;

import io.isochron.core.bytes.Bytes;

/**
 * A bit for each byte of a block, set where the byte is of some kind. The loops that find them are
 * of the few shapes that the compiler turns into vector instructions, and take a tenth of the time
 * of any others; measure before merging or reshaping them. One thread at a time.
 */
final class Marks {
  private static final int WORDS_AT_ONCE = 512;

  private final byte[] bits;
  private final long[] packed;

  /** For blocks of up to so many bytes. Marks that are found in turn may share their room. */
  Marks(int mostBytes, long[] room) {
    bits = new byte[Long.BYTES * (groups(mostBytes) + 1)];
    packed = room;
  }

  static long[] room(int mostBytes) {
    return new long[Math.min(WORDS_AT_ONCE, Long.BYTES * groups(mostBytes))];
  }

  /** The groups of 64 that so many bytes make. All of the last one is read. */
  static int groups(int bytes) {
    return Math.ceilDiv(bytes, Long.SIZE);
  }

  /** Marks the bytes that are {@code value}. */
  void find(byte[] source, int from, int length, int value) {
    int words = Long.BYTES * groups(length);
    for (int done = 0; done < words; done += packed.length) {
      int count = Math.min(packed.length, words - done);
      packEqual(source, from + Long.BYTES * done, count, Words.repeat(value), packed);
      narrow(packed, count, bits, done);
    }
    endAt(length);
  }

  /** Marks the bytes that are zero or above 127. */
  void findNotAscii(byte[] source, int from, int length) {
    int words = Long.BYTES * groups(length);
    for (int done = 0; done < words; done += packed.length) {
      int count = Math.min(packed.length, words - done);
      packNotAscii(source, from + Long.BYTES * done, count, packed);
      narrow(packed, count, bits, done);
    }
    endAt(length);
  }

  /** False only if no byte is zero, above 127, or one of these two. */
  static boolean mayHave(byte[] source, int from, int length, int value, int other) {
    long first = Words.repeat(value);
    long second = Words.repeat(other);
    long ones = Words.repeat(1);
    long found = 0;
    for (int i = 0, words = Math.ceilDiv(length, Long.BYTES); i < words; i++) {
      long word = Bytes.getLong(source, from + Long.BYTES * i);
      found |= word | (word - ones) | ((word ^ first) - ones) | ((word ^ second) - ones);
    }
    return (found & Words.HIGH_BITS) != 0;
  }

  private static void packEqual(byte[] source, int from, int words, long pattern, long[] out) {
    for (int i = 0; i < words; i++) {
      out[i] = Words.pack(Words.equal(Bytes.getLong(source, from + Long.BYTES * i), pattern));
    }
  }

  private static void packNotAscii(byte[] source, int from, int words, long[] out) {
    for (int i = 0; i < words; i++) {
      out[i] = Words.pack(Words.notAscii(Bytes.getLong(source, from + Long.BYTES * i)));
    }
  }

  private static void narrow(long[] packed, int count, byte[] bits, int at) {
    for (int i = 0; i < count; i++) {
      bits[at + i] = (byte) packed[i];
    }
  }

  private void endAt(int length) {
    int last = length / Long.SIZE;
    set(last, group(last) & (1L << length) - 1);
  }

  long group(int index) {
    return Bytes.getLong(bits, Long.BYTES * index);
  }

  void set(int index, long group) {
    Bytes.setLong(bits, Long.BYTES * index, group);
  }

  /** The first mark from a place on; at least {@code end} if there is none before that. */
  int next(int from, int end) {
    int index = from / Long.SIZE;
    long group = group(index) & -1L << from;
    while (group == 0 && (index + 1) * Long.SIZE < end) {
      group = group(++index);
    }
    return index * Long.SIZE + Long.numberOfTrailingZeros(group);
  }

  /** How many marks lie before a place. */
  int countBefore(int end) {
    int count = Long.bitCount(group(end / Long.SIZE) & (1L << end) - 1);
    for (int index = 0; index < end / Long.SIZE; index++) {
      count += Long.bitCount(group(index));
    }
    return count;
  }
}
