package io.isochron.core.batch;

import io.isochron.core.bytes.ByteSource;
import java.util.List;

/** A row that exists, with its key. */
public record KeyedRow(byte[] key, StoredRow row) {
  /**
   * Current rows as a batch.
   *
   * @param ids ascending, and beginning with SYS_FROM, KEY and SYS_TO
   */
  public static Batch batch(List<KeyedRow> rows, int[] ids) {
    Vector[] vectors = Batch.newVectors(ids, rows.size());
    for (KeyedRow keyed : rows) {
      ((LongVector) vectors[ColumnIds.SYS_FROM]).append(keyed.row.sysFrom());
      ((BytesVector) vectors[ColumnIds.KEY]).append(keyed.key);
      ((LongVector) vectors[ColumnIds.SYS_TO]).append(ColumnIds.CURRENT);
      RowCodec.decode(new ByteSource(keyed.row.values()), ids, vectors);
    }
    return new Batch(rows.size(), ids, vectors);
  }

  public int byteSize() {
    return key.length + row.values().length;
  }
}
