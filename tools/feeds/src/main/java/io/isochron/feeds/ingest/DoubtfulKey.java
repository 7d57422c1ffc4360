package io.isochron.feeds.ingest;

import io.isochron.client.wire.WireConnection;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The key of a delete, which Debezium may have made up. It does so where the source logs another
 * index's columns in its place.
 *
 * @param key as {@link LineBuilder#keyValues} gives it
 * @param logged a condition in SQL for the old values that are surely the source's
 */
record DoubtfulKey(String key, String logged) {
  static final String REFUSAL =
      "it deletes a row by a key of zeros, but its other values are another row's, as under REPLICA IDENTITY USING INDEX; give the source REPLICA IDENTITY FULL, and delete the row yourself";

  private static final Pattern FILLER =
      Pattern.compile("false|\\\\x|(1970-01-01[ T]?)?[-0.:]*(Z| microseconds)?");

  /** Whether Debezium writes this for a column that may not be NULL, and was not logged. */
  static boolean isFiller(String text) {
    return FILLER.matcher(text).matches();
  }

  boolean isAnotherRows(WireConnection connection, TargetTable table) throws SQLException {
    return connection.run("SELECT 1" + table.rowsOf(List.of(key)) + " AND " + logged).isEmpty()
        && connection
                .run("SELECT 1 FROM %s WHERE %s LIMIT 2".formatted(table.sqlName(), logged))
                .size()
            == 1;
  }
}
