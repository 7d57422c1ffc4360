package io.isochron.cli.client;

import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;

/** The report of {@code isochron status}: nodes, tables, and how far each engine is behind. */
public final class Status {
  private static final List<String> QUERIES =
      List.of(
          "SELECT name, role, address, state, is_leader FROM sys.nodes ORDER BY role, name",
          "SELECT table_name, engines, last_delta, oldest_delta, damaged_cold_files FROM sys.tables ORDER BY table_name",
          """
          SELECT s.table_name, s.engine, s.state, count(*) AS copies,
            min(s.applied_delta) AS applied_delta,
            CASE WHEN min(s.applied_delta) >= t.last_delta OR s.state = 'current' THEN 0
              ELSE t.last_delta - min(s.applied_delta) END AS deltas_behind
          FROM sys.shards s JOIN sys.tables t ON t.table_name = s.table_name
          GROUP BY s.table_name, s.engine, s.state, t.last_delta
          ORDER BY 1, 2, 3
          """);

  private Status() {}

  public static void print(Connection connection, PrintWriter out) throws SQLException {
    for (String query : QUERIES) {
      try (Statement statement = connection.createStatement();
          ResultSet rows = statement.executeQuery(query)) {
        TextTable.print(out, rows);
        out.println();
      }
    }
  }
}
