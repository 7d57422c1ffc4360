package io.isochron.core.packed;

import java.util.Arrays;

/**
 * Loads into the processor's cache the bytes that the next rows of a packed batch will need. A merge
 * reads hundreds of arrays side by side, which is more than the processor can follow by itself.
 */
final class ReadAhead {
  private static final int CACHE_LINE_BYTES = 64;

  /** An array is loaded this much at a time, since neighbouring lines come almost free. */
  private static final int STEP_BYTES = 512;

  private final byte[] bytes;
  private final int rows;

  /** For each array: its start, its length, and how far it has been loaded. */
  private int[] arrays = new int[48];

  private int size;

  ReadAhead(byte[] bytes, int rows) {
    this.bytes = bytes;
    this.rows = rows;
  }

  /** Adds bytes that the rows use from first to last, at about an even rate. */
  void add(int start, int length) {
    if (length > CACHE_LINE_BYTES) {
      arrays = size < arrays.length ? arrays : Arrays.copyOf(arrays, 2 * size);
      arrays[size++] = start;
      arrays[size++] = length;
      arrays[size++] = start;
    }
  }

  /** Loads what the rows before this one need, all misses at once. The result means nothing. */
  int upTo(int row) {
    long share = ((long) row << Integer.SIZE - 1) / rows;
    int sum = 0;
    for (int i = 0; i < size; i += 3) {
      int needed = arrays[i] + (int) (share * arrays[i + 1] >>> Integer.SIZE - 1) + CACHE_LINE_BYTES;
      int at = arrays[i + 2];
      if (at < needed) {
        int end = Math.min(arrays[i] + arrays[i + 1], Math.max(needed, at + STEP_BYTES));
        for (; at < end; at += CACHE_LINE_BYTES) {
          sum += bytes[at];
        }
        arrays[i + 2] = at;
      }
    }
    return sum;
  }
}
