package io.isochron.executor.rows;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.Bytes;
import java.util.Arrays;

/** A Bloom filter of values that are equal only if their stored forms are. */
public final class KeyBits {
  private static final int BITS_A_KEY = 16;

  /** Up to this size a filter is cheap to send, so few keys get a word each. */
  private static final int SMALL_WORDS = 2048;

  /** Each shard gets a copy. Two million keys in this many words let one stranger in six pass. */
  private static final int MOST_WORDS = 1 << 17;

  private static final long GOLDEN = 0x9E3779B97F4A7C15L;

  private KeyBits() {}

  /** The number of distinct values, or a few in a hundred less, whatever their order. */
  public static int leastDistinct(Vector values) {
    byte[] seen = new byte[Long.BYTES * (1 + values.size() / (Long.SIZE / BITS_A_KEY))];
    int count = 0;
    for (long hash : hashes(values)) {
      int at = place(hash, seen);
      long word = Bytes.getLong(seen, at);
      count += (int) (~word >>> hash & 1);
      Bytes.setLong(seen, at, word | 1L << hash);
    }
    return count;
  }

  /** The filter of some values, of which none is NULL and about {@code count} are distinct. */
  public static byte[] of(Vector values, int count) {
    byte[] filter = empty(count);
    add(filter, values);
    return filter;
  }

  /** A filter with room for about so many distinct values. */
  public static byte[] empty(int count) {
    int words = Math.max(count / (Long.SIZE / BITS_A_KEY), Math.clamp(count, 1, SMALL_WORDS));
    return new byte[Long.BYTES * Math.min(words, MOST_WORDS)];
  }

  public static void add(byte[] filter, Vector values) {
    for (long hash : hashes(values)) {
      int at = place(hash, filter);
      Bytes.setLong(filter, at, Bytes.getLong(filter, at) | bits(hash));
    }
  }

  /** TRUE for each value that is in the filter, and for about one in 200 of the others. */
  public static LongVector test(byte[] filter, Vector values) {
    long[] answers = hashes(values);
    for (int row = 0; row < answers.length; row++) {
      long lacking = bits(answers[row]) & ~Bytes.getLong(filter, place(answers[row], filter));
      answers[row] = ~(lacking | -lacking) >>> 63;
    }
    return new LongVector(answers, answers.length);
  }

  /** A hash of each value's stored form, the same on every node. */
  public static long[] hashes(Vector values) {
    long[] hashes = new long[values.size()];
    switch (values) {
      case BytesVector strings -> Arrays.setAll(hashes, strings::hash);
      case LongVector longs -> {
        for (int row = 0; row < hashes.length; row++) {
          long mixed = longs.get(row) * GOLDEN;
          mixed = (mixed ^ mixed >>> 32) * GOLDEN;
          hashes[row] = mixed ^ mixed >>> 32;
        }
      }
    }
    return hashes;
  }

  /** All of a value's bits are in one word, so that it costs one cache miss. */
  private static int place(long hash, byte[] filter) {
    return Long.BYTES * (int) ((hash >>> 32) * (filter.length / Long.BYTES) >>> 32);
  }

  private static long bits(long hash) {
    return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12) | 1L << (hash >>> 18);
  }
}
