package io.isochron.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.testkit.postgres.Answer;
import io.isochron.testkit.postgres.PostgresServer;
import java.io.IOException;
import java.io.InputStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each column type, with its casts, operators and functions, behaves as in a real PostgreSQL. */
class TypesAgreementTest extends GatewayTest {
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
  @ValueSource(strings = {"scalars", "json", "arrays", "enums", "evolution", "derived", "volatile"})
  void eachStatementGivesTheSameAnswerOnEachEngine(String script) throws IOException, SQLException {
    List<String> differences = new ArrayList<>();
    try (InputStream text = getClass().getResourceAsStream("types/" + script + ".sql");
        Connection postgres = server.connect()) {
      for (Connection each : List.of(postgres, two.connection())) {
        new Sql(each, "of_" + script).run("CREATE SCHEMA #; SET search_path = #");
      }
      for (String line : new String(text.readAllBytes(), UTF_8).lines().toList()) {
        if (line.isBlank() || line.startsWith("--")) {
          continue;
        }
        Answer expected = inOrder(line, Answer.of(postgres, line));
        for (String engine :
            line.startsWith("select") ? List.of("row", "column") : List.of("row")) {
          var _ =
              Answer.of(
                  two.connection(), "SET engine = '" + engine + "'"); // It fails in a failed block.
          Answer found = inOrder(line, Answer.of(two.connection(), line));
          if (!found.equals(expected)) {
            differences.add(
                "%s%n  %s: %s%n  PostgreSQL: %s%n".formatted(line, engine, found, expected));
            break;
          }
        }
      }
    }
    two.run("ROLLBACK; DROP SCHEMA of_" + script + " CASCADE"); // Other tests list the catalog.
    assertThat(String.join("", differences)).isEmpty();
  }

  /** The driver calls a type serial if it can trace the column to a sequence. */
  private static Answer inOrder(String sql, Answer given) {
    List<String> columns =
        given.columns().stream().map(it -> it.replace("bigserial", "int8")).toList();
    Answer answer = new Answer(columns, given.rows(), given.state());
    return sql.matches(".* order by [^)]*") ? answer : answer.sorted();
  }
}
