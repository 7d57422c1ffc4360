package io.isochron.engine.row.index;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.schema.IndexKey;
import java.nio.ByteBuffer;

/** An entry is a hash in four big-endian bytes and then a row's key, so entries sort as keys do. */
final class Entries {
  static final int HASH_BYTES = Integer.BYTES;

  private static final int[] IDS = {ColumnIds.KEY};

  private Entries() {}

  /** Appends an entry for each row that has a hash. */
  static void append(int[] hashes, BytesVector keys, BytesVector entries) {
    for (int row = 0; row < hashes.length; row++) {
      if (hashes[row] != IndexKey.NO_HASH) {
        int at = entries.appendRoom(HASH_BYTES + keys.length(row));
        Bytes.setInt(entries.data(), at, Integer.reverseBytes(hashes[row]));
        System.arraycopy(
            keys.data(), keys.start(row), entries.data(), at + HASH_BYTES, keys.length(row));
      }
    }
  }

  static int hash(BytesVector entries, int row) {
    return Integer.reverseBytes(Bytes.getInt(entries.data(), entries.start(row)));
  }

  /** What the entries of a hash begin with. They end before those of the next number. */
  static byte[] first(int hash) {
    return ByteBuffer.allocate(HASH_BYTES).putInt(hash).array();
  }

  /** Ascends with the hash, so that a filter is written from front to back. */
  static int filterWord(int hash, int words) {
    return (int) ((long) hash * words >>> 31);
  }

  static long filterBits(int hash) {
    long mixed = hash * 0x9E3779B97F4A7C15L;
    return 1L << (mixed >>> 34)
        | 1L << (mixed >>> 40)
        | 1L << (mixed >>> 46)
        | 1L << (mixed >>> 52)
        | 1L << (mixed >>> 58);
  }

  static Batch batch(Vector entries) {
    return new Batch(entries.size(), IDS, new Vector[] {entries});
  }
}
