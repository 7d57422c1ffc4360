package io.isochron.gateway;

import static io.isochron.gateway.SchemaChangesTest.asOf;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A table stays one table through its rebuilds and renames. */
class TableIdentityTest extends WithUsers {
  private static final String REBUILD = "ALTER TABLE # ALTER n TYPE NUMERIC(12,1)";
  private static final String RENAME = "ALTER TABLE # RENAME TO #_new";

  @Test
  void aFormerNameReachesNoPartOfTheTable() throws SQLException {
    String origin = one.run("SELECT table_origin('#')");
    one.run(REBUILD);
    one.run(RENAME);
    two.run("DROP TABLE IF EXISTS # PURGE");
    assertThat(two.run("SELECT table_origin('#_new')")).isEqualTo(origin);
    assertThat(two.run("SELECT sum(n) FROM #" + asOf(loaded))).isEqualTo("30");
    two.refuses(SqlState.UNDEFINED_TABLE, "DROP TABLE # PURGE");
  }

  @Test
  void aFormerNameTakesNoGrant() throws SQLException {
    one.run(REBUILD + ";" + RENAME);
    two.refuses(SqlState.UNDEFINED_TABLE, "GRANT SELECT ON # TO #_ann");
    assertThat(two.run("SELECT * FROM sys.grants")).doesNotContain("," + table + ",");
  }

