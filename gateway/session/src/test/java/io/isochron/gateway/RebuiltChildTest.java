package io.isochron.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.copy.CopyIn;

/** A foreign key holds though its table is rebuilt while another write changes the parent. */
class RebuiltChildTest extends GatewayTest {
  private static final String DEFERRED = "DEFERRABLE INITIALLY DEFERRED";
  private static final String REBUILD = "ALTER TABLE #_c ALTER id TYPE BIGINT";
  private static final String CONVERT = "ALTER TABLE #_c ALTER p TYPE BIGINT USING p + 0";

  private void createChild(String options) throws SQLException {
    one.run("CREATE TABLE #_c (id INT PRIMARY KEY, p INT REFERENCES # " + options + ")");
    one.run("INSERT INTO #_c VALUES (5, 1)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        REBUILD,
        CONVERT,
        CONVERT + "; ALTER TABLE #_c RENAME CONSTRAINT #_c_p_fkey TO other",
        REBUILD + "; COMMIT; " + CONVERT + "; ALTER TABLE #_c RENAME TO #_d"
      })
  void aDeferredCheckFindsTheRebuiltChild(String migration) throws SQLException {
    createChild(DEFERRED);
    one.run("BEGIN; DELETE FROM # WHERE id = 1");
    open(0, "").run(migration);
    one.refuses(SqlState.FOREIGN_KEY_VIOLATION, "COMMIT");
    assertThat(two.rows()).isEqualTo("1,a,10;2,b,20");
  }

  @Test
  void aCheckThatWaitsBehindTheRebuildGoesOnAfterIt() throws Exception {
    createChild(DEFERRED);
    Sql migration = open(0, "");
    String pid = one.run("SET lock_timeout = '100s'; SELECT pg_backend_pid()");
    one.run("BEGIN; DELETE FROM # WHERE id = 1");
    migration.run("BEGIN; " + REBUILD);
    var commit =
        CompletableFuture.runAsync(() -> one.refuses(SqlState.FOREIGN_KEY_VIOLATION, "COMMIT"));
    awaitNone(
        "SELECT 1 WHERE NOT EXISTS (SELECT 1 FROM pg_locks WHERE NOT granted AND pid = "
            + pid
            + ")");
    migration.run("COMMIT");
    commit.get();
  }

  @Test
  void aDeleteThatLeavesNoOrphanCommits() throws SQLException {
    createChild(DEFERRED);
    one.run("BEGIN; DELETE FROM # WHERE id = 2");
    two.run(REBUILD);
    one.run("COMMIT");
    assertThat(two.rows()).isEqualTo("1,a,10");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "ON DELETE RESTRICT"})
  void aRunningStatementFindsTheRebuiltChild(String action) throws Exception {
    createChild(action);
    Sql.refused(
        action.isEmpty() ? SqlState.FOREIGN_KEY_VIOLATION : SqlState.RESTRICT_VIOLATION,
        deleteDuringRebuild()::endCopy);
    assertThat(two.rows()).isEqualTo("1,a,10;2,b,20");
  }

  @Test
  void aCascadeReachesTheRebuiltChild() throws Exception {
    createChild("ON DELETE CASCADE");
    deleteDuringRebuild().endCopy();
    assertThat(two.run("TABLE #_c")).isEmpty();
  }

  private CopyIn deleteDuringRebuild() throws SQLException, InterruptedException {
    CopyIn copy = one.copies().copyIn(one.copyStatement("id, sys_op"));
    byte[] row = "1,1\n".getBytes(UTF_8);
    copy.writeToCopy(row, 0, row.length);
    copy.flushCopy();
    awaitNone("SELECT 1 WHERE NOT EXISTS (SELECT 1 FROM sys.writes WHERE tables = '#')");
    open(0, "").run(CONVERT);
    return copy;
  }
}
