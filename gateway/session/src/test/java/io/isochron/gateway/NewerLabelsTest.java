package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A view that names an enum's label is read at a delta from before that label. */
class NewerLabelsTest extends GatewayTest {
  private long before;

  @BeforeEach
  void addALabelBetweenTwo() throws SQLException {
    one.run("CREATE TYPE #_m AS ENUM ('z', 'a')");
    one.run("CREATE TABLE #_t (k #_m PRIMARY KEY, m #_m, ms #_m[], n INT)");
    one.run("CREATE VIEW #_inner AS SELECT m, n FROM #_t");
    before = one.commit("INSERT INTO #_t VALUES ('z', 'z', '{z}', 1), ('a', 'a', '{z,a}', 2)");
    one.run("ALTER TYPE #_m ADD VALUE 'new' BEFORE 'a'");
    one.run("INSERT INTO #_t VALUES ('new', 'new', '{new}', 4)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          SELECT sum(n) FROM #_t WHERE m <> 'new'                       | 3    | 3
          SELECT sum(n) FROM #_t WHERE m = 'new'                        | null | 4
          SELECT sum(n) FROM #_t WHERE m >= 'new'                       | 2    | 6
          SELECT sum(n) FROM #_t WHERE k <= 'new'                       | 1    | 5
          SELECT sum(n) FROM #_t WHERE k IN ('new', 'a')                | 2    | 6
          SELECT sum(n) FROM #_t WHERE ms <> '{new}'                    | 3    | 3
          SELECT sum(n) FROM #_t WHERE 'new' <> ALL (ms)                | 3    | 3
          SELECT sum(n) FROM #_inner WHERE m > 'new'                    | 2    | 2
          SELECT max(CASE WHEN n = 2 THEN 'new' ELSE m END) FROM #_t    | new  | new
          SELECT n FROM #_t WHERE m > 'new' GROUP BY k                  | 2    | 2
          """)
  void itsAnswerIsThatOfTheRowsOfThen(String query, String then, String now) throws SQLException {
    one.run("CREATE VIEW #_v AS " + query);
    for (String engine : new String[] {"row", "column"}) {
      one.run("SET engine = '" + engine + "'");
      assertThat(one.run("SET delta = " + before + "; TABLE #_v")).isEqualTo(then);
      assertThat(one.run("RESET delta; TABLE #_v")).isEqualTo(now);
    }
  }

  @Test
  void soIsAMaterializedViews() throws SQLException {
    one.run(
        "CREATE MATERIALIZED VIEW #_v AS SELECT m, sum(n) FROM #_t WHERE m >= 'new' GROUP BY m");
    assertThat(one.run("SELECT * FROM #_v FOR SYSTEM_TIME AS OF DELTA " + before)).isEqualTo("a,2");
    assertThat(one.run("TABLE #_v ORDER BY m")).isEqualTo("new,4;a,2");
  }

  @Test
  void aMaterializedViewThatNamesNoNewLabelIsReadToo() throws SQLException {
    one.run("CREATE MATERIALIZED VIEW #_v AS SELECT m, sum(n) FROM #_t GROUP BY m");
    assertThat(one.run("SET delta = " + before + "; TABLE #_v ORDER BY m")).isEqualTo("z,1;a,2");
  }
}
