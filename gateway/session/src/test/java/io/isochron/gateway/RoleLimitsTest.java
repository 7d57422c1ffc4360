package io.isochron.gateway;

import static io.isochron.core.error.SqlState.CANCELLED;
import static io.isochron.core.error.SqlState.INVALID_PARAMETER;
import static io.isochron.core.error.SqlState.NOT_PERMITTED;
import static io.isochron.core.error.SqlState.SYNTAX_ERROR;
import static io.isochron.core.error.SqlState.TOO_MANY_CONNECTIONS;
import static io.isochron.core.error.SqlState.UNDEFINED_OBJECT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.Writer;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyOut;

final class RoleLimitsTest extends WithUsers {
  private static final String ENDLESS_ROWS = "SELECT i FROM generate_series(1, 1000000000000) i";
  private static final String ENDLESS = ENDLESS_ROWS + " WHERE i % 7 = 8";
  private static final String SORTED =
      "(SELECT i FROM generate_series(1, 400000) i ORDER BY -i OFFSET 1) s";
  private static final String REPORT = "SELECT count(i) FROM " + SORTED;
  private static final String ENDLESS_REPORT = ENDLESS + " + (" + REPORT + ")";
  private static final long HEAP_BYTES_A_TURN = 384 << 20;
  private static final String LIMITS =
      "SELECT * FROM sys.limits WHERE user_name LIKE '#\\_%' ORDER BY 1, 2";

  @Test
  void onlyASuperuserSetsAndRemovesThem() throws SQLException {
    one.run("ALTER ROLE #_ann LIMIT (statement_time = '300s', reports = 2) CONNECTION LIMIT 20");
    ann.refuses(NOT_PERMITTED, "ALTER ROLE #_ann LIMIT (reports = 3)");
    ann.refuses(NOT_PERMITTED, "ALTER ROLE CURRENT_USER PASSWORD 'x' CONNECTION LIMIT -1");
    ann.refuses(UNDEFINED_OBJECT, "ALTER ROLE #_ann RESET \"LIMIT reports\"");
    ann.run("ALTER ROLE #_ann RESET ALL; ALTER ROLE #_ann SET max_wait = '9s'");
    one.refuses(NOT_PERMITTED, "ALTER ROLE isochron LIMIT (reports = 1)");

    assertThat(ann.run(LIMITS).replace(table, ""))
        .isEqualTo("_ann,connections,20,20;_ann,reports,2,2;_ann,statement_time,5min,5min");
    assertThat(bob.run(LIMITS)).isEmpty();
    assertThat(ann.run("SELECT rolconnlimit, rolconfig FROM pg_roles WHERE rolname = '#_ann'"))
        .isEqualTo("20,{max_wait=9s}");
    assertThat(logIn(0, "ann", PASSWORD).run("SHOW max_wait")).isEqualTo("9s");

    one.run("ALTER ROLE #_ann LIMIT (statement_time = 0, reports = NONE, connections = DEFAULT)");
    assertThat(one.run(LIMITS)).isEmpty();
    assertThat(one.run("SELECT detail FROM sys.events WHERE object = '#_ann'"))
        .contains("limit statement_time to 300000ms", "no limit on reports");
  }

  @Test
  void badLimitsChangeNothing() throws SQLException {
    for (String bad :
        List.of(
            "reports = 0",
            "reports = 1.5",
            "reports = 3000000000",
            "memory = 1",
            "statement_time = '1 year'",
            "statement_time = -5")) {
      one.refuses(INVALID_PARAMETER, "ALTER ROLE #_ann LIMIT (connections = 1, " + bad + ")");
    }
    one.refuses(SYNTAX_ERROR, "ALTER ROLE #_ann LIMIT (connections = 1) CONNECTION LIMIT 2");
    one.refuses(UNDEFINED_OBJECT, "ALTER ROLE #_nobody LIMIT (reports = 1)");
    one.run("BEGIN; ALTER ROLE #_ann LIMIT (reports = 1); ROLLBACK");
    assertThat(one.run(LIMITS)).isEmpty();
  }

  @Test
  void theLowestOfAUserAndTheirGroupsHoldsExceptForASuperuser() throws SQLException {
    one.run(
        """
        CREATE ROLE #_all LIMIT (reports = 2); CREATE ROLE #_team IN ROLE #_all;
        GRANT #_team TO #_ann, #_bob; ALTER ROLE #_ann LIMIT (reports = 5);
        ALTER ROLE #_bob SUPERUSER CONNECTION LIMIT 0""");
    assertThat(one.run(LIMITS).replace(table, ""))
        .isEqualTo(
            "_all,reports,2,2;_ann,reports,5,2;_bob,connections,0,null;_team,reports,null,2");
    assertThat(logIn(0, "bob", PASSWORD).run("SELECT 1")).isEqualTo("1");
  }

