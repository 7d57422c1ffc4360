package io.isochron.engine.memory;

import io.isochron.core.batch.StoredRow;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.Bytes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Single rows, appended to native memory and found by their keys' hashes. Of keys whose hashes have
 * the same low half it keeps one. Not thread-safe.
 */
final class RowLog {
  /** A row's delta, and the lengths of its key and its values. */
  private static final int HEAD_BYTES = Long.BYTES + 2 * Integer.BYTES;

  private static final int FORGOTTEN = -1;

  private final Blocks bytes;

  /** Each is 0, or half a hash above one more than its row's position, or above FORGOTTEN. */
  private long[] slots = new long[1];

  private int taken;

  RowLog(OffHeap memory) {
    bytes = new Blocks(memory, () -> false);
  }

  /** What it takes, apart from the unused end of its last block. */
  long size() {
    return bytes.size() + (long) Long.BYTES * slots.length;
  }

  @Nullable StoredRow find(byte[] key, long hash) {
    int place = (int) slots[slotOf(hash)];
    if (place <= 0) {
      return null;
    }
    byte[] head = read(place - 1L, HEAD_BYTES);
    long keyAt = place - 1L + HEAD_BYTES;
    return Arrays.equals(key, read(keyAt, Bytes.getInt(head, Long.BYTES)))
        ? new StoredRow(
            Bytes.getLong(head, 0),
            read(keyAt + key.length, Bytes.getInt(head, Long.BYTES + Integer.BYTES)))
        : null;
  }

  private byte[] read(long position, int length) {
    byte[] read = new byte[length];
    bytes.read(position, read, 0, length);
    return read;
  }

  /** If this throws {@code OUT_OF_MEMORY}, the other rows are still there. */
  void add(byte[] key, long hash, StoredRow row) {
    if (4L * (taken + 1) > 3L * slots.length) {
      grow();
    }
    ByteSink entry = new ByteSink(HEAD_BYTES + key.length + row.values().length);
    entry.writeLong(row.sysFrom());
    entry.writeInt(key.length);
    entry.writeInt(row.values().length);
    entry.write(key);
    entry.write(row.values());
    int place = Math.toIntExact(bytes.size() + 1);
    bytes.append(entry.array(), 0, entry.size());
    int slot = slotOf(hash);
    taken += slots[slot] == 0 ? 1 : 0;
    slots[slot] = hash << Integer.SIZE | place;
  }

  void forget(long hash) {
    int slot = slotOf(hash);
    if (slots[slot] != 0) {
      slots[slot] |= Integer.toUnsignedLong(FORGOTTEN);
    }
  }

  /** The slot that has this hash, or else the empty one where it would go. */
  private int slotOf(long hash) {
    int slot = (int) hash & slots.length - 1;
    while (slots[slot] != 0 && (int) (slots[slot] >>> Integer.SIZE) != (int) hash) {
      slot = slot + 1 & slots.length - 1;
    }
    return slot;
  }

  private void grow() {
    long[] before = slots;
    bytes.charge((long) Long.BYTES * before.length);
    slots = new long[2 * before.length];
    for (long slot : before) {
      if (slot != 0) {
        slots[slotOf(slot >>> Integer.SIZE)] = slot;
      }
    }
  }

  void free() {
    bytes.free();
  }
}
