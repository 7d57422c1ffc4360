package io.isochron.core.packed;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.bytes.Bytes;
import java.util.Arrays;

/** Finds ascending values among sorted strings, each of which is a prefix and one of the tails. */
record SortedSearch(BytesVector tails, byte[] prefix) {
  /** See {@link PackedVector#findSorted}. */
  void findAll(BytesVector values, int[] rows, int from, int to, int[] found) {
    // The values that have the prefix lie together, so only the ends need looking at.
    while (from < to && !hasPrefix(values, rows[from])) {
      found[from++] = -1;
    }
    while (from < to && !hasPrefix(values, rows[to - 1])) {
      found[--to] = -1;
    }
    byte[] data = values.data();
    for (int i = from, low = 0; i < to; i++) {
      int start = values.start(rows[i]) + prefix.length;
      int end = values.end(rows[i]);
      long word = Bytes.prefix(data, start, end);
      low = gallop(low, word, data, start, end);
      found[i] = low < tails.size() && compare(low, word, data, start, end) == 0 ? low : -1;
    }
  }

  private boolean hasPrefix(BytesVector values, int row) {
    int start = values.start(row);
    return values.length(row) >= prefix.length
        && Arrays.equals(values.data(), start, start + prefix.length, prefix, 0, prefix.length);
  }

  /** The first tail from {@code low} on that is not below the value, likely a near one. */
  private int gallop(int low, long word, byte[] data, int start, int end) {
    int high = low;
    for (int leap = 1;
        high < tails.size() && compare(high, word, data, start, end) < 0;
        leap *= 2) {
      low = high + 1;
      high = Math.min(high + leap, tails.size());
    }
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (compare(middle, word, data, start, end) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private int compare(int tail, long word, byte[] data, int start, int end) {
    int order = Long.compareUnsigned(tails.prefix(tail), word);
    return order != 0
        ? order
        : Arrays.compareUnsigned(
            tails.data(), tails.start(tail), tails.end(tail), data, start, end);
  }
}
