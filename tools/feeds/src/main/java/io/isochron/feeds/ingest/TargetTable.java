package io.isochron.feeds.ingest;

import io.isochron.client.Sql;
import io.isochron.client.wire.WireConnection;
import io.isochron.client.wire.WireConnection.Field;
import java.sql.SQLException;
import java.util.List;

/**
 * The table that takes the records.
 *
 * @param origin tells it from any other of its name, and outlasts a rebuild
 * @param key the names of its key's columns; none if it has no key
 */
record TargetTable(String sqlName, String origin, List<Field> columns, List<String> key) {
  static TargetTable describe(WireConnection connection, String sqlName) throws SQLException {
    return new TargetTable(
        sqlName,
        origin(connection, sqlName),
        connection.describe("SELECT * FROM " + sqlName),
        connection.run(
            """
            SELECT a.attname FROM pg_index i
            JOIN pg_attribute a ON a.attrelid = i.indrelid AND a.attnum = ANY (i.indkey)
            WHERE i.indisprimary AND i.indrelid = %s::regclass ORDER BY a.attnum
            """
                .formatted(Sql.literal(sqlName))));
  }

  private static String origin(WireConnection connection, String sqlName) throws SQLException {
    return connection.run("SELECT table_origin(" + Sql.literal(sqlName) + ")").getFirst();
  }

  /** Whether its name still means this table, with these columns. */
  boolean isCurrent(WireConnection connection) throws SQLException {
    return origin.equals(origin(connection, sqlName))
        && columns.equals(connection.describe("SELECT * FROM " + sqlName));
  }
}
