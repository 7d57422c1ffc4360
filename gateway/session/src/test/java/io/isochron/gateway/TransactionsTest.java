package io.isochron.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.postgresql.copy.CopyIn;

class TransactionsTest extends GatewayTest {
  @Test
  void aTransactionIsOneDeltaThatNobodySeesBeforeItsCommit() throws SQLException {
    one.run(
        "BEGIN; SET LOCAL label = '#'; UPSERT INTO # VALUES (3, 'c', 30); DELETE FROM # WHERE id = 1");
    assertThat(one.run("SELECT * FROM # FOR SYSTEM_TIME AS OF DELTA " + loaded + " ORDER BY id"))
        .isEqualTo("1,a,10;2,b,20")
        .isEqualTo(two.rows());
    assertThat(two.run("SELECT tables, gateway FROM sys.writes WHERE label = '#'"))
        .isEqualTo(table + ",gateway-1");
    one.run("SET LOCAL fingerprint = 'abc'; COMMIT");

    assertThat(two.rows()).isEqualTo("2,b,20;3,c,30");
    assertThat(two.run("SELECT delta, row_count, fingerprint FROM sys.deltas WHERE label = '#'"))
        .isEqualTo(one.run("SELECT last_commit_delta()") + ",2,abc");
    assertThat(two.run("EXPLAIN SELECT delta FROM sys.deltas WHERE '#' = label AND delta > 0"))
        .contains("System view sys.deltas, by value");
    assertThat(two.run("SELECT count(*) FROM sys.deltas WHERE label = '#' AND delta < 0"))
        .isEqualTo("0");
    assertThat(two.run("SELECT count(*) FROM sys.deltas WHERE label = 'no #'")).isEqualTo("0");
    assertThat(two.run("SELECT count(*) FROM sys.deltas WHERE label = 'no #' OR label = '#'"))
        .isEqualTo("1");
    two.run("SET label = '#'");
    assertThat(two.refuses(SqlState.UNIQUE_VIOLATION, "DELETE FROM #").getConstraint())
        .isEqualTo("label");
  }

  @Test
  void aTableThatTheTransactionHasChangedIsNotReadFromBeforeTheChange() throws Exception {
    one.run("CREATE VIEW #_view AS TABLE #");
    one.run("CREATE TABLE #_other (id BIGINT PRIMARY KEY)");
    for (Sql sql : List.of(one, two)) {
      for (String read :
          List.of(
              "SELECT n FROM # WHERE id = 1",
              "SELECT sum(n) FROM #",
              "TABLE #_view",
              "SELECT 1 FROM #_other WHERE id IN (SELECT id FROM #)",
              "SELECT * FROM # FOR SYSTEM_TIME ALL",
              "EXPLAIN ANALYZE TABLE #",
              "CHECK TABLE #",
              "INSERT INTO #_other SELECT id FROM # FOR SYSTEM_TIME ALL")) {
        sql.run("BEGIN; UPDATE # SET n = 0 WHERE id = 9; " + read + "; ROLLBACK");
        sql.run("BEGIN; UPDATE # SET n = n - 3 WHERE id = 1; TABLE #_other");
        sql.refuses(SqlState.NOT_SUPPORTED, read);
        sql.run("ROLLBACK");
      }
      sql.refuses(SqlState.NOT_SUPPORTED, "DELETE FROM # WHERE id = 1; TABLE #");
      sql.run("BEGIN; TRUNCATE #; SET LOCAL delta = " + loaded);
      assertThat(sql.rows()).isEqualTo("1,a,10;2,b,20");
      sql.run("ROLLBACK");
    }
  }

  @Test
  void aChangeThroughAJoinedConnectionCountsAsTheTransactionsOwn() throws Exception {
    two.run("SET write = '" + one.run("BEGIN; LOCK TABLE #; SELECT write_id()") + "'");
    assertThat(one.rows()).isEqualTo(two.rows());
    two.copy("id, name, n", "1,z,0");

    one.refuses(SqlState.NOT_SUPPORTED, "SELECT n FROM # WHERE id = 1");
  }

