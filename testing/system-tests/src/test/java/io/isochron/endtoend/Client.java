package io.isochron.endtoend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** A pgJDBC connection, with rows as comma-separated lines. */
record Client(Connection connection) implements AutoCloseable {
  static final List<String> ENGINES = List.of("row", "column", "memory", "analytic");

  void run(String... statements) throws SQLException {
    for (String sql : statements) {
      try (Statement statement = connection.createStatement()) {
        statement.execute(sql);
      }
    }
  }

  /** Runs statements, and returns the delta that they committed. */
  long commit(String... statements) throws SQLException {
    run(statements);
    return number("SELECT last_commit_delta()");
  }

  List<String> rows(String sql, Object... parameters) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int i = 0; i < parameters.length; i++) {
        statement.setObject(i + 1, parameters[i]);
      }
      List<String> rows = new ArrayList<>();
      try (ResultSet result = statement.executeQuery()) {
        while (result.next()) {
          StringJoiner row = new StringJoiner(",");
          for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
            row.add(result.getString(column));
          }
          rows.add(row.toString());
        }
      }
      return rows;
    }
  }

  long number(String sql) throws SQLException {
    return Long.parseLong(rows(sql).getFirst());
  }

  /** The rows of a query, which must be the same from each engine. */
  List<String> rowsOfEveryEngine(String sql, Object... parameters) throws SQLException {
    return rowsOfEach(ENGINES, sql, parameters);
  }

  List<String> rowsOfEach(List<String> engines, String sql, Object... parameters)
      throws SQLException {
    List<String> rows = rows(sql, parameters);
    for (String engine : engines) {
      run("SET engine = '" + engine + "'");
      assertThat(rows(sql, parameters)).as("%s on the %s engine", sql, engine).isEqualTo(rows);
    }
    run("SET engine = 'auto'");
    return rows;
  }

  CopyManager copies() throws SQLException {
    return connection.unwrap(PGConnection.class).getCopyAPI();
  }

  void copyIn(String target, String csv) throws SQLException, IOException {
    copies().copyIn("COPY " + target + " FROM STDIN (FORMAT csv)", new StringReader(csv));
  }

  String copyOut(String source) throws SQLException, IOException {
    StringWriter csv = new StringWriter();
    copies().copyOut("COPY " + source + " TO STDOUT (FORMAT csv)", csv);
    return csv.toString();
  }

  /** The error with which a statement must fail. */
  SQLException refusal(String state, String sql) {
    SQLException error = catchThrowableOfType(SQLException.class, () -> run(sql));
    assertThat((Throwable) error).as("the error of %s", sql).isNotNull();
    assertThat(error.getSQLState()).as(error.getMessage()).isEqualTo(state);
    return error;
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
