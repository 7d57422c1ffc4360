package io.isochron.core.schema;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.RowCodec;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The default of a column that was added to a table, which the versions from before then do not
 * store. Reads put it in, so that no row is rewritten.
 *
 * @param since the delta that added the column
 * @param value as {@link #valueOf} gives it
 */
public record Backfill(int column, long since, byte[] value) {
  /** The bytes that stand for a vector's first value, which is not NULL. */
  public static byte[] valueOf(Vector vector) {
    return switch (vector) {
      case BytesVector strings -> strings.get(0);
      case LongVector longs -> ByteBuffer.allocate(Long.BYTES).putLong(longs.get(0)).array();
    };
  }

  /** The value, as a vector of one row. */
  public Vector vector() {
    return ColumnIds.holdsBytes(column)
        ? BytesVector.of(value)
        : LongVector.filled(ByteBuffer.wrap(value).getLong(), 1);
  }

  /**
   * A row with the defaults that it lacks. They go at its end, since a newer column has a higher
   * id.
   *
   * @param backfills oldest first
   */
  public static StoredRow fill(StoredRow row, List<Backfill> backfills) {
    if (!row.exists() || backfills.isEmpty() || backfills.getLast().since < row.sysFrom()) {
      return row;
    }
    ByteSink values = new ByteSink();
    values.write(row.values());
    for (Backfill backfill : backfills) {
      if (row.sysFrom() < backfill.since) {
        backfill.encode(values);
      }
    }
    return new StoredRow(row.sysFrom(), values.toArray());
  }

  /** A row that is known to lack this column, with the default. */
  public StoredRow addTo(StoredRow row) {
    if (!row.exists()) {
      return row;
    }
    ByteSink values = new ByteSink();
    values.write(row.values());
    encode(values);
    return new StoredRow(row.sysFrom(), values.toArray());
  }

  private void encode(ByteSink values) {
    RowCodec.encode(new Batch(1, new int[] {column}, new Vector[] {vector()}), 0, values);
  }

  /** Versions, which have SYS_FROM, with the default in those that lack it. */
  public Batch fill(Batch versions) {
    LongVector from = versions.longs(ColumnIds.SYS_FROM);
    int rows = versions.rows();
    int[] places = new int[rows];
    boolean anyLacks = false;
    for (int row = 0; row < rows; row++) {
      boolean lacks = from.get(row) < since;
      places[row] = lacks ? rows : row;
      anyLacks |= lacks;
    }
    if (!anyLacks) {
      return versions;
    }
    Vector stored = versions.column(column);
    Vector thenDefault = stored.emptyLike(rows + 1);
    thenDefault.appendRange(stored, 0, rows);
    thenDefault.append(vector(), 0);
    return versions.with(column, thenDefault.select(places, rows));
  }
}
