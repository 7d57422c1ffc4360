package io.isochron.engine.memory;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.bytes.Bytes;
import io.isochron.engine.rows.EncodedRows;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;

/**
 * A region that one writer fills with records. A record is a version or a deletion, and only its
 * SYS_TO ever changes:
 *
 * <pre>
 * word 0   SYS_TO
 * word 1   SYS_FROM (48 bits), whether it is a deletion (1), the key's length (15)
 * word 2   the address of the record that it replaced (36), the values' length (28)
 *          the key, the values, and padding to a whole word
 * </pre>
 *
 * An address is a chunk's number (18 bits) and the word at which the record begins (18).
 */
final class Chunk {
  static final int ADDRESS_BITS = 36;
  static final int HEADER_BYTES = 3 * Long.BYTES;
  static final long LAST_DELTA = (1L << 48) - 1;

  private static final int WORD_BITS = 18;
  static final int MOST_CHUNKS = 1 << ADDRESS_BITS - WORD_BITS;

  private static final int DELETION = 1 << 15;
  private static final int LENGTH_BITS = Long.SIZE - ADDRESS_BITS;

  private static final ValueLayout.OfLong WORD = JAVA_LONG.withOrder(ByteOrder.LITTLE_ENDIAN);

  final int number;
  final OffHeap.Region region;
  private final MemorySegment bytes;

  /** Readers may trust this only once a later chunk has been published. */
  int used;

  /** The bytes of replaced versions and of deletions. */
  int garbage;

  /** The last delta that added to the garbage. */
  long lastGarbageDelta;

  Chunk(int number, OffHeap.Region region) {
    this.number = number;
    this.region = region;
    bytes = region.bytes;
  }

  static int numberOf(long address) {
    return (int) (address >>> WORD_BITS);
  }

  static int offsetOf(long address) {
    return ((int) address & (1 << WORD_BITS) - 1) * Long.BYTES;
  }

  static int recordBytes(int keyLength, int valuesLength) {
    return HEADER_BYTES + keyLength + valuesLength + 7 & ~7;
  }

  long address(int at) {
    return (long) number << WORD_BITS | at / Long.BYTES;
  }

  int room() {
    return (int) bytes.byteSize() - used;
  }

  /** Appends one of these rows, and returns its address. */
  long append(EncodedRows rows, int row, long replaced) {
    BytesVector keys = rows.keys();
    BytesVector values = rows.values();
    int keyLength = keys.length(row);
    int length = values.length(row);
    long delta = rows.deltas()[row];
    int at = used;
    boolean deletion = values.isNull(row);
    bytes.set(JAVA_LONG, at, ColumnIds.CURRENT);
    bytes.set(JAVA_LONG, at + 8, delta << 16 | (deletion ? DELETION : 0) | keyLength);
    bytes.set(JAVA_LONG, at + 16, replaced << LENGTH_BITS | length);
    int keyAt = at + HEADER_BYTES;
    MemorySegment.copy(keys.data(), keys.start(row), bytes, JAVA_BYTE, keyAt, keyLength);
    MemorySegment.copy(
        values.data(), values.start(row), bytes, JAVA_BYTE, keyAt + keyLength, length);
    used += recordBytes(keyLength, length);
    if (deletion) {
      garbage += used - at;
      lastGarbageDelta = delta;
    }
    return address(at);
  }

  /** Appends a copy of another chunk's record, and returns its address. */
  long appendCopy(Chunk source, int at) {
    int size = source.size(at);
    MemorySegment.copy(source.bytes, at, bytes, used, size);
    used += size;
    return address(used - size);
  }

  /** Notes that a later record has replaced this one, and returns the garbage that this adds. */
  int end(int at, long delta) {
    bytes.set(JAVA_LONG, at, delta);
    int added = isDeletion(at) ? 0 : size(at);
    garbage += added;
    lastGarbageDelta = delta;
    return added;
  }

  double garbageShare() {
    return (double) garbage / used;
  }

  /** A reader may see an apply's write or miss it: either value is past the reader's delta. */
  long to(int at) {
    return bytes.get(JAVA_LONG, at);
  }

  /** Loads the cache lines of a record's header and of its key's first word. */
  long touch(int at) {
    return bytes.get(JAVA_LONG, at) + bytes.get(JAVA_BYTE, at + HEADER_BYTES);
  }

  long from(int at) {
    return bytes.get(JAVA_LONG, at + 8) >>> 16;
  }

  boolean isDeletion(int at) {
    return (bytes.get(JAVA_LONG, at + 8) & DELETION) != 0;
  }

  int keyLength(int at) {
    return (int) bytes.get(JAVA_LONG, at + 8) & DELETION - 1;
  }

  /** An address, or 0. The record there may be gone: see {@link RowTable#isWholeAt}. */
  long replaced(int at) {
    return bytes.get(JAVA_LONG, at + 16) >>> LENGTH_BITS;
  }

  int valuesLength(int at) {
    return (int) bytes.get(JAVA_LONG, at + 16) & (1 << LENGTH_BITS) - 1;
  }

  int size(int at) {
    return recordBytes(keyLength(at), valuesLength(at));
  }

  boolean hasKey(int at, BytesVector keys, int row) {
    int length = keys.length(row);
    if (keyLength(at) != length) {
      return false;
    }
    byte[] key = keys.data();
    int start = keys.start(row);
    int i = 0;
    for (; i + Long.BYTES <= length; i += Long.BYTES) {
      if (bytes.get(WORD, at + HEADER_BYTES + i) != Bytes.getLong(key, start + i)) {
        return false;
      }
    }
    for (; i < length; i++) {
      if (bytes.get(JAVA_BYTE, at + HEADER_BYTES + i) != key[start + i]) {
        return false;
      }
    }
    return true;
  }

  /** Copies from a record's key and values, which lie end to end. */
  void copyBody(int at, int skip, byte[] into, int length) {
    MemorySegment.copy(bytes, JAVA_BYTE, at + HEADER_BYTES + skip, into, 0, length);
  }

  StoredRow row(int at) {
    if (isDeletion(at)) {
      return StoredRow.ABSENT;
    }
    byte[] values = new byte[valuesLength(at)];
    copyBody(at, keyLength(at), values, values.length);
    return new StoredRow(from(at), values);
  }
}
