package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

/** Sessions are seen, cancelled and ended from any gateway. */
class ActivityTest extends WithUsers {
  private static final String PID = "SELECT pg_backend_pid()";

  @Test
  void aSessionShowsItsStateAndItsQueryButNoPassword() throws SQLException {
    String query =
        "SELECT usename, gateway, state, xact_start <= query_start, query FROM pg_stat_activity WHERE pid = "
            + bob.run(PID);
    String who = table + "_bob,gateway-2,";
    assertThat(one.run(query)).isEqualTo(who + "idle,null," + PID);
    bob.run("BEGIN");
    bob.run("SELECT pg_sleep(0.01)");
    bob.run("ALTER USER CURRENT_USER PASSWORD 'hidden'");
    assertThat(one.run(query))
        .isEqualTo(who + "idle in transaction,t,ALTER USER CURRENT_USER PASSWORD ...");
    bob.refuses(SqlState.DIVISION_BY_ZERO, "SELECT 1 / 0");
    assertThat(one.run(query)).contains("(aborted)");
    assertThat(ann.run("SELECT usename, state FROM pg_stat_activity"))
        .isEqualTo(table + "_ann,active");
  }

  @Test
  void terminatingABlockerFreesItsTable() throws Exception {
    String blocker = two.run(PID);
    two.run("BEGIN; DELETE FROM #");
    Sql waiter = open(0, "options=-c%20lock_timeout=1min");
    String pid = waiter.run(PID);
    try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
      Future<String> update = thread.submit(() -> waiter.run("UPDATE # SET n = 0"));
      while (one.run("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'relation'").isEmpty()) {
        Thread.sleep(10);
      }
      assertThat(
              one.run(
                  "SELECT pid, granted FROM pg_locks WHERE relation = '#'::regclass ORDER BY 2"))
          .isEqualTo(pid + ",f;" + blocker + ",t");
      assertThat(
              one.run(
                  "SELECT pg_terminate_backend(p) FROM unnest(pg_blocking_pids(" + pid + ")) p"))
          .isEqualTo("t");
      assertThat(update.get()).isEqualTo("2");
    }
    assertThat(two.connection().isValid(60)).isFalse();
    assertThat(one.run("SELECT pg_terminate_backend(" + blocker + "), pg_cancel_backend(-1)"))
        .isEqualTo("f,f");
  }

  @Test
  void aUserCancelsOnlyTheStatementsOfTheirOwnRoles() throws Exception {
    String pid = bob.run(PID);
    Sql far = logIn(0, "ann", PASSWORD);
    far.refuses(SqlState.NOT_PERMITTED, "SELECT pg_cancel_backend(" + pid + ")");
    one.run("GRANT #_bob TO #_ann");
    far.refuses(SqlState.NOT_PERMITTED, "SELECT pg_terminate_backend(" + one.run(PID) + ")");
    try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
      Future<?> sleep =
          thread.submit(() -> bob.refuses(SqlState.CANCELLED, "SELECT pg_sleep(600)"));
      while (!sleep.isDone()) {
        far.run("SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE pid = " + pid);
      }
      sleep.get();
    }
    assertThat(bob.run(PID)).isEqualTo(pid);
  }
}
