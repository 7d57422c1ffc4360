package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tables of other numbers of shards than 64. */
class ShardCountTest extends GatewayTest {
  private static final String COLUMNS = " (a INT, b INT, v BIGINT, note TEXT, PRIMARY KEY (a, b))";

  @ParameterizedTest
  @ValueSource(strings = {"shards = 1", "shards = 8, shard_by = 'a'", "shards = 256"})
  void everyAnswerIsThatOfATableOf64Shards(String options) throws SQLException {
    one.run("CREATE TABLE #_usual" + COLUMNS);
    one.run("CREATE TABLE #_other" + COLUMNS + " WITH (" + options + ")");
    for (String change :
        List.of(
            "CREATE INDEX ON @ (v)",
            "INSERT INTO @ SELECT g / 5, g % 5, g, 'n' || g FROM generate_series(0, 24999) g",
            "UPDATE @ SET v = v + 1 WHERE a = 7 AND b = 2",
            "DELETE FROM @ WHERE v % 7 = 0",
            """
            BEGIN; UPDATE @ SET note = 'kept' WHERE b = 1; SAVEPOINT s; DELETE FROM @;
            ROLLBACK TO s; UPDATE @ SET v = -v WHERE note = 'kept'; COMMIT""",
            "ALTER TABLE @ ALTER COLUMN b TYPE BIGINT")) {
      one.run(change.replace("@", "#_usual"));
      one.run(change.replace("@", "#_other"));
      for (String query :
          List.of(
              "SELECT count(*), sum(v), min(note) FROM @",
              "SELECT b, count(*) FROM @ GROUP BY b ORDER BY b",
              "SELECT * FROM @ WHERE a = 7 AND b = 2",
              "SELECT * FROM @ WHERE a IN (1, 50, 999, 3000) AND b = 1 ORDER BY a",
              "SELECT * FROM @ WHERE a = 7 ORDER BY b",
              "SELECT * FROM @ WHERE v = 38 ORDER BY b",
              "SELECT * FROM @ ORDER BY a, b LIMIT 9",
              "SELECT count(*), sum(x.v - y.v) FROM @ x JOIN #_usual y USING (a, b)",
              "SELECT count(*), sum(x.v + y.v) FROM @ x JOIN @ y USING (a, b)")) {
        assertThat(two.run(query.replace("@", "#_other")))
            .as("%s after %s", query, change)
            .isEqualTo(two.run(query.replace("@", "#_usual")));
      }
    }
    assertThat(two.run("CHECK TABLE #_other")).isEqualTo(two.run("CHECK TABLE #_usual"));

    String shards = options.replaceAll("\\D", "");
    assertThat(two.run("SELECT shards FROM sys.tables WHERE table_name = '#_other'"))
        .isEqualTo(shards);
    assertThat(two.run("SELECT count(DISTINCT sys_shard), max(sys_shard) + 1 FROM #_other"))
        .isEqualTo(shards + "," + shards);
    one.run("DROP TABLE #_usual, #_other PURGE");
  }

  @Test
  void aShardIsTwoNeighboursOfATableWithTwiceAsMany() throws SQLException {
    one.run("CREATE TABLE #_64 (k INT PRIMARY KEY)");
    one.run(
        """
        BEGIN; CREATE TABLE #_512 (k INT) WITH (shards = 512, engines = 'row,column');
        INSERT INTO #_512 SELECT generate_series(1, 300); COMMIT""");
    one.run("ALTER TABLE #_512 ADD PRIMARY KEY (k)");
    one.run("INSERT INTO #_64 SELECT k FROM #_512");

    assertThat(
            two.run(
                "SELECT count(*) FROM #_64 x JOIN #_512 y USING (k) WHERE x.sys_shard = y.sys_shard / 8"))
        .isEqualTo("300");
    one.run("DROP TABLE #_512 PURGE");
  }

  @Test
  void aKeptAnswerOfOneShardIsNotGivenForThe64thAfterIt() throws SQLException {
    one.run("CREATE TABLE #_l" + COLUMNS + " WITH (shards = 128)");
    one.run("INSERT INTO #_l SELECT 1, g FROM generate_series(1, 900) g");
    one.run("SELECT await_applied(last_commit_delta())");

    for (int shard : new int[] {3, 3, 3, 67, 67, 3}) {
      assertThat(
              two.run("SELECT sys_shard FROM #_l WHERE a = 1 AND sys_shard = " + shard).split(";"))
          .containsOnly(Integer.toString(shard));
    }
  }

  @Test
  void theNumberIsAPowerOfTwoThatNeverChanges() throws SQLException {
    for (String shards : List.of("0", "3", "2048", "'-2'", "'many'", "4.0", "4294967296", "''")) {
      one.refuses(
          SqlState.INVALID_PARAMETER,
          "CREATE TABLE #_x" + COLUMNS + " WITH (shards = " + shards + ")");
    }
    one.refuses(SqlState.INVALID_PARAMETER, "ALTER TABLE # SET (shards = 100)");
    assertThat(two.run("SELECT shards FROM sys.tables WHERE table_name = '#'")).isEqualTo("64");
  }
}