  @Test
  void aPurgeFindsTheDroppedTableWhoseNameAnotherHasSinceLeft() throws SQLException {
    one.run("DROP TABLE #");
    long made =
        one.commit("CREATE TABLE # (id INT PRIMARY KEY, n INT); INSERT INTO # VALUES (1, 5)");
    one.run(REBUILD + ";" + RENAME);
    one.run("DROP TABLE # PURGE");
    two.refuses(SqlState.UNDEFINED_TABLE, "SELECT n FROM #" + asOf(loaded));
    assertThat(two.run("SELECT n FROM #" + asOf(made))).isEqualTo("5");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        REBUILD,
        REBUILD + "; UPDATE # SET n = 0 WHERE id = 1",
        "ALTER TABLE # DROP CONSTRAINT #_pkey"
      })
  void revertingARebuildIsRefused(String migration) throws SQLException {
    two.refuses(SqlState.UNDEFINED_TABLE, "REVERT DELTA " + one.commit(migration));
    assertThat(two.run("SELECT count(*) FROM #")).isEqualTo("2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE # SET n = 9 WHERE id = 1",
        "UPSERT INTO # VALUES (1, 'a', 9)",
        "ALTER TABLE # ALTER id TYPE TEXT; " + RENAME + "; DELETE FROM #_new",
        "SELECT n FROM #",
        "TRUNCATE #",
        "ALTER TABLE # DROP n",
        "DROP TABLE #"
      })
  void aRebuildHidesNoUpdateThatItsTransactionMissed(String next) throws SQLException {
    one.run("SET own_changes = 'visible'");
    one.run("BEGIN; SELECT n FROM # WHERE id = 1");
    two.run("UPDATE # SET n = n + 50 WHERE id = 1");
    one.run(REBUILD);
    one.refuses(SqlState.ROLLED_BACK, next);
    one.run("ROLLBACK");
    assertThat(two.rows()).isEqualTo("1,a,60;2,b,20");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "ALTER TABLE # ALTER id TYPE TEXT;"})
  void aUsingThatComputesValuesIsAChangeOfRows(String first) throws SQLException {
    String seen = one.run("BEGIN; SELECT n FROM # WHERE id = 1");
    two.run("UPDATE # SET n = n + 50 WHERE id = 1");
    one.refuses(SqlState.ROLLED_BACK, first + "ALTER TABLE # ALTER n TYPE BIGINT USING " + seen);
    one.run("ROLLBACK");
    assertThat(two.rows()).isEqualTo("1,a,60;2,b,20");
  }

  @Test
  void aMigrationRebuildsATableThatHasChangedSinceItsFirstRead() throws SQLException {
    one.run("BEGIN; SELECT read_delta()");
    two.run("UPDATE # SET n = n + 50 WHERE id = 1");
    one.run(
        REBUILD
            + "; ALTER TABLE # ALTER id TYPE TEXT USING id::text;"
            + " CREATE VIEW #_v AS TABLE #; COMMIT");
    assertThat(two.rows()).isEqualTo("1,a,60.0;2,b,20.0");
  }

  @Test
  void aRestoreChangesOnlyTheTableThatHasTheNameToday() throws SQLException {
    one.run("DELETE FROM # WHERE id = 1; " + RENAME);
    two.refuses(SqlState.UNDEFINED_TABLE, "RESTORE TABLE # TO DELTA " + loaded);
    one.run("CREATE TABLE # (id INT PRIMARY KEY); INSERT INTO # VALUES (9)");
    two.refuses(SqlState.UNDEFINED_TABLE, "RESTORE TABLE # TO DELTA " + loaded);
    assertThat(two.run("TABLE #_new")).isEqualTo("2,b,20");
    assertThat(two.rows()).isEqualTo("9");
  }

  @Test
  void changesCrossARebuildUnderAnyName() throws SQLException {
    long rebuilt = one.commit(REBUILD);
    long last = one.commit("DELETE FROM # WHERE id = 2; " + RENAME);
    String since = "SELECT id FROM changes('#_new', %d, " + last + ")";
    assertThat(two.run(since.replace("%d", "" + loaded))).isEqualTo("2");
    two.refuses(
        SqlState.UNDEFINED_TABLE,
        since.replace("%d", "" + loaded).replace("changes", "each_change"));
    assertThat(two.run(since.replace("%d", "" + rebuilt))).isEqualTo("2");
    assertThat(two.run(since.replace("%d", "0"))).isEqualTo("1");
  }

  @Test
  void sysTablesDescribesTheWholeHistory() throws SQLException {
    long changed = one.commit("UPDATE # SET n = 0");
    String marks =
        "SELECT created_delta, oldest_delta, oldest_hot_delta"
            + " FROM sys.tables WHERE table_name = '#'";
    String before = one.run(marks);
    one.run(REBUILD);
    assertThat(two.run(marks)).isEqualTo(before);
    long later = one.commit("UPDATE # SET n = 1");
    for (long floor : new long[] {changed, later}) {
      one.run("ALTER TABLE # TRUNCATE HISTORY BEFORE DELTA " + floor);
      assertThat(two.run("SELECT oldest_delta FROM sys.tables WHERE table_name = '#'"))
          .isEqualTo(Long.toString(floor));
    }
  }

  @Test
  void aTagListsItsTablesUnderTodaysNames() throws SQLException {
    one.run("CREATE TAG #_tag FOR TABLE #");
    one.run(REBUILD + ";" + RENAME);
    assertThat(two.run("SELECT tables FROM sys.tags WHERE name = '#_tag'"))
        .isEqualTo(table + "_new");
  }

  @Test
  void aRebuildKeepsEveryPolicy() throws SQLException {
    one.run("ALTER TABLE # SET (retain_history = '9 days', keep_between_tags = false)");
    one.run(REBUILD);
    assertThat(
            two.run(
                "SELECT retain_history, keep_between_tags FROM sys.tables WHERE table_name = '#'"))
        .isEqualTo("9 days,f");
  }

  @Test
  void aViewOfAnOldDeltaOutlastsSeveralRebuildsInOneTransaction() throws SQLException {
    one.run("CREATE VIEW #_then AS SELECT sum(n) FROM #" + asOf(loaded));
    one.run(REBUILD + "; ALTER TABLE # ALTER id TYPE TEXT");
    one.run("ALTER TABLE # ALTER n TYPE TEXT");
    assertThat(two.run("TABLE #_then")).isEqualTo("30");
    two.refuses(SqlState.DEPENDED_ON, "DROP TABLE # PURGE");
    two.run("DROP TABLE # CASCADE PURGE");
    two.refuses(SqlState.UNDEFINED_TABLE, "TABLE #_then");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 1 | $create; $copy; DROP TABLE #; $rename | SELECT 1",
        "SELECT 1 | $create; $copy; DROP TABLE # PURGE; $rename | SELECT 1",
        "$create | $copy; DROP TABLE #; $rename | SELECT 1",
        "$create | $copy; ALTER TABLE # RENAME TO #_old; $rename | DROP TABLE #_old PURGE",
        "SELECT 1 | ALTER TABLE # RENAME TO #_old; CREATE TABLE # AS TABLE #_old | SELECT 1"
      })
  void revertingARebuildByHandIsRefused(String beforeDuringAndAfter) throws SQLException {
    String[] steps =
        beforeDuringAndAfter
            .replace("$create", "CREATE TABLE #_new (id INT PRIMARY KEY, name TEXT, n BIGINT)")
            .replace("$copy", "INSERT INTO #_new SELECT * FROM #")
            .replace("$rename", "ALTER TABLE #_new RENAME TO #")
            .split("\\|", -1);
    one.run(steps[0]);
    long migration = one.commit(steps[1]);
    one.run(steps[2]);
    two.refuses(SqlState.UNDEFINED_TABLE, "REVERT DELTA " + migration);
    assertThat(two.rows()).isEqualTo("1,a,10;2,b,20");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "CREATE TABLE # (id INT); DROP TABLE #;"})
  void aLoadIntoANameThatWasFreeIsReverted(String first) throws SQLException {
    one.run("DROP TABLE # PURGE");
    two.run("REVERT DELTA " + one.commit(first + "CREATE TABLE # AS SELECT 1 AS id"));
    assertThat(two.rows()).isEmpty();
  }

  @Test
  void aChangeIsRevertedThoughItsDeltaSwappedTheNamesOfOtherTables() throws SQLException {
    one.run("CREATE TABLE #_a AS SELECT 1 AS id; CREATE TABLE #_b AS SELECT 2 AS id");
    long swapped =
        one.commit(
            "DELETE FROM #; ALTER TABLE #_a RENAME TO #_c; ALTER TABLE #_b RENAME TO #_a; ALTER TABLE #_c RENAME TO #_b");
    two.run("REVERT DELTA " + swapped);
    assertThat(two.run("SELECT (SELECT count(*) FROM #), (TABLE #_a), (TABLE #_b)"))
        .isEqualTo("2,2,1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "ALTER TABLE # TRUNCATE HISTORY BEFORE DELTA $last | SELECT table_name FROM sys.tables WHERE oldest_delta = $last",
        "ALTER TABLE # SET (retain_history = '$last days') | SELECT table_name FROM sys.tables WHERE retain_history = '$last days'",
        "GRANT SELECT ON # TO #_ann | SELECT table_name FROM sys.tables WHERE table_name IN ('#', '#_b') AND has_table_privilege('#_ann', table_name, 'SELECT')",
        "CREATE VIEW #_view AS SELECT name FROM # | TABLE #_view",
        "CREATE INDEX #_index ON # (name) | SELECT tablename FROM pg_indexes WHERE indexname = '#_index'"
      })
  void aDefinitionThatASwapOvertakesGoesToTheTableThatNowHasTheName(
      String definition, String whereItWent) throws SQLException {
    one.run("CREATE TABLE #_b (name TEXT)");
    String last = "" + one.commit("INSERT INTO #_b VALUES ('#')");
    overtakeNextDefinitionBy(
        "ALTER TABLE # RENAME TO #_c; ALTER TABLE #_b RENAME TO #; ALTER TABLE #_c RENAME TO #_b");
    one.run(definition.replace("$last", last));
    assertThat(two.run("SELECT count(*) FROM #_b")).isEqualTo("2");
    assertThat(two.run(whereItWent.replace("$last", last))).isEqualTo(table);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"SET (retain_history = '1 delta')", "TRUNCATE HISTORY BEFORE DELTA $last"})
  void aDefinitionThatADropOvertakesSparesTheDroppedTablesHistory(String change)
      throws SQLException {
    String last = "" + one.commit("DELETE FROM #");
    overtakeNextDefinitionBy("DROP TABLE #");
    one.refuses(SqlState.UNDEFINED_TABLE, "ALTER TABLE # " + change.replace("$last", last));
    assertThat(two.run("SELECT sum(n) FROM #" + asOf(loaded))).isEqualTo("30");
  }

  @Test
  void anOldDeltaPassesOverADroppedSchemaThatTheReaderCouldNotUse() throws SQLException {
    long made =
        one.commit(
            "CREATE SCHEMA #_s; CREATE TABLE #_s.# (id INT); GRANT SELECT ON #, #_s.# TO #_ann");
    one.run("DROP SCHEMA #_s CASCADE");
    ann.run("SET search_path = #_s, public");
    assertThat(ann.run("SELECT count(*) FROM #" + asOf(made))).isEqualTo("2");
  }
}
