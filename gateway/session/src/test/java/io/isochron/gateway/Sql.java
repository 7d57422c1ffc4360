package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.InstanceOfAssertFactories.throwable;

import io.isochron.core.error.SqlState;
import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.StringJoiner;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/** A connection whose statements have {@code #} for the name of the test's own table. */
record Sql(Connection connection, String table) {
  /** The last result: its rows, as {@code 1,a;2,null}, or else its count. */
  String run(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      String last = "";
      for (boolean rows = statement.execute(sql.replace("#", table));
          rows || statement.getUpdateCount() >= 0;
          rows = statement.getMoreResults()) {
        last = rows ? text(statement.getResultSet()) : Integer.toString(statement.getUpdateCount());
      }
      return last;
    }
  }

  static String text(ResultSet rows) throws SQLException {
    StringJoiner all = new StringJoiner(";");
    while (rows.next()) {
      StringJoiner row = new StringJoiner(",");
      for (int i = 1; i <= rows.getMetaData().getColumnCount(); i++) {
        row.add(rows.getString(i));
      }
      all.merge(row);
    }
    return all.toString();
  }

  /** Runs statements, and returns the delta that they committed. */
  long commit(String sql) throws SQLException {
    run(sql);
    return Long.parseLong(run("SELECT last_commit_delta()"));
  }

  /** The first warning of some statements, whether or not they fail; null if there is none. */
  String warning(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      var _ = catchThrowable(() -> statement.execute(sql.replace("#", table)));
      return statement.getWarnings() == null ? null : statement.getWarnings().getMessage();
    }
  }

  String rows() throws SQLException {
    return run("SELECT * FROM # ORDER BY id");
  }

  CopyManager copies() throws SQLException {
    return connection.unwrap(PGConnection.class).getCopyAPI();
  }

  long copy(String columns, String csv) throws SQLException, IOException {
    return copies().copyIn(copyStatement(columns), new StringReader(csv));
  }

  String copyStatement(String columns) {
    return "COPY " + table + " (" + columns + ") FROM STDIN (FORMAT csv)";
  }

  ServerErrorMessage refuses(SqlState state, String sql) {
    return refused(state, () -> run(sql));
  }

  static ServerErrorMessage refused(SqlState state, ThrowingCallable action) {
    PSQLException error =
        assertThatThrownBy(action).asInstanceOf(throwable(PSQLException.class)).actual();
    assertThat(error.getSQLState()).as(error.getMessage()).isEqualTo(state.code());
    return error.getServerErrorMessage();
  }
}