  @Test
  void theFirstReadFixesTheDeltaAndAChangeSinceThenIsAConflict() throws SQLException {
    two.run("BEGIN; SELECT 1");
    one.run("UPDATE # SET n = 11 WHERE id = 1");
    assertThat(two.run("SELECT n FROM # WHERE id = 1")).isEqualTo("11");
    one.run("UPDATE # SET n = 12 WHERE id = 1");

    assertThat(two.run("SELECT n FROM # WHERE id = 1")).isEqualTo("11");
    assertThat(two.run("SELECT sum(n) FROM #")).isEqualTo("31");
    two.refuses(SqlState.ROLLED_BACK, "UPSERT INTO # VALUES (9, 'z', 0)");
  }

  @Test
  void anErrorFreesTheTablesAtOnceAndLeavesOnlyRollback() throws SQLException {
    one.run("BEGIN; LOCK TABLE #; UPSERT INTO # VALUES (3, 'c', 30)");
    two.refuses(SqlState.TABLE_BUSY, "DELETE FROM # WHERE id = 2");
    one.refuses(SqlState.DIVISION_BY_ZERO, "SELECT 1 / 0");

    assertThat(two.run("DELETE FROM # WHERE id = 2")).isEqualTo("1");
    one.refuses(SqlState.FAILED_TRANSACTION, "SELECT * FROM # WHERE id = 1");
    one.run("COMMIT");
    assertThat(one.rows()).isEqualTo("1,a,10");
  }

  @Test
  void theStatementsOfOneQueryCommitTogetherOrNotAtAll() throws SQLException {
    for (Sql sql : List.of(one, two)) {
      sql.refuses(
          SqlState.NOT_NULL_VIOLATION,
          "DELETE FROM # WHERE id = 1; UPSERT INTO # VALUES (3, 'c', NULL)");
      assertThat(sql.rows()).isEqualTo("1,a,10;2,b,20");
    }
  }

  @Test
  void settingsFollowTheirTransaction() throws SQLException {
    one.run("BEGIN; SET max_wait = 90000; SET LOCAL engine = 'row'");
    assertThat(one.run("SHOW engine")).isEqualTo("row");
    one.run("COMMIT; BEGIN; SET max_wait = '2h'; ROLLBACK");

    assertThat(one.run("SELECT current_setting('max_wait'), current_setting('engine')"))
        .isEqualTo("90s,auto");
    assertThat(
            open(0, "options=-c+engine=column").run("SET engine = 'row'; RESET ALL; SHOW engine"))
        .isEqualTo("column");
    one.refuses(SqlState.INVALID_PARAMETER, "SET engine = 'abacus'");
    one.refuses(SqlState.INVALID_PARAMETER, "SET max_wait = 'soon'");
    one.refuses(SqlState.UNDEFINED_OBJECT, "SET colour = 'red'");
  }

  @Test
  void writesAreRefusedWhereTheyCannotBelong() throws SQLException {
    one.refuses(SqlState.READ_ONLY, "SET LOCAL delta = 1; DELETE FROM #");
    one.refuses(SqlState.NO_ACTIVE_TRANSACTION, "SELECT write_id()");
    one.refuses(SqlState.ACTIVE_TRANSACTION, "BEGIN; ALTER TABLE # ARCHIVE HISTORY BEFORE DELTA 1");
    two.refuses(SqlState.READ_ONLY, "BEGIN READ ONLY; TRUNCATE #");
  }

  @Test
  void aTransactionIsReadOnlyByItsLatestModeAndByTheDefaultWhenItBegan() throws SQLException {
    for (String begin :
        List.of(
            "BEGIN; START TRANSACTION READ ONLY",
            "SET default_transaction_read_only = on; COMMIT; BEGIN; SET default_transaction_read_only = off",
            "BEGIN; SET SESSION CHARACTERISTICS AS TRANSACTION READ WRITE",
            "BEGIN; RESET ALL")) {
      one.run(begin);
      one.refuses(SqlState.READ_ONLY, "DELETE FROM #");
      one.run("ROLLBACK");
    }
    one.run("BEGIN; TABLE #");
    one.refuses(SqlState.ACTIVE_TRANSACTION, "SET TRANSACTION READ WRITE");
    two.run("BEGIN; SET default_transaction_read_only = on; DELETE FROM # WHERE id = 1; COMMIT");
    two.refuses(SqlState.READ_ONLY, "DELETE FROM #");
    assertThat(two.rows()).isEqualTo("2,b,20");
  }

