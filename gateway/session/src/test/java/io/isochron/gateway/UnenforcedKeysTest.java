package io.isochron.gateway;

import static io.isochron.core.error.SqlState.FOREIGN_KEY_VIOLATION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A foreign key that is NOT ENFORCED, where PostgreSQL has nothing to compare with. */
class UnenforcedKeysTest extends GatewayTest {
  @BeforeEach
  void createChild() throws SQLException {
    one.run(
        "CREATE TABLE #_c (id INT PRIMARY KEY, parent BIGINT CONSTRAINT k REFERENCES # ON DELETE CASCADE DEFERRABLE NOT ENFORCED)");
    one.run("INSERT INTO #_c VALUES (1, 1), (2, 2)");
  }

  @Test
  void itTakesNoLockOnTheChild() throws SQLException {
    one.run("BEGIN; INSERT INTO #_c VALUES (3, 3)");
    two.run("SET lock_timeout = 100; DELETE FROM # WHERE id = 1; TRUNCATE # CASCADE");
    one.run("COMMIT");
    assertThat(two.run("SELECT count(*) FROM #_c")).isEqualTo("3");
  }

  @Test
  void aSharedWriteIsNeitherCheckedNorFollowedByAnAction() throws Exception {
    two.run("SET write = '" + one.run("BEGIN; SELECT write_id()") + "'");
    new Sql(two.connection(), table + "_c").copy("id, parent", "3,3\n");
    one.run("DELETE FROM # WHERE id = 1; COMMIT");
    assertThat(one.run("SELECT count(*) FROM #_c")).isEqualTo("3");
  }

  @Test
  void itOutlivesRebuildsAndRenamesAndLetsOrphansBeRestored() throws SQLException {
    long orphaned = one.commit("INSERT INTO #_c VALUES (3, 3)");
    one.run("DELETE FROM #_c");
    one.run("RESTORE TABLE #_c TO DELTA " + orphaned);
    one.run("ALTER TABLE # ALTER id TYPE INT USING id + 10");
    one.run("ALTER TABLE #_c DROP CONSTRAINT #_c_pkey; ALTER TABLE # RENAME TO #_p");
    assertThat(
            two.run(
                "SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = '#_c'::regclass"))
        .endsWith(table + "_p(id) ON DELETE CASCADE DEFERRABLE NOT ENFORCED");
    two.refuses(FOREIGN_KEY_VIOLATION, "ALTER TABLE #_c ALTER CONSTRAINT k ENFORCED");
    two.run("INSERT INTO #_p VALUES (1), (2), (3); ALTER TABLE #_c ALTER CONSTRAINT k ENFORCED");
    one.run("DELETE FROM #_p WHERE id > 1");
    assertThat(one.run("SELECT id FROM #_c")).isEqualTo("1");
  }

  @Test
  void turningItOnWaitsForAnOpenDeleteOfAParent() throws Exception {
    requireTurningOnSees("DELETE FROM # WHERE id = 1");
  }

  @Test
  void turningItOnWaitsForAnOpenInsertOfAnOrphan() throws Exception {
    requireTurningOnSees("INSERT INTO #_c VALUES (3, 3)");
  }

  private void requireTurningOnSees(String change) throws Exception {
    String turnOn = "ALTER TABLE #_c ALTER CONSTRAINT k ENFORCED";
    one.run("BEGIN; " + change);
    Sql impatient = open(1, "");
    impatient.run("SET lock_timeout = 100");
    impatient.refuses(SqlState.TABLE_BUSY, turnOn);
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<?> refused = threads.submit(() -> two.refuses(FOREIGN_KEY_VIOLATION, turnOn));
      one.run("COMMIT");
      refused.get();
    }
  }

  @Test
  void aDeleteThatWasPlannedBeforeItWasTurnedOnCascades() throws SQLException {
    LaggingCatalog catalog = SmallCluster.CATALOGS.getFirst();
    catalog.intercept(
        command -> {
          catalog.behave();
          assertThatNoException()
              .isThrownBy(() -> two.run("ALTER TABLE #_c ALTER CONSTRAINT k ENFORCED"));
          return command;
        });
    one.run("DELETE FROM # WHERE id = 1");
    assertThat(one.run("SELECT id FROM #_c")).isEqualTo("2");
  }

  @Test
  void aCheckThatIsPendingGoesWithItsEnforcementAndComesBackWithIt() throws SQLException {
    one.run("ALTER TABLE #_c ALTER CONSTRAINT k ENFORCED");
    String turnOff =
        "BEGIN; SET CONSTRAINTS ALL DEFERRED; INSERT INTO #_c VALUES (3, 3); SAVEPOINT s; ALTER TABLE #_c ALTER CONSTRAINT k NOT ENFORCED; ";
    one.refuses(FOREIGN_KEY_VIOLATION, turnOff + "ROLLBACK TO s; COMMIT");
    one.run(turnOff + "COMMIT");
    assertThat(one.run("SELECT count(*) FROM #_c")).isEqualTo("3");
  }
}
