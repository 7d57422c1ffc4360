package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

/** Under READ COMMITTED each statement reads the latest delta. */
class ReadCommittedTest extends GatewayTest {
  @Test
  void eachStatementSeesWhatHasCommittedAndACursorKeepsItsDelta() throws SQLException {
    two.connection().setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
    two.connection().setAutoCommit(false);
    two.run("DECLARE c CURSOR FOR SELECT n FROM # ORDER BY id");
    for (int n = 1; n < 9; n++) {
      long delta = one.commit("UPDATE # SET n = " + n);
      assertThat(two.run("SELECT n FROM # WHERE id = 1")).isEqualTo(String.valueOf(n));
      assertThat(two.run("SELECT sum(n), read_delta() FROM #")).isEqualTo(2 * n + "," + delta);
    }
    assertThat(two.run("FETCH ALL c")).isEqualTo("10;20");
    one.run("UPDATE # SET n = 50");
    two.run("UPDATE # SET n = n + 1");
    two.connection().commit();
    assertThat(one.rows()).isEqualTo("1,a,51;2,b,51");
  }

  @Test
  void aChangeThatWaitedForItsTableSeesWhatTheHolderCommitted() throws Exception {
    two.run("SET lock_timeout = '1min'; BEGIN ISOLATION LEVEL READ COMMITTED; SELECT n FROM #");
    one.run("BEGIN; UPDATE # SET n = n + 1");
    FutureTask<String> waiting = new FutureTask<>(() -> two.run("UPDATE # SET n = n * 2"));
    Thread.startVirtualThread(waiting);
    one.run("INSERT INTO # VALUES (3, 'c', 30); COMMIT");
    assertThat(waiting.get()).isEqualTo("3");
    two.run("COMMIT");
    assertThat(one.rows()).isEqualTo("1,a,22;2,b,42;3,c,60");
  }

  @Test
  void theLevelIsChosenBeforeTheFirstQueryAndLastsForItsTransaction() throws SQLException {
    assertThat(one.run("SHOW transaction_isolation")).isEqualTo("repeatable read");
    one.run("BEGIN; SET TRANSACTION ISOLATION LEVEL READ COMMITTED; SELECT * FROM #");
    assertThat(one.run("SHOW transaction_isolation")).isEqualTo("read committed");
    one.refuses(SqlState.ACTIVE_TRANSACTION, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ");
    assertThat(one.run("ROLLBACK; SHOW transaction_isolation")).isEqualTo("repeatable read");

    one.run("BEGIN; SELECT * FROM #; SET default_transaction_isolation = 'read committed'");
    two.run("DELETE FROM #");
    assertThat(one.rows()).isEqualTo("1,a,10;2,b,20");
    assertThat(one.run("COMMIT; SHOW transaction_isolation")).isEqualTo("read committed");
  }
}
