package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.state.CatalogState;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A right that was never given, or has been taken away, cannot be used by any path. */
class WithheldRightsTest extends WithUsers {
  private String pastOfDroppedSchema() throws SQLException {
    one.run("CREATE SCHEMA #_s; CREATE TABLE #_s.t (id INT PRIMARY KEY)");
    long filled = one.commit("INSERT INTO #_s.t VALUES (5)");
    one.run("GRANT SELECT ON #_s.t TO #_ann, #_bob; GRANT USAGE ON SCHEMA #_s TO #_bob");
    one.run("DROP SCHEMA #_s CASCADE");
    return "SELECT id FROM #_s.t FOR SYSTEM_TIME AS OF DELTA " + filled;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "REVOKE SELECT ON #_v FROM #_bob; DROP VIEW #_v",
        "REVOKE SELECT ON #_v FROM #_bob; DROP TABLE # CASCADE; CREATE VIEW #_v AS SELECT 1",
        "DROP VIEW #_v; REVOKE SELECT ON # FROM #_bob; DROP TABLE # PURGE",
        "SAVEPOINT s; DROP VIEW #_v; ROLLBACK TO s; REVOKE ALL ON #_v FROM #_bob; DROP VIEW #_v"
      })
  void aHeldCursorEndsWithARevokeInTheTransactionThatDropsWhatItRead(String steps)
      throws SQLException {
    holdCursorThrough(steps);
    bob.refuses(SqlState.NOT_PERMITTED, "FETCH ALL c");
  }

  @Test
  void aHeldCursorOutlivesARevokeThatWasUndoneBeforeTheDrop() throws SQLException {
    holdCursorThrough(
        "SAVEPOINT s; REVOKE ALL ON #_v FROM #_bob; DROP VIEW #_v; ROLLBACK TO s; DROP VIEW #_v");
    assertThat(bob.run("FETCH ALL c")).isEqualTo("1;2");
  }

  private void holdCursorThrough(String transaction) throws SQLException {
    one.run("CREATE VIEW #_v AS SELECT id FROM #; GRANT SELECT ON #, #_v TO #_bob");
    bob.run("DECLARE c CURSOR WITH HOLD FOR SELECT id FROM # JOIN #_v USING (id) ORDER BY id");
    two.run("BEGIN; " + transaction + "; COMMIT");
  }

  @Test
  void askingForASequenceDoesNotTellAHiddenTablesColumns() throws SQLException {
    bob.refuses(SqlState.NOT_PERMITTED, "SELECT pg_get_serial_sequence('#', 'name')");
    bob.refuses(SqlState.NOT_PERMITTED, "SELECT pg_get_serial_sequence('#', 'none')");
    one.run("GRANT INSERT ON # TO #_bob");
    assertThat(bob.run("SELECT pg_get_serial_sequence('#', 'name')")).isEqualTo("null");
  }

  @Test
  void aDroppedSchemasHistoryStillNeedsUsage() throws SQLException {
    String past = pastOfDroppedSchema();
    ann.refuses(SqlState.NOT_PERMITTED, past);
    assertThat(bob.run(past)).isEqualTo("5");
    one.run("GRANT USAGE ON SCHEMA #_s TO #_ann; REVOKE USAGE ON SCHEMA #_s FROM #_bob");
    bob.refuses(SqlState.NOT_PERMITTED, past);
    assertThat(ann.run(past)).isEqualTo("5");
  }

  @Test
  void aDroppedSchemaKeepsNoUserFromBeingDropped() throws SQLException {
    one.run("CREATE SCHEMA #_s AUTHORIZATION #_ann; GRANT USAGE ON SCHEMA #_s TO #_bob");
    one.run("DROP SCHEMA #_s");
    one.run("DROP USER #_ann");
    one.run("CREATE SCHEMA #_s");
    assertThat(one.run("SELECT 1 FROM sys.grants WHERE user_name IN ('#_ann', '#_bob')")).isEmpty();
  }

  @Test
  void aSchemaOfTheSameNameDoesNotOpenThatHistory() throws SQLException {
    var _ = pastOfDroppedSchema();
    one.run("GRANT CREATE ON SCHEMA public TO #_ann");
    ann.refuses(SqlState.NOT_PERMITTED, "CREATE SCHEMA #_s");
    one.run("DROP TABLE #_s.t PURGE");
    ann.run("CREATE SCHEMA #_s");
  }

  @Test
  void aRevokeReachesADroppedTableByAFormerName() throws SQLException {
    one.run("GRANT SELECT ON # TO #_ann");
    one.run("ALTER TABLE # RENAME TO #_old");
    one.run("CREATE TABLE # (id INT PRIMARY KEY)");
    one.run("DROP TABLE #_old");
    one.run("REVOKE SELECT ON # FROM #_ann");
    ann.refuses(SqlState.NOT_PERMITTED, "SELECT * FROM # FOR SYSTEM_TIME AS OF DELTA " + loaded);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "WITH HOLD"})
  void aCursorEndsWithTheRoleThatDeclaredIt(String hold) throws SQLException {
    one.run("CREATE ROLE #_staff; GRANT SELECT ON # TO #_staff; GRANT #_staff TO #_bob");
    bob.run("BEGIN; SET ROLE #_staff; DECLARE c CURSOR " + hold + " FOR TABLE #; RESET ROLE");
    two.run("REVOKE #_staff FROM #_bob");
    bob.refuses(SqlState.NOT_PERMITTED, "FETCH ALL c");
  }

  @Test
  void aHeldCursorEndsWithItsRight() throws SQLException {
    one.run("GRANT SELECT ON # TO #_bob");
    bob.run("DECLARE c CURSOR WITH HOLD FOR TABLE #");
    two.run("REVOKE SELECT ON # FROM #_bob");
    bob.refuses(SqlState.NOT_PERMITTED, "FETCH ALL c");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "REVOKE SELECT ON # FROM #_staff|DROP VIEW #_v|DROP TABLE # PURGE",
        "REVOKE SELECT ON #_v FROM #_staff|DROP VIEW #_v",
        "DROP VIEW #_v|DROP TABLE # PURGE|REVOKE #_staff FROM #_bob"
      })
  void aDropDoesNotGiveAHeldCursorItsRightBack(String steps) throws SQLException {
    one.run("CREATE ROLE #_staff; GRANT #_staff TO #_bob");
    one.run("CREATE VIEW #_v AS SELECT id FROM #; GRANT SELECT ON #, #_v TO #_staff");
    bob.run("DECLARE c CURSOR WITH HOLD FOR SELECT id FROM # JOIN #_v USING (id)");
    for (String step : steps.split("\\|", -1)) {
      two.run(step);
    }
    bob.refuses(SqlState.NOT_PERMITTED, "FETCH ALL c");
  }

  @Test
  void aMemberUsesItsRolesConsumerWithoutTakingTheRole() throws SQLException {
    one.run("CREATE ROLE #_staff; GRANT SELECT ON # TO #_staff, #_ann; GRANT #_staff TO #_bob");
    bob.run("SET ROLE #_staff");
    bob.run("CREATE CONSUMER #_c FOR TABLE #");
    try {
      bob.run("RESET ROLE");
      ann.refuses(SqlState.NOT_PERMITTED, "PEEK CONSUMER #_c");
      assertThat(bob.run("PEEK CONSUMER #_c")).isNotEmpty();
      bob.run("DROP CONSUMER #_c");
    } finally {
      one.run("DROP CONSUMER IF EXISTS #_c");
    }
  }

  @Test
  void aTableIsDroppedOnCommitUnderAnyRole() throws SQLException {
    one.run("BEGIN; CREATE TEMP TABLE #x (a INT) ON COMMIT DROP; SET LOCAL ROLE #_bob; COMMIT");
    one.refuses(SqlState.UNDEFINED_TABLE, "TABLE #x");
  }

  @Test
  void aHeldCursorOutlivesWhatItHasRead() throws SQLException {
    one.run("CREATE VIEW #_v AS SELECT id FROM #; GRANT SELECT ON #, #_v TO #_bob");
    bob.run("DECLARE c CURSOR WITH HOLD FOR SELECT id FROM # JOIN #_v USING (id) ORDER BY id");
    two.run("DROP VIEW #_v");
    two.run("DROP TABLE # PURGE");
    assertThat(bob.run("FETCH ALL c")).isEqualTo("1;2");
  }

  @Test
  void aFormerMemberCannotChangeItsRolesConsumer() throws SQLException {
    one.run("CREATE ROLE #_staff; GRANT SELECT ON # TO #_staff; GRANT #_staff TO #_bob");
    bob.run("SET ROLE #_staff");
    bob.run("CREATE CONSUMER #_c FOR TABLE #");
    try {
      one.run("REVOKE #_staff FROM #_bob");
      bob.refuses(SqlState.NOT_PERMITTED, "DROP CONSUMER #_c");
    } finally {
      one.run("DROP CONSUMER IF EXISTS #_c");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"nextval('#_q')", "setval('#_q', 1)"})
  void aLaggingGatewayRefusesARevokedSequence(String call) throws SQLException {
    one.run("CREATE SEQUENCE #_q CACHE 10; GRANT ALL ON SEQUENCE #_q TO #_bob");
    bob.run("SELECT " + call);
    CatalogState granted = latestState();
    one.run("REVOKE ALL ON SEQUENCE #_q FROM #_bob");
    SmallCluster.CATALOGS.get(1).show(granted, latestState());
    bob.refuses(SqlState.NOT_PERMITTED, "SELECT " + call);
  }

  private static CatalogState latestState() {
    return Futures.join(SmallCluster.CATALOGS.getFirst().fresh(Duration.ofMinutes(1)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"#_q", "#, #_q", "SEQUENCE #_q"})
  void revokeAllTakesEveryRightOnASequence(String named) throws SQLException {
    one.run("CREATE SEQUENCE #_q; GRANT USAGE, OWNER ON SEQUENCE #_q TO #_bob");
    two.run("REVOKE ALL ON " + named + " FROM #_bob");
    bob.refuses(SqlState.NOT_PERMITTED, "SELECT nextval('#_q')");
    two.run("GRANT USAGE ON #_q TO #_bob");
    assertThat(bob.run("SELECT nextval('#_q')")).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"LOCK TABLE #_child", "SELECT * FROM #_child FOR UPDATE"})
  void holdingAParentGivesNoRightToLockItsChild(String lock) throws SQLException {
    one.run("CREATE TABLE #_child (id BIGINT PRIMARY KEY REFERENCES #)");
    one.run("GRANT UPDATE ON # TO #_bob; GRANT SELECT ON #_child TO #_bob");
    bob.run("BEGIN; LOCK TABLE #");
    bob.refuses(SqlState.NOT_PERMITTED, lock);
  }
}
