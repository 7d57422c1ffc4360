package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class VolatileCallsTest extends GatewayTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      SELECT @ / 3 k, count(*) FROM ~ GROUP BY k ORDER BY k | 0,2;1,3;2,1
      SELECT (@ + 0 * a) / 3 + 1 FROM ~ GROUP BY (@ + 0 * a) / 3 ORDER BY 1 | 1;2;3
      SELECT @ / 3, count(*) FROM ~ GROUP BY ROLLUP (1) ORDER BY 1 | 0,2;1,3;2,1;null,6
      SELECT CASE @ WHEN 1 THEN 7 WHEN 2 THEN 7 END, count(*) FROM ~ GROUP BY 1 ORDER BY 1 | 7,2;null,4
      SELECT rank() OVER w, count(*) OVER w FROM ~ WINDOW w AS (ORDER BY @ % 7) ORDER BY 1 LIMIT 1 | 1,1
      SELECT (SELECT @ / 3 + 0 * a) k, count(*) FROM ~ GROUP BY k ORDER BY k | 0,2;1,3;2,1
          SELECT DISTINCT ON (@ / 3) @ / 3 FROM ~ ORDER BY 1 | 0;1;2
      SELECT DISTINCT ON (@ / 3) a FROM ~ ORDER BY @ / 3, a | 1;3;6
      SELECT @ % 2, count(*) OVER (PARTITION BY @ % 2), @ > 6 FROM ~ ORDER BY 1 LIMIT 1 | 0,3,t
      SELECT @, rank() OVER (ORDER BY @ DESC) FROM ~ ORDER BY 2 LIMIT 1 | 6,1
      SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY -@) FROM ~ | -3.5
      SELECT percentile_disc(1) WITHIN GROUP (ORDER BY @) FILTER (WHERE a > 4) FROM ~ | 2
      SELECT array_agg(@ % 4 ORDER BY @ % 4) FROM ~ | {0,1,1,2,2,3}
      """)
  void aValueThatIsGroupedOrSortedByIsDrawnOnce(String query, String rows) throws SQLException {
    one.run("CREATE SEQUENCE #s");
    assertThat(one.run(query.replace("@", "nextval('#s')").replace("~", "generate_series(1, 6) a")))
        .isEqualTo(rows);
  }

  @ParameterizedTest
  @ValueSource(strings = {"PRIMARY KEY (id)", "PRIMARY KEY (v)", "CHECK (true)"})
  void aDefaultSeesTheNumberThatItsOwnRowHasDrawn(String key) throws Exception {
    one.run("CREATE SEQUENCE #s; DROP TABLE #");
    one.run(
        "CREATE TABLE # (id INT DEFAULT nextval('#s'), ref TEXT NOT NULL DEFAULT currval('#s'), last INT DEFAULT lastval(), v INT, %s) WITH (shards = 2)"
            .formatted(key));
    one.run("INSERT INTO # (v) VALUES (1), (2); UPSERT INTO # (v) VALUES (3), (4)");
    one.run("INSERT INTO # (v) SELECT generate_series(5, 6) RETURNING id");
    one.run("INSERT INTO # (v) VALUES (7), (8) ON CONFLICT DO NOTHING");
    one.copy("v", "9\n10\n");
    assertThat(one.run("SELECT count(*) FROM # WHERE ref::int = id AND last = id")).isEqualTo("10");
  }

  @Test
  void aCorrelatedWithQueryRunsOnceForEachOuterRowThoughADeeperSubqueryReadsIt()
      throws SQLException {
    String distinctDraws =
        """
        SELECT max((WITH w AS (SELECT random() + a AS r)
          SELECT count(DISTINCT (SELECT r FROM w WHERE b > 0)) FROM generate_series(1, 3) b))
        FROM generate_series(1, 2) a""";
    assertThat(one.run(distinctDraws)).isEqualTo("1");
  }

  @Test
  void aWindowFunctionsArgumentIsDrawnInTheWindowsOrder() throws SQLException {
    one.run("CREATE SEQUENCE #_lag");
    assertThat(
            one.run(
                "SELECT lag(nextval('#_lag')) OVER (ORDER BY n) FROM (VALUES (3), (1), (2)) v (n) ORDER BY n"))
        .isEqualTo("null;1;2");
    assertThat(
            one.run(
                """
                SELECT count(*) FROM (
                  SELECT n, max(nextval('#_lag')) OVER (PARTITION BY n / 10000 ORDER BY n) AS drawn
                  FROM generate_series(29999, 0, -1) n) q
                WHERE drawn = n + 3"""))
        .isEqualTo("30000");
  }

  @Test
  void aSubqueryInABranchThatNoRowTakesDrawsNothing() throws SQLException {
    one.run("CREATE SEQUENCE #_idle");
    one.run("CREATE TABLE #_few (n INT PRIMARY KEY); INSERT INTO #_few VALUES (1), (2)");
    one.run("SELECT CASE WHEN n > 5 THEN (SELECT nextval('#_idle')) END FROM #_few");
    assertThat(one.run("SELECT nextval('#_idle')")).isEqualTo("1");
    assertThat(one.run("SELECT CASE WHEN n > 0 THEN (SELECT nextval('#_idle')) END FROM #_few"))
        .isEqualTo("2;2");
  }

  @Test
  void twoWindowCallsDrawARowAtATime() throws SQLException {
    one.run("CREATE SEQUENCE #_w");
    String call = "lag(nextval('#_w'), 0) OVER (ORDER BY id)";
    assertThat(
            one.run("SELECT max(b - a) FROM (SELECT " + call + " a, 0 + " + call + " b FROM #) s"))
        .isEqualTo("1");
  }

  @Test
  @ExpectedToFail(
      value = "the select list's call is not taken for that of the key",
      withExceptions = SQLException.class)
  void aKeyOfGroupsMayDrawInASubquery() throws SQLException {
    one.run("CREATE SEQUENCE #_k");
    assertThat(one.run("SELECT n + (SELECT nextval('#_k')), count(*) FROM # GROUP BY 1 ORDER BY 1"))
        .isEqualTo("11,1;21,1");
  }
}
