package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.isochron.catalog.Command;
import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** What a client is told of a write, or can learn of it, is what became of it. */
class OutcomesTest extends GatewayTest {
  private static final String UNCHANGED = "1,a,10;2,b,20";

  private final LaggingCatalog catalogOfOne = SmallCluster.CATALOGS.get(0);
  private final LaggingCatalog catalogOfTwo = SmallCluster.CATALOGS.get(1);

  @Test
  void aChangeThatCallsWriteIdIsSavedWithTheRestOfItsTransaction() throws SQLException {
    for (Sql sql : List.of(one, two)) {
      sql.run("BEGIN; UPSERT INTO # VALUES (3, 'c', 30), (4, 'd', 40)");
      String id = sql.run("UPDATE # SET name = write_id() WHERE id = 1 RETURNING name");
      sql.run("UPSERT INTO # VALUES (3, 'later', 31); COMMIT");
      sql.run("BEGIN; DELETE FROM # WHERE id = 4 RETURNING write_id(); COMMIT");
      assertThat(sql.rows()).isEqualTo("1," + id + ",10;2,b,20;3,later,31");
    }
  }

  @Test
  void aLoneDefinitionThatHoldsNoTableRunsAgainIfTheCatalogGivesUpItsWrite() throws SQLException {
    // The first command opens the write, the second defines, and the third commits.
    for (int command = 2; command <= 3; command++) {
      giveUpWritesBefore(command);
      one.run("CREATE TAG #");
      assertThat(two.run("SELECT count(*) > 0 FROM sys.tags WHERE name = '#'")).isEqualTo("t");
      giveUpWritesBefore(command);
      one.run("DROP TAG #");
      assertThat(two.run("SELECT count(*) FROM sys.tags WHERE name = '#'")).isEqualTo("0");
    }
  }

  @Test
  void soDoesALoneAlterTableWithAllItsSteps() throws SQLException {
    String options = "SELECT read_lease, hot_history FROM sys.tables WHERE table_name = '#'";
    giveUpWritesBefore(2);
    one.run("ALTER TABLE # SET (read_lease = '50ms')");
    assertThat(two.run(options)).isEqualTo("50ms,null");
    // Each step is a command, and the fourth commits.
    for (int command = 2; command <= 4; command++) {
      giveUpWritesBefore(command);
      one.run(
          "ALTER TABLE # SET (read_lease = '6%1$sms'), SET (hot_history = '%1$s deltas')"
              .formatted(command));
      assertThat(two.run(options)).isEqualTo("6%1$sms,%1$s deltas".formatted(command));
    }
    giveUpWritesBefore(2);
    one.run("ALTER TABLE # TRUNCATE HISTORY BEFORE DELTA " + two.run("SELECT read_delta()"));
  }

  @Test
  void anAlterTableThatHoldsItsTableOrIsCancelledOrIsNotAloneDoesNotRunAgain() throws SQLException {
    String setLease = "ALTER TABLE # SET (read_lease = '50ms')";
    giveUpWritesBefore(3);
    one.refuses(SqlState.ROLLED_BACK, setLease + ", ADD more int");
    cancelWritesBefore(2);
    one.refuses(SqlState.ROLLED_BACK, setLease);
    one.run("BEGIN");
    giveUpWritesBefore(2);
    one.refuses(SqlState.ROLLED_BACK, setLease);
    one.run("ROLLBACK");
    assertThat(two.run("SELECT read_lease FROM sys.tables WHERE table_name = '#'"))
        .isEqualTo("null");
    one.run("ALTER TABLE # ADD more int");
  }

  @Test
  void aLoneDefinitionWhoseWriteIsCancelledDoesNotRunAgain() throws SQLException {
    for (int command = 2; command <= 3; command++) {
      cancelWritesBefore(command);
      one.refuses(SqlState.ROLLED_BACK, "CREATE VIEW #_v AS TABLE #");
      two.refuses(SqlState.UNDEFINED_TABLE, "TABLE #_v");
    }
    cancelWritesBefore(2);
    one.refuses(SqlState.ROLLED_BACK, "DROP TABLE #");
    assertThat(one.rows()).isEqualTo(UNCHANGED);
  }

  @Test
  void aDefinitionWhoseWriteIsGivenUpWhileItHoldsATableDoesNotRunAgain() throws SQLException {
    giveUpWritesBefore(2);
    one.refuses(SqlState.ROLLED_BACK, "DROP TABLE #");
    assertThat(one.rows()).isEqualTo(UNCHANGED);
    one.run("DROP TABLE #");
  }

