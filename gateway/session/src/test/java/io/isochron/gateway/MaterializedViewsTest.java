package io.isochron.gateway;

import static io.isochron.core.error.SqlState.DEPENDED_ON;
import static io.isochron.core.error.SqlState.DIVISION_BY_ZERO;
import static io.isochron.core.error.SqlState.DUPLICATE_TABLE;
import static io.isochron.core.error.SqlState.NOT_PERMITTED;
import static io.isochron.core.error.SqlState.NOT_SUPPORTED;
import static io.isochron.core.error.SqlState.UNDEFINED_TABLE;
import static io.isochron.core.error.SqlState.WRONG_OBJECT_TYPE;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.run.Deadline;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The statements around a materialized view do what they do in PostgreSQL, but it is never stale.
 */
class MaterializedViewsTest extends WithUsers {
  private static final String TOTALS =
      "SELECT name, count(*) AS c, sum(n) AS s FROM # GROUP BY name";
  private static final String ALL_KEPT = "Shard summaries on column-1 (column): 64";

  private void create() throws SQLException {
    one.run("CREATE MATERIALIZED VIEW #_v AS " + TOTALS);
  }

  /** On a busy machine a read may pass the column engine over, so this asks until none has to. */
  private String awaitPlan(Sql sql, String query, String wanted) throws SQLException {
    String statement = "EXPLAIN ANALYZE " + query;
    Deadline deadline = SmallCluster.SCHEDULER.deadline(Duration.ofMinutes(1));
    String answer = sql.run(statement);
    while (!answer.contains(wanted) && !deadline.hasPassed()) {
      answer = sql.run(statement);
    }
    assertThat(answer).contains(wanted);
    return answer;
  }

  private void answersFromSummaries(String query, String rows) throws SQLException {
    assertThat(awaitPlan(two, query, ALL_KEPT)).doesNotContain("Shard scans");
    assertThat(two.run(query)).isEqualTo(rows);
  }

  @Test
  void itNeedsNoRefreshAndIsReadAtOldDeltas() throws SQLException {
    assertThat(one.run("CREATE MATERIALIZED VIEW #_v AS " + TOTALS)).isEqualTo("2");
    long changed = one.commit("UPSERT INTO # VALUES (2, 'a', 5), (3, 'c', 1)");
    answersFromSummaries("TABLE #_v", "a,2,15;c,1,1");
    one.run("TRUNCATE #");
    answersFromSummaries("TABLE #_v", "");
    two.run("SET delta = " + loaded);
    answersFromSummaries("TABLE #_v", "a,1,10;b,1,20");
    two.run("RESET delta");
    answersFromSummaries(
        "SELECT * FROM #_v FOR SYSTEM_TIME AS OF DELTA " + changed, "a,2,15;c,1,1");
  }

  @Test
  void aReadersConditionsAndColumnsStillUseTheSummaries() throws SQLException {
    one.run(
        "CREATE MATERIALIZED VIEW #_v (tens, who) AS SELECT n / 10, upper(name), avg(n), max(id) FROM # WHERE n > 0 GROUP BY 1, 2 HAVING count(*) > 0");
    answersFromSummaries("SELECT max FROM #_v WHERE tens = 2", "2");
    answersFromSummaries("SELECT tens FROM #_v WHERE who LIKE 'A%' AND avg > 5", "1");
    answersFromSummaries("SELECT count(*) FROM #_v", "2");
    answersFromSummaries("SELECT who FROM #_v JOIN (VALUES (1)) x (k) ON k = tens", "A");
    two.refuses(DIVISION_BY_ZERO, "SELECT * FROM #_v WHERE 1 / (tens - 2) = 0");
    assertThat(two.run("EXPLAIN TABLE #_v"))
        .contains("Summaries of " + table + "_v, or else scan on");
    assertThat(two.run("EXPLAIN ANALYZE " + TOTALS)).doesNotContain("ummaries");
  }

  @Test
  void aRowThatFailsGivesTheQuerysErrorUntilItIsGone() throws SQLException {
    one.refuses(
        DIVISION_BY_ZERO, "CREATE MATERIALIZED VIEW #_v AS SELECT sum(1 / (n - 10)) FROM #");
    one.run(
        "CREATE MATERIALIZED VIEW #_v AS SELECT name, count(*), sum(100 / n) FROM # GROUP BY 1");
    one.run("INSERT INTO # VALUES (3, 'c', 0)");
    two.refuses(DIVISION_BY_ZERO, "TABLE #_v");
    assertThat(two.run("SELECT sum FROM #_v WHERE name < 'c'")).isEqualTo("10;5");
    assertThat(two.run("SELECT count FROM #_v")).isEqualTo("1;1;1");
    one.run("UPDATE # SET n = 50 WHERE id = 3");
    answersFromSummaries("SELECT sum FROM #_v", "10;5;2");
  }

