package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.Command;
import io.isochron.catalog.state.CatalogState;
import io.isochron.core.error.SqlState;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Advisory locks are exclusive across gateways, and end as PostgreSQL's do. */
class AdvisoryLocksTest extends GatewayTest {
  private final ExecutorService threads = Executors.newCachedThreadPool();

  @BeforeEach
  void awaitEarlierSessions() throws Exception {
    awaitNone("SELECT 1 FROM pg_locks WHERE locktype = 'advisory'");
  }

  private String isFree(String key) throws SQLException {
    return two.run("SELECT pg_try_advisory_xact_lock(" + key + ")");
  }

  private Future<String> queue(Sql session, String sql, int waiters) throws Exception {
    Future<String> answer = threads.submit(() -> session.run(sql));
    awaitNone("SELECT 1 FROM pg_locks WHERE NOT granted HAVING count(*) < " + waiters);
    return answer;
  }

  @Test
  void aSessionsLockOutlastsARollbackAndNeedsAsManyUnlocks() throws SQLException {
    one.run("BEGIN; SELECT pg_advisory_lock(-5), pg_advisory_lock(-5); ROLLBACK");
    assertThat(
            two.run(
                "SELECT classid, objid, objsubid, mode, granted, pid FROM pg_locks WHERE locktype = 'advisory'"))
        .isEqualTo("4294967295,4294967291,1,ExclusiveLock,t," + one.run("SELECT pg_backend_pid()"));
    assertThat(isFree("-1, -5")).isEqualTo("t");
    assertThat(two.warning("SELECT pg_advisory_unlock(-5)")).contains("don't own");
    assertThat(one.run("SELECT pg_advisory_unlock(-5)") + isFree("-5")).isEqualTo("tf");
    assertThat(one.run("SELECT pg_advisory_unlock(-5)") + isFree("-5")).isEqualTo("tt");
    for (String reset : List.of("SELECT pg_advisory_unlock_all()", "DISCARD ALL")) {
      one.run("SELECT pg_advisory_lock(id) FROM #");
      assertThat(isFree("1") + isFree("2")).isEqualTo("ff");
      one.run(reset);
      assertThat(isFree("1") + isFree("2")).isEqualTo("tt");
    }
  }

  @Test
  void aTransactionsLockEndsWithItOrWithItsSavepoint() throws SQLException {
    one.run(
        "BEGIN; SELECT pg_advisory_xact_lock(1); SAVEPOINT s; SELECT pg_advisory_xact_lock(1), pg_advisory_xact_lock(2)");
    assertThat(one.run("SELECT pg_advisory_unlock(2)") + isFree("2")).isEqualTo("ff");
    one.run("ROLLBACK TO s");
    assertThat(isFree("1") + isFree("2")).isEqualTo("ft");
    one.run("SELECT pg_advisory_xact_lock(2); RELEASE s; SAVEPOINT t; ROLLBACK TO t");
    assertThat(isFree("2")).isEqualTo("f");
    one.run("COMMIT");
    assertThat(isFree("1") + isFree("2")).isEqualTo("tt");
    one.refuses(SqlState.DIVISION_BY_ZERO, "BEGIN; SELECT pg_advisory_xact_lock(1); SELECT 1 / 0");
    assertThat(isFree("1")).isEqualTo("t");
  }

  @Test
  void waitersGetALockInTurnAndSharedOnesDoNotPassThem() throws Exception {
    Sql writer = open(1, "");
    one.run("SELECT pg_advisory_lock_shared(1)");
    assertThat(two.run("SELECT pg_try_advisory_xact_lock_shared(1)")).isEqualTo("t");
    Future<String> exclusive = queue(writer, "SELECT pg_advisory_lock(1)", 1);
    Future<String> shared = queue(open(0, ""), "SELECT pg_advisory_lock_shared(1)", 2);
    assertThat(one.run("SELECT pg_try_advisory_lock(1)")).isEqualTo("t");
    one.connection().close();
    exclusive.get();
    assertThat(two.run("SELECT mode FROM pg_locks WHERE NOT granted")).isEqualTo("ShareLock");
    writer.run("SELECT pg_advisory_unlock(1)");
    shared.get();
  }

  @Test
  void aWaitEndsWithATimeoutOrADeadlockAndLeavesTheQueue() throws Exception {
    one.run("SELECT pg_advisory_lock(1)");
    two.run("SELECT pg_advisory_lock(2)");
    two.refuses(SqlState.TABLE_BUSY, "SET LOCAL lock_timeout = 20; SELECT pg_advisory_lock(1)");
    two.refuses(SqlState.CANCELLED, "SET LOCAL statement_timeout = 50; SELECT pg_advisory_lock(1)");
    assertThat(two.run("SELECT 1 FROM pg_locks WHERE NOT granted")).isEmpty();
    Future<String> waiting = queue(one, "SELECT pg_advisory_lock(2)", 1);
    two.refuses(SqlState.DEADLOCK, "SELECT pg_advisory_lock(1)");
    two.run("SELECT pg_advisory_unlock(2)");
    waiting.get();
  }

