package io.isochron.console.web;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.util.List;

/** All that the page shows, as one JSON object with the rows of each of a few fixed queries. */
final class Overview {
  private static final JsonFactory JSON = new JsonFactory();

  private record Query(String name, String sql) {}

  private static final List<Query> QUERIES =
      List.of(
          new Query(
              "nodes",
              "SELECT name, role, address, state, is_leader, machine, trouble FROM sys.nodes ORDER BY name"),
          new Query(
              "replication",
              "SELECT role, last_delta, primary_delta, lag_seconds, trouble FROM sys.replication"),
          new Query(
              "domains",
              "SELECT kind, name, bytes, could_lose, could_heal, trouble FROM sys.failure_domains ORDER BY bytes DESC, name"),
          new Query(
              "disks",
              "SELECT node, free_bytes, days_left, watched_seconds, advice FROM sys.disks ORDER BY days_left, free_bytes, node LIMIT 3"),
          new Query(
              "shards",
              """
              SELECT table_name, engine, node, state, applied_delta, string_agg(shard::text, ',') AS shards
              FROM sys.shards GROUP BY table_name, engine, node, state, applied_delta
              """),
          new Query(
              "tables",
              """
              SELECT table_name, last_delta, oldest_hot_delta, oldest_delta, hot_history, retain_history,
                cold_rows, cold_bytes, damaged_cold_files
              FROM sys.tables ORDER BY table_name
              """),
          new Query(
              "writes",
              "SELECT write_id, label, user_name, tables, opened_at, gateway, row_count, phase, waiting_on FROM sys.writes ORDER BY write_id"),
          new Query("troubles", "SELECT kind, trouble FROM sys.troubles WHERE kind <> 'node'"),
          new Query(
              "consumers",
              "SELECT name, delta, tables, state, deltas_behind, advanced_at FROM sys.consumers ORDER BY name"),
          new Query(
              "deltas",
              "SELECT delta, committed_at, label, user_name, tables, row_count FROM sys.recent_deltas ORDER BY delta DESC"),
          new Query(
              "traffic",
              """
              SELECT ended_at, count(*) AS gateways, sum(point_reads) AS reads, max(read_p50_us) AS p50,
                max(read_p99_us) AS p99, sum(rows_received) AS received
              FROM sys.traffic GROUP BY ended_at ORDER BY ended_at
              """),
          new Query(
              "session",
              "SELECT current_user AS user_name, now() AS clock, read_delta() AS delta"));

  private Overview() {}

  /** Times are in milliseconds since 1970. */
  static byte[] read(Connection connection) throws SQLException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (Statement statement = connection.createStatement();
        JsonGenerator json = JSON.createGenerator(bytes)) {
      json.writeStartObject();
      for (Query query : QUERIES) {
        try (ResultSet rows = statement.executeQuery(query.sql)) {
          json.writeArrayFieldStart(query.name);
          while (rows.next()) {
            writeRow(rows, json);
          }
          json.writeEndArray();
        }
      }
      json.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  @SuppressWarnings("JavaUtilDate") // JDBC's own type for a time.
  private static void writeRow(ResultSet row, JsonGenerator json) throws SQLException, IOException {
    ResultSetMetaData columns = row.getMetaData();
    json.writeStartObject();
    for (int i = 1; i <= columns.getColumnCount(); i++) {
      Object value = row.getObject(i);
      json.writeObjectField(
          columns.getColumnLabel(i),
          value instanceof Timestamp time ? (Object) time.getTime() : value);
    }
    json.writeEndObject();
  }

  /** The gateway's own words, without the severity that the driver puts first. */
  static String message(SQLException e) {
    return String.valueOf(e.getMessage()).replaceFirst("^(ERROR|FATAL): ", "");
  }
}
