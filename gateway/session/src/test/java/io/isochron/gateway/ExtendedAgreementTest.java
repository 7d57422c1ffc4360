package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import io.isochron.testkit.postgres.Answer;
import io.isochron.testkit.postgres.PostgresServer;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.postgresql.util.PGobject;

/** Parameters of types that no column has, and portals, behave as in a real PostgreSQL. */
class ExtendedAgreementTest extends GatewayTest {
  private static PostgresServer server;
  private static Connection postgres;

  @BeforeAll
  static void startPostgres() throws IOException, SQLException {
    server = new PostgresServer();
    postgres = server.connect();
  }

  @AfterAll
  static void stopPostgres() throws SQLException {
    postgres.close();
    server.close();
  }

  @Test
  void aRealIsStoredComparedAndComputedWithAsOne() throws SQLException {
    List<Object> values =
        new ArrayList<>(List.of(1.005f, 0.1f, -2.5f, 1e6f, 1234567f, 3e38f, Float.MIN_VALUE, -0f));
    for (String text : List.of("1.005", "0.10000000001", "16777217", "1e39", "1e-50", "x")) {
      values.add(typed("float4", text));
    }
    assertAlike(
        "d DECIMAL(12,2), f DOUBLE PRECISION, i BIGINT, t TEXT",
        "(0, 1.01, 0.1, 1, '')",
        values,
        "INSERT INTO # VALUES (1, ?, ?, ?, ?) RETURNING *",
        "INSERT INTO # (k, d, t) SELECT 1, ?, ? RETURNING *",
        "UPDATE # SET d = coalesce(?, d), t = CASE WHEN k = 0 THEN ? ELSE i END RETURNING *",
        "UPDATE # SET d = d * ?, f = f + ? RETURNING *",
        "SELECT d = ?, f < ?, i IN (?, 7), greatest(?, i), least(?, f), nullif(?, 1) FROM #",
        "SELECT ?, ?::numeric, ?::text, ?::float8, 'x' || ?",
        "SELECT -?, abs(?), ? * ?, ? + 1, ? / '3', round(?)",
        "SELECT ? UNION ALL SELECT 2");
  }

  @Test
  void paddedTextAndNamesLoseWhatPostgresDrops() throws SQLException {
    List<Object> values = new ArrayList<>();
    for (String text : List.of("ab", "ab  ", " ", "cd ", "cd")) {
      values.add(typed("bpchar", text));
    }
    String[] either = {
      "INSERT INTO # VALUES (2, ?, ?) RETURNING *",
      "SELECT k FROM # WHERE t = ?",
      "SELECT k FROM # WHERE v = ?",
      "SELECT v < ?, t < ?, ? = 'ab ', length(?), ? || '.', upper(?) FROM #"
    };
    String rows = "(0, 'ab', 'ab'), (1, 'cd ', 'cd ')";
    assertAlike("t TEXT, v VARCHAR(3)", rows, values, either);
    assertAlike(
        "t TEXT, v TEXT",
        rows,
        List.of(typed("name", "cd "), typed("name", "ż".repeat(40))),
        either[0],
        either[1]);
  }

  @Test
  void aPortalEndsWithItsTransactionThoughAnotherBeginsAtOnce() throws SQLException {
    for (Connection connection : List.of(postgres, two.connection())) {
      for (String end : List.of("ROLLBACK", "COMMIT")) {
        connection.setAutoCommit(false);
        try (PreparedStatement select = connection.prepareStatement("VALUES (1), (2), (3)")) {
          select.setFetchSize(1);
          ResultSet rows = select.executeQuery();
          assertThat(rows.next()).isTrue();
          new Sql(connection, table).run(end + "; BEGIN");
          Sql.refused(SqlState.UNKNOWN_PORTAL, rows::next);
        }
        connection.rollback();
        connection.setAutoCommit(true);
      }
    }
  }

  private static PGobject typed(String type, String text) throws SQLException {
    PGobject value = new PGobject();
    value.setType(type);
    value.setValue(text);
    return value;
  }

  private void assertAlike(String columns, String rows, List<Object> values, String... statements)
      throws SQLException {
    String name = table + "_" + Integer.toHexString(columns.hashCode());
    for (Connection connection : List.of(postgres, two.connection())) {
      new Sql(connection, name).run("CREATE TABLE # (k INT PRIMARY KEY, " + columns + ")");
      new Sql(connection, name).run("INSERT INTO # VALUES " + rows);
    }
    SoftAssertions all = new SoftAssertions();
    for (String statement : statements) {
      String sql = statement.replace("#", name);
      for (Object value : values) {
        all.assertThat(ask(two.connection(), sql, value))
            .as("%s with %s", sql, value)
            .isEqualTo(ask(postgres, sql, value));
      }
    }
    all.assertAll();
  }

  /** Gives every parameter the value, and undoes whatever the statement changes. */
  private static Answer ask(Connection connection, String sql, Object value) throws SQLException {
    connection.setAutoCommit(false);
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int i = 1; i <= sql.chars().filter(it -> it == '?').count(); i++) {
        statement.setObject(i, value);
      }
      return Answer.of(statement.executeQuery()).sorted();
    } catch (SQLException e) {
      return Answer.failure(e.getSQLState());
    } finally {
      connection.rollback();
      connection.setAutoCommit(true);
    }
  }
}
