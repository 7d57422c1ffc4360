package io.isochron.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import io.isochron.testkit.postgres.Answer;
import io.isochron.testkit.postgres.PostgresServer;
import java.io.IOException;
import java.io.InputStream;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.LongStream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Views, arrays, catalogs, ON CONFLICT and RETURNING behave as in a real PostgreSQL. */
class AgreementTest extends GatewayTest {
  private interface Question {
    ResultSet ask(DatabaseMetaData database) throws SQLException;
  }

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
  void eachStatementOfTheScriptGivesTheSameAnswer() throws IOException {
    SoftAssertions all = new SoftAssertions();
    try (InputStream script = getClass().getResourceAsStream("agreement.sql")) {
      for (String sql : new String(script.readAllBytes(), UTF_8).lines().toList()) {
        if (!sql.isBlank() && !sql.startsWith("--")) {
          all.assertThat(Answer.of(two.connection(), sql).sorted())
              .as(sql)
              .isEqualTo(Answer.of(postgres, sql).sorted());
        }
      }
    }
    all.assertAll();
  }

  @Test
  void jdbcDescribesTablesAsItDoesPostgresOwn() throws SQLException {
    for (Connection connection : List.of(postgres, two.connection())) {
      Sql sql = new Sql(connection, "described");
      sql.run(
          "CREATE TABLE # (a UUID, \"B\" SMALLINT, c DECIMAL(12,2) NOT NULL DEFAULT 1.50, d VARCHAR(3), e TIMESTAMP, f BYTEA, PRIMARY KEY (\"B\", a))");
      sql.run("CREATE VIEW #_view AS SELECT a, d FROM #");
    }
    assertAlike(it -> it.getTables(null, "public", "described%", null), 3);
    assertAlike(it -> it.getColumns(null, null, "described%", "%"), 8);
    assertAlike(it -> it.getPrimaryKeys(null, "public", "described"), 2);
    assertAlike(it -> it.getBestRowIdentifier(null, null, "described", 0, true), 2);
    assertAlike(it -> it.getImportedKeys(null, null, "described"), 0);
    assertAlike(it -> it.getSchemas(null, "p%c"), 1);
    DatabaseMetaData ours = two.connection().getMetaData();
    assertThat(Answer.of(ours.getIndexInfo(null, null, "described", true, true)).rows())
        .containsExactly(
            "db|public|described|f|null|described_pkey|3|1|B|A|-1|0|null|null",
            "db|public|described|f|null|described_pkey|3|2|a|A|-1|0|null|null");
    assertThat(Answer.of(ours.getTypeInfo()).rows()).anyMatch(row -> row.startsWith("int8|-5|"));
    assertThat(Answer.of(ours.getCatalogs()).rows()).containsExactly("db");
    assertThat(ours.getSQLKeywords()).contains("ilike");
    assertThat(ours.getMaxColumnNameLength()).isEqualTo(63);
  }

  /** SQLAlchemy splits the text, and pgJDBC takes elements, counting from 0. */
  @Test
  void theOptionsOfAnIndexAreNumbersBetweenBlanks() throws SQLException {
    for (Connection connection : List.of(postgres, two.connection())) {
      Sql sql = new Sql(connection, table + "_indexed");
      sql.run("CREATE TABLE # (k INT PRIMARY KEY, a INT, b INT)");
      sql.run("CREATE INDEX #_ab ON # (a, b)");
      assertThat(
              sql.run(
                  "SELECT indoption, indoption[-1], indoption[0], indoption[1], indoption[2] FROM pg_index"
                      + " WHERE indrelid = '#'::regclass AND NOT indisprimary"))
          .isEqualTo("0 0,null,0,0,null");
    }
  }

  private void assertAlike(Question question, int rows) throws SQLException {
    assertThat(Answer.of(question.ask(two.connection().getMetaData())).rows())
        .hasSize(rows)
        .isEqualTo(
            Answer.of(question.ask(postgres.getMetaData())).rows().stream()
                .map(row -> row.replace("postgres", "db"))
                .toList());
  }

  @Test
  void anArrayOfKeysIsLookedUpAndNotScanned() throws SQLException {
    for (String keys : List.of("= ANY ('{1,2}')", "= ANY (ARRAY[1, 2])", "IN (1, 2)")) {
      assertThat(one.run("EXPLAIN SELECT * FROM # WHERE id " + keys))
          .containsIgnoringCase("lookup");
    }
    String sql = "SELECT name, ARRAY[id, n] FROM " + table + " WHERE id = ANY (?)";
    try (PreparedStatement select = two.connection().prepareStatement(sql)) {
      select.setObject(1, LongStream.range(2, 100_000).toArray());
      // From the sixth run on, the driver takes arrays in binary too.
      for (int run = 0; run < 7; run++) {
        ResultSet rows = select.executeQuery();
        assertThat(rows.next()).isTrue();
        assertThat(rows.getArray(2).getArray()).isEqualTo(new Long[] {2L, 20L});
        assertThat(rows.next()).isFalse();
      }
    }
  }

  @Test
  void aViewReadsAtTheSessionsDeltaAndAPreparedQueryFollowsItsReplacement() throws SQLException {
    one.run("CREATE VIEW #_names AS SELECT id, name FROM #");
    one.run("UPDATE # SET name = 'z'");
    try (PreparedStatement select =
        two.connection().prepareStatement("SELECT name FROM " + table + "_names WHERE id = 1")) {
      for (int run = 0; run < 7; run++) {
        assertThat(Sql.text(select.executeQuery())).isEqualTo("z");
      }
      one.run("CREATE OR REPLACE VIEW #_names AS SELECT id, upper(name) AS name FROM #");
      assertThat(Sql.text(select.executeQuery())).isEqualTo("Z");
      two.run("SET delta = " + loaded);
      assertThat(Sql.text(select.executeQuery())).isEqualTo("A");
    }
    one.run("CREATE VIEW #_ages AS SELECT id, sys_from FROM #");
    one.run("BEGIN; UPDATE # SET n = 0");
    one.refuses(SqlState.NOT_SUPPORTED, "UPDATE # SET n = (SELECT count(a) FROM #_ages v (k, a))");
    one.run("ROLLBACK");
    one.refuses(SqlState.WRONG_OBJECT_TYPE, "DELETE FROM #_names");
    one.refuses(SqlState.NOT_SUPPORTED, "SELECT * FROM #_names FOR SYSTEM_TIME ALL");
    one.refuses(
        SqlState.INVALID_TABLE_DEFINITION, "CREATE OR REPLACE VIEW #_names AS TABLE #_names");
  }
}
