package io.isochron.gateway;

import static io.isochron.core.error.SqlState.CHECK_VIOLATION;
import static io.isochron.core.error.SqlState.FOREIGN_KEY_VIOLATION;
import static io.isochron.core.error.SqlState.UNIQUE_VIOLATION;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.state.Table;
import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Constraints and computed defaults hold for the ways of writing that PostgreSQL does not have. */
class ConstraintsTest extends GatewayTest {
  /** More than take the way of a few rows. */
  private static final int MANY = 6000;

  private Sql child;

  @BeforeEach
  void createChild() throws SQLException {
    one.run(
        "CREATE TABLE #_c (id SERIAL PRIMARY KEY, code INT UNIQUE, parent INT REFERENCES #, lo INT, hi INT DEFAULT 9, token UUID DEFAULT gen_random_uuid(), CHECK (lo <= hi))");
    one.run("INSERT INTO #_c (code, parent, lo, hi) VALUES (-1, 1, 0, 5)");
    child = new Sql(two.connection(), table + "_c");
  }

  private static String lines(int rows, IntFunction<String> line) {
    return IntStream.range(10, 10 + rows)
        .mapToObj(line)
        .collect(Collectors.joining("\n", "", "\n"));
  }

  /** Has the second connection join a write of the first. */
  private void join() throws SQLException {
    two.run("SET write = '" + one.run("BEGIN; SELECT write_id()") + "'");
  }

  @ParameterizedTest
  @ValueSource(ints = {3, MANY})
  void aCopyOfWholeOrPartialRowsIsRefusedForOneBadRow(int rows) throws Exception {
    for (String rest : List.of("", ",5,")) {
      String columns = "id, code, parent, lo" + (rest.isEmpty() ? "" : ", hi, token");
      String good = lines(rows, i -> i + "," + i + ",2,1" + rest);
      Sql.refused(UNIQUE_VIOLATION, () -> child.copy(columns, good + "5,-1,2,1" + rest));
      Sql.refused(UNIQUE_VIOLATION, () -> child.copy(columns, good + "5,10,2,1" + rest));
      Sql.refused(FOREIGN_KEY_VIOLATION, () -> child.copy(columns, good + "5,5,3,1" + rest));
      assertThat(
              Sql.refused(CHECK_VIOLATION, () -> child.copy(columns, good + "1,5,2,6" + rest))
                  .getWhere())
          .endsWith("line " + (rows + 1));
    }
    assertThat(child.run("SELECT count(*) FROM #")).isEqualTo("1");
    child.copy(
        "id, code, parent, lo",
        "1,10,3,0\n" + lines(rows, i -> i + "," + i + ",2,7") + "1,4,1,0\n5,-1,1,0");
    assertThat(child.run("SELECT count(DISTINCT token) FROM #")).isEqualTo("" + (rows + 2));
  }

  @Test
  void aCopyNumbersItsRowsInOrderAndNeverOverwritesWithAGeneratedKey() throws Exception {
    child.copy("code", lines(200_000, Integer::toString));
    assertThat(child.run("SELECT count(*) FROM # WHERE id = code - 8")).isEqualTo("200000");
    child.run("SELECT setval('#_id_seq', 70)");
    Sql.refused(UNIQUE_VIOLATION, () -> child.copy("code", "-5"));
    child.refuses(UNIQUE_VIOLATION, "UPSERT INTO # (code) VALUES (-5)");
    child.refuses(
        UNIQUE_VIOLATION,
        "INSERT INTO # (id, code) SELECT -g, 200009 + g FROM generate_series(0, 1000) g");
  }

  @Test
  void aPartialChangeIsCheckedAgainstTheTransactionsEarlierRows() throws Exception {
    child.run("BEGIN; UPDATE # SET hi = 2");
    Sql.refused(CHECK_VIOLATION, () -> child.copy("id, lo", lines(MANY, i -> i + ",1") + "1,3"));
    String old = child.run("ROLLBACK; SELECT token FROM #");
    child.copy("id, lo, sys_op", lines(MANY, i -> i + ",1,0") + "1,,1\n1,8,0");
    assertThat(child.run("SELECT hi, token <> '" + old + "' FROM # WHERE id = 1")).isEqualTo("9,t");
  }

