package io.isochron.loader.load;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.KeyCodec;
import io.isochron.core.schema.Schema;
import io.isochron.pgvalues.CopyRows;
import java.util.List;

/**
 * Refuses rows that a gateway is sure to, while their place in a file is still known. Thread-safe.
 */
final class RowChecks {
  private final List<String> names;
  private final int keyColumns;
  private final boolean[] required;

  /** The key's columns come first among the names. */
  RowChecks(List<String> names, int keyColumns, List<String> notNull) {
    this.names = names;
    this.keyColumns = keyColumns;
    required = new boolean[names.size()];
    for (int column = 0; column < required.length; column++) {
      required[column] = column < keyColumns || notNull.contains(names.get(column));
    }
  }

  void require(Vector[] columns, CopyRows rows, int row) {
    long bytes = 0;
    for (int column = 0; column < columns.length; column++) {
      if (required[column] && columns[column].isNull(row)) {
        String problem =
            column < keyColumns ? "a key may not be NULL" : "the column may not be NULL";
        throw rows.locate(SqlState.NOT_NULL_VIOLATION.error(problem), row, names.get(column));
      }
      bytes += columns[column] instanceof BytesVector strings ? strings.length(row) : 0;
      int limit = column < keyColumns ? KeyCodec.MAX_KEY_BYTES : Schema.MAX_ROW_BYTES;
      if (bytes > limit) {
        String what = column < keyColumns ? "a primary key" : "a row";
        throw rows.locate(
            SqlState.LIMIT_EXCEEDED.error(
                what + " takes more than the limit of " + limit + " bytes"),
            row,
            names.get(column));
      }
    }
  }
}
