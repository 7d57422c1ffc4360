package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Neither a statement that runs again nor a rollback makes a sequence's numbers go back. */
class SequenceOrderTest extends GatewayTest {
  private interface Work {
    void run(Sql sql) throws SQLException;
  }

  @Test
  void upsertsOfDrawnKeysLeaveNoGap() throws Exception {
    atOnce(
        clients(),
        sql -> {
          for (int i = 0; i < 25; i++) {
            sql.run("UPSERT INTO #n VALUES (nextval('#s'), 0)");
          }
        });
    assertThat(one.run("SELECT count(*), max(id) FROM #n")).isEqualTo("100,100");
  }

  @Test
  void anAlterationThatASavepointCanBringBackStillHoldsItsSequence() throws SQLException {
    one.run("CREATE SEQUENCE #s; SELECT nextval('#s')");
    one.run("BEGIN; ALTER SEQUENCE #s MAXVALUE 1000; SAVEPOINT p; DROP SEQUENCE #s");
    two.run("SET lock_timeout = '50ms'");
    two.refuses(SqlState.TABLE_BUSY, "SELECT nextval('#s')");
    one.run("CREATE SEQUENCE #s");
    two.refuses(SqlState.TABLE_BUSY, "SELECT nextval('#s')");
    one.run("ROLLBACK TO p; COMMIT");
    assertThat(two.run("SELECT nextval('#s')")).isEqualTo("2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE #n SET n = nextval('#s') WHERE id = 1 AND n IS NULL",
        "INSERT INTO #n SELECT 2, nextval('#s') WHERE NOT EXISTS (SELECT 1 FROM #n WHERE id = 2)"
      })
  void aNumberThatAStatementDidNotNeedAfterAllIsNotGivenLater(String claim) throws Exception {
    List<Sql> clients = clients();
    for (long start = 1000; start <= 20_000; start += 1000) {
      one.run("DELETE FROM #n; INSERT INTO #n VALUES (1, NULL)");
      atOnce(clients, sql -> sql.run(claim));
      long last = Long.parseLong(one.run("SELECT setval('#s', " + start + ")"));
      for (Sql sql : clients) {
        assertThat(sql.run("SELECT nextval('#s')")).isEqualTo(Long.toString(++last));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE #n SET n = nextval('#s') WHERE id = 1",
        "INSERT INTO #n VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET n = nextval('#s')",
        "INSERT INTO #n VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET n = (SELECT x FROM #v)",
        "INSERT INTO #n VALUES (1, nextval('#s')) ON CONFLICT (id) DO UPDATE SET n = excluded.n",
        "UPSERT INTO #n SELECT id, nextval('#s') FROM #n WHERE id = 1",
        "UPSERT INTO #n VALUES (1, nextval('#s'))"
      })
  void aRowsNumberRisesWithEachDelta(String change) throws Exception {
    Map<Long, Long> byDelta = new ConcurrentSkipListMap<>();
    atOnce(
        clients(),
        sql -> {
          for (int i = 0; i < 25; i++) {
            long number = Long.parseLong(sql.run(change + " RETURNING n"));
            byDelta.put(Long.parseLong(sql.run("SELECT last_commit_delta()")), number);
          }
        });
    assertThat(List.copyOf(byDelta.values())).hasSize(100).isSorted();
  }

  @Test
  void aStatementThatRunsAgainFindsTheCurrvalWithWhichItBegan() throws Exception {
    atOnce(
        clients(),
        sql -> {
          for (int i = 0; i < 25; i++) {
            String before = sql.run("SELECT nextval('#s')");
            assertThat(
                    sql.run(
                        "UPDATE #n SET n = currval('#s') + 0 * nextval('#s') WHERE id = 1 RETURNING n"))
                .isEqualTo(before);
          }
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"MAXVALUE 7 CYCLE", "INCREMENT -2", "INCREMENT 1000"})
  void aRolledBackAlterationLeavesNoTrace(String clauses) throws SQLException {
    one.run("CREATE SEQUENCE #s; SELECT setval('#s', 7)");
    String use = "ALTER SEQUENCE #s " + clauses + "; SELECT nextval('#s')";
    one.run("BEGIN; " + use + "; ROLLBACK");
    one.run("BEGIN; SAVEPOINT a; " + use + "; ROLLBACK TO a; COMMIT");
    assertThat(two.run("SELECT nextval('#s')")).isEqualTo("8");
  }

  @Test
  void othersWaitForAnAlterationAndGoOnAfterItsNumbers() throws Exception {
    one.run("CREATE SEQUENCE #s; SELECT setval('#s', 7)");
    assertThat(one.run("BEGIN; ALTER SEQUENCE #s INCREMENT 10; SELECT nextval('#s')"))
        .isEqualTo("17");
    Sql hasty = open(1, "");
    hasty.run("SET lock_timeout = '50ms'");
    hasty.refuses(SqlState.TABLE_BUSY, "SELECT nextval('#s')");
    hasty.refuses(SqlState.TABLE_BUSY, "INSERT INTO # VALUES (nextval('#s'), 'x', 1)");
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<String> next = threads.submit(() -> two.run("SELECT nextval('#s')"));
      one.run("COMMIT");
      assertThat(next.get()).isEqualTo("27");
    }
  }

  private List<Sql> clients() throws SQLException {
    one.run("CREATE SEQUENCE #s; CREATE TABLE #n (id INT PRIMARY KEY, n BIGINT)");
    one.run("INSERT INTO #n VALUES (1, NULL); CREATE VIEW #v AS SELECT nextval('#s') AS x");
    return List.of(open(0, ""), open(1, ""), open(0, ""), open(1, ""));
  }

  private static void atOnce(List<Sql> clients, Work work) throws Exception {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Sql>> all = new ArrayList<>();
      for (Sql sql : clients) {
        all.add(
            threads.submit(
                () -> {
                  work.run(sql);
                  return sql;
                }));
      }
      for (Future<Sql> done : all) {
        done.get();
      }
    }
  }
}
