package io.isochron.executor.exchange;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.bytes.Bytes;
import java.util.Arrays;

/** Some distinct keys in order. Range 2i + 1 is key i, and the even ranges lie around the keys. */
final class Bounds {
  private final BytesVector keys;

  /** How many bytes all the keys begin with. */
  private final int shared;

  /** Each key's next eight bytes, as numbers that sort signed, padded to a power of two. */
  private final long[] words;

  Bounds(BytesVector keys) {
    this.keys = keys;
    shared = Math.max(0, Arrays.mismatch(keys.get(0), keys.get(keys.size() - 1)));
    words = new long[2 * Integer.highestOneBit(keys.size())];
    Arrays.setAll(words, i -> i < keys.size() ? word(keys, i) : Long.MAX_VALUE);
  }

  int ranges() {
    return 2 * keys.size() + 1;
  }

  long[] rangesOf(BytesVector others) {
    long[] ranges = new long[others.size()];
    for (int row = 0; row < ranges.length; row++) {
      ranges[row] = rangeOf(others, row);
    }
    return ranges;
  }

  private int rangeOf(BytesVector others, int row) {
    int start = others.start(row);
    int end = Math.min(start + shared, others.end(row));
    int first = keys.start(0);
    int order =
        Arrays.compareUnsigned(others.data(), start, end, keys.data(), first, first + shared);
    if (order != 0) {
      return order < 0 ? 0 : 2 * keys.size();
    }
    long word = word(others, row);
    int below = 0;
    for (int step = words.length / 2; step > 0; step /= 2) {
      below += words[below + step - 1] < word ? step : 0;
    }
    if (words[below] != word) {
      return 2 * below;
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
    return Bytes.prefix(all.data(), all.start(row) + shared, all.end(row)) ^ Long.MIN_VALUE;
  }
}
