package io.isochron.core.batch;

import io.isochron.core.bytes.Bytes;
import java.util.Arrays;

/**
 * Orders rows by their keys without moving them. An instance keeps its working room, for one thread
 * at a time.
 */
public final class KeySort {
  private static final int FEW = 24;

  /** The counts for so many bits stay in the nearest cache. */
  private static final int MOST_DIGIT_BITS = 11;

  private BytesVector keys = new BytesVector(0);
  private int[] rows = {};
  private int base;

  /** For each place: some leading bits of its key in the upper half, and its row in the lower. */
  private long[] entries = {};

  private long[] spare = {};
  private int[] counts = {};
  private boolean mayHaveEqualKeys;

  /** The row numbers of {@code keys} in key order. Equal keys keep their order. */
  public static int[] order(BytesVector keys) {
    int[] rows = new int[keys.size()];
    Arrays.setAll(rows, row -> row);
    sort(keys, rows, 0, rows.length);
    return rows;
  }

  /** Sorts a range of row numbers by their keys. Equal keys keep their order. */
  public static void sort(BytesVector keys, int[] rows, int from, int to) {
    new KeySort().sortRange(keys, rows, from, to);
  }

  /** Writes the last row of each key into {@code order}, in key order, and returns how many. */
  public int lastOfEachKey(BytesVector all, int[] order) {
    int count = all.size();
    for (int row = 0; row < count; row++) {
      order[row] = row;
    }
    sortRange(all, order, 0, count);
    return mayHaveEqualKeys ? keepLast(all, order, 0, count) : count;
  }

  /**
   * As {@link #lastOfEachKey}, for the first {@code count} of some signed numbers. Returns -1 if
   * they lie too far apart to be sorted in two passes.
   */
  public int lastOfEachNumber(long[] numbers, int count, int[] order) {
    reserve(count);
    long[] words = entries;
    System.arraycopy(numbers, 0, words, 0, count);
    int mostBits = 2 * Math.min(MOST_DIGIT_BITS + 2, width(count) + 1);
    int width = narrow(words, 0, count, mostBits);
    if (width > mostBits) {
      return -1;
    }
    for (int i = 0; i < count; i++) {
      words[i] = words[i] << Integer.SIZE | i;
    }
    radixSort(0, count, Math.ceilDiv(width, 2));
    int kept = 0;
    for (int i = 0; i < count - 1; i++) {
      order[kept] = (int) words[i];
      kept += (int) (-((words[i] ^ words[i + 1]) >>> Integer.SIZE) >>> 63);
    }
    order[kept] = (int) words[count - 1];
    return kept + 1;
  }

  private void reserve(int count) {
    if (entries.length < count) {
      entries = new long[count + count / 8];
      spare = new long[entries.length];
    }
  }

  /**
   * Of each run of equal keys in a sorted range, keeps the last row. Returns the range's new end.
   */
  public static int keepLast(BytesVector keys, int[] rows, int from, int to) {
    int kept = from;
    for (int i = from; i < to; i++) {
      if (i + 1 == to || compare(keys, rows[i], rows[i + 1]) != 0) {
        rows[kept++] = rows[i];
      }
    }
    return kept;
  }

  /**
   * Makes some signed numbers into small unsigned ones of the same order, and returns their width.
   * Unless it is within {@code enough} anyway, it leaves out the bits in which none differ, as the
   * upper ones of a composite key's later columns.
   */
  public static int narrow(long[] words, int from, int to, int enough) {
    long first = words[from];
    long least = first;
    long greatest = first;
    long differing = 0;
    for (int i = from; i < to; i++) {
      least = Math.min(least, words[i]);
      greatest = Math.max(greatest, words[i]);
      differing |= words[i] ^ first;
    }
    int shift = Long.numberOfTrailingZeros(differing);
    if (width(greatest - least >>> shift) <= enough) {
      for (int i = from; i < to; i++) {
        words[i] = words[i] - least >>> shift;
      }
      return width(greatest - least >>> shift);
    }
    long base = Long.compress(least ^ Long.MIN_VALUE, differing);
    for (int i = from; i < to; i++) {
      words[i] = Long.compress(words[i] ^ Long.MIN_VALUE, differing) - base;
    }
    return width(Long.compress(greatest ^ Long.MIN_VALUE, differing) - base);
  }