  @Test
  void aConnectionThatIsEndedDuringItsCommitHearsThatTheOutcomeIsUnknown() throws Exception {
    String end = "SELECT pg_terminate_backend(" + one.run("SELECT pg_backend_pid()") + ")";
    one.run("BEGIN; UPSERT INTO # VALUES (3, 'c', 30)");
    CompletableFuture<String> ended = new CompletableFuture<>();
    catalogOfOne.intercept(
        commit -> {
          catalogOfOne.behave();
          assertThatNoException().isThrownBy(() -> ended.complete(two.run(end)));
          return commit;
        });
    one.refuses(SqlState.OUTCOME_UNKNOWN, "COMMIT");
    assertThat(ended.join()).isEqualTo("t");
    awaitNone("SELECT 1 FROM sys.writes");
  }

  @Test
  void aConnectionThatIsEndedAfterItsCommitWasAnsweredIsInNoDoubt() throws SQLException {
    one.run("UPSERT INTO # VALUES (3, 'c', 30)");
    one.refuses(SqlState.TERMINATED, "SELECT pg_terminate_backend(pg_backend_pid())");
  }

  private void giveUpWritesBefore(int command) {
    before(
        command,
        () ->
            SmallCluster.CATALOGS
                .get(1)
                .submit(
                    new Command.Mark(catalogOfOne.boot(), false),
                    SmallCluster.SCHEDULER.deadline(Duration.ofMinutes(1))));
  }

  private void cancelWritesBefore(int command) {
    before(
        command,
        () -> {
          for (long write : catalogOfOne.state().writes().keySet()) {
            two.run("SELECT cancel_write('" + write + "')");
          }
        });
  }

  private void before(int command, ThrowingCallable action) {
    AtomicInteger left = new AtomicInteger(command);
    catalogOfOne.intercept(
        next -> {
          if (left.decrementAndGet() == 0) {
            assertThatNoException().isThrownBy(action);
          }
          return next;
        });
  }

  @Test
  void aLargeChangeThatCallsWriteIdIsSavedAndOthersMayJoinAfterIt() throws SQLException {
    one.run(
        "BEGIN; UPSERT INTO # (id, n) SELECT i, write_id() * 0 + 1 FROM generate_series(1, 50000) i");
    two.run("SET write = '" + one.run("SELECT write_id()") + "'");
    two.run("UPSERT INTO # VALUES (2, 'joined', 2)");
    one.run("COMMIT");
    assertThat(one.run("SELECT count(*), sum(n), min(name), max(name) FROM #"))
        .isEqualTo("50000,50001,a,joined");
  }

  @Test
  void aJoinedRollbackThatCannotReachTheCatalogSaysSoAndIsRepeatedUntilItDoes() throws Exception {
    for (String failing : List.of("ROLLBACK", "SELECT 1 / 0")) {
      String id = joinAndChange();
      catalogOfTwo.cutOff(true);
      two.refuses(SqlState.OUTCOME_UNKNOWN, failing);
      catalogOfTwo.cutOff(false);
      while (!one.run("SELECT 1 FROM sys.writes WHERE write_id = " + id).isEmpty()) {
        Thread.sleep(20);
      }
      one.refuses(SqlState.ROLLED_BACK, "COMMIT");
      two.run("ROLLBACK");
      assertThat(one.rows()).isEqualTo(UNCHANGED);
    }
  }

  @Test
  void aJoinedTransactionWhoseRowsHaveCommittedIsNotSaidToRollBack() throws SQLException {
    for (String failing : List.of("ROLLBACK", "UPSERT INTO # VALUES (4, 'd', 40)")) {
      joinAndChange();
      long delta = one.commit("COMMIT");
      assertThat(two.refuses(SqlState.OUTCOME_UNKNOWN, failing).getMessage())
          .contains("committed as delta " + delta);
    }
  }

  @Test
  void aJoinedConnectionMayHaveOnlyTheLabelOfItsWrite() throws SQLException {
    String change = "UPSERT INTO # VALUES (3, 'c', 30)";
    String label = "SET LOCAL label = '#'";
    for (String joined : List.of(label + "; " + change, change + "; " + label + "; COMMIT")) {
      two.run("SET write = '" + one.run("BEGIN; SELECT write_id()") + "'");
      two.refuses(SqlState.NOT_SUPPORTED, "BEGIN; " + joined);
      two.run("ROLLBACK");
      one.refuses(SqlState.ROLLED_BACK, "COMMIT");
      assertThat(one.rows()).isEqualTo(UNCHANGED);
    }

    two.run("SET write = '" + one.run("BEGIN; " + label + "; SELECT write_id()") + "'");
    two.run("BEGIN; " + label + "; " + change + "; COMMIT");
    one.run("COMMIT");
    assertThat(one.run("SELECT row_count FROM sys.deltas WHERE label = '#'")).isEqualTo("1");
  }

