package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.ColumnChange;
import io.isochron.catalog.Command;
import io.isochron.catalog.state.Table;
import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** RESTORE and REVERT go by how a newer column was filled, whatever its default has become. */
class FillingsTest extends GatewayTest {
  private static final String REBUILD = "ALTER TABLE # ALTER n TYPE TEXT";
  private static final String WIDEN =
      "ALTER TABLE # DROP CONSTRAINT #_pkey, ADD PRIMARY KEY (t, id)";

  private void restore() throws SQLException {
    one.run("RESTORE TABLE # TO DELTA " + loaded);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"SELECT 1", REBUILD, REBUILD + "; ALTER TABLE # ALTER x TYPE TEXT USING x || '!'"})
  void drawnValuesOutliveTheirDefault(String more) throws SQLException {
    one.run(
        "ALTER TABLE # ADD x UUID DEFAULT gen_random_uuid(); ALTER TABLE # ALTER x DROP DEFAULT;"
            + more);
    String rows = one.rows();
    restore();
    assertThat(one.rows()).isEqualTo(rows).doesNotContain("null");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT 1", REBUILD})
  void aLaterSerialDefaultHidesNoChangeAndIsDrawnOnce(String more) throws SQLException {
    one.run(
        "CREATE SEQUENCE #_q; ALTER TABLE # ADD x INT; ALTER TABLE # ALTER x SET DEFAULT nextval('#_q');"
            + more);
    one.run("UPDATE # SET x = 999 WHERE id = 2");
    restore();
    restore();
    assertThat(one.rows()).isEqualTo("1,a,10,null;2,b,20,1");
  }

  /** The second row will draw 1 in its newer column as it is restored. */
  private void changeUnderSerialDefault() throws SQLException {
    one.run(
        "CREATE SEQUENCE #_q; ALTER TABLE # ADD x INT; ALTER TABLE # ALTER x SET DEFAULT nextval('#_q')");
    one.run("UPDATE # SET x = 999 WHERE id = 2");
  }

  @Test
  void whatARestoreDrewOutlivesRebuildsButALaterValueDoesNot() throws SQLException {
    changeUnderSerialDefault();
    restore();
    for (String rebuild :
        List.of("UPDATE # SET x = 7 WHERE id = 1;" + REBUILD, "ALTER TABLE # ALTER x TYPE TEXT")) {
      one.run(rebuild);
      restore();
      restore();
      assertThat(one.rows()).isEqualTo("1,a,10,2;2,b,20,1");
    }
    one.run("ALTER TABLE # ALTER x TYPE INT USING x::int + 1");
    one.refuses(SqlState.NOT_SUPPORTED, "RESTORE TABLE # TO DELTA " + loaded);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE # SET x = 5; COMMIT",
        "SAVEPOINT p; DELETE FROM #; ROLLBACK TO p; UPDATE # SET x = 5; COMMIT",
        "ALTER TABLE # RENAME TO #_o; UPDATE #_o SET x = 5; COMMIT; ALTER TABLE #_o RENAME TO #",
        "SELECT write_id(); UPSERT INTO # VALUES (1, 'a', 10, 5); COMMIT",
        REBUILD + "; UPDATE # SET x = 5; COMMIT",
        "UPDATE # SET x = 5; COMMIT;" + REBUILD
      })
  void aValueFromTheRestOfARestoresWriteIsNotTakenForOneThatItDrew(String rest)
      throws SQLException {
    changeUnderSerialDefault();
    one.run("BEGIN; RESTORE TABLE # TO DELTA " + loaded + ";" + rest);
    assertThat(
            one.refuses(SqlState.NOT_SUPPORTED, "RESTORE TABLE # TO DELTA " + loaded).getMessage())
        .contains("earlier restore");
  }

  @Test
  void aChangeThatIsUndoneLeavesTheRestoreAlone() throws SQLException {
    changeUnderSerialDefault();
    one.run(
        "BEGIN; RESTORE TABLE # TO DELTA %d; SAVEPOINT p; UPDATE # SET x = 5; ROLLBACK TO p; COMMIT"
            .formatted(loaded));
    restore();
    assertThat(one.rows()).isEqualTo("1,a,10,null;2,b,20,1");
  }

  @Test
  void aFirstValueIsConvertedAsTheRowsAre() throws SQLException {
    one.run(
        REBUILD
            + "; ALTER TABLE # ADD x NUMERIC DEFAULT 1.25; ALTER TABLE # ALTER x DROP DEFAULT;"
            + "ALTER TABLE # ALTER x TYPE INT; ALTER TABLE # ALTER x TYPE NUMERIC USING x * 2");
    restore();
    assertThat(one.rows()).isEqualTo("1,a,10,2;2,b,20,2");
  }

  @Test
  void aRevertLeavesWhatWasDrawnAndUndoesWhatWasSet() throws SQLException {
    long migration =
        one.commit(
            "ALTER TABLE # ADD s SERIAL, ADD x INT; ALTER TABLE # ALTER s DROP DEFAULT, ALTER s DROP NOT NULL;"
                + "UPDATE # SET x = 5 WHERE id = 2");
    one.run("REVERT DELTA " + migration);
    assertThat(one.run("SELECT s IS NULL, x FROM # ORDER BY id")).isEqualTo("f,null;t,null");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ADD t TEXT DEFAULT 'main'", "ADD t TEXT; UPDATE # SET t = 'main'"})
  void aRowReturnsToItsOwnTenantWhateverTheDefault(String add) throws SQLException {
    one.run("ALTER TABLE # " + add + ";" + WIDEN + "; ALTER TABLE # ALTER t SET DEFAULT 'acme'");
    one.run("INSERT INTO # VALUES (1, 'a', 10), (2, 'b', 20)");
    one.run("UPDATE # SET n = 0 WHERE t = 'main'; DELETE FROM # WHERE t = 'main' AND id = 2");
    restore();
    assertThat(one.rows()).isEqualTo("1,a,10,main;2,b,20,main");
  }

  @Test
  void aRestoreIsRefusedIfTwoRowsMayBeTheOldOne() throws SQLException {
    one.run("ALTER TABLE # DROP CONSTRAINT #_pkey; INSERT INTO # VALUES (1, 'other', 0)");
    one.run("ALTER TABLE # ADD k SERIAL PRIMARY KEY");
    assertThat(
            one.refuses(SqlState.NOT_SUPPORTED, "RESTORE TABLE # TO DELTA " + loaded).getMessage())
        .contains("a later row had the same (id)");
  }

  @Test
  void orIfTheDeltaThatMadeTheKeyIsGone() throws SQLException {
    one.run("CREATE TAG #_tag FOR TABLE #; ALTER TABLE # SET (keep_between_tags = false)");
    one.run("ALTER TABLE # DROP CONSTRAINT #_pkey, ADD k SERIAL PRIMARY KEY");
    long changed = one.commit("UPDATE # SET n = 0");
    one.run("ALTER TABLE # SET (retain_history = '0 deltas')");
    LaggingCatalog catalog = SmallCluster.CATALOGS.getFirst();
    Table latest = catalog.state().table(table, changed).orElseThrow();
    var _ =
        catalog.submit(
            new Command.RaiseFloor(latest.id(), changed, latest.history().retainFor()),
            SmallCluster.SCHEDULER.deadline(Duration.ofMinutes(1)));
    assertThat(one.refuses(SqlState.NOT_SUPPORTED, "RESTORE TABLE # TO TAG #_tag").getMessage())
        .contains("no longer retained");
  }

  @Test
  void aRowOfNullsThatNeverHadTheKeyComesBack() throws SQLException {
    long full = one.commit("CREATE TABLE #_h (a INT); INSERT INTO #_h VALUES (NULL)");
    one.run("DELETE FROM #_h");
    one.run("ALTER TABLE #_h ADD k SERIAL PRIMARY KEY");
    for (int times = 0; times < 2; times++) {
      one.run("RESTORE TABLE #_h TO DELTA " + full);
      assertThat(one.run("TABLE #_h")).isEqualTo("null,1");
    }
  }

  @Test
  void anEmptyTableMayGetItsKeyInTheRestoresTransaction() throws SQLException {
    one.run("DELETE FROM #");
    one.run(
        "ALTER TABLE # DROP CONSTRAINT #_pkey; ALTER TABLE # ALTER n TYPE TEXT; RESTORE TABLE # TO DELTA "
            + loaded);
    assertThat(one.rows()).isEqualTo("1,a,10;2,b,20");
  }

  /** Runs a migration as a cluster at version 4 does. */
  private long unrecorded(String migration) throws SQLException {
    SmallCluster.CATALOGS.getFirst().intercept(FillingsTest::withoutFilling);
    long delta = one.commit(migration);
    SmallCluster.CATALOGS.getFirst().behave();
    return delta;
  }

  private static Command withoutFilling(Command command) {
    return switch (command) {
      case Command.Define it ->
          new Command.Define(
              it.write(),
              it.step(),
              it.parts().stream().map(part -> (Command.As) withoutFilling(part)).toList(),
              it.absent());
      case Command.As(var user, Command.ChangeColumns it, var knownAt)
          when it.change() instanceof ColumnChange.Add add ->
          new Command.As(
              user,
              new Command.ChangeColumns(
                  it.table(),
                  new ColumnChange.Add(
                      add.name(),
                      add.type(),
                      add.notNull(),
                      add.defaultValue(),
                      add.backfill(),
                      add.emptyAt()),
                  it.user(),
                  it.label()),
              knownAt);
      default -> command;
    };
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT 1", "ALTER TABLE # ALTER x TYPE TEXT"})
  void aColumnWithNoRecordIsKnownIfItsDeltaWroteNoRow(String more) throws SQLException {
    unrecorded("ALTER TABLE # ADD x INT DEFAULT 3, ADD y INT; ALTER TABLE # ALTER x DROP DEFAULT");
    one.run(more + "; UPDATE # SET y = 1 WHERE id = 2");
    restore();
    assertThat(one.rows()).isEqualTo("1,a,10,3,null;2,b,20,null,null");
  }

  @Test
  void orIfItWasASerial() throws SQLException {
    unrecorded("ALTER TABLE # ADD x SERIAL");
    one.run(REBUILD);
    String rows = one.rows();
    restore();
    assertThat(one.rows()).isEqualTo(rows);
  }

  @ParameterizedTest
  @ValueSource(strings = {"UPDATE # SET x = gen_random_uuid() WHERE id = 1", REBUILD})
  void elseItsValuesStayOrTheRestoreIsRefused(String doubt) throws SQLException {
    long added =
        unrecorded(
            "ALTER TABLE # ADD x UUID DEFAULT gen_random_uuid(); ALTER TABLE # ALTER x DROP DEFAULT");
    one.refuses(SqlState.NOT_SUPPORTED, "REVERT DELTA " + added);
    one.run("DELETE FROM # WHERE id = 2");
    restore();
    assertThat(one.run("SELECT x IS NULL FROM # ORDER BY id")).isEqualTo("f;t");
    one.run(doubt);
    assertThat(
            one.refuses(SqlState.NOT_SUPPORTED, "RESTORE TABLE # TO DELTA " + loaded).getMessage())
        .contains("\"x\"", "before format 5");
  }
}
