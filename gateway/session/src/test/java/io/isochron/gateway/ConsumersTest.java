package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConsumersTest extends GatewayTest {
  /** The actions that PEEK lists. */
  private String peek(String consumer) throws SQLException {
    List<String> actions = new ArrayList<>();
    try (var statement = two.connection().createStatement();
        ResultSet rows = statement.executeQuery("PEEK CONSUMER " + consumer.replace("#", table))) {
      while (rows.next()) {
        actions.add(rows.getString("action"));
      }
    }
    return String.join(" ", actions);
  }

  @Test
  void changesGivesOldValuesOnlyToThoseWhoAsk() throws SQLException {
    one.run("UPDATE # SET n = 11 WHERE id = 1");
    long last =
        one.commit("UPSERT INTO # VALUES (1, NULL, 12), (3, 'c', 30); DELETE FROM # WHERE id = 2");
    String changes = " FROM changes('#', %d, %d) ".formatted(loaded, last);
    assertThat(two.run("SELECT *" + changes + "ORDER BY id"))
        .isEqualTo("1,null,12,0;2,null,null,1;3,c,30,0");
    assertThat(
            two.run("SELECT id, sys_old_name, sys_old_n, sys_replaced" + changes + "ORDER BY id"))
        .isEqualTo("1,a,10,%1$d;2,b,20,%1$d;3,null,null,null".formatted(loaded));
    assertThat(two.run("SELECT id" + changes + "WHERE sys_old_n = 20")).isEqualTo("2");
  }

  @Test
  void eachChangeIsTheChangesOfEachDeltaOnEveryEngine() throws SQLException {
    Random random = new Random(1);
    List<Long> deltas = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      int id = random.nextInt(4);
      deltas.add(
          one.commit(
              "UPSERT INTO # VALUES (%d, 'x', %d); DELETE FROM # WHERE id = %d"
                  .formatted(id, random.nextInt(2), random.nextInt(8))));
    }
    String query =
        "SELECT sys_from, id, sys_op, name, n, sys_old_name, sys_old_n, sys_replaced FROM %s('#', %d, %d) ORDER BY 1, 2";
    List<String> expected = new ArrayList<>();
    for (long delta : deltas) {
      expected.add(one.run(query.formatted("changes", delta - 1, delta)));
    }
    expected.removeIf(String::isEmpty);
    for (String engine : List.of("row", "column")) {
      two.run("SET engine = '" + engine + "'");
      assertThat(two.run(query.formatted("each_change", loaded, deltas.getLast())))
          .isEqualTo(String.join(";", expected));
    }
  }

  @Test
  void eachVersionHasTheRowsThatWereWrittenAgainUnchanged() throws SQLException {
    one.run("CREATE TABLE #_same (id INT PRIMARY KEY, n INT)");
    one.run("INSERT INTO #_same VALUES (1, 0), (2, 0)");
    one.run("ALTER TABLE #_same ALTER n TYPE BIGINT USING n + 1");
    long first = one.commit("UPDATE #_same SET n = 5");
    long again = one.commit("UPDATE #_same SET n = 5 WHERE id = 1");
    long last = one.commit("DELETE FROM #_same WHERE id = 2");
    one.run("ALTER TABLE #_same DROP n; DELETE FROM #_same");
    String query = "SELECT *, sys_from, sys_to FROM each_version('#_same', %d, %d) ORDER BY 1, 3";
    for (String engine : List.of("row", "column")) {
      two.run("SET engine = '" + engine + "'");
      assertThat(two.run(query.formatted(first, last)))
          .isEqualTo("1,5,%1$d,%2$d;1,5,%2$d,null;2,5,%1$d,%3$d".formatted(first, again, last));
      assertThat(two.run(query.formatted(again, again)))
          .isEqualTo("1,5,%d,null;2,5,%d,null".formatted(again, first));
    }
    one.refuses(SqlState.UNDEFINED_TABLE, query.formatted(0, last));
    one.refuses(SqlState.INVALID_PARAMETER, query.formatted(last, first));
    one.run("ALTER TABLE #_same TRUNCATE HISTORY BEFORE DELTA " + again);
    one.refuses(SqlState.HISTORY_GONE, query.formatted(first, last));
    one.run("DROP TABLE #_same PURGE");
  }

  @Test
  void aMaterializedViewHasNeitherChangesNorVersions() throws SQLException {
    one.run("CREATE MATERIALIZED VIEW #_counts AS SELECT n, count(*) FROM # GROUP BY n");
    long last = one.commit("UPSERT INTO # VALUES (1, 'x', 7)");
    for (String function : List.of("each_change", "each_version", "changes")) {
      one.refuses(
          SqlState.NOT_SUPPORTED,
          "SELECT * FROM %s('#_counts', %d, %d)".formatted(function, loaded, last));
    }
    one.run("DROP MATERIALIZED VIEW #_counts");
  }

  @Test
  void theWidestTableGivesAllItsOldValuesBesideTheNew() throws SQLException {
    List<String> names = IntStream.range(0, 1500).mapToObj(i -> "c" + i).toList();
    one.run("CREATE TABLE #_wide (id INT PRIMARY KEY, " + String.join(" INT, ", names) + " INT)");
    long first = one.commit("INSERT INTO #_wide (id, c1499) VALUES (1, 5)");
    long last = one.commit("DELETE FROM #_wide");
    assertThat(
            one.run(
                "SELECT *, sys_old_%s FROM changes('#_wide', %d, %d)"
                    .formatted(String.join(", sys_old_", names), first, last)))
        .endsWith(",null,5");
    one.run("DROP TABLE #_wide PURGE");
  }

  @Test
  void aTemporaryTableHasNoConsumer() throws SQLException {
    one.run("CREATE TEMP TABLE #_brief (id INT)");
    one.refuses(SqlState.NOT_SUPPORTED, "CREATE CONSUMER # FOR TABLE #_brief");
  }

  @Test
  void aWaitForTheNextDeltaEndsWithACommitOnAnotherGateway() throws Exception {
    two.run("SET max_wait = '10min'");
    String latest = two.run("SELECT await_delta_after(0)");
    FutureTask<String> next =
        new FutureTask<>(() -> two.run("SELECT await_delta_after(" + latest + ")"));
    Thread.startVirtualThread(next);
    Thread.sleep(100);
    one.run("UPDATE # SET n = 0");
    assertThat(Long.parseLong(next.get())).isGreaterThan(Long.parseLong(latest));
  }

  @Test
  void aConsumerFollowsItsTableThroughEveryDefinition() throws SQLException {
    one.run("CREATE CONSUMER # FOR TABLE #");
    one.run("ALTER TABLE # ADD note TEXT DEFAULT 'x'");
    one.run("ALTER TABLE # ALTER n TYPE TEXT");
    one.run("ALTER TABLE # RENAME TO #_new");
    one.run("CREATE TABLE # (id INT PRIMARY KEY); INSERT INTO # VALUES (1)");
    long written = one.commit("DELETE FROM #_new");
    assertThat(peek("#")).isEqualTo("create write alter rebuild alter write latest");
    assertThat(two.run("SELECT delta, tables, state FROM sys.consumers WHERE name = '#'"))
        .isEqualTo("0," + table + "_new,retained");
    one.run("ALTER CONSUMER # ADVANCE TO DELTA " + written);
    one.run("ALTER CONSUMER # ADVANCE TO DELTA " + loaded);
    one.run("DROP TABLE #_new");
    assertThat(peek("#")).isEqualTo("drop finished");
    one.run("DROP TABLE #_new PURGE");
    two.refuses(SqlState.UNDEFINED_TABLE, "PEEK CONSUMER #");
    one.run("DROP CONSUMER #");
    one.run("DROP CONSUMER IF EXISTS #");
    two.refuses(SqlState.UNDEFINED_OBJECT, "PEEK CONSUMER #");
  }

  @Test
  void historyIsNotTruncatedUnderAConsumerAndANewOneBeginsWithWhatIsLeft() throws SQLException {
    one.run("CREATE CONSUMER # FOR TABLE # AFTER DELTA " + loaded);
    long later = one.commit("UPDATE # SET n = 0");
    String truncate = "ALTER TABLE # TRUNCATE HISTORY BEFORE DELTA " + later;
    one.refuses(SqlState.DEPENDED_ON, truncate);
    one.run("ALTER CONSUMER # ADVANCE TO DELTA " + later);
    one.run("BEGIN; " + truncate);
    two.run("CREATE CONSUMER #_late FOR TABLE #");
    one.refuses(SqlState.DEPENDED_ON, "COMMIT");
    two.run("DROP CONSUMER #_late");
    one.run(truncate);
    one.refuses(SqlState.HISTORY_GONE, "CREATE CONSUMER #_b FOR TABLE # AFTER DELTA " + loaded);
    one.run("CREATE CONSUMER #_b FOR TABLE #");
    assertThat(peek("#_b")).startsWith("snapshot ");
  }

  @Test
  void aConsumerNeedsSelectAndOnlyAnOwnerMayHoldHistoryForLong() throws SQLException {
    one.run("CREATE USER #_u");
    one.run("CREATE CONSUMER #_admin FOR TABLE #");
    two.run("SET ROLE #_u");
    two.refuses(SqlState.NOT_PERMITTED, "CREATE CONSUMER # FOR TABLE #");
    assertThat(two.run("SELECT name FROM sys.consumers")).isEmpty();
    one.run("GRANT SELECT ON # TO #_u");
    two.refuses(SqlState.NOT_PERMITTED, "CREATE CONSUMER # FOR TABLE # WITH (max_lag = '8 days')");
    two.run("CREATE CONSUMER # FOR TABLE #");
    two.refuses(SqlState.NOT_PERMITTED, "ALTER CONSUMER # SET (max_lag = '1000 deltas')");
    two.refuses(SqlState.NOT_PERMITTED, "DROP CONSUMER #_admin");
    two.refuses(SqlState.NOT_PERMITTED, "ALTER CONSUMER #_admin ADVANCE TO DELTA " + loaded);
    one.run("REVOKE SELECT ON # FROM #_u");
    two.refuses(SqlState.NOT_PERMITTED, "PEEK CONSUMER #");
    one.refuses(SqlState.DEPENDED_ON, "DROP USER #_u");
    one.run("DROP CONSUMER #");
    one.run("DROP USER #_u");
  }

  @Test
  void aWiderTypeThatPrintsValuesOtherwiseHasEveryRowSentAgain() throws SQLException {
    long made = one.commit("CREATE TABLE #_w (code CHAR(5) PRIMARY KEY, r REAL[], n INT)");
    one.run("CREATE CONSUMER # FOR TABLE #_w AFTER DELTA " + made);
    for (String change :
        List.of("code TYPE CHAR(6)", "code TYPE TEXT", "r TYPE FLOAT8[]", "n TYPE BIGINT")) {
      one.run("ALTER TABLE #_w ALTER " + change);
    }
    assertThat(peek("#")).isEqualTo("rebuild rebuild rebuild alter latest");
  }

  @Test
  void theOffsetsOfIngestBelongToTheWritersOfItsTable() throws SQLException {
    String label =
        "'ingest x (y) into %s from partition 0 ' || chr(35) || "
            .formatted(one.run("SELECT table_origin('#')"));
    String commit =
        "BEGIN; SELECT set_config('label', "
            + label
            + "%d, true); SET LOCAL fingerprint = '7'; SELECT write_id(); COMMIT";
    String read = "SELECT fingerprint FROM sys.deltas WHERE label = " + label + 1;
    one.run(commit.formatted(1));
    one.run("CREATE USER #_u");
    one.run("CREATE TABLE #_own (id INT)");
    one.run("GRANT ALL ON #_own TO #_u");
    two.run("SET ROLE #_u");
    assertThat(two.run(read)).isEmpty();
    two.refuses(SqlState.NOT_PERMITTED, commit.formatted(2));
    two.run("ROLLBACK");
    one.run("GRANT SELECT, INSERT, UPDATE, DELETE ON # TO #_u");
    assertThat(two.run(read)).isEqualTo("7");
  }
}