  @Test
  void joinedStreamsCommitWithTheirWriteAndTheLaterOneWins() throws Exception {
    two.run("SET write = '" + one.run("BEGIN; SELECT write_id()") + "'");
    CopyIn earlier = two.copies().copyIn(two.copyStatement("id, name, n"));
    one.copy("id, name, n", "3,later,3\n");
    byte[] rows = "3,earlier,3\n4,d,4\n".getBytes(UTF_8);
    earlier.writeToCopy(rows, 0, rows.length);
    earlier.endCopy();
    one.run("COMMIT");

    assertThat(one.rows()).isEqualTo("1,a,10;2,b,20;3,later,3;4,d,4");
    Sql.refused(SqlState.ROLLED_BACK, () -> two.copy("id, name, n", "5,e,5\n"));
  }

  @Test
  void aJoinedStreamCannotChangeATableThatMovedPastTheOwnersDelta() throws Exception {
    String id = one.run("BEGIN; SELECT * FROM #; SELECT write_id()");
    two.run("UPDATE # SET n = 11 WHERE id = 1");
    two.run("SET write = '" + id + "'");
    two.copy("id, name, n", "1,stale,10\n");

    one.refuses(SqlState.ROLLED_BACK, "COMMIT");
    assertThat(one.rows()).isEqualTo("1,a,11;2,b,20");
  }

  @Test
  void aJoinedStreamCannotChangeATableThatMovedPastItsOwnDelta() throws Exception {
    two.run("BEGIN; SELECT * FROM #");
    one.run("UPDATE # SET n = 11 WHERE id = 1");
    two.run("SET write = '" + one.run("BEGIN; SELECT write_id()") + "'");

    two.refuses(SqlState.ROLLED_BACK, "UPSERT INTO # VALUES (1, 'stale', 10)");
    one.refuses(SqlState.ROLLED_BACK, "COMMIT");
  }

  @Test
  void anyFailureOnAJoinedConnectionRollsTheWriteBack() throws SQLException {
    two.run("SET write = '" + one.run("BEGIN; DELETE FROM #; SELECT write_id()") + "'");
    two.refuses(SqlState.SYNTAX_ERROR, "COPY # FROM NOWHERE");

    one.refuses(SqlState.ROLLED_BACK, "COMMIT");
    assertThat(one.rows()).isEqualTo("1,a,10;2,b,20");
  }

  @Test
  void aCancelledWriteCannotCommit() throws SQLException {
    String id = one.run("BEGIN; DELETE FROM #; SELECT write_id()");
    assertThat(two.run("SELECT cancel_write('" + id + "')")).isEqualTo("t");
    one.refuses(SqlState.ROLLED_BACK, "COMMIT");
  }

  @Test
  void aWriteEndsWhenItsClientLeavesOrFallsSilent() throws Exception {
    one.run("BEGIN; DELETE FROM #");
    one.connection().close();
    awaitNoWrite();

    open(0, "").run("SET idle_in_transaction_session_timeout = '300ms'; BEGIN; DELETE FROM #");
    awaitNoWrite();

    Sql stalled = open(0, "options=-c+idle_in_transaction_session_timeout=300");
    stalled.copies().copyIn(stalled.copyStatement("id, name, n"));
    awaitNoWrite();
    assertThat(two.rows()).isEqualTo("1,a,10;2,b,20");
  }

  private void awaitNoWrite() throws Exception {
    awaitNone("SELECT write_id FROM sys.writes WHERE tables = '#'");
  }
}
