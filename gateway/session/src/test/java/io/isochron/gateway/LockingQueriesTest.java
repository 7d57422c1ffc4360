package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** FOR UPDATE takes the tables that its query reads. */
class LockingQueriesTest extends GatewayTest {
  @Test
  void nobodyChangesWhatWasReadForUpdate() throws SQLException {
    for (Sql reader : List.of(one, two)) {
      Sql other = open(0, "");
      reader.run("BEGIN");
      int n = Integer.parseInt(reader.run("SELECT n FROM # t WHERE id = 1 FOR UPDATE OF t"));
      other.refuses(SqlState.TABLE_BUSY, "UPDATE # SET n = 0 WHERE id = 1");
      reader.run("UPDATE # SET n = %d WHERE id = 1; COMMIT".formatted(n + 1));
    }
    assertThat(one.rows()).isEqualTo("1,a,12;2,b,20");
  }

  @Test
  void nowaitDoesNotWaitWhateverTheLockTimeout() throws SQLException {
    one.run("BEGIN; SELECT * FROM # LIMIT 1 FOR NO KEY UPDATE");
    two.run("SET lock_timeout = '1h'; SET statement_timeout = '30s'");
    two.refuses(SqlState.TABLE_BUSY, "BEGIN; SELECT * FROM # FOR SHARE NOWAIT");
    two.refuses(SqlState.TABLE_BUSY, "ROLLBACK; BEGIN; LOCK TABLE # NOWAIT");
  }

  @Test
  void aSnapshotThatIsOutOfDateIsRefusedAndReadCommittedMovesOn() throws SQLException {
    one.run("BEGIN; SELECT * FROM #");
    two.run("UPDATE # SET n = 1");
    one.refuses(SqlState.ROLLED_BACK, "SELECT * FROM # FOR UPDATE");
    one.run("ROLLBACK; BEGIN ISOLATION LEVEL READ COMMITTED; SELECT * FROM #");
    two.run("UPDATE # SET n = 2");
    assertThat(one.run("SELECT n FROM # WHERE id = 1 FOR UPDATE")).isEqualTo("2");
  }

  @Test
  void onItsOwnItMakesNoDelta() throws SQLException {
    assertThat(one.commit("SELECT * FROM # WHERE id = 1 FOR UPDATE")).isEqualTo(loaded);
    one.refuses(SqlState.READ_ONLY, "BEGIN READ ONLY; SELECT * FROM # FOR UPDATE");
  }
}
