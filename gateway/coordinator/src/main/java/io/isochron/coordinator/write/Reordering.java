package io.isochron.coordinator.write;

import java.util.Arrays;

/**
 * Follows a column's values as its rows move to new places, in a time that depends on the values
 * that are not NULL rather than on the rows. One thread at a time.
 */
final class Reordering {
  /** Each row's new place. The caller fills it in. */
  int[] places = {};

  /** A bit for each place that has been given a value. */
  long[] present = {};

  /** After {@link #pick}, the values in the order of their places. */
  int[] picks = {};

  private int[] valueAt = {};
  private int words;

  static int words(int bits) {
    return Math.ceilDiv(bits, Long.SIZE);
  }

  void resize(int rows, int placeCount) {
    words = words(placeCount);
    if (valueAt.length < Math.max(rows, placeCount)) {
      int room = Math.max(rows, placeCount) * 9 / 8;
      places = new int[room];
      picks = new int[room];
      valueAt = new int[room];
      present = new long[words(room)];
    }
  }

  long byteSize() {
    return 3L * Integer.BYTES * places.length;
  }

  void clear() {
    Arrays.fill(present, 0, words, 0);
  }

  /**
   * Notes, for each bit set, that the row so far after {@code first} has its own number as its
   * value.
   */
  void markRows(long bits, int first) {
    for (long left = bits; left != 0; left &= left - 1) {
      int row = first + Long.numberOfTrailingZeros(left);
      mark(row, row);
    }
  }

  /** As {@link #markRows}, for values that are numbered from {@code value} on. Returns the next. */
  int markValues(long bits, int first, int value) {
    int next = value;
    for (long left = bits; left != 0; left &= left - 1) {
      mark(first + Long.numberOfTrailingZeros(left), next++);
    }
    return next;
  }

  private void mark(int row, int value) {
    int place = places[row];
    present[place >>> 6] |= 1L << place;
    valueAt[place] = value;
  }

  /** Adds to the {@code count} picks so far those of some words of places, and returns the sum. */
  int pick(int fromWord, int toWord, int count) {
    int next = count;
    for (int word = fromWord; word < toWord; word++) {
      for (long bits = present[word]; bits != 0; bits &= bits - 1) {
        picks[next++] = valueAt[word * Long.SIZE + Long.numberOfTrailingZeros(bits)];
      }
    }
    return next;
  }
}