  @Test
  void countersUnderALockLoseNoUpdate() throws Exception {
    List<Future<?>> counters = new ArrayList<>();
    for (int i = 0; i < 6; i++) {
      Sql session = open(i % 2, "");
      counters.add(
          threads.submit(
              () -> {
                for (int round = 0; round < 15; round++) {
                  session.run("SELECT pg_advisory_lock(1)");
                  session.run(
                      "UPDATE # SET n = 1 + "
                          + session.run("SELECT n FROM # WHERE id = 1")
                          + " WHERE id = 1");
                  session.run("SELECT pg_advisory_unlock(1)");
                }
                return null;
              }));
    }
    for (Future<?> counter : counters) {
      counter.get();
    }
    assertThat(one.run("SELECT n FROM # WHERE id = 1")).isEqualTo("100");
  }

  @Test
  void aSessionThatHasLostItsLockCommitsNothingMore() throws Exception {
    String pid = one.run("SELECT pg_backend_pid()");
    one.run("SELECT pg_advisory_lock(1); UPSERT INTO # VALUES (1, 'held', 0)");
    // The gateway is given up just after the statement has last looked at the catalog.
    SmallCluster.CATALOGS
        .getFirst()
        .intercept(
            command -> {
              markFirstGatewayDownAndUp();
              return command;
            });
    assertThatThrownBy(() -> one.run("UPSERT INTO # VALUES (1, 'lost', 0)"))
        .isInstanceOf(SQLException.class);
    assertThat(isFree("1") + two.run("SELECT name FROM # WHERE id = 1")).isEqualTo("theld");
    awaitNone("SELECT 1 FROM pg_stat_activity WHERE pid = " + pid);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) FROM #_view",
        "SELECT count(*) FROM # FOR SYSTEM_TIME AS OF DELTA @",
        "SELECT name FROM # FOR SYSTEM_TIME AS OF DELTA @ WHERE id = 1",
        "SELECT name FROM # WHERE id = 1",
        "CHECK TABLE # AS OF DELTA @"
      })
  void norDoesItRead(String query) throws Exception {
    String read = query.replace("@", Long.toString(loaded));
    one.run("CREATE VIEW #_view AS SELECT * FROM #");
    one.run("SELECT pg_advisory_lock(1)");
    refusesOnceItsLockIsLost(read);
  }

  @Test
  void norDoesItFetch() throws Exception {
    one.run("SELECT pg_advisory_lock(1); BEGIN; DECLARE c CURSOR FOR TABLE #");
    refusesOnceItsLockIsLost("FETCH c");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT pg_advisory_unlock(1)", "SELECT 1", "SHOW max_wait"})
  void norIsAnythingElseAnswered(String request) throws Exception {
    one.run("SELECT pg_advisory_lock(1), pg_advisory_lock(1)");
    refusesOnceItsLockIsLost(request);
  }

  @Test
  void norDoesASuspendedPortalGoOn() throws Exception {
    Sql holder = open(0, "");
    holder.run("SELECT pg_advisory_lock(1)");
    holder.connection().setAutoCommit(false);
    try (Statement statement = holder.connection().createStatement()) {
      statement.setFetchSize(1);
      ResultSet rows = statement.executeQuery("TABLE " + table);
      assertThat(rows.next()).isTrue();
      loseLocksUnheard();
      Sql.refused(SqlState.TERMINATED, rows::next);
    }
  }

  private void refusesOnceItsLockIsLost(String read) throws SQLException {
    assertThat(one.run(read)).isNotEmpty();
    loseLocksUnheard();
    one.refuses(SqlState.TERMINATED, read);
  }

  private static void loseLocksUnheard() {
    // The gateway has yet to hear of the loss, so nothing but the read can end the session.
    LaggingCatalog catalog = SmallCluster.CATALOGS.getFirst();
    CatalogState held = catalog.state();
    catalog.show(held, held);
    Catalog other = SmallCluster.CATALOGS.getLast();
    markFirstGatewayDownAndUpThrough(other);
    catalog.show(held, other.state());
  }

  @Test
  void itsHolderReadsANamedDeltaWithoutAMajority() throws SQLException {
    one.run("SELECT pg_advisory_lock(1)");
    SmallCluster.CATALOGS.getFirst().loseMajority();
    assertThat(
            one.run("SELECT name FROM # FOR SYSTEM_TIME AS OF DELTA " + loaded + " WHERE id = 1"))
        .isEqualTo("a");
  }

  private static void markFirstGatewayDownAndUp() {
    SmallCluster.CATALOGS.getFirst().behave();
    markFirstGatewayDownAndUpThrough(SmallCluster.CATALOGS.getLast());
  }

  private static void markFirstGatewayDownAndUpThrough(Catalog other) {
    for (boolean up : List.of(false, true)) {
      other.submit(
          new Command.Mark(SmallCluster.CATALOGS.getFirst().boot(), up),
          SmallCluster.SCHEDULER.deadline(Duration.ofMinutes(1)));
    }
  }

  @Test
  void aReleaseThatIsLostIsSentAgain() throws SQLException {
    one.run("SELECT pg_advisory_lock(1)");
    SmallCluster.CATALOGS
        .getFirst()
        .intercept(
            _ -> {
              SmallCluster.CATALOGS.getFirst().behave();
              throw SqlState.OUTCOME_UNKNOWN.error("lost");
            });
    assertThat(one.run("SELECT pg_advisory_unlock(1)")).isEqualTo("t");
    assertThat(two.run("SELECT pg_advisory_lock(1), 'got'")).isEqualTo(",got");
  }
}
