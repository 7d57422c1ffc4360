package io.isochron.torture.clients;

import static java.util.Objects.requireNonNullElse;

import io.isochron.testkit.reshaping.Link;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A session on one gateway, or else on the next that answers. */
public final class JdbcLink implements Link {
  private final Connections connections;
  private final int gateway;
  private @Nullable Connection connection;

  public JdbcLink(Connections connections, int gateway) {
    this.connections = connections;
    this.gateway = gateway;
  }

  @Override
  public List<String> run(String sql) {
    try {
      connection = connection == null ? connections.near(gateway) : connection;
      try (Statement statement = connection.createStatement()) {
        return statement.execute(sql) ? lines(statement.getResultSet()) : List.of();
      }
    } catch (SQLException e) {
      throw refusal(sql, e);
    }
  }

  @Override
  public List<Integer> batch(String sql, List<List<Long>> runs) {
    try {
      connection = connection == null ? connections.near(gateway) : connection;
      try (PreparedStatement statement = connection.prepareStatement(sql)) {
        for (List<Long> values : runs) {
          for (int i = 0; i < values.size(); i++) {
            statement.setLong(i + 1, values.get(i));
          }
          statement.addBatch();
        }
        return IntStream.of(statement.executeBatch()).boxed().toList();
      }
    } catch (SQLException e) {
      throw refusal(sql, requireNonNullElse(e.getNextException(), e));
    }
  }

  private static Refused refusal(String sql, SQLException e) {
    return new Refused(Connections.isLost(e) ? Refused.LOST : e.getSQLState(), sql, e);
  }

  private static List<String> lines(ResultSet rows) throws SQLException {
    List<String> lines = new ArrayList<>();
    while (rows.next()) {
      StringJoiner line = new StringJoiner("\t");
      for (int i = 1; i <= rows.getMetaData().getColumnCount(); i++) {
        line.add(rows.getString(i));
      }
      lines.add(line.toString());
    }
    return lines;
  }

  @Override
  public void disconnect() {
    connections.close();
    connection = null;
  }

  @Override
  public void rest(Duration time) {
    Patience.sleep(time);
  }
}
