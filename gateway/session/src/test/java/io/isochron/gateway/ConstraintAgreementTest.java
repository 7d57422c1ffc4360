package io.isochron.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.testkit.postgres.Answer;
import io.isochron.testkit.postgres.PostgresServer;
import java.io.IOException;
import java.io.InputStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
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
    server = PostgresServer.recent();
  }

  @AfterAll
  static void stopPostgres() {
    server.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"constraints.sql", "posting.sql"})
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
