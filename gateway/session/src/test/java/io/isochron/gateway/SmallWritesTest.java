package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.isochron.catalog.state.CatalogState;
import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.copy.CopyIn;

/**
 * A statement on its own passes others of its kind, and waits for a table only as long as it is
 * told.
 */
class SmallWritesTest extends GatewayTest {
  @Test
  void everyKindOfSetTakesAListOfColumns() throws SQLException {
    one.run("UPDATE # SET (name, n) = (n::text, id) WHERE id = 1");
    one.run(
        "INSERT INTO # VALUES (2, 'c', 5) ON CONFLICT (id) DO UPDATE SET (n, name) = (#.n + excluded.n, excluded.name) WHERE #.n > 0");
    assertThat(two.rows()).isEqualTo("1,10,1;2,c,25");
    one.run(
        "MERGE INTO # USING (VALUES (2, 7)) v (k, m) ON id = k WHEN MATCHED THEN UPDATE SET (n, name) = ROW (m, 'd')");
    assertThat(two.rows()).isEqualTo("1,10,1;2,d,7");
  }

  @Test
  void anUpsertThatFollowsAnotherNeedsNoProofOfFreshness() throws SQLException {
    LaggingCatalog catalog = SmallCluster.CATALOGS.getFirst();
    boolean didWithout = false;
    for (int tries = 0; tries < 500 && !didWithout; tries++) {
      long before = catalog.proofs();
      one.run("UPSERT INTO # VALUES (1, 'a', 1)");
      didWithout = catalog.proofs() == before;
    }
    assertThat(didWithout).isTrue();
  }

