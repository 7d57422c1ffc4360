package io.isochron.executor.rows;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.executor.value.ShortStrings;
import java.util.Arrays;

/** Gives the distinct stored forms in one column small codes, while they are few and short. */
final class ValueCodes {
  static final int MOST = 1 << 12;

  /** Few enough collisions that the branch on them is predicted, in a table that stays in cache. */
  private static final int SLOTS_A_CODE = 8;

  private static final int NULL = 0;
  private static final long GOLDEN = 0x9E3779B97F4A7C15L;

  // Each code's value as two words; see ShortStrings. No value has those of NULL.
  private long[] lows = new long[4];
  private long[] highs = {-1, 0, 0, 0};
  private short[] slots = new short[SLOTS_A_CODE * lows.length];
  private int size = 1;
  private boolean overflowed;

  /** The bits that a code takes. */
  int bits() {
    return Integer.numberOfTrailingZeros(lows.length);
  }

  /** Whether a value was too long, or one too many. The codes are of no use then. */
  boolean hasOverflowed() {
    return overflowed;
  }

  /** Puts each row's code into its index, {@code shift} bits up. */
  void encode(Vector values, int shift, int[] indexes) {
    switch (values) {
      case LongVector longs -> encode(longs.values(), shift, indexes);
      case BytesVector strings when strings.codeCount() > 0 -> translate(strings, shift, indexes);
      case BytesVector strings -> encode(strings, shift, indexes);
    }
    for (int row = 0; values.mayHaveNulls() && row < indexes.length; row++) {
      indexes[row] &= values.isNull(row) ? (1 << shift) - 1 : -1;
    }
  }

  private void encode(long[] values, int shift, int[] indexes) {
    for (int row = 0; row < indexes.length; row++) {
      indexes[row] |= code(values[row], 0) << shift;
    }
  }

  private void encode(BytesVector strings, int shift, int[] indexes) {
    byte[] data = ShortStrings.readable(strings);
    int[] offsets = strings.offsets();
    for (int row = 0; row < indexes.length; row++) {
      indexes[row] |= code(data, offsets[row], offsets[row + 1] - offsets[row]) << shift;
    }
  }

  /** Looks up each entry of the strings' dictionary once, and not each row. */
  private void translate(BytesVector strings, int shift, int[] indexes) {
    byte[] data = ShortStrings.readable(strings);
    int[] theirs = strings.codes();
    int[] ours = new int[strings.codeCount()];
    for (int row = 0; row < indexes.length; row++) {
      if (ours[theirs[row]] == NULL) {
        ours[theirs[row]] = code(data, strings.start(row), strings.length(row)) << shift;
      }
      indexes[row] |= ours[theirs[row]];
    }
  }

  private int code(byte[] data, int start, int length) {
    return code(ShortStrings.low(data, start, length), ShortStrings.high(data, start, length));
  }

  private int code(long low, long high) {
    int code = slots[hash(low, high) & slots.length - 1];
    return (lows[code] ^ low | highs[code] ^ high) == 0 ? code : findOrAdd(low, high);
  }

  private static int hash(long low, long high) {
    long folded = low + Long.rotateLeft(high, 29);
    return (int) ((folded ^ folded >>> 31) * GOLDEN >>> 48);
  }

  private int findOrAdd(long low, long high) {
    int slot = slotOf(low, high);
    if (slots[slot] != NULL) {
      return slots[slot];
    }
    if (size == MOST || high >>> ShortStrings.LENGTH_SHIFT > ShortStrings.MAX_LENGTH) {
      overflowed = true;
      return NULL;
    }
    if (size == lows.length) {
      grow();
      slot = slotOf(low, high);
    }
    lows[size] = low;
    highs[size] = high;
    slots[slot] = (short) size;
    return size++;
  }

  private void grow() {
    lows = Arrays.copyOf(lows, 2 * size);
    highs = Arrays.copyOf(highs, 2 * size);
    slots = new short[SLOTS_A_CODE * lows.length];
    for (int code = NULL + 1; code < size; code++) {
      slots[slotOf(lows[code], highs[code])] = (short) code;
    }
  }

  private int slotOf(long low, long high) {
    int slot = hash(low, high) & slots.length - 1;
    while (slots[slot] != NULL && (lows[slots[slot]] != low || highs[slots[slot]] != high)) {
      slot = slot + 1 & slots.length - 1;
    }
    return slot;
  }
}