  private String joinAndChange() throws SQLException {
    String id = one.run("BEGIN; SELECT write_id()");
    two.run("SET write = '" + id + "'");
    two.run("BEGIN; UPSERT INTO # VALUES (3, 'c', 30)");
    return id;
  }

  @Test
  void aLabelSetAfterTheLastChangeShowsAmongTheOpenWritesOnceThatIsAnswered() throws SQLException {
    one.run("BEGIN; DELETE FROM # WHERE id = 1");
    one.run("SET LOCAL label = '#'");
    assertThat(two.run("SELECT tables FROM sys.writes WHERE label = '#'")).isEqualTo(table);
  }

  @Test
  void anEmptyWriteUnderALabelKeepsALateOneFromCommitting() throws SQLException {
    two.run("BEGIN; SET LOCAL label = '#'; SELECT write_id(); COMMIT");
    one.refuses(SqlState.UNIQUE_VIOLATION, "SET label = '#'; DELETE FROM #");
    assertThat(one.rows()).isEqualTo(UNCHANGED);
  }

  @Test
  void aLabelThatWasAbsentAfterItsConnectionClosedNeverCommits() throws Exception {
    Map<String, String> answeredAndLost =
        Map.of(
            "SET label = '#'",
            "UPSERT INTO # VALUES (3, 'c', 30)",
            "BEGIN; DELETE FROM #",
            "SET LOCAL label = '#'; COMMIT");
    for (String answered : answeredAndLost.keySet()) {
      String write = answeredAndLost.get(answered);
      Sql lost = open(0, "preferQueryMode=simple");
      lost.run(answered);
      CompletableFuture<Void> held = new CompletableFuture<>();
      CompletableFuture<Void> resumed = new CompletableFuture<>();
      CompletableFuture<Command> ending = new CompletableFuture<>();
      catalogOfOne.intercept(
          command -> {
            if (held.complete(null)) {
              resumed.join();
            } else {
              ending.complete(command);
            }
            return command;
          });

      Thread client =
          Thread.startVirtualThread(
              () -> {
                var _ = catchThrowable(() -> lost.run(write));
              });
      held.join();
      lost.connection().abort(Runnable::run);
      client.join();

      assertThat(two.run("SELECT 1 FROM sys.writes WHERE label = '#'")).isEmpty();
      resumed.complete(null);
      assertThat(ending.join()).as(write).isInstanceOf(Command.Abort.class);
      awaitNone("SELECT 1 FROM sys.writes WHERE label = '#'");
      assertThat(two.rows()).isEqualTo(UNCHANGED);
    }
  }

  /** No gateway can tell such a request from a first try that a client sent after its look. */
  @Test
  void aRequestThatTheNetworkHeldDuringALookCommitsOnceAndItsRepeatIsRefused() throws Exception {
    deliverLate(() -> {});
    assertThat(two.run("SELECT count(*) FROM sys.deltas WHERE label = '#'")).isEqualTo("1");
    two.refuses(SqlState.UNIQUE_VIOLATION, "SET LOCAL label = '#'; DELETE FROM # WHERE id = 1");
  }

  @Test
  void aWriteThatWasGivenUpStaysSoThoughTheNetworkDeliversIt() throws Exception {
    deliverLate(() -> two.run("BEGIN; SET LOCAL label = '#'; SELECT write_id(); COMMIT"));
    assertThat(two.rows()).isEqualTo(UNCHANGED);
  }

  private interface Meanwhile {
    void run() throws SQLException;
  }

  /** A labelled statement arrives after its client has closed the connection and looked for it. */
  private void deliverLate(Meanwhile meanwhile) throws Exception {
    try (SlowPath path = new SlowPath(0)) {
      Sql lost = new Sql(path.connect("preferQueryMode=simple"), table);
      lost.run("SET label = '#'");
      CompletableFuture<?> held = path.holdNext();
      Thread client =
          Thread.startVirtualThread(
              () -> {
                var _ = catchThrowable(() -> lost.run("DELETE FROM # WHERE id = 1"));
              });
      held.join();
      lost.connection().abort(Runnable::run);
      client.join();
      assertThat(two.run("SELECT 1 FROM sys.writes WHERE label = '#'")).isEmpty();
      assertThat(two.run("SELECT 1 FROM sys.deltas WHERE label = '#'")).isEmpty();
      meanwhile.run();
      path.deliver();
    }
  }
}
