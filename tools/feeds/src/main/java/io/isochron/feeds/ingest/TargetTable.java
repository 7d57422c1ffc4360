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
 * @param numbered the names of the columns whose defaults come from sequences
 */
record TargetTable(
    String sqlName,
    String origin,
    List<Field> columns,
    List<String> key,
    List<String> numbered,
    RowTies ties) {
  static final int KEYS_A_QUERY = 500;

  static TargetTable describe(WireConnection connection, String sqlName) throws SQLException {
    return new TargetTable(
        sqlName,
        originOf(connection, sqlName),
        connection.describe("SELECT * FROM " + sqlName),
        connection.run(
            """
            SELECT a.attname FROM pg_index i
            JOIN pg_attribute a ON a.attrelid = i.indrelid AND a.attnum = ANY (i.indkey)
            WHERE i.indisprimary AND i.indrelid = %s::regclass ORDER BY a.attnum
            """
                .formatted(Sql.literal(sqlName))),
        connection.run(
            """
            SELECT attname FROM pg_attribute LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
            WHERE attrelid = %s::regclass AND (attidentity <> '' OR pg_get_expr(adbin, adrelid) LIKE '%%nextval(%%')
            ORDER BY attnum
            """
                .formatted(Sql.literal(sqlName))),
        RowTies.of(connection, sqlName));
  }

  static String originOf(WireConnection connection, String sqlName) throws SQLException {
    return connection.run("SELECT table_origin(" + Sql.literal(sqlName) + ")").getFirst();
  }

  /** The end of a query for some keys, as {@link LineBuilder#keyValues} gives them. */
  String rowsOf(List<String> keys) {
    return " FROM %s WHERE (%s) IN (%s)"
        .formatted(sqlName, Sql.identifiers(key), String.join(", ", keys));
  }

  /** How many of some keys have rows that meet the rest of a WHERE clause. */
  long count(WireConnection connection, List<String> keys, String rest) throws SQLException {
    return Long.parseLong(connection.run("SELECT count(*)" + rowsOf(keys) + rest).getFirst());
  }

  boolean isSurelyEmpty(WireConnection connection) throws SQLException {
    return isReadable(connection)
        && connection.run("SELECT 1 FROM " + sqlName + " LIMIT 1").isEmpty();
  }

  boolean isReadable(WireConnection connection) throws SQLException {
    return connection
        .run("SELECT has_table_privilege(" + Sql.literal(sqlName) + ", 'SELECT')")
        .getFirst()
        .equals("t");
  }

  boolean hasNewerBy(WireConnection connection) throws SQLException {
    // A gateway of format 4 has no such column.
    return connection.describe("SELECT * FROM sys.tables").stream()
            .anyMatch(it -> it.name().equals("newer_by"))
        && !connection
            .run(
                """
                SELECT 1 FROM sys.tables, pg_class c JOIN pg_namespace n ON n.oid = relnamespace
                WHERE newer_by IS NOT NULL AND c.oid = %s::regclass
                  AND table_name = CASE nspname WHEN 'public' THEN relname ELSE nspname || '.' || relname END
                """
                    .formatted(Sql.literal(sqlName)))
            .isEmpty();
  }

  /** Whether its name still means this table, with these columns and keys. */
  boolean isCurrent(WireConnection connection) throws SQLException {
    return equals(describe(connection, sqlName));
  }
}
