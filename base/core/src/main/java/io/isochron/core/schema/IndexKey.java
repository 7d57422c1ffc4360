package io.isochron.core.schema;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import java.util.Arrays;
import java.util.List;

/**
 * The columns by whose values an index finds rows. Indexes store the hashes, so how those are made
 * can never change.
 */
public record IndexKey(List<Integer> columns) {
  /** The hash of a row that is NULL in one of the columns, and so equals nothing. */
  public static final int NO_HASH = -1;

  private static final long GOLDEN = 0x9E3779B97F4A7C15L;

  /** What {@link #hashes(Batch, Schema)} reads of a batch, ascending. */
  public int[] storedIds(Schema schema) {
    int[] values =
        columns.stream().filter(id -> !schema.keyIds().contains(id)).mapToInt(id -> id).toArray();
    return ColumnIds.union(values, ColumnIds.KEY);
  }

  /** A hash of 31 bits for each of a table's stored rows. */
  public int[] hashes(Batch rows, Schema schema) {
    List<Integer> keyIds = schema.keyIds();
    Vector[] keyColumns =
        columns.stream().anyMatch(keyIds::contains)
            ? schema.keyCodec().decode(rows.keys())
            : new Vector[0];
    return hashes(
        columns.stream()
            .map(id -> keyIds.contains(id) ? keyColumns[keyIds.indexOf(id)] : rows.column(id))
            .toList());
  }

  /** The same for rows of just the indexed columns, in their order. */
  public static int[] hashes(List<Vector> values) {
    int[] hashes = new int[values.getFirst().size()];
    for (Vector column : values) {
      switch (column) {
        case LongVector longs -> Arrays.setAll(hashes, row -> mix(hashes[row], longs.get(row)));
        case BytesVector texts -> Arrays.setAll(hashes, row -> mix(hashes[row], texts.hash(row)));
      }
    }
    for (Vector column : values) {
      for (int row = 0; column.mayHaveNulls() && row < hashes.length; row++) {
        hashes[row] = column.isNull(row) ? NO_HASH : hashes[row];
      }
    }
    return hashes;
  }

  private static int mix(int before, long value) {
    long mixed = (value ^ value >>> 32) * GOLDEN + before;
    return (int) ((mixed ^ mixed >>> 32) * GOLDEN >>> 33);
  }
}
