package io.isochron.core.batch;

import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Bytes;
import java.util.List;

/**
 * The answer to a key lookup.
 *
 * @param sysFrom the delta that wrote this version, or 0 if the key has no row
 * @param values as {@link RowCodec} writes them
 */
public record StoredRow(long sysFrom, byte[] values) {
  public static final StoredRow ABSENT = new StoredRow(0, Bytes.EMPTY);

  /** The values of one row of a batch. */
  public static StoredRow of(long sysFrom, Batch batch, int row) {
    ByteSink values = new ByteSink(128);
    RowCodec.encode(batch, row, values);
    return new StoredRow(sysFrom, values.toArray());
  }

  /** Some value columns of these rows, and SYS_FROM. */
  public static Batch toBatch(List<StoredRow> rows, int[] columns) {
    int[] ids = ColumnIds.union(columns, ColumnIds.SYS_FROM);
    Vector[] vectors = Batch.newVectors(ids, rows.size());
    for (StoredRow row : rows) {
      ((LongVector) vectors[0]).append(row.sysFrom);
      RowCodec.decode(new ByteSource(row.values), ids, vectors);
    }
    return new Batch(rows.size(), ids, vectors);
  }

  /** The size of these rows' values. */
  public static long bytesOf(List<StoredRow> rows) {
    long bytes = 0;
    for (StoredRow row : rows) {
      bytes += row.values.length;
    }
    return bytes;
  }

  public boolean exists() {
    return sysFrom != 0;
  }
}
