package io.isochron.torture.clients;

import static io.isochron.torture.history.Event.NONE;

import io.isochron.client.Sql;
import io.isochron.torture.history.Checksum;
import io.isochron.torture.history.Event;
import io.isochron.torture.history.Query;
import io.isochron.torture.history.Row;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;

/** Reads on one connection, whose answers enter the history. */
public record Reading(Trial trial, Connection connection, String engine) {
  /** Lets only this engine answer on the connection, or any if it is {@code auto}. */
  public static Reading on(Trial trial, Connection connection, String engine) throws SQLException {
    Sql.run(connection, "SET delta = 'latest'; SET engine = " + Sql.literal(engine));
    return new Reading(trial, connection, engine);
  }

  static long number(Connection connection, String query) throws SQLException {
    return Long.parseLong(Sql.column(connection, query).getFirst());
  }

  /** Reads at the latest delta. */
  public Event.Read latest(String table, Query query) throws SQLException {
    return answer(table, query, NONE, "");
  }

  /** Reads on a connection in monotonic mode, which has to know of a delta. */
  Event.Read noOlderThan(long least, String table, Query query) throws SQLException {
    return answer(table, query, NONE, "", least);
  }

  /** Reads at a delta that the connection is set to. */
  void setTo(long delta, String table, Query query) throws SQLException {
    Sql.run(connection, "SET delta = " + delta);
    answer(table, query, delta, "");
  }

  /** Reads at a delta that the statement names. */
  public void asOf(long delta, String table, Query query) throws SQLException {
    answer(table, query, delta, " FOR SYSTEM_TIME AS OF DELTA " + delta);
  }

  /** Reads at the moment when a delta committed, which must give that delta. */
  void atTimeOf(long delta, String table, Query query) throws SQLException {
    List<String> time =
        Sql.column(connection, "SELECT committed_at FROM sys.deltas WHERE delta = " + delta);
    Broken.unless(time.size() == 1, "sys.deltas has " + time + " for the known delta " + delta);
    answer(
        table, query, delta, " FOR SYSTEM_TIME AS OF TIMESTAMPTZ " + Sql.literal(time.getFirst()));
  }

  /** Reads the net changes after one delta and up to another. */
  void changes(String table, long after, long last) throws SQLException {
    answer(table, new Query.Changes(after), last, "");
  }

  /** Runs CHECK TABLE, and returns how many engines gave a checksum. */
  int check(String table, long asked) throws SQLException {
    long began = trial.history.now();
    int engines = 0;
    try (Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery(
                "CHECK TABLE " + table + (asked == NONE ? "" : " AS OF DELTA " + asked))) {
      Event.Span span = trial.history.since(began);
      for (; rows.next(); engines++) {
        List<String> line =
            List.of(rows.getString("row_count") + "\t" + rows.getString("checksum"));
        trial.history.add(
            new Event.Read(
                table,
                new Query.Check(),
                rows.getString("engine"),
                asked,
                span,
                rows.getLong("delta"),
                line));
      }
    }
    return engines;
  }

  Event.Read answer(String table, Query query, long asked, String asOf) throws SQLException {
    return answer(table, query, asked, asOf, NONE);
  }

  private Event.Read answer(String table, Query query, long asked, String asOf, long least)
      throws SQLException {
    List<String> lines = new ArrayList<>();
    long delta = NONE;
    long began = trial.history.now();
    Event.Span span;
    try (PreparedStatement statement = prepare(table + asOf, query, asked);
        ResultSet rows = statement.executeQuery()) {
      span = trial.history.since(began);
      while (rows.next()) {
        delta = rows.getLong(1);
        lines.add(line(rows, 2));
      }
    }
    if (!asOf.isEmpty() || query instanceof Query.Changes) {
      delta = asked;
    } else if (lines.isEmpty()) {
      delta = number(connection, "SELECT last_read_delta()");
    }
    if (query instanceof Query.Scan || query instanceof Query.Changes) {
      Checksum checksum = Checksum.EMPTY;
      for (String line : lines) {
        checksum = checksum.plus(line);
      }
      lines = List.of(checksum.line());
    }
    var read = new Event.Read(table, query, engine, asked, span, delta, List.copyOf(lines), least);
    trial.history.add(read);
    trial.saw(delta);
    return read;
  }

  private PreparedStatement prepare(String from, Query query, long asked) throws SQLException {
    String rows = "k, v, note FROM " + from;
    return switch (query) {
      case Query.Point point -> select(rows + " WHERE k = ?", point.key());
      case Query.Range range ->
          select(rows + " WHERE k BETWEEN ? AND ? ORDER BY k", range.from(), range.to());
      case Query.ByValue by -> select(rows + " WHERE v = ? ORDER BY k", by.value());
      case Query.Scan _ -> select(rows);
      case Query.Totals _ -> select("count(*), coalesce(sum(v), 0) FROM " + from);
      case Query.Versions of ->
          select(
              "k, v, note, sys_from, sys_to FROM "
                  + from
                  + " FOR SYSTEM_TIME ALL WHERE k = ? ORDER BY sys_from",
              of.key());
      case Query.Changes changes ->
          select(
              "k, v, note, sys_op FROM changes(%s, %d, %d)"
                  .formatted(Sql.literal(from), changes.after(), asked));
      case Query.Check _ -> throw new IllegalArgumentException("CHECK TABLE is no SELECT");
    };
  }

  private PreparedStatement select(String rest, long... parameters) throws SQLException {
    PreparedStatement statement = connection.prepareStatement("SELECT read_delta(), " + rest);
    for (int i = 0; i < parameters.length; i++) {
      statement.setLong(i + 1, parameters[i]);
    }
    return statement;
  }

  static String line(ResultSet row, int first) throws SQLException {
    StringJoiner line = new StringJoiner("\t");
    for (int column = first; column <= row.getMetaData().getColumnCount(); column++) {
      line.add(Objects.requireNonNullElse(row.getString(column), Row.NULL));
    }
    return line.toString();
  }
}
