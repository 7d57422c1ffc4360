package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** TABLESAMPLE gives about its share of the rows, and a seed always gives the same ones. */
class SamplingTest extends GatewayTest {
  private static final String SAMPLE = "SELECT count(*), sum(s.id) FROM # s TABLESAMPLE ";

  @BeforeEach
  void fill() throws SQLException {
    one.run("INSERT INTO # SELECT i FROM generate_series(3, 20000) i");
  }

  @Test
  void aSeedChoosesTheSameKeysOnEveryEngineAndAtEveryDelta() throws SQLException {
    String chosen = one.run(SAMPLE + "BERNOULLI (10) REPEATABLE (7)");
    assertThat(Integer.parseInt(chosen.split(",", -1)[0])).isBetween(1800, 2200);
    one.run("UPDATE # SET n = 0");
    two.run("SET engine = 'row'");
    try (PreparedStatement query =
        two.connection()
            .prepareStatement(
                SAMPLE.replace("#", table) + "SYSTEM (? * 2) REPEATABLE (?) WHERE n = 0")) {
      query.setInt(1, 5);
      query.setDouble(2, 7);
      assertThat(Sql.text(query.executeQuery())).isEqualTo(chosen);
    }
    assertThat(one.run(SAMPLE + "BERNOULLI (10) REPEATABLE (8)")).isNotEqualTo(chosen);
    assertThat(
            one.run(
                "SELECT count(DISTINCT sys_shard) FROM # TABLESAMPLE SYSTEM (5) REPEATABLE (1)"))
        .isEqualTo("64");
  }

  @Test
  void withoutASeedEachRunDrawsAnotherSampleOnTheEngines() throws SQLException {
    String query = "SELECT id FROM # TABLESAMPLE SYSTEM (1)";
    assertThat(one.run(query)).isNotEqualTo(one.run(query));
    assertThat(one.run("EXPLAIN " + query)).contains("Scan on " + table + " (filter)");
  }

  @Test
  void itHoldsInLookupsJoinsAndThePast() throws SQLException {
    assertThat(one.run("SELECT name FROM # TABLESAMPLE SYSTEM (0) REPEATABLE (1) WHERE id = 1"))
        .isEmpty();
    assertThat(one.run("SELECT name FROM # TABLESAMPLE SYSTEM (100) REPEATABLE (1) WHERE id = 1"))
        .isEqualTo("a");
    assertThat(
            one.run(
                "SELECT a.id, b.id FROM # FOR SYSTEM_TIME AS OF DELTA %d a TABLESAMPLE SYSTEM (100) LEFT JOIN # b TABLESAMPLE SYSTEM (0) USING (id) ORDER BY 1"
                    .formatted(loaded)))
        .isEqualTo("1,null;2,null");
  }

  @Test
  void badClausesAreRefused() throws SQLException {
    one.run("CREATE VIEW #_v AS TABLE #");
    one.refuses(SqlState.NOT_SUPPORTED, "SELECT * FROM #_v TABLESAMPLE SYSTEM (1)");
    one.refuses(SqlState.INVALID_SAMPLE_SIZE, SAMPLE + "SYSTEM (101)");
    one.refuses(SqlState.UNDEFINED_OBJECT, SAMPLE + "system_rows (1)");
    one.refuses(SqlState.UNDEFINED_COLUMN, SAMPLE + "SYSTEM (n)");
    one.refuses(SqlState.SYNTAX_ERROR, SAMPLE + "SYSTEM (1");
    one.refuses(SqlState.SYNTAX_ERROR, SAMPLE + "SYSTEM ()");
    one.refuses(SqlState.SYNTAX_ERROR, "DELETE FROM # TABLESAMPLE SYSTEM (1)");
  }
}
