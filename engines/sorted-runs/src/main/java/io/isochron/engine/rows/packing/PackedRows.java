package io.isochron.engine.rows.packing;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.bytes.Hash;

/**
 * A group of entries in order of key and then SYS_FROM. Whoever is shown it may keep only the
 * frame.
 *
 * @param starts where each row begins in the data, and then where the last one ends
 * @param hashes each key's {@link Hash}
 */
public record PackedRows(Frame frame, byte[] data, int[] starts, BytesVector keys, long[] hashes) {
  public int size() {
    return frame.rows();
  }

  public long sysFrom(int row) {
    return frame.sysFrom(data, starts[row]);
  }

  /** Whether a row is its key's last in this group. */
  public boolean endsKey(int row) {
    return row + 1 == size()
        || hashes[row] != hashes[row + 1]
        || keys.compare(row, keys, row + 1) != 0;
  }
}
