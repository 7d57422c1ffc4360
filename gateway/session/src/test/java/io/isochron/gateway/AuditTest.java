package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.core.error.SqlState;
import java.io.StringWriter;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

class AuditTest extends GatewayTest {
  @Test
  void aTagStandsForItsDeltaEvenInAPlanThatOutlivesIt() throws SQLException {
    one.run("CREATE TAG #_close FOR TABLE #");
    long later = one.commit("UPDATE # SET n = n + 1");
    String read = "SELECT n FROM # FOR SYSTEM_TIME AS OF TAG #_close WHERE id = 1";
    assertThat(two.run(read)).isEqualTo("10");
    assertThat(two.run("SELECT count(*) FROM changes('#', '#_close', " + later + ")"))
        .isEqualTo("2");
    assertThat(two.run("CHECK TABLE # AS OF TAG #_close")).contains("row," + loaded + ",2,");
    one.run("RESTORE TABLE # TO DELTA '#_close'");
    assertThat(two.rows()).isEqualTo("1,a,10;2,b,20");

    one.run("DROP TAG #_close");
    two.refuses(SqlState.UNDEFINED_OBJECT, read);
    one.run("CREATE TAG #_close AS OF DELTA " + later + " FOR TABLE #");
    assertThat(two.run(read)).isEqualTo("11");
    one.run("DROP TAG #_close");
  }

  @Test
  void aTableIsNotRestoredToTheTagOfAnother() throws SQLException {
    one.run("CREATE TABLE #_other (id INT PRIMARY KEY); CREATE TAG #_other FOR TABLE #_other");
    one.run("UPDATE # SET n = 0");
    one.refuses(SqlState.INVALID_PARAMETER, "RESTORE TABLE # TO TAG #_other");
    assertThat(one.rows()).isEqualTo("1,a,0;2,b,0");
  }

  @Test
  void aNumberIsNoTag() throws SQLException {
    for (String tag : List.of("\"" + loaded + '"', "'" + loaded + "'")) {
      one.refuses(SqlState.UNDEFINED_OBJECT, "SELECT * FROM # FOR SYSTEM_TIME AS OF TAG " + tag);
      one.refuses(SqlState.UNDEFINED_OBJECT, "RESTORE TABLE # TO TAG " + tag);
    }
  }

  @Test
  void aTagNamesADeltaAndStopsAPurge() throws SQLException {
    one.run("CREATE TAG #_close FOR TABLE #");
    one.refuses(SqlState.DUPLICATE_OBJECT, "CREATE TAG #_close");
    one.refuses(SqlState.INVALID_PARAMETER, "CREATE TAG latest");
    one.refuses(SqlState.INVALID_PARAMETER, "CREATE TAG soon AS OF DELTA " + (loaded + 1));
    one.run("DROP TABLE #");
    two.run("SET delta = '#_close'");
    assertThat(two.rows()).isEqualTo("1,a,10;2,b,20");
    assertThatThrownBy(() -> open(1, "options=-c%20delta=" + table + "_close"))
        .hasMessageContaining("SET delta");
    assertThat(two.run("SELECT delta, tables FROM sys.tags WHERE name = '#_close'"))
        .isEqualTo(loaded + "," + table);
    assertThat(one.refuses(SqlState.DEPENDED_ON, "DROP TABLE # PURGE").getMessage())
        .contains(table + "_close");
    one.run("DROP TAG #_close; DROP TAG IF EXISTS #_close; DROP TABLE # PURGE");
    one.refuses(SqlState.UNDEFINED_OBJECT, "SET delta = '#_close'");
    two.refuses(SqlState.UNDEFINED_TABLE, "SELECT * FROM #");
  }

  @Test
  void restoreGivesTheOldRowsUnderTodaysColumnsAndTouchesNoOthers() throws SQLException {
    long wanted = one.commit("UPSERT INTO # VALUES (3, 'c', 30), (4, 'd', 40)");
    one.run(
        "UPDATE # SET n = 0 WHERE id IN (1, 4); DELETE FROM # WHERE id = 2; INSERT INTO # VALUES (5, 'e', 50)");
    one.run("ALTER TABLE # DROP name; ALTER TABLE # ADD note TEXT");
    long before =
        one.commit("UPDATE # SET note = 'x' WHERE id = 1; UPDATE # SET n = 40 WHERE id = 4");
    long restored = two.commit("RESTORE TABLE # TO DELTA " + wanted);
    assertThat(one.rows()).isEqualTo("1,10,null;2,20,null;3,30,null;4,40,null");
    assertThat(
            one.run(
                "SELECT id, sys_op FROM changes('#', %d, %d) ORDER BY id"
                    .formatted(before, restored)))
        .isEqualTo("1,0;2,0;5,1");
    one.refuses(SqlState.UNDEFINED_TABLE, "RESTORE TABLE # TO DELTA " + (loaded - 2));
    one.refuses(SqlState.INVALID_PARAMETER, "RESTORE TABLE # TO DELTA " + (restored + 1));
    one.refuses(
        SqlState.NOT_SUPPORTED, "DELETE FROM # WHERE id = 3; RESTORE TABLE # TO DELTA " + wanted);
  }