  @Test
  void eachReaderGetsTheDaysOfItsOwnTimeZone() throws SQLException {
    one.run("ALTER TABLE # ADD at timestamptz DEFAULT '2026-01-01 23:00Z'");
    one.run("CREATE MATERIALIZED VIEW #_v AS SELECT at::date, count(*) FROM # GROUP BY 1");
    two.run("SET timezone = 'Asia/Tokyo'");
    answersFromSummaries("TABLE #_v", "2026-01-02,2");
    two.run("SET timezone = 'America/Lima'");
    answersFromSummaries("TABLE #_v", "2026-01-01,2");
  }

  @Test
  void tooManyGroupsAreLeftToTheQuery() throws SQLException {
    one.run(
        "CREATE MATERIALIZED VIEW #_v AS SELECT repeat(md5(name), 20) AS k, sum(n) FROM # GROUP BY 1");
    one.run("INSERT INTO # SELECT i, i::text, 1 FROM generate_series(3, 30000) i");
    String query = "SELECT count(*), sum(sum) FROM #_v";
    assertThat(two.run(query)).isEqualTo("30000,30028");
    assertThat(two.run("EXPLAIN ANALYZE " + query)).doesNotContain("Shard summaries");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "SELECT * FROM # | without GROUP BY",
        "SELECT 1 | reads no table",
        "SELECT count(*) FROM sys.tables | reads no table",
        "SELECT count(*) FROM # a JOIN # b USING (n) | a join",
        "SELECT count(*), (SELECT max(n) FROM #) FROM # | a subquery",
        "SELECT count(*) FROM # UNION SELECT 1 | UNION",
        "SELECT name, count(*) FROM # GROUP BY ROLLUP (name) | grouping sets",
        "SELECT count(DISTINCT n) FROM # | count(DISTINCT",
        "SELECT string_agg(name, ',') FROM # | string_agg()",
        "SELECT count(*) FROM # WHERE now()::text > name | now()",
        "SELECT sum(n * random()) FROM # | random()",
        "SELECT sum(random()) OVER (), count(*) FROM # | random()",
        "SELECT count(*) FROM (TABLE # LIMIT 1) x | LIMIT",
        "SELECT count(*) FROM # FOR SYSTEM_TIME ALL | FOR SYSTEM_TIME",
        "SELECT count(*) FROM #_plain | another view"
      })
  void otherFormsAreRefusedByName(String query, String name) throws SQLException {
    one.run("CREATE VIEW #_plain AS TABLE #");
    assertThat(one.refuses(NOT_SUPPORTED, "CREATE MATERIALIZED VIEW #_v AS " + query).getMessage())
        .contains(name);
    one.refuses(UNDEFINED_TABLE, "TABLE #_v");
  }

  @Test
  void itIsARelationOfItsOwnKind() throws SQLException {
    two.run("CREATE MATERIALIZED VIEW #_v AS " + TOTALS + " WITH NO DATA");
    one.run("CREATE VIEW #_plain AS SELECT sum(s) FROM #_v");
    one.refuses(DUPLICATE_TABLE, "CREATE MATERIALIZED VIEW #_v AS " + TOTALS);
    one.run("CREATE MATERIALIZED VIEW IF NOT EXISTS #_v AS SELECT count(*) FROM #");
    one.run("REFRESH MATERIALIZED VIEW CONCURRENTLY #_v WITH DATA");
    one.run("COMMENT ON MATERIALIZED VIEW #_v IS 'totals'; COMMENT ON COLUMN #_v.s IS 'sum'");
    for (String wrong :
        List.of(
            "DROP VIEW #_v",
            "DROP TABLE #_v",
            "DROP MATERIALIZED VIEW #_plain",
            "DROP MATERIALIZED VIEW IF EXISTS #",
            "REFRESH MATERIALIZED VIEW #_plain",
            "CREATE OR REPLACE VIEW #_v AS " + TOTALS,
            "COMMENT ON VIEW #_v IS 'x'")) {
      one.refuses(WRONG_OBJECT_TYPE, wrong);
    }
    assertThat(two.run("SELECT relkind, obj_description(oid) FROM pg_class WHERE relname = '#_v'"))
        .isEqualTo("m,totals");
    assertThat(two.run("SELECT ispopulated, definition FROM pg_matviews WHERE matviewname = '#_v'"))
        .startsWith("t,")
        .contains("sum(n)");
    assertThat(two.run("SELECT count(*) FROM pg_views WHERE viewname = '#_v'")).isEqualTo("0");
    answersFromSummaries("TABLE #_plain", "30");
    one.refuses(DEPENDED_ON, "DROP MATERIALIZED VIEW #_v");
    one.run("DROP MATERIALIZED VIEW #_v CASCADE; DROP MATERIALIZED VIEW IF EXISTS #_v");
    one.refuses(UNDEFINED_TABLE, "REFRESH MATERIALIZED VIEW #_v");
    one.run("CREATE MATERIALIZED VIEW #_v AS SELECT min(n) FROM #");
    answersFromSummaries("TABLE #_v", "10");
  }

  @Test
  void itReadsWithItsOwnersRights() throws SQLException {
    ann.refuses(NOT_PERMITTED, "CREATE MATERIALIZED VIEW #_v AS " + TOTALS);
    create();
    ann.refuses(NOT_PERMITTED, "TABLE #_v");
    assertThat(ann.refuses(NOT_PERMITTED, "CHECK TABLE #_v").getMessage()).contains("for view");
    one.run("GRANT SELECT ON #_v TO #_ann");
    assertThat(ann.run("TABLE #_v")).isEqualTo("a,1,10;b,1,20");
    assertThat(ann.run("SELECT s FROM #_v FOR SYSTEM_TIME AS OF DELTA " + loaded))
        .isEqualTo("10;20");
    ann.refuses(NOT_PERMITTED, "TABLE #");
    ann.refuses(NOT_PERMITTED, "REFRESH MATERIALIZED VIEW #_v");
    ann.refuses(NOT_PERMITTED, "DROP MATERIALIZED VIEW #_v");
    one.run("ALTER MATERIALIZED VIEW #_v OWNER TO #_bob");
    ann.refuses(NOT_PERMITTED, "TABLE #_v");
  }

  @Test
  void itTakesPartInTransactions() throws SQLException {
    one.run("BEGIN; CREATE MATERIALIZED VIEW #_v AS " + TOTALS);
    assertThat(one.run("TABLE #_v")).isEqualTo("a,1,10;b,1,20");
    two.refuses(UNDEFINED_TABLE, "TABLE #_v");
    one.run("ROLLBACK");
    one.run("BEGIN; SET own_changes = 'visible'; UPDATE # SET name = 'a' WHERE id = 2");
    create();
    one.run("REFRESH MATERIALIZED VIEW #_v");
    assertThat(one.run("TABLE #_v")).isEqualTo("a,2,30");
    awaitPlan(one, "TABLE #_v", "Shard summaries on column-1 (column): 63");
    one.run("COMMIT");
    assertThat(two.run("BEGIN; TABLE #_v")).isEqualTo("a,2,30");
    one.run("DELETE FROM # WHERE id = 1");
    answersFromSummaries("TABLE #_v", "a,2,30");
  }

  @Test
  void checkTableFindsAWrongSummaryAndHasItMadeAgain() throws SQLException {
    one.run("SET engine = 'row'");
    ForgetfulFragments.armed = true;
    try {
      create();
      awaitPlan(one, "TABLE #_v", "Shard summaries on row-1 (row): 64");
    } finally {
      ForgetfulFragments.armed = false;
    }
    one.run("SELECT await_applied(%d)".formatted(one.commit("DELETE FROM # WHERE id = 1")));
    assertThat(one.run("TABLE #_v")).isEqualTo("a,1,10;b,1,20");
    assertThat(one.run("CHECK TABLE #_v"))
        .containsPattern("row,[^;]*,f")
        .containsPattern("column,[^;]*,t");
    assertThat(one.run("TABLE #_v")).isEqualTo("b,1,20");
    assertThat(one.warning("CHECK TABLE #")).isNull();
  }

  @Test
  void itFollowsChangesToItsTable() throws SQLException {
    create();
    one.refuses(DEPENDED_ON, "DROP TABLE #");
    one.refuses(DEPENDED_ON, "ALTER TABLE # DROP n");
    one.refuses(NOT_SUPPORTED, "ALTER TABLE # ALTER n TYPE bigint");
    one.run("ALTER TABLE # ADD x INT DEFAULT 3; ALTER TABLE # RENAME n TO m");
    one.run("CREATE MATERIALIZED VIEW #_x AS SELECT sum(x) FROM # WHERE x < 9");
    one.run("UPSERT INTO # VALUES (1, 'b', 1, 4)");
    answersFromSummaries("TABLE #_x", "7");
    one.run("DROP MATERIALIZED VIEW #_x");
    one.run("ALTER TABLE # ALTER x TYPE text");
    one.run("ALTER TABLE # RENAME TO #_new");
    one.run("INSERT INTO #_new VALUES (3, 'c', 3, 'x')");
    answersFromSummaries("TABLE #_v", "b,2,21;c,1,3");
    assertThat(two.run("SELECT s FROM #_v FOR SYSTEM_TIME AS OF DELTA " + loaded))
        .isEqualTo("10;20");
    one.run("DROP TABLE #_new CASCADE");
    one.refuses(UNDEFINED_TABLE, "TABLE #_v");
  }

  @Test
  void itFollowsTheLabelsOfAnEnum() throws SQLException {
    one.run("CREATE TYPE #_e AS ENUM ('low', 'high')");
    one.run("ALTER TABLE # ADD e #_e DEFAULT 'low'");
    one.run("CREATE MATERIALIZED VIEW #_v AS SELECT min(e), max(e) FROM #");
    one.run("ALTER TYPE #_e ADD VALUE 'zero' BEFORE 'low'");
    one.run("UPDATE # SET e = 'zero' WHERE id = 1");
    answersFromSummaries("TABLE #_v", "zero,low");
    assertThat(one.warning("CHECK TABLE #")).isNull();
  }
}