  @Test
  void theStreamsOfOneWriteAreCheckedTogetherAsItCommits() throws Exception {
    record Case(String first, String columns, String second, SqlState refusal) {}
    for (Case each :
        List.of(
            new Case(
                "UPSERT INTO #_c (id, code) VALUES (5, 5)", "id, code", "6,5", UNIQUE_VIOLATION),
            new Case("SELECT 1", "code", "-1", UNIQUE_VIOLATION),
            new Case("DELETE FROM # WHERE id = 2", "id, parent", "6,2", FOREIGN_KEY_VIOLATION),
            new Case("DELETE FROM # WHERE id = 1", "id, parent", "6,2", FOREIGN_KEY_VIOLATION),
            new Case("UPSERT INTO #_c (id, hi) VALUES (1, 2)", "id, lo", "1,3", CHECK_VIOLATION))) {
      join();
      one.run(each.first);
      child.copy(each.columns, each.second);
      one.refuses(each.refusal, "COMMIT");
      two.run("RESET write");
    }
    join();
    child.copy("code, parent", "-1,3");
    one.run("UPSERT INTO # VALUES (3, 'c', 0); UPSERT INTO #_c (id, code) VALUES (1, 7); COMMIT");
    assertThat(one.run("SELECT code, parent, token IS NULL FROM #_c ORDER BY id"))
        .isEqualTo("7,1,f;-1,3,f");
  }

  @Test
  void aJoinedDeleteCascadesButNeverToRowsThatTheSameWriteSent() throws Exception {
    one.run(
        "CREATE TABLE #_d (id INT PRIMARY KEY REFERENCES # ON DELETE CASCADE); INSERT INTO #_d VALUES (2)");
    one.run(
        "CREATE TABLE #_e (id INT PRIMARY KEY, d INT REFERENCES #_d ON DELETE SET NULL); INSERT INTO #_e VALUES (1, 2)");
    join();
    two.run("DELETE FROM # WHERE id = 2; UPSERT INTO #_e VALUES (2, 2)");
    one.refuses(FOREIGN_KEY_VIOLATION, "COMMIT");
    join();
    two.copy("id, sys_op", "2,1");
    assertThat(one.run("COMMIT; SELECT *, (SELECT count(*) FROM #_d) FROM #_e"))
        .isEqualTo("1,null,0");
  }

  @Test
  void aWithQueryThatDrawsNumbersIsNotRunTwice() throws SQLException {
    String with = "WITH n AS (SELECT nextval('#_c_id_seq')) SELECT * FROM n";
    one.refuses(SqlState.NOT_SUPPORTED, with + ", n AS again");
    assertThat(one.run(with)).isEqualTo("2");
  }

  @Test
  void restoringOldRowsIsRefusedIfTheyBreakTodaysConstraints() throws SQLException {
    long before = child.commit("UPDATE # SET lo = 1");
    long moved = child.commit("UPDATE # SET code = 1, parent = 2, lo = 2");
    long gone = one.commit("DELETE FROM # WHERE id = 1");
    child.refuses(FOREIGN_KEY_VIOLATION, "RESTORE TABLE # TO DELTA " + before);
    one.run("REVERT DELTA " + gone);
    one.refuses(FOREIGN_KEY_VIOLATION, "RESTORE TABLE # TO DELTA " + (loaded - 1));
    child.run("INSERT INTO # (code) VALUES (-1)");
    child.refuses(UNIQUE_VIOLATION, "REVERT DELTA " + moved);
    child.run("ALTER TABLE # ADD CHECK (lo > 1)");
    child.refuses(CHECK_VIOLATION, "RESTORE TABLE # TO DELTA " + before);
    long both = one.commit("INSERT INTO # VALUES (3); INSERT INTO #_c (parent) VALUES (3)");
    one.run("REVERT DELTA " + both);
    assertThat(one.run("SELECT max(id), (SELECT max(parent) FROM #_c) FROM #")).isEqualTo("2,2");
  }

  @Test
  void aKeyThatIsAddedLaterLeavesOldDeltasAsTheyWere() throws SQLException {
    one.run("CREATE TABLE #_h (a INT, b TEXT)");
    long filled = one.commit("INSERT INTO #_h SELECT g, 'x' FROM generate_series(1, 9000) g");
    one.run("ALTER TABLE #_h ADD PRIMARY KEY (a); UPDATE #_h SET a = a + 1");
    assertThat(two.run("SELECT min(a), count(*) FROM #_h")).isEqualTo("2,9000");
    assertThat(two.run("SELECT * FROM #_h FOR SYSTEM_TIME AS OF DELTA " + filled + " WHERE a = 1"))
        .isEqualTo("1,x");
    assertThat(two.run("EXPLAIN SELECT * FROM #_h WHERE a = 5")).containsIgnoringCase("lookup");
  }

