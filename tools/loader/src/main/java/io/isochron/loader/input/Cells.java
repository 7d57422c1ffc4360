package io.isochron.loader.input;

import java.util.BitSet;
import java.util.List;

/**
 * One record of a CSV file.
 *
 * @param line on which it begins, from 1
 * @param quoted which of the values were in quotes
 */
record Cells(long line, List<String> values, BitSet quoted) {
  /** Ctrl-Z, which ends a file from DOS. */
  static final char DOS_END = 0x1A;

  int size() {
    return values.size();
  }

  String get(int index) {
    return values.get(index);
  }

  /** How many cells show anything. */
  int filled() {
    int filled = 0;
    for (String value : values) {
      filled += strip(value).isEmpty() ? 0 : 1;
    }
    return filled;
  }

  /** Whether a cell has blanks around it that no quotes protect. */
  boolean isPadded(int index) {
    String cell = get(index);
    return !quoted.get(index)
        && !cell.isEmpty()
        && (isPadding(cell.charAt(0)) || isPadding(cell.charAt(cell.length() - 1)));
  }

  private static boolean isPadding(char c) {
    return c != DOS_END && c != '\uFEFF' && isBlank(c);
  }

  /** Drops blanks at both ends: also those that do not break, and marks that have no width. */
  static String strip(String text) {
    int start = 0;
    int end = text.length();
    while (start < end && isBlank(text.charAt(start))) {
      start++;
    }
    while (end > start && isBlank(text.charAt(end - 1))) {
      end--;
    }
    return text.substring(start, end);
  }

  private static boolean isBlank(char c) {
    return c < 0x80
        ? c == ' ' || c == '\t' || c == DOS_END
        : Character.isSpaceChar(c) || c == '\uFEFF' || c == '\u200B';
  }
}
