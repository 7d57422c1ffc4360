package io.isochron.executor.rows;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.bytes.Bytes;

/** Numbers distinct byte strings. */
final class StringTable {
  /** The first strings may be far longer than the others. */
  private static final int MOST_RESERVED_BYTES = 2 << 20;

  private final BytesVector strings = new BytesVector(0);

  /** Half of a string's hash, above one more than its number; or 0. At most half are in use. */
  private long[] slots = new long[4];

  /** The number of a value. One that is new is added, or is {@link KeyTable#ABSENT}. */
  int number(BytesVector values, int row, boolean add) {
    return number(values, row, (int) RowHashes.of(values, row), add);
  }

  /**
   * The same for the first {@code count} of some rows, of at least eight bytes each. Short loops
   * guess from each one's first two slots, so that the processor overlaps their cache misses.
   */
  int[] numbers(BytesVector values, int[] rows, int count, boolean add) {
    int[] hashes = new int[count];
    for (int i = 0; i < count; i++) {
      hashes[i] = (int) RowHashes.of(values, rows[i]);
    }

    int[] numbers = new int[count];
    long[] table = slots;
    for (int i = 0; i < count; i++) {
      long entry = table[hashes[i] & table.length - 1];
      long next = table[hashes[i] + 1 & table.length - 1];
      numbers[i] = (int) (ifHashed(entry, hashes[i]) | ifHashed(next, hashes[i])) - 1;
    }
    for (int i = 0; i < count; i++) {
      int guess = numbers[i];
      if (guess >= strings.size()
          || guess >= 0 && strings.prefix(guess) != values.prefix(rows[i])) {
        numbers[i] = KeyTable.ABSENT;
      }
    }
    for (int i = 0; i < count; i++) {
      if (numbers[i] < 0 || !holds(numbers[i], values, rows[i])) {
        numbers[i] = number(values, rows[i], hashes[i], add);
      }
    }
    return numbers;
  }

  /** An entry if it has this hash, and otherwise 0. */
  private static long ifHashed(long entry, int hash) {
    return entry & (entry >>> Integer.SIZE ^ Integer.toUnsignedLong(hash)) - 1 >> 63;
  }

  /** Whether a string of at least eight bytes has this number. */
  private boolean holds(int number, BytesVector values, int row) {
    int length = values.length(row);
    if (strings.length(number) != length) {
      return false;
    }
    byte[] mine = strings.data();
    byte[] theirs = values.data();
    int start = strings.start(number);
    int shift = values.start(row) - start;
    int last = start + length - Long.BYTES;
    long difference = Bytes.getLong(mine, last) ^ Bytes.getLong(theirs, last + shift);
    for (int at = start; at < last; at += Long.BYTES) {
      difference |= Bytes.getLong(mine, at) ^ Bytes.getLong(theirs, at + shift);
    }
    return difference == 0;
  }

  private int number(BytesVector values, int row, int hash, boolean add) {
    int mask = slots.length - 1;
    int slot = hash & mask;
    for (long entry = slots[slot]; entry != 0; entry = slots[slot]) {
      if ((int) (entry >>> Integer.SIZE) == hash
          && strings.compare((int) entry - 1, values, row) == 0) {
        return (int) entry - 1;
      }
      slot = slot + 1 & mask;
    }
    if (!add) {
      return KeyTable.ABSENT;
    }
    strings.append(values, row);
    slots[slot] = (long) hash << Integer.SIZE | strings.size();
    if (strings.size() > slots.length / 2) {
      grow(2 * slots.length);
    }
    return strings.size() - 1;
  }

  /** Makes room for so many times the strings that it has. */
  void reserve(double factor) {
    int length = 4 * Integer.highestOneBit((int) (factor * strings.size()));
    if (length > slots.length) {
      grow(length);
    }
    byte[] _ =
        strings.dataOf(
            (long) Math.min(factor * strings.offsets()[strings.size()], MOST_RESERVED_BYTES));
  }

  private void grow(int length) {
    long[] old = slots;
    slots = new long[length];
    int mask = slots.length - 1;
    for (long entry : old) {
      if (entry != 0) {
        int slot = (int) (entry >>> Integer.SIZE) & mask;
        while (slots[slot] != 0) {
          slot = slot + 1 & mask;
        }
        slots[slot] = entry;
      }
    }
  }

  long byteSize() {
    return strings.byteSize() + (long) Long.BYTES * slots.length;
  }
}