  @Test
  void restoreAndRevertRefuseToBlankAColumnThatWasReplacedUnderItsName() throws SQLException {
    long deleted = one.commit("DELETE FROM # WHERE id = 2");
    one.run("ALTER TABLE # ADD wider BIGINT");
    one.run("UPDATE # SET wider = n");
    one.run("ALTER TABLE # DROP n");
    one.run("ALTER TABLE # RENAME wider TO n");

    one.refuses(SqlState.NOT_SUPPORTED, "RESTORE TABLE # TO DELTA " + loaded);
    one.refuses(SqlState.NOT_SUPPORTED, "REVERT DELTA " + deleted);
    assertThat(two.rows()).isEqualTo("1,a,10");

    // Both ways out that the error names.
    one.run("UPSERT INTO # SELECT * FROM # FOR SYSTEM_TIME AS OF DELTA " + loaded);
    assertThat(two.rows()).isEqualTo("1,a,10;2,b,20");
    one.run("ALTER TABLE # RENAME n TO wider");
    one.run("RESTORE TABLE # TO DELTA " + loaded);
    assertThat(two.rows()).isEqualTo("1,a,null;2,b,null");
  }

  @Test
  void revertUndoesOneWriteInEveryTableAndListsTheKeysChangedSince() throws SQLException {
    one.run("CREATE TABLE #_other (k TEXT PRIMARY KEY)");
    one.run("UPSERT INTO # VALUES (3, 'c', 30), (4, 'd', 40)");
    long bad =
        one.commit(
            "UPDATE # SET n = 0 WHERE id < 3; DELETE FROM # WHERE id > 2; INSERT INTO #_other VALUES ('x')");
    one.run("UPSERT INTO # VALUES (4, 'back', 0), (6, 'f', 60)");
    long since = one.commit("UPDATE # SET name = 'since' WHERE id = 2; DELETE FROM # WHERE id = 4");
    assertThat(two.run("REVERT DELTA " + bad).split(";"))
        .containsExactlyInAnyOrder(table + ",(id)=(2)," + since, table + ",(id)=(4)," + since);
    assertThat(one.rows()).isEqualTo("1,a,10;2,since,0;3,c,30;6,f,60");
    assertThat(one.run("SELECT * FROM #_other")).isEmpty();
    assertThat(two.run("SELECT last_commit_delta()")).isEqualTo("" + (since + 1));
    one.refuses(SqlState.NOT_SUPPORTED, "REVERT DELTA " + (loaded - 1));
    one.refuses(SqlState.INVALID_PARAMETER, "REVERT DELTA 0");
  }

  @Test
  void restoreAndRevertSpanManyBatches() throws SQLException {
    long full = one.commit("UPSERT INTO # SELECT i, 'row', i FROM generate_series(1, 400000) i");
    String rows = "SELECT count(*), sum(n), min(name) FROM #";
    String wanted = one.run(rows);
    long bad =
        one.commit("UPSERT INTO # SELECT i, 'bad', 0 FROM generate_series(100000, 500000) i");
    assertThat(one.run("REVERT DELTA " + bad)).isEmpty();
    assertThat(two.run(rows)).isEqualTo(wanted);
    one.run("RESTORE TABLE # TO DELTA " + bad);
    one.run("RESTORE TABLE # TO DELTA " + full);
    assertThat(two.run(rows)).isEqualTo(wanted);
  }

  @Test
  void changesLoadBackThroughCopy() throws Exception {
    one.run(
        "CREATE TABLE #_mirror (id BIGINT PRIMARY KEY, name TEXT, n INTEGER NOT NULL); INSERT INTO #_mirror SELECT * FROM #");
    one.run("UPSERT INTO # VALUES (2, '', 0), (3, NULL, 3), (4, 'brief', 4)");
    long last = one.commit("DELETE FROM # WHERE id IN (1, 4)");
    StringWriter csv = new StringWriter();
    assertThat(
            one.copies()
                .copyOut(
                    "COPY (SELECT * FROM changes('%s', %d, %d)) TO STDOUT (FORMAT csv)"
                        .formatted(table, loaded, last),
                    csv))
        .isEqualTo(3);
    Sql mirror = new Sql(two.connection(), table + "_mirror");
    mirror.copy("id, name, n, sys_op", csv.toString());
    assertThat(mirror.run("CHECK TABLE #")).isEqualTo(two.run("CHECK TABLE #"));
  }

  @Test
  void theChangesOfAKeyMayPassThroughMoreVersionsThanFitInMemory() throws SQLException {
    long last = 0;
    for (int i = 0; i < 20; i++) {
      last =
          one.commit("UPDATE # SET n = %d, name = repeat('x', 4000000) WHERE id = 1".formatted(i));
    }

    assertThat(two.run("SELECT id, n, sys_op FROM changes('#', %d, %d)".formatted(loaded, last)))
        .isEqualTo("1,19,0");
  }

  @Test
  void changesDoNotRunFromOneTableIntoAnotherOfItsName() throws SQLException {
    long created = one.commit("DROP TABLE #; CREATE TABLE # (id BIGINT PRIMARY KEY)");
    one.refuses(
        SqlState.UNDEFINED_TABLE, "SELECT * FROM changes('#', %d, %d)".formatted(loaded, created));
    one.refuses(SqlState.UNDEFINED_TABLE, "RESTORE TABLE # TO DELTA " + loaded);
    assertThat(
            one.run("SELECT name FROM # FOR SYSTEM_TIME AS OF DELTA " + loaded + " WHERE id = 1"))
        .isEqualTo("a");
  }

  @Test
  void aReadAtACommitsTimeSeesThatCommitAndItsColumns() throws SQLException {
    String atCommit = "SELECT * FROM # FOR SYSTEM_TIME AS OF TIMESTAMPTZ '%s' WHERE id = 1";
    String then = one.run("SELECT committed_at FROM sys.deltas WHERE delta = " + loaded);
    long altered = one.commit("ALTER TABLE # DROP name");
    String now = one.run("SELECT committed_at FROM sys.deltas WHERE delta = " + altered);
    assertThat(two.run(atCommit.formatted(now))).isEqualTo("1,10");
    assertThat(two.run(atCommit.formatted(then))).isEqualTo("1,a,10");
  }
}