  @Test
  void noSettingOrRoleEscapesTheTime() throws SQLException {
    one.run("CREATE ROLE #_free; GRANT #_free TO #_ann, #_bob; GRANT ALL ON # TO PUBLIC");
    one.run(
        "ALTER ROLE #_ann LIMIT (statement_time = 300); ALTER ROLE #_bob LIMIT (statement_time = 300)");
    for (Sql user : List.of(ann, bob)) {
      user.run("SET statement_timeout = 0; SET ROLE #_free");
      assertThat(user.refuses(CANCELLED, ENDLESS).getMessage()).contains("statement_time = 300ms");
    }
    ann.refuses(CANCELLED, "UPSERT INTO # (id) " + ENDLESS);
    ann.refuses(CANCELLED, "DECLARE c CURSOR WITH HOLD FOR " + ENDLESS);
    Sql.refused(
        CANCELLED,
        () -> ann.copies().copyOut("COPY (" + ENDLESS_ROWS + ") TO STDOUT", Writer.nullWriter()));
    CopyIn copy = ann.copies().copyIn(ann.copyStatement("id"));
    Sql.refused(
        CANCELLED,
        () -> {
          copy.writeToCopy(new byte[] {'9', '\n'}, 0, 2);
          copy.flushCopy();
          awaitNone("SELECT 1 FROM sys.writes WHERE user_name = '#_free'");
          copy.endCopy();
        });
    assertThat(one.run("SELECT count(*) FROM #")).isEqualTo("2");
  }

  @Test
  void allFetchesOfACursorOrAPortalShareOneTime() throws SQLException {
    one.run("ALTER ROLE #_ann LIMIT (statement_time = 300)");
    String sparse = ENDLESS_ROWS + " WHERE i % 20000 = 0";
    ann.run("BEGIN; DECLARE c CURSOR FOR " + sparse);
    Sql.refused(
        CANCELLED,
        () -> {
          while (!ann.run("FETCH 1 FROM c").isEmpty()) {}
        });
    ann.run("ROLLBACK");
    ann.connection().setAutoCommit(false);
    try (Statement statement = ann.connection().createStatement()) {
      statement.setFetchSize(1);
      Sql.refused(
          CANCELLED,
          () -> {
            ResultSet rows = statement.executeQuery(sparse);
            assertThat(Sql.text(rows)).isNull();
          });
    }
  }

  @Test
  void aNewTimeReachesAStatementThatIsRunning() throws SQLException, InterruptedException {
    CompletableFuture<Throwable> running = begin(ann, ENDLESS);
    awaitSessions("ann", "state = 'active'");
    one.run("ALTER ROLE #_ann LIMIT (statement_time = 1)");
    assertThat(running.join()).hasMessageContaining("statement_time = 1ms");
  }

  @Test
  void connectionsCountOverAllGateways() throws SQLException, InterruptedException {
    one.run("ALTER ROLE #_ann CONNECTION LIMIT 2");
    Sql second = logIn(0, "ann", PASSWORD);
    Sql.refused(TOO_MANY_CONNECTIONS, () -> logIn(0, "ann", PASSWORD));
    Sql.refused(TOO_MANY_CONNECTIONS, () -> logIn(1, "ann", PASSWORD));

    second.connection().close();
    awaitNone("SELECT 1 FROM pg_stat_activity WHERE usename = '#_ann' HAVING count(*) > 1");
    Sql third = logIn(1, "ann", PASSWORD);
    one.run("ALTER ROLE #_ann LIMIT (connections = 0)");
    assertThat(third.run("SELECT 1")).isEqualTo("1");
    Sql.refused(TOO_MANY_CONNECTIONS, () -> logIn(0, "ann", PASSWORD));
  }

