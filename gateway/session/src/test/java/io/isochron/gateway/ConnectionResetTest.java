package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** What DISCARD, ON COMMIT and ROLLBACK TO take from a connection is gone at once and for good. */
class ConnectionResetTest extends WithUsers {
  @Test
  void discardAllForgetsTheDeltasThatWereReadAndCommitted() throws SQLException {
    one.run("TABLE #");
    one.run("DISCARD ALL");
    assertThat(one.run("SELECT last_commit_delta(), last_read_delta()")).isEqualTo("null,null");
  }

  @Test
  void aLaterErrorDoesNotUndoDiscardAll() throws SQLException {
    two.run("SET ROLE #_ann; SET lock_timeout = '7s'");
    two.refuses(SqlState.DIVISION_BY_ZERO, "DISCARD ALL; SELECT 1 / 0");
    assertThat(two.run("SELECT current_user")).isEqualTo(SmallCluster.USER);
    assertThat(two.run("SHOW lock_timeout")).isEqualTo(one.run("SHOW lock_timeout"));
  }

  @Test
  void discardAllCommitsNoEarlierChange() throws SQLException {
    two.refuses(SqlState.ACTIVE_TRANSACTION, "DELETE FROM #; DISCARD ALL");
    assertThat(one.run("SELECT count(*) FROM #")).isEqualTo("2");
  }

  @Test
  void temporaryThingsAreGoneWhenDiscardAllAnswers() throws SQLException {
    two.run("CREATE TEMP VIEW #_v AS TABLE #");
    two.run("DISCARD ALL");
    assertThat(SmallCluster.CATALOGS.get(1).state().views().keySet())
        .noneMatch(it -> it.endsWith("." + table + "_v"));
    two.run("DROP TABLE #");
  }

  @Test
  void discardSequencesForgetsTheLastNumbers() throws SQLException {
    one.run("CREATE SEQUENCE #_q");
    one.run("SELECT nextval('#_q'); DISCARD PLANS; SELECT lastval(); DISCARD SEQUENCES");
    one.refuses(SqlState.UNAVAILABLE, "SELECT lastval()");
    one.refuses(SqlState.UNAVAILABLE, "SELECT currval('#_q')");
  }

  @Test
  void rollbackToClosesOnlyLaterHeldCursors() throws SQLException {
    one.run("BEGIN; DECLARE early CURSOR WITH HOLD FOR SELECT 1; SAVEPOINT s");
    one.run("DECLARE late CURSOR WITH HOLD FOR SELECT 2; ROLLBACK TO s; COMMIT");
    one.refuses(SqlState.UNKNOWN_PORTAL, "FETCH late");
    assertThat(one.run("FETCH early")).isEqualTo("1");
  }

  @Test
  void onCommitEmptiesTablesUnderAnyRole() throws SQLException {
    one.run("CREATE TEMP TABLE #_a (id INT PRIMARY KEY) ON COMMIT DELETE ROWS");
    one.run("CREATE TEMP TABLE #_b (id INT PRIMARY KEY) ON COMMIT DELETE ROWS");
    one.run("GRANT INSERT ON #_b TO #_ann");
    one.run("SET ROLE #_ann");
    one.run("INSERT INTO #_b VALUES (1)");
    one.refuses(SqlState.NOT_PERMITTED, "INSERT INTO #_a VALUES (1)");
    one.refuses(SqlState.NOT_PERMITTED, "TABLE #");
    assertThat(one.run("RESET ROLE; TABLE #_b")).isEmpty();
  }

  @Test
  void discardTempNeedsNoRight() throws SQLException {
    one.run("CREATE TEMP TABLE #_a (id SERIAL PRIMARY KEY); CREATE TEMP SEQUENCE #_q");
    one.run("CREATE TEMP VIEW #_v AS SELECT 1");
    one.run("SET ROLE #_ann");
    one.refuses(SqlState.NOT_PERMITTED, "DROP TABLE #_a");
    one.run("DISCARD TEMP");
    one.run("RESET ROLE");
    one.refuses(SqlState.UNDEFINED_TABLE, "TABLE #_a");
    one.refuses(SqlState.UNDEFINED_TABLE, "TABLE #_v");
  }
}
