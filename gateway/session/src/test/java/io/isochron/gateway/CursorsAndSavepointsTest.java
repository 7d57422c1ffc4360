package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What drivers do inside a transaction besides reading and writing. */
class CursorsAndSavepointsTest extends GatewayTest {
  @Test
  void aCursorGoesThroughItsQueryOnceAndEndsWithItsTransaction() throws SQLException {
    for (Sql sql : List.of(one, two)) {
      sql.refuses(SqlState.NO_ACTIVE_TRANSACTION, "DECLARE c CURSOR FOR SELECT 1");
      sql.run("BEGIN; DECLARE c NO SCROLL CURSOR FOR SELECT g FROM generate_series(1, 10000) g");
      sql.run("DECLARE d CURSOR FOR SELECT name FROM # ORDER BY id");
      assertThat(sql.run("FETCH 2 FROM c")).isEqualTo("1;2");
      assertThat(sql.run("MOVE FORWARD 9995 IN c")).isEqualTo("9995");
      assertThat(sql.run("FETCH NEXT c")).isEqualTo("9998");
      assertThat(sql.run("FETCH ALL c")).isEqualTo("9999;10000");
      assertThat(sql.run("FETCH c")).isEmpty();
      assertThat(sql.run("CLOSE c; DELETE FROM #; FETCH 5 d")).isEqualTo("a;b");
      sql.run("ROLLBACK");
      sql.refuses(SqlState.UNKNOWN_PORTAL, "FETCH d");
    }
  }

  @Test
  void aCursorOverAnOldDeltaLeavesTheTransactionAtTheLatest() throws SQLException {
    one.run("UPDATE # SET n = n + 1");
    one.run(
        "BEGIN; SET LOCAL delta = "
            + loaded
            + "; DECLARE c CURSOR FOR SELECT sum(n), read_delta() FROM #");
    assertThat(one.run("SET LOCAL delta = 'latest'; FETCH c")).isEqualTo("30," + loaded);
    assertThat(one.run("SELECT sum(n) FROM #")).isEqualTo("32");
  }

  @Test
  void goingBackToASavepointUndoesTheWriteTheSettingsAndTheFailure() throws SQLException {
    one.run("BEGIN; SET LOCAL engine = 'row'; SAVEPOINT s; SET engine = 'column'; DELETE FROM #");
    one.refuses(SqlState.DIVISION_BY_ZERO, "SAVEPOINT later; SELECT 1 / 0");
    one.run("ROLLBACK TO SAVEPOINT s");
    assertThat(one.run("SHOW engine")).isEqualTo("row");
    assertThat(one.rows()).isEqualTo("1,a,10;2,b,20");
    one.run(
        "DELETE FROM # WHERE id = 1; ROLLBACK TO s; DELETE FROM # WHERE id = 2; RELEASE s; COMMIT");

    assertThat(two.rows()).isEqualTo("1,a,10");
    assertThat(one.run("SHOW engine")).isEqualTo("auto");
    one.refuses(SqlState.UNKNOWN_SAVEPOINT, "BEGIN; ROLLBACK TO s");
  }

  @Test
  void goingBackClosesOnlyThePortalsThatCameAfterTheSavepoint() throws SQLException {
    two.connection().setAutoCommit(false);
    try (Statement older = two.connection().createStatement();
        Statement newer = two.connection().createStatement()) {
      older.setFetchSize(1);
      newer.setFetchSize(1);
      ResultSet kept = older.executeQuery("SELECT * FROM generate_series(1, 4)");
      two.run("SAVEPOINT s");
      ResultSet closed = newer.executeQuery("SELECT * FROM generate_series(1, 4)");
      two.run("ROLLBACK TO s");
      Sql.refused(SqlState.UNKNOWN_PORTAL, () -> Sql.text(closed));
      two.run("ROLLBACK TO s");
      assertThat(Sql.text(kept)).isEqualTo("1;2;3;4");

      ResultSet waiting = older.executeQuery("SELECT * FROM generate_series(1, 4)");
      two.refuses(SqlState.DIVISION_BY_ZERO, "SAVEPOINT t; SELECT 1 / 0");
      Sql.refused(SqlState.FAILED_TRANSACTION, () -> Sql.text(waiting));
    }
  }

  @Test
  void goingBackIsRefusedOnceAnotherConnectionMayHaveCommittedTheChanges() throws SQLException {
    String write = one.run("BEGIN; SELECT write_id()");
    two.run("BEGIN; SAVEPOINT s; SET write = '" + write + "'; DELETE FROM # WHERE id = 1");
    one.run("COMMIT");
    assertThat(two.refuses(SqlState.OUTCOME_UNKNOWN, "ROLLBACK TO s").getDetail())
        .contains(SqlState.NOT_SUPPORTED.code());
    assertThat(one.rows()).isEqualTo("2,b,20");
  }
}
