package io.isochron.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.isochron.testkit.postgres.Answer;
import io.isochron.testkit.postgres.PostgresServer;
import java.io.IOException;
import java.io.InputStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.util.PSQLException;

/** Defaults, sequences, keys and constraints behave as in a real PostgreSQL. */
class ConstraintAgreementTest extends GatewayTest {
  private static PostgresServer server;

  @BeforeAll
  static void startPostgres() throws IOException, SQLException {
    server = new PostgresServer();
  }

  @AfterAll
  static void stopPostgres() {
    server.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"constraints.sql", "posting.sql", "unenforced.sql"})
  void eachStatementOfTheScriptGivesTheSameAnswer(String file) throws IOException, SQLException {
    SoftAssertions all = new SoftAssertions();
    try (Connection postgres = inOwnSchema();
        InputStream script = getClass().getResourceAsStream(file)) {
      for (String line : new String(script.readAllBytes(), UTF_8).lines().toList()) {
        String sql = line.replace("public.", table + ".");
        if (!sql.isBlank() && !sql.startsWith("--")) {
          all.assertThat(answer(two.connection(), sql)).as(sql).isEqualTo(answer(postgres, sql));
        }
      }
    }
    all.assertAll();
  }

  /** {@code -Dseed=N} and {@code -Dtransactions=N} play others, and more. */
  @Test
  void randomTransactionsKeepAndRefuseTheSameRows() throws SQLException {
    long seed = Long.getLong("seed", 1);
    RandomReferences random = new RandomReferences(seed);
    StringBuilder story = new StringBuilder("seed " + seed);
    try (Connection postgres = inOwnSchema()) {
      List<String> script = new ArrayList<>(random.tables());
      for (int i = Integer.getInteger("transactions", 150); i > 0; i--) {
        script.addAll(random.transaction());
      }
      for (String sql : script) {
        story.append(";\n").append(sql);
        assertThat(anyViolation(answer(two.connection(), sql)))
            .as(story::toString)
            .isEqualTo(anyViolation(answer(postgres, sql)));
      }
    }
  }

  @Test
  void aRestrictionHoldsUnlessACascadeFromAnEarlierParentHasTakenItsRow() throws SQLException {
    try (Connection postgres = inOwnSchema()) {
      for (String sql :
          List.of(
              "CREATE TABLE p (id INT PRIMARY KEY, code INT UNIQUE)",
              "CREATE TABLE c (a INT REFERENCES p ON DELETE CASCADE, b INT REFERENCES p (code) ON DELETE RESTRICT)",
              "INSERT INTO p SELECT i, -i FROM generate_series(1, 5) i",
              "INSERT INTO c VALUES (2, -1), (3, -4), (5, -5)",
              "DELETE FROM p WHERE id <= 2",
              "DELETE FROM p WHERE id > 2",
              "TABLE c")) {
        assertThat(anyViolation(answer(two.connection(), sql)))
            .as(sql)
            .isEqualTo(anyViolation(answer(postgres, sql)));
      }
    }
  }

  /** PostgreSQL is given only the last change to each key, as one MERGE. */
  @ParameterizedTest
  @ValueSource(strings = {"NO ACTION", "RESTRICT", "CASCADE", "SET NULL"})
  void aCopyThatRepeatsKeysActsAsItsLastChangesWould(String onDelete) throws Exception {
    long seed = Long.getLong("seed", 1);
    SplittableRandom random = new SplittableRandom(seed + onDelete.hashCode());
    String onUpdate =
        List.of("NO ACTION", "RESTRICT", "CASCADE", "SET NULL").get(random.nextInt(4));
    try (Connection postgres = inOwnSchema()) {
      List<Sql> both = List.of(new Sql(two.connection(), "p"), new Sql(postgres, "p"));
      for (Sql sql : both) {
        sql.run("CREATE TABLE p (id INT PRIMARY KEY, code INT UNIQUE)");
        sql.run(
            "CREATE TABLE c (id INT PRIMARY KEY, code INT REFERENCES p (code) ON DELETE %s ON UPDATE %s)"
                .formatted(onDelete, onUpdate));
      }
      for (int round = 0; round < 30; round++) {
        Map<Integer, String> last = new TreeMap<>();
        StringBuilder csv = new StringBuilder();
        for (int left = 2 + random.nextInt(5); left > 0; left--) {
          int id = random.nextInt(3);
          last.put(id, "%d,%d,%d".formatted(id, random.nextInt(6), random.nextInt(4) / 3));
          csv.append(last.get(id)).append('\n');
        }
        String story = "seed %d, round %d, on update %s: %s".formatted(seed, round, onUpdate, csv);
        String refusal =
            answer(
                    postgres,
                    "MERGE INTO p USING (VALUES (%s)) s (id, code, op) ON p.id = s.id WHEN MATCHED AND op = 1 THEN DELETE WHEN MATCHED THEN UPDATE SET code = s.code WHEN NOT MATCHED AND op = 0 THEN INSERT VALUES (s.id, s.code)"
                        .formatted(String.join("), (", last.values())))
                .state();
        if (refusal.startsWith("23505")) {
          continue; // PostgreSQL checks UNIQUE row by row, and so refuses more.
        }
        SQLException error =
            catchThrowableOfType(
                SQLException.class, () -> both.getFirst().copy("id, code, sys_op", csv.toString()));
        assertThat(error == null ? "" : error.getSQLState().substring(0, 2))
            .as(story)
            .isEqualTo(refusal.startsWith("23") ? "23" : "");
        String rows = "SELECT 'p', * FROM p UNION ALL SELECT 'c', * FROM c ORDER BY 1, 2";
        assertThat(both.getFirst().run(rows)).as(story).isEqualTo(both.getLast().run(rows));
        String children =
            "DELETE FROM c; INSERT INTO c SELECT * FROM p WHERE id <> " + random.nextInt(3);
        for (Sql sql : both) {
          sql.run(children);
        }
      }
    }
  }

  /** Of several constraints that a statement violates, the two may name different ones. */
  private static Answer anyViolation(Answer answer) {
    return answer.state().startsWith("23") ? Answer.failure("23") : answer;
  }

  /** Connects to PostgreSQL, and has the test work in a new schema in both databases. */
  private Connection inOwnSchema() throws SQLException {
    Connection postgres = server.connect();
    for (Sql sql : List.of(two, new Sql(postgres, table))) {
      sql.run("CREATE SCHEMA #; SET search_path = #");
    }
    return postgres;
  }

  private static Answer answer(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      return statement.execute(sql)
          ? Answer.of(List.of(), Answer.of(statement.getResultSet()).rows()).sorted()
          : Answer.of(List.of(), List.of(Integer.toString(statement.getUpdateCount())));
    } catch (PSQLException e) {
      return Answer.failure(e.getSQLState() + " " + e.getServerErrorMessage().getConstraint());
    }
  }
}
