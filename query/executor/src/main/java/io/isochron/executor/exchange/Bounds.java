package io.isochron.executor.exchange;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.bytes.Bytes;
import java.util.Arrays;

/** Some distinct keys in order. Range 2i + 1 is key i, and the even ranges lie around the keys. */
final class Bounds {
  private final BytesVector keys;

  /** How many bytes all the keys begin with. */
  private final int shared;

  /** The first eight of those. */
  private final long sharedWord;

  /** Each key's next 63 bits, padded to a power of two. */
  private final long[] words;

  Bounds(BytesVector keys) {
    this.keys = keys;
    shared = Math.max(0, Arrays.mismatch(keys.get(0), keys.get(keys.size() - 1)));
    sharedWord = Bytes.prefix(keys.data(), keys.start(0), keys.start(0) + shared);
    words = new long[2 * Integer.highestOneBit(keys.size())];
    Arrays.setAll(words, i -> i < keys.size() ? word(keys, i) : Long.MAX_VALUE);
  }

  int ranges() {
    return 2 * keys.size() + 1;
  }

  /** All rows take each step of the search together, without a branch, so that they overlap. */
  long[] rangesOf(BytesVector others) {
    long[] ranges = new long[others.size()];
    for (int row = 0; row < ranges.length; row++) {
      ranges[row] = word(others, row);
    }
    int[] below = new int[ranges.length];
    for (int step = words.length / 2; step > 0; step /= 2) {
      for (int row = 0; row < below.length; row++) {
        below[row] += step & (int) (words[below[row] + step - 1] - ranges[row] >> 63);
      }
    }
    for (int row = 0; row < ranges.length; row++) {
      ranges[row] = rangeOf(others, row, ranges[row], below[row]);
    }
    return ranges;
  }

  /** Compares the bytes that all the keys begin with to those of another. */
  private int compareStart(BytesVector others, int row) {
    int start = others.start(row);
    int end = Math.min(start + shared, others.end(row));
    if (shared <= Long.BYTES && end - start == shared) {
      return Long.compareUnsigned(Bytes.prefix(others.data(), start, end), sharedWord);
    }
    int first = keys.start(0);
    return Arrays.compareUnsigned(others.data(), start, end, keys.data(), first, first + shared);
  }

  private int rangeOf(BytesVector others, int row, long word, int lesserWords) {
    int order = compareStart(others, row);
    if (order != 0) {
      return order < 0 ? 0 : 2 * keys.size();
    }
    int below = lesserWords;
    if (words[below] != word) {
      return 2 * below;
    }
    if (below < keys.size()
        && others.length(row) == keys.length(below)
        && others.length(row) < shared + Long.BYTES) {
      return 2 * below + 1;
    }
    for (int above = keys.size(), at = below; below < above; at = (below + above) >>> 1) {
      order = others.compare(row, keys, at);
      if (order == 0) {
        return 2 * at + 1;
      } else if (order < 0) {
        above = at;
      } else {
        below = at + 1;
      }
    }
    return 2 * below;
  }

  private long word(BytesVector all, int row) {
    return Bytes.prefix(all.data(), all.start(row) + shared, all.end(row)) >>> 1;
  }
}
