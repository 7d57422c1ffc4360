package io.isochron.executor.rows;

import io.isochron.core.batch.BytesVector;

/** Numbers distinct byte strings. */
final class StringTable {
  private final BytesVector strings = new BytesVector(0);

  /** One more than a string's number, or 0. At most half are in use. */
  private int[] slots = new int[4];

  /** The number of a value. One that is new is added, or is {@link KeyTable#ABSENT}. */
  int number(BytesVector values, int row, boolean add) {
    int slot = slotOf(values, row);
    if (slots[slot] != 0 || !add) {
      return slots[slot] - 1;
    }
    strings.append(values, row);
    slots[slot] = strings.size();
    if (strings.size() > slots.length / 2) {
      slots = new int[2 * slots.length];
      for (int number = 0; number < strings.size(); number++) {
        slots[slotOf(strings, number)] = number + 1;
      }
    }
    return strings.size() - 1;
  }

  private int slotOf(BytesVector values, int row) {
    int mask = slots.length - 1;
    int slot = (int) values.hash(row) & mask;
    while (slots[slot] != 0 && strings.compare(slots[slot] - 1, values, row) != 0) {
      slot = slot + 1 & mask;
    }
    return slot;
  }

  long byteSize() {
    return strings.byteSize() + (long) Integer.BYTES * slots.length;
  }
}