  @Test
  void aSmallStatementRunsAgainIfARowThatItReadInAnotherTableChangesBeforeItsDelta()
      throws SQLException {
    one.run(
        "CREATE TABLE #_rates (id INT PRIMARY KEY, rate INT); INSERT INTO #_rates VALUES (1, 0)");
    // The last two ways take the table's lock.
    for (int overtakings : List.of(1, 6, 2)) {
      one.run(overtakings == 2 ? "SET label = '#'" : "RESET label");
      AtomicInteger left = new AtomicInteger(overtakings);
      SmallCluster.CATALOGS
          .getFirst()
          .intercept(
              command -> {
                if (command.toString().contains("Rows[") && left.getAndDecrement() > 0) {
                  assertThat(
                          catchThrowable(
                              () -> two.run("UPDATE #_rates SET rate = rate + 1 WHERE id = 1")))
                      .isNull();
                }
                return command;
              });
      assertThat(one.run("UPDATE # SET n = (SELECT rate FROM #_rates WHERE id = 1) WHERE id = 1"))
          .isEqualTo("1");
      assertThat(left.get()).isNegative();
      assertThat(two.run("SELECT n FROM # WHERE id = 1"))
          .isEqualTo(two.run("SELECT rate FROM #_rates"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"zone = 1", "kind = 'k'"})
  void soDoesOneThatReadsByAKeysFirstColumnOrByAnIndex(String condition) throws SQLException {
    one.run(
        "CREATE TABLE #_rates (zone INT, id INT, kind TEXT, rate INT, PRIMARY KEY (zone, id)); CREATE INDEX ON #_rates (kind)");
    one.run("INSERT INTO #_rates VALUES (1, 1, 'k', 0)");
    beforeTheNextCommit("UPSERT INTO #_rates VALUES (1, 2, 'k', 5)");
    one.run(
        "UPDATE # SET n = (SELECT max(rate) FROM #_rates WHERE " + condition + ") WHERE id = 1");
    assertThat(two.run("SELECT n FROM # WHERE id = 1")).isEqualTo("5");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " WHERE id = 1"})
  void soDoesOneThatReadsItsTablesHistory(String where) throws SQLException {
    AtomicInteger left = new AtomicInteger(1);
    SmallCluster.CATALOGS
        .getFirst()
        .intercept(
            command -> {
              if (left.getAndDecrement() > 0) {
                assertThat(catchThrowable(() -> two.run("UPDATE # SET n = 50 WHERE id = 1")))
                    .isNull();
              }
              return command;
            });
    one.run("UPSERT INTO # SELECT 1, 'a', max(n) + 1 FROM # FOR SYSTEM_TIME ALL" + where);
    assertThat(two.run("SELECT n FROM # WHERE id = 1")).isEqualTo("51");
  }

  @Test
  void oneThatKeepsLosingHasTheWritersOfWhatItReadsWait() throws SQLException {
    one.run(
        "CREATE TABLE #_rates (zone INT, id INT, rate INT, PRIMARY KEY (zone, id)); INSERT INTO #_rates VALUES (1, 1, 5), (2, 1, 0)");
    one.run(
        "CREATE USER #_ann PASSWORD 'secret'; GRANT SELECT ON #, #_rates TO #_ann; GRANT WRITE ON # TO #_ann");
    one.run("SELECT await_applied(read_delta())");
    Sql ann = open(0, "user=" + table + "_ann&password=secret");
    LaggingCatalog catalog = SmallCluster.CATALOGS.getFirst();
    catalog.intercept(
        command -> {
          CatalogState state = catalog.state();
          if (command.toString().contains("Rows[")
              && state.table(table + "_rates", state.lastDelta()).orElseThrow().lockedBy() == 0) {
            assertThat(
                    catchThrowable(
                        () ->
                            two.run(
                                "UPDATE #_rates SET rate = rate + 1 WHERE zone = 2 AND id = 1")))
                .isNull();
          }
          return command;
        });
    ann.run("UPDATE # SET n = (SELECT sum(rate) FROM #_rates WHERE zone = 1) WHERE id = 1");
    assertThat(two.run("SELECT n FROM # WHERE id = 1")).isEqualTo("5");
    assertThat(two.run("UPDATE #_rates SET rate = 0")).isEqualTo("2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStatementThatIsAnsweredBeforeItsSyncIsRefusedWhereOneWithAFlushRunsAgain(
      boolean answeredFirst) throws Exception {
    one.run(
        "CREATE TABLE #_rates (id INT PRIMARY KEY, rate INT); INSERT INTO #_rates VALUES (1, 0)");
    String update = "UPDATE # SET n = (SELECT rate FROM #_rates WHERE id = 1) WHERE id = 1";
    try (SlowPath path = new SlowPath(0)) {
      Sql flushing = new Sql(path.connect(""), table);
      path.flushBeforeSync(answeredFirst);
      beforeTheNextCommit("UPSERT INTO #_rates VALUES (1, 5)");
      if (answeredFirst) {
        flushing.refuses(SqlState.TABLE_BUSY, update);
      }
      flushing.run(update);
    }
    assertThat(two.run("SELECT n FROM # WHERE id = 1")).isEqualTo("5");
  }

  @Test
  void anAnsweredStatementThatReadByAPrefixIsRefusedOnlyIfThoseRowsChange() throws Exception {
    one.run(
        "CREATE TABLE #_lines (invoice INT, line INT, amount INT, PRIMARY KEY (invoice, line))");
    one.run(
        "SELECT await_applied(%d)".formatted(one.commit("INSERT INTO #_lines VALUES (1, 1, 5)")));
    String total = "UPSERT INTO # SELECT 1, 'sum', sum(amount) FROM #_lines WHERE invoice = 1";
    try (SlowPath path = new SlowPath(0)) {
      Sql flushing = new Sql(path.connect(""), table);
      path.flushBeforeSync(true);
      beforeTheNextCommit("UPSERT INTO #_lines VALUES (2, 1, 100)");
      flushing.run(total);
      beforeTheNextCommit("UPSERT INTO #_lines VALUES (1, 2, 6)");
      flushing.refuses(SqlState.TABLE_BUSY, total);
    }
    assertThat(two.run("SELECT n FROM # WHERE id = 1")).isEqualTo("5");
  }

  @Test
  void aSmallStatementFindsTheTableThatHasTakenItsNameMeanwhile() throws SQLException {
    String swap =
        "DROP TABLE #; CREATE TABLE # (id BIGINT PRIMARY KEY, n INT); INSERT INTO # VALUES (1, 50)";
    beforeTheNextCommit(swap);
    one.run("UPDATE # SET n = n + 1 WHERE id = 1");
    assertThat(two.rows()).isEqualTo("1,51");
  }

  private void beforeTheNextCommit(String other) {
    AtomicInteger left = new AtomicInteger(1);
    SmallCluster.CATALOGS
        .getFirst()
        .intercept(
            command -> {
              if (command.toString().contains("Rows[") && left.getAndDecrement() > 0) {
                assertThat(catchThrowable(() -> two.run(other))).isNull();
              }
              return command;
            });
  }

  private static final int CLIENTS = 8;
  private static final int ROUNDS = 25;

  private interface Step {
    void run(Sql sql, int client, int round) throws SQLException;
  }

  /** Any refusal fails the test. */
  private void race(Step step) throws SQLException {
    List<Sql> clients = new ArrayList<>();
    for (int client = 0; client < CLIENTS; client++) {
      clients.add(open(client % 2, client % 4 < 2 ? "" : "preferQueryMode=simple"));
    }
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Sql>> running = new ArrayList<>();
      for (Sql sql : clients) {
        running.add(
            threads.submit(
                () -> {
                  for (int round = 0; round < ROUNDS; round++) {
                    step.run(sql, clients.indexOf(sql), round);
                  }
                  return sql;
                }));
      }
      assertThat(running).allSatisfy(it -> assertThat(it).succeedsWithin(Duration.ofMinutes(1)));
    }
  }

  @Test
  void racingUpdatesOfOneRowAreNeitherRefusedNorLostAndEachReturnsItsOwnValue()
      throws SQLException {
    Set<String> returned = ConcurrentHashMap.newKeySet();
    race((sql, _, _) -> returned.add(sql.run("UPDATE # SET n = n + 1 WHERE id = 1 RETURNING n")));
    assertThat(returned).hasSize(CLIENTS * ROUNDS);
    assertThat(two.rows()).isEqualTo("1,a," + (10 + CLIENTS * ROUNDS) + ";2,b,20");
  }

  @Test
  void smallStatementsOfEveryKindPassEachOther() throws SQLException {
    race(
        (sql, client, round) -> {
          int id = 100 + round * CLIENTS + client;
          assertThat(sql.run("INSERT INTO # VALUES (%d, 'new', 0)".formatted(id))).isEqualTo("1");
          switch (round % 5) {
            case 0 -> sql.run("UPDATE # SET n = n + 1 WHERE name = 'b'");
            case 1 -> sql.run("UPDATE # SET n = n + 1 WHERE id IN (1, 2)");
            case 2 -> sql.run("UPSERT INTO # (id, name) VALUES (1, 'a')");
            case 3 ->
                sql.run(
                    "INSERT INTO # VALUES (2, 'b', 0) ON CONFLICT (id) DO UPDATE SET n = #.n + 1");
            default -> {
              sql.run("SET label = '#-" + id + "'");
              sql.run("UPDATE # SET n = n + 1 WHERE id = 1");
              sql.run("RESET label");
            }
          }
          assertThat(sql.run("DELETE FROM # WHERE id = " + id)).isEqualTo("1");
        });
    int each = CLIENTS * ROUNDS / 5;
    assertThat(two.rows()).isEqualTo("1,a,%d;2,b,%d".formatted(10 + 2 * each, 20 + 3 * each));
  }

  @Test
  void aStatementThatAChangeOfColumnsOvertakesRunsAgain() throws SQLException {
    race(
        (sql, client, round) -> {
          for (int i = 0; i < 4; i++) {
            sql.run(
                client < 4
                    ? "UPDATE # SET n = n + 1 WHERE id = 1"
                    : (i % 2 == 0
                            ? "ALTER TABLE # ADD COLUMN c%d INTEGER"
                            : "ALTER TABLE # DROP COLUMN c%d")
                        .formatted(client));
          }
        });
    assertThat(two.rows()).isEqualTo("1,a," + (10 + 16 * ROUNDS) + ";2,b,20");
  }

  @Test
  void ofRacingInsertsOfOneKeyExactlyOneSucceeds() throws SQLException {
    race(
        (sql, client, round) ->
            sql.run(
                "INSERT INTO # VALUES (%d, 'c', %d) ON CONFLICT DO NOTHING"
                    .formatted(100 + round, client)));
    assertThat(one.run("SELECT count(*) FROM # FOR SYSTEM_TIME ALL WHERE id >= 100"))
        .isEqualTo(Integer.toString(ROUNDS));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE # SET n = n + 1 WHERE id = 2",
        "BEGIN; LOCK TABLE #; COMMIT",
        "ALTER TABLE # ADD COLUMN extra TEXT"
      })
  void aCompetingWriteQueuesForLockTimeout(String competing) throws Exception {
    one.run("BEGIN; UPDATE # SET n = n + 1 WHERE id = 1");
    two.refuses(SqlState.TABLE_BUSY, competing);
    two.run("ROLLBACK");
    two.run("SET lock_timeout = '100ms'");
    two.refuses(SqlState.TABLE_BUSY, competing);
    two.run("ROLLBACK");
    two.run("SET lock_timeout = '1min'; SET statement_timeout = '100ms'");
    two.refuses(SqlState.CANCELLED, competing);
    two.run("ROLLBACK");
    two.run("RESET statement_timeout");

    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<String> waiting = threads.submit(() -> two.run(competing));
      assertThatThrownBy(() -> waiting.get(300, TimeUnit.MILLISECONDS))
          .isInstanceOf(TimeoutException.class);
      open(1, "").refuses(SqlState.TABLE_BUSY, "DELETE FROM # WHERE id = 2");
      one.run("COMMIT");
      assertThat(waiting).succeedsWithin(Duration.ofMinutes(1));
    }
    assertThat(one.run("SELECT n FROM # WHERE id = 1")).isEqualTo("11");
  }

  @Test
  void aBusyConnectionSeesAtOnceWhatAnotherGatewayHasDoneToItsTable() throws SQLException {
    for (int round = 0; round < 20; round++) {
      two.run("UPSERT INTO # VALUES (1, 'a', 1)");
      one.run("ALTER TABLE # ADD COLUMN extra INTEGER");
      two.run("INSERT INTO # VALUES (3, 'c', 3, 3)");
      one.run("DELETE FROM # WHERE id = 3");
      two.run("INSERT INTO # (id) VALUES (3)");
      one.run("DROP TABLE # PURGE; CREATE TABLE # (id BIGINT PRIMARY KEY, name TEXT, n INTEGER)");
    }
  }

  @Test
  void aCopyThatWaitsForItsClientIsALongerWrite() throws SQLException {
    CopyIn copy = one.copies().copyIn(one.copyStatement("id, name, n"));
    two.refuses(SqlState.TABLE_BUSY, "DELETE FROM # WHERE id = 2");
    copy.endCopy();
  }

  @Test
  void aRepeatedInsertHearsOfItsLabelAndNotOfItsOwnRow() throws SQLException {
    for (Sql sql : List.of(one, two)) {
      String insert = "INSERT INTO # VALUES (" + (sql.equals(one) ? 3 : 4) + ", 'c', 3)";
      sql.run("SET label = '#-" + sql.equals(one) + "'");
      sql.run(insert);
      assertThat(sql.refuses(SqlState.UNIQUE_VIOLATION, insert).getConstraint()).isEqualTo("label");
      assertThat(
              sql.refuses(SqlState.UNIQUE_VIOLATION, "DELETE FROM # WHERE id = 1").getConstraint())
          .isEqualTo("label");
    }
    assertThat(one.run("SELECT count(*) FROM #")).isEqualTo("4");
  }

  @Test
  void aStatementThatBeginFollowsHoldsItsTable() throws SQLException {
    try (var both =
        two.connection().prepareStatement("UPSERT INTO " + table + " VALUES (1, 'x', 1); BEGIN")) {
      both.execute();
    }
    one.refuses(SqlState.TABLE_BUSY, "DELETE FROM # WHERE id = 2");
    two.run("COMMIT");
    assertThat(one.rows()).isEqualTo("1,x,1;2,b,20");
  }

  @Test
  void statementsUpToOneSyncAreOneWriteHoweverTheyOutgrowIt() throws SQLException {
    try (var upsert =
        two.connection().prepareStatement("UPSERT INTO " + table + " VALUES (?, 'x', ?)")) {
      for (int row = 0; row < 100; row++) {
        upsert.setLong(1, row % 10);
        upsert.setInt(2, row);
        upsert.addBatch();
      }
      upsert.executeBatch();
    }
    assertThat(one.run("SELECT count(*), min(n), count(DISTINCT sys_from) FROM #"))
        .isEqualTo("10,90,1");
  }
}
