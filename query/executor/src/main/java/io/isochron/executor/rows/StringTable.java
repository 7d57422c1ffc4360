package io.isochron.executor.rows;

import io.isochron.core.batch.BytesVector;

/** Numbers distinct byte strings. */
final class StringTable {
  private final BytesVector strings = new BytesVector(0);

  /** Half of a string's hash, above one more than its number; or 0. At most half are in use. */
  private long[] slots = new long[4];

  /** The number of a value. One that is new is added, or is {@link KeyTable#ABSENT}. */
  int number(BytesVector values, int row, boolean add) {
    int hash = (int) RowHashes.of(values, row);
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
      grow();
    }
    return strings.size() - 1;
  }

  private void grow() {
    long[] old = slots;
    slots = new long[2 * old.length];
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
