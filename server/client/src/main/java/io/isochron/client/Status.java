package io.isochron.client;

import io.isochron.config.ConfigFile;
import io.isochron.config.NodeConfig;
import io.isochron.core.run.Futures;
import io.isochron.rpc.Address;
import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The report of {@code isochron status}: what needs attention, nodes, tables, how far each engine
 * is behind, whether the largest zone and machine could be lost, the disks that will be full first,
 * and the version.
 */
public final class Status {
  private static final List<String> QUERIES =
      List.of(
          "SELECT role, cluster_id, last_delta, primary_delta, lag_seconds, trouble FROM sys.replication",
          "SELECT name, role, address, state, is_leader, votes, trouble FROM sys.nodes ORDER BY role, name",
          "SELECT table_name, engines, last_delta, oldest_delta, damaged_cold_files FROM sys.tables ORDER BY table_name",
          """
          SELECT s.table_name, s.engine, s.state, count(*) AS copies,
            min(s.applied_delta) AS applied_delta,
            CASE WHEN min(s.applied_delta) >= t.last_delta OR s.state = 'current' THEN 0
              ELSE t.last_delta - min(s.applied_delta) END AS deltas_behind
          FROM sys.shards s JOIN sys.tables t ON t.table_name = s.table_name
          GROUP BY s.table_name, s.engine, s.state, t.last_delta
          ORDER BY 1, 2, 3
          """,
          """
          SELECT kind, name, bytes, could_lose, could_heal, trouble
          FROM (SELECT *, row_number() OVER (PARTITION BY kind ORDER BY bytes DESC, name) AS place FROM sys.failure_domains) d
          WHERE place = 1 OR NOT could_lose
          ORDER BY kind DESC, place LIMIT 12
          """,
          "SELECT node, free_bytes, bytes_a_day, days_left, advice FROM sys.disks ORDER BY days_left, free_bytes, node LIMIT 3");

  private Status() {}

  public static void print(Connection connection, PrintWriter out) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute("SET max_wait = '3s'");
    }
    printTroubles(connection, out);
    for (String query : QUERIES) {
      print(connection, query, out);
    }
    try {
      print(connection, "TABLE sys.version", out);
    } catch (SQLException e) {
      if (!"42P01".equals(e.getSQLState())) {
        throw e;
      }
      out.println("This gateway has an older release, so the cluster's version cannot rise yet.");
    }
  }

  /** Nothing, if there are none or the gateway's release does not know of any. */
  private static void printTroubles(Connection connection, PrintWriter out) throws SQLException {
    try {
      List<String> troubles = Sql.column(connection, "SELECT trouble FROM sys.troubles");
      troubles.forEach(it -> out.println("WARNING: " + it));
      if (!troubles.isEmpty()) {
        out.println();
      }
    } catch (SQLException e) {
      if (!"42P01".equals(e.getSQLState())) {
        throw e;
      }
    }
  }

  private static void print(Connection connection, String query, PrintWriter out)
      throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(query)) {
      TextTable.print(out, rows);
      out.println();
    }
  }

  /** What each node says of itself, for when the gateways or the catalog cannot. */
  public static void printFromNodes(ConfigFile file, PrintWriter out) {
    try (Operator operator = new Operator(file)) {
      List<CompletableFuture<List<String>>> rows =
          file.read().nodes().stream()
              .map(node -> operator.scheduler().spawn(() -> row(node, operator)))
              .toList();
      TextTable table = new TextTable(out, List.of("name", "role", "address", "trouble"));
      rows.forEach(row -> table.add(Futures.join(row)));
      table.finish();
    }
  }

  private static List<String> row(NodeConfig node, Operator operator) {
    Address address = node.rpc().address();
    return List.of(node.name(), node.role(), address.toString(), operator.troubleAt(address));
  }
}
