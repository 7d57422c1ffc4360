package io.isochron.bench.tpch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.isochron.core.error.SqlState;
import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.io.InputStream;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.postgresql.PGConnection;

/** The tables, queries and refresh, as SQL that all three databases take. */
record Dataset(double scale, Path folder) {
  static final int QUERIES = 22;

  /** As in the specification, a refresh replaces a thousandth of the orders with their lines. */
  private static final int REFRESHED_KEYS = 6000;

  /** The generator uses only the first 8 of every 32 order keys. */
  private static final int TO_FREE_KEY = 8;

  static List<TpchTable<?>> tables() {
    return TpchTable.getTables();
  }

  /** Writes a file for each table, with {@code |} between the fields. */
  void generate() {
    tables().parallelStream().forEach(this::generate);
  }

  private void generate(TpchTable<?> table) {
    try (Writer out = Files.newBufferedWriter(file(table))) {
      for (TpchEntity row : table.createGenerator(scale, 1, 1)) {
        String line = row.toLine();
        out.append(line, 0, line.length() - 1).append('\n');
      }
    } catch (IOException e) {
      throw SqlState.IO_ERROR.error("cannot write " + file(table) + ": " + e.getMessage(), e);
    }
  }

  Path file(TpchTable<?> table) {
    return folder.resolve(table.getTableName() + ".tbl");
  }

  static String create(TpchTable<?> table, boolean withKey) {
    List<String> parts = new ArrayList<>();
    table.getColumns().forEach(column -> parts.add(column.getColumnName() + " " + type(column)));
    if (withKey) {
      parts.add("PRIMARY KEY (" + key(table) + ")");
    }
    return "CREATE TABLE %s (%s)".formatted(table.getTableName(), String.join(", ", parts));
  }

  static String key(TpchTable<?> table) {
    return switch (table.getTableName()) {
      case "lineitem" -> "l_orderkey, l_linenumber";
      case "partsupp" -> "ps_partkey, ps_suppkey";
      default -> table.getColumns().getFirst().getColumnName();
    };
  }

  private static String type(TpchColumn<?> column) {
    return switch (column.getType().getBase()) {
      case IDENTIFIER -> "BIGINT";
      case INTEGER -> "INTEGER";
      case DATE -> "DATE";
      case DOUBLE -> "DECIMAL(15,2)";
      case VARCHAR -> "TEXT";
    };
  }

  void copy(TpchTable<?> table, Connection connection) throws SQLException, IOException {
    try (InputStream in = Files.newInputStream(file(table))) {
      connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn("COPY " + table.getTableName() + " FROM STDIN (FORMAT csv, DELIMITER '|')", in);
    }
  }

  /** A query with the specification's validation parameters. The view of Q15 becomes a WITH. */
  static String query(int number) throws IOException {
    String name = "/io/trino/tpch/queries/q" + number + ".sql";
    try (InputStream in = requireNonNull(TpchTable.class.getResourceAsStream(name))) {
      return new String(in.readAllBytes(), UTF_8)
          .replaceAll("(?s)CREATE OR REPLACE VIEW (\\w+) AS(.*?);", "WITH $1 AS ($2)")
          .replace(";", "");
    }
  }

  /** One transaction that deletes the first orders, and repeats as many later ones as new. */
  List<String> refresh() {
    long keys = (long) (REFRESHED_KEYS * scale);
    List<String> statements = new ArrayList<>(List.of("BEGIN"));
    for (TpchTable<?> table : List.of(TpchTable.ORDERS, TpchTable.LINE_ITEM)) {
      List<String> names = table.getColumns().stream().map(TpchColumn::getColumnName).toList();
      String name = table.getTableName();
      String key = names.getFirst();
      String others = String.join(", ", names.subList(1, names.size()));
      statements.add(
          "INSERT INTO %s SELECT %s + %d, %s FROM %s WHERE %s BETWEEN %d AND %d"
              .formatted(name, key, TO_FREE_KEY, others, name, key, keys + 1, 2 * keys));
      statements.add("DELETE FROM %s WHERE %s <= %d".formatted(name, key, keys));
    }
    statements.add("COMMIT");
    return statements;
  }
}
