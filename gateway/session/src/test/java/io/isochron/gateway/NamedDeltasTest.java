package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What names all its deltas goes on while the catalog has no majority, and nothing else does. */
class NamedDeltasTest extends GatewayTest {
  @BeforeEach
  void loseTheMajority() throws SQLException {
    run("CREATE TYPE #_e AS ENUM ('a', 'b')");
    run("CREATE VIEW #_old AS SELECT id FROM # FOR SYSTEM_TIME AS OF DELTA @");
    run("CREATE VIEW #_older AS SELECT id FROM #_old");
    run("CREATE VIEW #_now AS SELECT id FROM #");
    run("CREATE MATERIALIZED VIEW #_sum AS SELECT count(*) FROM #");
    SmallCluster.CATALOGS.getFirst().loseMajority();
  }

  private String run(String statements) throws SQLException {
    String last = "";
    for (String statement : statements.replace("@", Long.toString(loaded)).split("; ", -1)) {
      last = one.run(statement);
    }
    return last;
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      SELECT id FROM # FOR SYSTEM_TIME AS OF DELTA @ WHERE name::#_e = 'b'::#_e | 2
      SELECT max(id) FROM #_old | 2
      SELECT max(id) FROM #_older | 2
      BEGIN; DECLARE c CURSOR FOR SELECT max(id) FROM # FOR SYSTEM_TIME AS OF DELTA @; FETCH ALL FROM c | 2
      PREPARE p (int) AS SELECT id FROM # FOR SYSTEM_TIME AS OF DELTA @ WHERE n = $1; EXECUTE p (20) | 2
      EXPLAIN SELECT * FROM # FOR SYSTEM_TIME AS OF DELTA @ | .*column.*
      CHECK TABLE # AS OF DELTA @ | .*,t;.*,t
      SET delta = @; CHECK TABLE # | .*,t;.*,t
      SET delta = @; SELECT read_delta() - @ | 0
      """)
  void isAnswered(String statements, String answer) throws SQLException {
    assertThat(run(statements)).matches(answer);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TABLE #_now",
        "TABLE #_sum",
        "SELECT * FROM #_old JOIN # USING (id)",
        "SELECT 'a'::#_e FROM #",
        "SELECT read_delta() FROM #_old",
        "BEGIN; DECLARE c CURSOR FOR TABLE #",
        "CHECK TABLE #"
      })
  void whatNeedsTheLatestIsRefused(String statements) {
    assertThatThrownBy(() -> run(statements)).hasMessageContaining("cut off");
  }
}
