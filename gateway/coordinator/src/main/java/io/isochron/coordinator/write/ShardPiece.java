package io.isochron.coordinator.write;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import java.util.Arrays;

/**
 * One shard's rows of one batch, in their order of arrival and a column after another, so that they
 * are later read from memory in one sweep. A NULL takes a bit.
 */
final class ShardPiece {
  private static final int MARGIN = 64;

  /**
   * For each column: a bit for each row that has a value, and then those values if they are longs.
   */
  long[] longs = {};

  /** The values of the other columns. */
  BytesVector strings = new BytesVector(0);

  int rows;

  // For each column, and then for the end, where it begins in each of the two.
  int[] longStarts = {};
  int[] stringStarts = {};

  private int columns;
  private int likelyLongs;

  /** Empties it, with room for about so much. */
  void begin(int rowCount, int columnCount, int longCount, int stringCount, int stringBytes) {
    rows = rowCount;
    columns = 0;
    if (longStarts.length <= columnCount) {
      longStarts = new int[columnCount + 1];
      stringStarts = new int[columnCount + 1];
    }
    likelyLongs = longCount + columnCount * Reordering.words(rows);
    if (strings.offsets().length <= stringCount || strings.data().length < stringBytes) {
      strings =
          new BytesVector(stringCount + stringCount / 4, stringBytes + stringBytes / 4 + MARGIN);
    }
    strings.truncate(0);
  }

  /**
   * Adds a column: its bits from a word on, and the rows {@code picks[from]} up to {@code
   * picks[to]}.
   */
  void add(long[] present, int firstWord, Vector values, int[] picks, int from, int to) {
    int words = Reordering.words(rows);
    int at = longStarts[columns];
    int end = at + words + (values instanceof LongVector ? to - from : 0);
    if (end > longs.length) {
      // The only place where it grows, so that compiled code does not take growing for a surprise.
      longs = Arrays.copyOf(longs, Math.max(end, likelyLongs) / 4 * 5 + 4);
    }
    long[] out = longs;
    for (int word = 0; word < words; word++) {
      out[at + word] = present[firstWord + word];
    }
    if (values instanceof LongVector numbers) {
      long[] in = numbers.values();
      for (int i = from, shift = end - to; i < to; i++) {
        out[shift + i] = in[picks[i]];
      }
    } else {
      strings.appendRows(values, picks, from, to);
    }
    columns++;
    longStarts[columns] = end;
    stringStarts[columns] = strings.size();
  }

  long capacityBytes() {
    return (long) Long.BYTES * (longs.length + longStarts.length)
        + strings.data().length
        + (long) Integer.BYTES * strings.offsets().length
        + 2 * MARGIN;
  }
}
