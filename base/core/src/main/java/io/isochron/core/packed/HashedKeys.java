package io.isochron.core.packed;

import io.isochron.core.batch.BytesVector;
import java.util.Arrays;

/**
 * Distinct keys, hashed so that a whole column of packed keys can be checked against them at about
 * a nanosecond a row. It keeps its room from one set of keys to the next. One thread.
 */
public final class HashedKeys {
  /** The filter has this many bits for each slot of the table, and the table four slots a key. */
  private static final int FILTER_SHIFT = 3;

  private BytesVector keys = new BytesVector(0);
  private int slotBits;
  private long[] filter = new long[0];

  /** Each key's number plus one, or 0. */
  private int[] slots = new int[0];

  private long[] fingerprints = new long[0];
  private long[] theirs = new long[0];
  private int[] candidates = new int[0];
  private final BytesVector unpacked = new BytesVector(0);

  /** Forgets the keys so far, and takes these, which must not change while it is in use. */
  public void reset(BytesVector distinct) {
    keys = distinct;
    int count = keys.size();
    slotBits = Math.max(3, Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(1, 4 * count - 1)));
    if (slots.length < 1 << slotBits) {
      slots = new int[1 << slotBits];
      filter = new long[(slots.length << FILTER_SHIFT) / Long.SIZE];
      fingerprints = new long[slots.length / 4];
    }
    Arrays.fill(slots, 0, 1 << slotBits, 0);
    Arrays.fill(filter, 0, (1 << slotBits + FILTER_SHIFT) / Long.SIZE, 0);
    for (int key = 0; key < count; key++) {
      fingerprints[key] = fingerprint(keys, key);
      int bit = bit(fingerprints[key]);
      filter[bit >>> 6] |= 1L << bit;
      int slot = bit >>> FILTER_SHIFT;
      while (slots[slot] != 0) {
        slot = after(slot);
      }
      slots[slot] = key + 1;
    }
  }

  /**
   * Finds the keys that a range of rows has. Writes their numbers and their rows, in the order of
   * the rows, and returns how many there are. No row may be NULL, or equal another.
   */
  public int findAll(PackedVector column, int from, int to, int[] foundKeys, int[] foundRows) {
    int count = to - from;
    if (theirs.length < count) {
      theirs = new long[column.rows()];
      candidates = new int[column.rows() + 1];
    }
    int numberLength = column.numberLength();
    if (numberLength > 0) {
      column.numbers(from, to, theirs);
    } else {
      unpacked.truncate(0);
      column.unpackPresent(from, to, unpacked);
      for (int i = 0; i < count; i++) {
        theirs[i] = fingerprint(unpacked, i);
      }
    }
    int found = 0;
    for (int i = 0, passed = filter(count); i < passed; i++) {
      int row = candidates[i];
      int key = find(row, numberLength);
      if (key >= 0) {
        foundKeys[found] = key;
        foundRows[found++] = from + row;
      }
    }
    return found;
  }

  private int filter(int count) {
    int passed = 0;
    for (int i = 0; i < count; i++) {
      int bit = bit(theirs[i]);
      candidates[passed] = i;
      passed += (int) (filter[bit >>> 6] >>> bit) & 1;
    }
    return passed;
  }

  private int find(int row, int numberLength) {
    for (int slot = bit(theirs[row]) >>> FILTER_SHIFT; slots[slot] != 0; slot = after(slot)) {
      int key = slots[slot] - 1;
      if (fingerprints[key] == theirs[row]
          && (numberLength > 0
              ? keys.length(key) == numberLength
              : keys.compare(key, unpacked, row) == 0)) {
        return key;
      }
    }
    return -1;
  }

  /** Of a short key, the number that {@link NumberStrings} packs for it. */
  private static long fingerprint(BytesVector strings, int row) {
    return strings.length(row) <= Long.BYTES
        ? strings.prefix(row) ^ Long.MIN_VALUE
        : strings.hash(row);
  }

  private int bit(long fingerprint) {
    return (int)
        ((fingerprint ^ fingerprint >>> 32) * 0x9E3779B97F4A7C15L >>> -slotBits - FILTER_SHIFT);
  }

  private int after(int slot) {
    return slot + 1 & (1 << slotBits) - 1;
  }
}
