package io.isochron.bench.tpch;

import io.isochron.client.Sql;
import io.isochron.testkit.postgres.PostgresServer;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;

/** PostgreSQL's rows for each query, before and after the refresh. */
record Answers(List<List<String>> before, List<List<String>> after) {

  /** Starts a throw-away PostgreSQL and asks it. */
  static Answers of(Dataset data) throws SQLException, IOException {
    try (PostgresServer server = new PostgresServer();
        Connection connection = server.connect()) {
      Sql.run(connection, "SET work_mem = '256MB'; SET maintenance_work_mem = '1GB'");
      for (TpchTable<?> table : Dataset.tables()) {
        Sql.run(connection, Dataset.create(table, false).replace("CREATE", "CREATE UNLOGGED"));
        data.copy(table, connection);
        Sql.run(
            connection,
            "ALTER TABLE %s ADD PRIMARY KEY (%s)"
                .formatted(table.getTableName(), Dataset.key(table)));
      }
      // Without it, the subqueries of Q17 and Q20 take hours.
      Sql.run(connection, "CREATE INDEX ON lineitem (l_partkey); ANALYZE");
      List<List<String>> before = all(connection);
      for (String statement : data.refresh()) {
        Sql.run(connection, statement);
      }
      return new Answers(before, all(connection));
    }
  }

  private static List<List<String>> all(Connection connection) throws SQLException, IOException {
    List<List<String>> answers = new ArrayList<>();
    for (int number = 1; number <= Dataset.QUERIES; number++) {
      answers.add(ask(connection, Dataset.query(number)));
    }
    return answers;
  }

  /** Each row as text, digit for digit as the server sent it. */
  static List<String> ask(Connection connection, String query) throws SQLException {
    List<String> rows = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(query)) {
      int width = result.getMetaData().getColumnCount();
      while (result.next()) {
        StringJoiner row = new StringJoiner("|");
        for (int column = 1; column <= width; column++) {
          row.add(result.getString(column));
        }
        rows.add(row.toString());
      }
    }
    return rows;
  }
}