  private static int width(long number) {
    return Long.SIZE - Long.numberOfLeadingZeros(number);
  }

  private static int compare(BytesVector keys, int row, int other) {
    int order = Long.compareUnsigned(keys.prefix(row), keys.prefix(other));
    return order != 0 ? order : keys.compare(row, keys, other);
  }

  private void sortRange(BytesVector all, int[] order, int from, int to) {
    keys = all;
    rows = order;
    base = from;
    mayHaveEqualKeys = false;
    if (to - from > FEW) {
      reserve(to - from);
    }
    sort(from, to, 0);
  }

  /**
   * Sorts keys that agree before {@code depth} by the leading bits of where their next eight bytes
   * lie between the least and the greatest, and then each run of ties in the same way.
   */
  private void sort(int from, int to, int depth) {
    if (to - from <= FEW) {
      insertionSort(from, to);
      return;
    }
    long[] words = entries;
    int digitBits =
        Math.min(MOST_DIGIT_BITS, Integer.SIZE - Integer.numberOfLeadingZeros(to - from));
    int at = depth;
    int width = 0;
    for (boolean byLength = false; width == 0 && !byLength; at += Long.BYTES) {
      byLength = readWords(from, to, at);
      width = narrow(words, from - base, to - base, 2 * digitBits);
    }
    if (width == 0) {
      mayHaveEqualKeys = true;
      return;
    }
    int shift = Math.max(0, width - 2 * digitBits);
    for (int i = from; i < to; i++) {
      words[i - base] = words[i - base] >>> shift << Integer.SIZE | rows[i];
    }
    radixSort(from - base, to - base, digitBits);
    for (int i = from; i < to; i++) {
      rows[i] = (int) words[i - base];
    }
    for (int start = from, end; start < to; start = end) {
      long leading = words[start - base] >>> Integer.SIZE;
      end = start + 1;
      while (end < to && words[end - base] >>> Integer.SIZE == leading) {
        end++;
      }
      if (end - start > 1) {
        sort(start, end, at - Long.BYTES);
      }
    }
  }

  /**
   * Puts each key's eight bytes at a depth into {@link #entries}, as numbers that sort signed.
   * Where all keys end before it, only zeros at the end can tell them apart: then it puts their
   * lengths, and returns true.
   */
  private boolean readWords(int from, int to, int depth) {
    byte[] data = keys.data();
    int[] offsets = keys.offsets();
    int longest = 0;
    for (int i = from; i < to; i++) {
      int start = offsets[rows[i]];
      int end = offsets[rows[i] + 1];
      longest = Math.max(longest, end - start);
      entries[i - base] = Bytes.prefix(data, start + depth, end) ^ Long.MIN_VALUE;
    }
    for (int i = from; longest <= depth && i < to; i++) {
      entries[i - base] = keys.length(rows[i]);
    }
    return longest <= depth;
  }

  /** Sorts entries by two digits of their upper halves. */
  private void radixSort(int from, int to, int bits) {
    int digits = 1 << bits;
    counts = counts.length < 2 * digits ? new int[2 * digits] : counts;
    int[] next = counts;
    long[] words = entries;
    Arrays.fill(next, 0, 2 * digits, 0);
    for (int i = from; i < to; i++) {
      int leading = (int) (words[i] >>> Integer.SIZE);
      next[leading & digits - 1]++;
      next[digits + (leading >>> bits)]++;
    }
    for (int digit = 0, low = from, high = from; digit < digits; digit++) {
      int lows = next[digit];
      int highs = next[digits + digit];
      next[digit] = low;
      next[digits + digit] = high;
      low += lows;
      high += highs;
    }
    long[] other = spare;
    for (int i = from; i < to; i++) {
      other[next[(int) (words[i] >>> Integer.SIZE) & digits - 1]++] = words[i];
    }
    for (int i = from; i < to; i++) {
      words[next[digits + (int) (other[i] >>> Integer.SIZE + bits)]++] = other[i];
    }
  }

  private void insertionSort(int from, int to) {
    for (int i = from + 1; i < to; i++) {
      int row = rows[i];
      int place = i;
      for (; place > from; place--) {
        int order = compare(keys, rows[place - 1], row);
        mayHaveEqualKeys |= order == 0;
        if (order <= 0) {
          break;
        }
        rows[place] = rows[place - 1];
      }
      rows[place] = row;
    }
  }
}