  @Test
  void theRowsBeforeARebuildEndWithItSoThatRetentionReachesThem() throws SQLException {
    one.run("CREATE TABLE #_h (a INT)");
    long filled = one.commit("INSERT INTO #_h SELECT g FROM generate_series(1, 9000) g");
    long keyed = one.commit("ALTER TABLE #_h ADD PRIMARY KEY (a)");
    Table old = SmallCluster.CATALOGS.getFirst().state().table(table + "_h", filled).orElseThrow();
    assertThat(old.shards()).allMatch(shard -> shard.lastChange() == keyed);
    assertThat(
            one.run("SELECT row_count FROM sys.deltas WHERE delta = await_applied(" + keyed + ")"))
        .isEqualTo("9000");
  }

  @Test
  void aTableThatLostAForeignKeyByCascadeStaysHeldAfterALaterSavepoint() throws SQLException {
    one.run("CREATE TABLE #_d (a INT)");
    one.run("BEGIN; DROP TABLE # CASCADE; SAVEPOINT p; LOCK #_d; ROLLBACK TO p");
    child.refuses(SqlState.TABLE_BUSY, "INSERT INTO # DEFAULT VALUES");
  }

  @Test
  void aSnapshotHidesNoRowFromAForeignKey() throws SQLException {
    one.run("BEGIN; SELECT * FROM #");
    child.run("INSERT INTO # (parent) VALUES (2)");
    one.refuses(FOREIGN_KEY_VIOLATION, "DELETE FROM # WHERE id = 2");
    one.run("ROLLBACK; INSERT INTO # VALUES (3)");
    child.run("BEGIN; SELECT * FROM #");
    one.run("DELETE FROM # WHERE id = 3");
    child.refuses(FOREIGN_KEY_VIOLATION, "INSERT INTO # (parent) VALUES (3)");
  }

  @Test
  void racingWritersLeaveNoOrphanAndNoDuplicateAtAnyDelta() throws Exception {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Integer>> writers = new ArrayList<>();
      for (int i = 0; i < 6; i++) {
        Sql sql = open(i % 2, "");
        Random random = new Random(i);
        writers.add(threads.submit(() -> race(sql, random)));
      }
      for (Future<Integer> writer : writers) {
        assertThat(writer.get()).isPositive();
      }
    }
  }

  @Test
  void insertsThatOvertakeEachOtherLeaveNoGap() throws Exception {
    one.run("CREATE TABLE #_n (id SERIAL PRIMARY KEY)");
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < 8; i++) {
        Sql sql = open(i % 2, "");
        var _ =
            threads.submit(
                () -> {
                  for (int row = 0; row < 40; row++) {
                    sql.run("INSERT INTO #_n DEFAULT VALUES");
                  }
                  return true;
                });
      }
    }
    assertThat(one.run("SELECT count(*), max(id) FROM #_n")).isEqualTo("320,320");
  }

  /** Returns how many changes were taken. */
  private static int race(Sql sql, Random random) throws SQLException {
    List<String> changes =
        List.of(
            "INSERT INTO # VALUES (@)",
            "DELETE FROM # WHERE id = @",
            "INSERT INTO #_c (code, parent) VALUES (@, @)",
            "DELETE FROM #_c WHERE code = @");
    sql.run("SET lock_timeout = '60s'");
    int taken = 0;
    for (int i = 0; i < 60; i++) {
      try {
        sql.run(
            changes.get(random.nextInt(changes.size())).replace("@", "" + (5 + random.nextInt(2))));
        taken++;
      } catch (SQLException e) {
        assertThat(e.getSQLState()).as(e.getMessage()).isIn("23503", "23505");
      }
      assertThat(
              sql.run(
                  "SELECT count(*) - count(p.id), count(*) - count(DISTINCT code) FROM #_c c LEFT JOIN # p ON p.id = c.parent"))
          .isEqualTo("0,0");
    }
    return taken;
  }

  @Test
  void aUserNeedsNoRightOnTheOtherTableOfAForeignKey() throws SQLException {
    one.run(
        "CREATE TABLE #_d (parent INT REFERENCES # ON DELETE CASCADE); INSERT INTO #_d VALUES (2)");
    one.run("CREATE USER #_u PASSWORD 'secret'; GRANT SELECT, DELETE ON # TO #_u");
    Sql user = open(1, "user=" + table + "_u&password=secret");
    user.refuses(SqlState.NOT_PERMITTED, "SELECT nextval('#_c_id_seq')");
    user.refuses(FOREIGN_KEY_VIOLATION, "DELETE FROM # WHERE id = 1");
    user.run("DELETE FROM # WHERE id = 2");
    assertThat(one.run("SELECT count(*) FROM #_d")).isEqualTo("0");
    one.run("REVOKE ALL ON # FROM #_u; GRANT INSERT ON #_c TO #_u");
    assertThat(user.run("INSERT INTO #_c (parent) VALUES (1)")).isEqualTo("1");
    one.run("DROP USER #_u");
  }
}