  @Test
  void reportsCountOverAllGatewaysAndWaitTheirTurn() throws SQLException, InterruptedException {
    one.run("ALTER ROLE #_ann LIMIT (reports = 1)");
    Sql other = logIn(0, "ann", PASSWORD);
    other.run("BEGIN; DECLARE a CURSOR FOR SELECT i FROM " + SORTED + "; FETCH 1 FROM a");
    assertThat(ann.run("SELECT (" + REPORT + "), (" + REPORT + " WHERE i > 0)"))
        .as("neither an idle cursor nor a statement's own queries are in its way")
        .isEqualTo("399999,399999");

    CompletableFuture<Throwable> first = begin(ann, ENDLESS_REPORT);
    awaitSessions("ann", "state = 'active'");
    CompletableFuture<Throwable> second;
    do { // Until the first has become a report.
      second = begin(other, "FETCH 100000 FROM a; " + REPORT);
      while (!second.isDone()
          && !hasSessions(
              "ann", "wait_event = 'ReportTurn' AND query NOT LIKE '%1000000000000%'")) {
        Thread.sleep(20);
      }
    } while (second.isDone());
    assertThat(bob.run(REPORT)).isEqualTo("399999");
    assertThat(logIn(1, "ann", PASSWORD).run("SELECT 1")).isEqualTo("1");
    assertThat(second).isNotDone();

    one.run(
        "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE usename = '#_ann' AND query LIKE '%1000000000000%'");
    assertThat(first.join()).hasMessageContaining("user request");
    assertThat(second.join()).isNull();
  }

  @Test
  void aReportThatWaitsForALockLetsItsHolderReport() throws SQLException, InterruptedException {
    one.run("ALTER ROLE #_ann LIMIT (reports = 1); ALTER ROLE #_ann SET statement_timeout = '30s'");
    Sql holder = logIn(0, "ann", PASSWORD);
    long key = table.hashCode();
    holder.run("SELECT pg_advisory_lock(%d)".formatted(key));
    CompletableFuture<Throwable> waiting =
        begin(ann, "SELECT pg_advisory_lock(%d + 0 * (%s))".formatted(key, REPORT));
    awaitSessions("ann", "wait_event = 'advisory'");
    assertThat(holder.run(REPORT)).isEqualTo("399999");
    holder.run("SELECT pg_advisory_unlock_all()");
    assertThat(waiting.join()).isNull();
  }

  @Test
  void reportsThatWaitForALockGiveUpTheirGatewaysTurns() throws SQLException, InterruptedException {
    one.run("ALTER ROLE #_ann SET statement_timeout = '60s'");
    Sql holder = logIn(0, "ann", PASSWORD);
    long key = table.hashCode();
    holder.run("SELECT pg_advisory_lock(%d)".formatted(key));
    long turns = Runtime.getRuntime().maxMemory() / HEAP_BYTES_A_TURN;
    List<CompletableFuture<Throwable>> waiting = new ArrayList<>();
    while (waiting.size() < turns) {
      waiting.add(
          begin(
              logIn(0, "ann", PASSWORD),
              "SELECT pg_advisory_xact_lock(%d + 0 * (%s))".formatted(key, REPORT)));
    }
    awaitSessions("ann", "wait_event = 'advisory' HAVING count(*) = " + turns);
    assertThat(holder.run(REPORT)).isEqualTo("399999");
    holder.run("SELECT pg_advisory_unlock_all()");
    assertThat(waiting).allSatisfy(it -> assertThat(it.join()).isNull());
  }

  @Test
  void aReportThatNobodyReadsLetsTheNextOneRun() throws SQLException {
    one.run("ALTER ROLE #_ann LIMIT (reports = 1); ALTER ROLE #_ann SET statement_timeout = '30s'");
    CopyOut unread =
        ann.copies().copyOut("COPY (SELECT i, repeat('x', 100) FROM " + SORTED + ") TO STDOUT");
    assertThat(unread.readFromCopy()).isNotNull();
    assertThat(logIn(0, "ann", PASSWORD).run(REPORT)).isEqualTo("399999");
    int rows = 1;
    while (unread.readFromCopy() != null) {
      rows++;
    }
    assertThat(rows).isEqualTo(399999);
  }

  private static CompletableFuture<Throwable> begin(Sql user, String sql) {
    return SmallCluster.SCHEDULER.spawn(() -> catchThrowable(() -> user.run(sql)));
  }

  private boolean hasSessions(String user, String condition) throws SQLException {
    return !one.run(
            "SELECT 1 FROM pg_stat_activity WHERE usename = '#_" + user + "' AND " + condition)
        .isEmpty();
  }

  private void awaitSessions(String user, String condition)
      throws SQLException, InterruptedException {
    while (!hasSessions(user, condition)) {
      Thread.sleep(20);
    }
  }
}
