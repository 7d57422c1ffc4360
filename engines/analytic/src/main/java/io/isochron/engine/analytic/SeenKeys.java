package io.isochron.engine.analytic;

import java.util.Arrays;
import java.util.List;

/** Matches a window's keys through a bitmap, where they are numbers that lie close together. */
final class SeenKeys {
  /** The bitmap stays within the processor's second cache, and is quick to clear. */
  private static final long MOST_BITS = 1 << 21;

  private long[] seen = new long[0];

  /** Marks each row whose key a newer part has too. Returns false if the keys do not suit. */
  boolean markOverridden(List<PartReader> newestFirst) {
    int length = PartReader.commonNumberLength(newestFirst);
    if (length == 0) {
      return false;
    }
    int padding = Byte.SIZE * (Long.BYTES - length);
    long least = Long.MAX_VALUE;
    long greatest = Long.MIN_VALUE;
    for (PartReader reader : newestFirst) {
      least = Math.min(least, reader.keyNumbers()[reader.from]);
      greatest = Math.max(greatest, reader.keyNumbers()[reader.to - 1]);
    }
    long range = greatest - least >>> padding;
    if (range < 0 || range >= MOST_BITS) {
      return false;
    }
    int words = (int) (range / Long.SIZE) + 1;
    if (seen.length < words) {
      seen = new long[Math.max(words, 2 * seen.length)];
    }
    Arrays.fill(seen, 0, words, 0);
    for (PartReader reader : newestFirst.subList(0, newestFirst.size() - 1)) {
      mark(reader, least, padding);
    }
    markOldest(newestFirst.getLast(), least, padding);
    return true;
  }

  private void mark(PartReader reader, long least, int padding) {
    long[] keys = reader.keyNumbers();
    long[] overridden = reader.overridden();
    for (int row = reader.from; row < reader.to; ) {
      long marks = 0;
      int word = row / Long.SIZE;
      for (int end = Math.min(reader.to, (word + 1) * Long.SIZE); row < end; row++) {
        int bit = (int) (keys[row] - least >>> padding);
        long before = seen[bit >>> 6];
        seen[bit >>> 6] = before | 1L << bit;
        marks |= (before >>> bit & 1) << row;
      }
      overridden[word] |= marks;
    }
  }

  /** The same for the part with most of the rows, whose keys need not be noted for any other. */
  private void markOldest(PartReader reader, long least, int padding) {
    long[] keys = reader.keyNumbers();
    long[] overridden = reader.overridden();
    long[] newer = seen;
    for (int row = reader.from; row < reader.to; ) {
      long marks = 0;
      int word = row / Long.SIZE;
      for (int end = Math.min(reader.to, (word + 1) * Long.SIZE); row < end; row++) {
        int bit = (int) (keys[row] - least >>> padding);
        marks |= (newer[bit >>> 6] >>> bit & 1) << row;
      }
      overridden[word] |= marks;
    }
  }
}
