package io.isochron.engine.valkey;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.RowCodec;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.bytes.Hash;
import io.isochron.core.error.SqlState;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Changes as members of a sorted set: {@code r}, the key, the delta, whether it begins a version,
 * the values, the key's length and a checksum. All scores are 0, so they sort by these bytes.
 *
 * <p>A member never changes: the version that it begins ends where the key's next member lies. So
 * an apply only adds, and needs to read nothing.
 */
final class Members {
  private static final byte ROW = 'r';
  private static final int TAIL_BYTES = Short.BYTES + Integer.BYTES;

  static final byte[] FIRST = {ROW};

  /** A member, taken apart. */
  record Change(byte[] key, long delta, boolean begins, byte[] member) {
    ByteSource values() {
      return new ByteSource(member, 1 + key.length + Long.BYTES + 1, member.length - TAIL_BYTES);
    }

    boolean sharesKeyWith(Change other) {
      return Arrays.equals(key, other.key);
    }
  }

  private Members() {}

  /** The place before every member of this key or a later one. */
  static byte[] before(byte[] key) {
    return ByteBuffer.allocate(1 + key.length).put(ROW).put(key).array();
  }

  /** The place before a key's members of this delta or a later one. */
  static byte[] at(byte[] key, long delta) {
    return ByteBuffer.allocate(1 + key.length + Long.BYTES)
        .put(ROW)
        .put(key)
        .putLong(delta)
        .array();
  }

  /** The change that begins a version with the values of a row, or that only ends one. */
  static byte[] of(Batch batch, int row, long delta, boolean begins) {
    byte[] key = batch.keys().get(row);
    ByteSink out = new ByteSink(128);
    out.write(at(key, delta));
    out.writeByte(begins ? 1 : 0);
    if (begins) {
      RowCodec.encode(batch, row, out);
    }
    out.writeByte(key.length >> 8);
    out.writeByte(key.length);
    out.writeInt((int) Hash.of(out.array(), 0, out.size()));
    return out.toArray();
  }

  static Change parse(byte[] member) {
    int summed = member.length - Integer.BYTES;
    if (summed < 0 || Bytes.getInt(member, summed) != (int) Hash.of(member, 0, summed)) {
      throw SqlState.DAMAGED.error("its server holds a row that fails its checksum");
    }
    ByteBuffer bytes = ByteBuffer.wrap(member);
    int keyEnd = 1 + bytes.getShort(member.length - TAIL_BYTES);
    return new Change(
        Arrays.copyOfRange(member, 1, keyEnd),
        bytes.getLong(keyEnd),
        member[keyEnd + Long.BYTES] == 1,
        member);
  }
}
