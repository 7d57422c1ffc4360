package io.isochron.testkit.postgres;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;

/**
 * What a statement gave, in a form that two databases can be compared in.
 *
 * @param columns each as its name and its type's
 * @param state the SQLSTATE if it failed
 */
public record Answer(List<String> columns, List<String> rows, String state) {
  public static Answer of(List<String> columns, List<String> rows) {
    return new Answer(columns, rows, "");
  }

  /** Runs a statement. The answer of a change is one row with its count. */
  public static Answer of(Connection connection, String sql) {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      return statement.execute(sql)
          ? of(statement.getResultSet())
          : of(List.of(), List.of(Integer.toString(statement.getUpdateCount())));
    } catch (SQLException e) {
      return failure(String.valueOf(e.getSQLState()));
    }
  }

  public static Answer of(ResultSet result) throws SQLException {
    ResultSetMetaData shape = result.getMetaData();
    List<String> columns = new ArrayList<>();
    for (int i = 1; i <= shape.getColumnCount(); i++) {
      columns.add(shape.getColumnLabel(i) + " " + shape.getColumnTypeName(i));
    }
    List<String> rows = new ArrayList<>();
    while (result.next()) {
      StringJoiner row = new StringJoiner("|");
      for (int i = 1; i <= columns.size(); i++) {
        row.add(result.getString(i));
      }
      rows.add(row.toString());
    }
    return of(columns, rows);
  }

  public static Answer failure(String state) {
    return new Answer(List.of(), List.of(), state);
  }

  public Answer sorted() {
    return new Answer(columns, rows.stream().sorted().toList(), state);
  }
}
