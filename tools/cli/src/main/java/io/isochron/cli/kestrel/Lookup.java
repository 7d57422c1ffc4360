package io.isochron.cli.kestrel;

import static java.util.Objects.requireNonNull;

import io.isochron.client.ConnectionSettings;
import io.isochron.client.Gateways;
import io.isochron.client.Sql;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGStatement;

/** One reader's connection, which moves to the next gateway when it is lost. */
final class Lookup implements AutoCloseable {
  private final Gateways gateways;
  private final String table;
  private final Key key;
  private final Source source;
  private int turn;
  private String gateway;
  private Connection connection;
  private PreparedStatement byKey;
  private @Nullable ResultSet result;
  private boolean found;

  Lookup(ConnectionSettings settings, int turn, Workload workload, Source source)
      throws SQLException {
    this.gateways = new Gateways(settings);
    table = workload.table();
    key = workload.shape().key();
    this.source = source;
    this.turn = turn;
    connect();
    // Preparing the statement belongs to connecting, not to the first timed read.
    send(0);
  }

  private void connect() throws SQLException {
    connection = gateways.connect(turn++, Readers.PATIENCE);
    gateway = Gateways.nameOf(connection);
    Sql.run(connection, "SET engine = " + Sql.literal(source.engine()));
    if (source.delta() != null) {
      Sql.run(connection, "SET delta = " + source.delta());
    }
    byKey =
        connection.prepareStatement(
            "SELECT read_delta(), * FROM " + table + " WHERE " + key.condition);
    byKey.unwrap(PGStatement.class).setPrepareThreshold(1);
  }

  String gateway() {
    return gateway;
  }

  /** Returns once the whole answer has arrived. */
  void send(long id) throws SQLException {
    if (connection.isClosed()) {
      connect();
    }
    key.bind(id, byKey);
    result = byKey.executeQuery();
    found = result.next();
  }

  /** Has the last answer judged. The judge's floor was taken before it was asked for. */
  void check(Judge judge, long id, long floor) throws SQLException {
    Long fixed = source.delta();
    if (fixed == null) {
      judge.check(id, floor, delta(), row());
    } else {
      judge.check(id, fixed, fixed, row());
    }
  }

  /** The answer as a line of CSV, or null if it has no row. Further rows follow on the line. */
  private @Nullable String row() throws SQLException {
    if (!found) {
      return null;
    }
    ResultSet rows = requireNonNull(result);
    StringJoiner line = new StringJoiner(",");
    for (int column = 2; column <= rows.getMetaData().getColumnCount(); column++) {
      String value = rows.getString(column);
      line.add(value == null ? "" : value.isEmpty() ? "\"\"" : value);
    }
    return rows.isLast() ? line.toString() : line + " and further rows";
  }

  /** The delta of the answer. One without a row cannot say, so this asks. */
  private long delta() throws SQLException {
    if (found) {
      return requireNonNull(result).getLong(1);
    }
    try (PreparedStatement ask = connection.prepareStatement("SELECT last_read_delta()");
        ResultSet answer = ask.executeQuery()) {
      answer.next();
      return answer.getLong(1);
    }
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
