package io.isochron.engine.rows;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.RowCodec;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Bytes;
import io.isochron.engine.rows.packing.PackedRows;
import io.isochron.engine.rows.packing.RowPacker;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Reads a page of format 1, whose entries are whole bytes under a directory of 32-bit slots. */
final class FormatOnePage {
  private static final int DELETION = 1 << 29;

  /** The entry has a SYS_FROM of its own, and not that of its page's first entry. */
  private static final int HAS_FROM = 1 << 30;

  /** The entry says for how many deltas it was valid. */
  private static final int HAS_LIFE = 1 << 31;

  private FormatOnePage() {}

  /** The page's entries as they would be written today. */
  static PackedRows repack(byte[] data, int start, int length, long firstFrom) {
    int slotsEnd = start + length - Integer.BYTES;
    int slotsStart = start + Bytes.getInt(data, slotsEnd);
    LongVector froms = new LongVector(0);
    BytesVector keys = new BytesVector(0);
    LongVector tos = new LongVector(0);
    LongVector ops = new LongVector(0);
    List<byte[]> values = new ArrayList<>();
    for (int at = slotsStart; at < slotsEnd; at += Integer.BYTES) {
      int slot = Bytes.getInt(data, at);
      int next = at + Integer.BYTES;
      int end = next == slotsEnd ? slotsStart : start + (Bytes.getInt(data, next) & 0xFFFF);
      ByteSource entry = new ByteSource(data, start + (slot & 0xFFFF), end);
      int keyLength = slot >>> 16 & 0x1FFF;
      keys.append(data, entry.skip(keyLength), keyLength);
      long from = (slot & HAS_FROM) == 0 ? firstFrom : entry.readUnsigned();
      froms.append(from);
      tos.append((slot & HAS_LIFE) == 0 ? ColumnIds.CURRENT : from + entry.readUnsigned());
      ops.append((slot & DELETION) == 0 ? ColumnIds.UPSERT : ColumnIds.DELETE);
      values.add(Arrays.copyOfRange(data, entry.position(), end));
    }
    int[] ids = ColumnIds.union(idsIn(values), Merges.ENTRY_IDS);
    Vector[] vectors = Batch.newVectors(ids, values.size());
    System.arraycopy(new Vector[] {froms, keys, tos, ops}, 0, vectors, 0, Merges.ENTRY_IDS.length);
    values.forEach(row -> RowCodec.decode(new ByteSource(row), ids, vectors));
    return new RowPacker().packWhole(new Batch(values.size(), ids, vectors));
  }

  private static int[] idsIn(List<byte[]> rows) {
    BitSet ids = new BitSet();
    for (byte[] row : rows) {
      for (ByteSource in = new ByteSource(row); in.remaining() > 0; ) {
        int id = (int) in.readUnsigned();
        long number = in.readUnsigned();
        in.skip(ColumnIds.holdsBytes(id) ? (int) number : 0);
        ids.set(id);
      }
    }
    return ids.stream().toArray();
  }
}
