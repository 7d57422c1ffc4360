package io.isochron.gateway;

import static io.isochron.gateway.SchemaChangesTest.asOf;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** Tables change their names, types and constraints, and their old deltas stay as they were. */
class EvolutionTest extends WithUsers {
  @Test
  void theChangesOfOneStatementMakeOneDeltaAndDropsComeFirst() throws SQLException {
    long altered =
        one.commit(
            "ALTER TABLE IF EXISTS ONLY # ADD name INT DEFAULT 7, DROP name, ADD note TEXT, OWNER TO "
                + SmallCluster.USER);
    assertThat(altered).isEqualTo(loaded + 1);
    assertThat(two.rows()).isEqualTo("1,10,7,null;2,20,7,null");
    one.run("ALTER TABLE IF EXISTS #_absent ADD a INT, DROP b");
  }

  @Test
  void aStatementWithOneBadChangeMakesNone() throws SQLException {
    one.refuses(
        SqlState.NOT_NULL_VIOLATION, "ALTER TABLE # DROP name, ADD a INT, ADD b INT NOT NULL");
    one.run("BEGIN; SAVEPOINT s");
    one.refuses(SqlState.DUPLICATE_COLUMN, "ALTER TABLE # ADD a INT, ADD a INT");
    one.run("ROLLBACK TO s; COMMIT");
    one.refuses(SqlState.SYNTAX_ERROR, "ALTER TABLE # ADD a INT, RENAME name TO title");
    one.refuses(SqlState.SYNTAX_ERROR, "ALTER TABLE # RENAME name TO title, ADD a INT");
    assertThat(two.rows()).isEqualTo("1,a,10;2,b,20");
  }

  @Test
  void aWiderTypeTouchesNoRowAndOldDeltasKeepTheirs() throws SQLException {
    long narrow = one.commit("ALTER TABLE # ADD code CHAR(3) DEFAULT 'x', ADD r REAL DEFAULT 0.5");
    String checksums = one.run("CHECK TABLE #");
    long widened =
        one.commit(
            "ALTER TABLE # ALTER n TYPE BIGINT, ALTER code TYPE CHAR(5), ALTER r TYPE FLOAT8");
    assertThat(two.run("SELECT count(*) FROM changes('#', %d, %d)".formatted(narrow, widened)))
        .isEqualTo("0");
    two.run("UPDATE # SET n = 5000000000, code = 'wider' WHERE id = 1");
    assertThat(two.rows()).isEqualTo("1,a,5000000000,wider,0.5;2,b,20,x    ,0.5");
    assertThat(two.run("SELECT code FROM #" + asOf(narrow) + "WHERE id = 1")).isEqualTo("x  ");
    assertThat(two.run("CHECK TABLE # AS OF DELTA " + narrow)).isEqualTo(checksums);
    two.run("RESTORE TABLE # TO DELTA " + narrow);
    assertThat(one.rows()).isEqualTo("1,a,10,x    ,0.5;2,b,20,x    ,0.5");
  }

  @Test
  void aRenamedTableHasItsOldNameAtOldDeltas() throws SQLException {
    String checksums = one.run("CHECK TABLE #");
    one.run("CREATE TAG #_tag FOR TABLE #; CREATE VIEW #_view AS SELECT * FROM #");
    assertThat(two.run("SELECT n FROM # WHERE id = 1")).isEqualTo("10");
    one.run("ALTER TABLE # RENAME TO #_new");
    two.refuses(SqlState.UNDEFINED_TABLE, "SELECT n FROM # WHERE id = 1");
    two.refuses(SqlState.UNDEFINED_TABLE, "UPSERT INTO # VALUES (3, 'c', 30)");
    two.run("CREATE TABLE # (other INT PRIMARY KEY)");
    long changed = two.commit("UPDATE #_new SET n = 0");
    assertThat(one.run("SELECT n FROM #" + asOf(loaded) + "WHERE id = 1")).isEqualTo("10");
    one.refuses(SqlState.UNDEFINED_TABLE, "SELECT n FROM #_new" + asOf(loaded));
    assertThat(one.run("CHECK TABLE # AS OF DELTA " + loaded)).isEqualTo(checksums);
    assertThat(one.run("SELECT count(*) FROM #_new FOR SYSTEM_TIME ALL")).isEqualTo("4");
    assertThat(one.run("SELECT count(*) FROM changes('#_new', %d, %d)".formatted(loaded, changed)))
        .isEqualTo("2");
    assertThat(one.run("SELECT sum(n) FROM #_view")).isEqualTo("0");
    one.run("SET delta = " + loaded);
    assertThat(one.run("SELECT sum(n) FROM #_view")).isEqualTo("30");
    assertThat(one.run("SELECT n FROM # WHERE id = 1")).isEqualTo("10");
    two.run("RESTORE TABLE #_new TO TAG #_tag");
    assertThat(two.run("SELECT sum(n) FROM #_new")).isEqualTo("30");
    two.refuses(SqlState.DEPENDED_ON, "ALTER TABLE #_new DROP n");
  }

  @Test
  void aRestoreCastsTheRowsFromBeforeARewriteAndWritesOnlyThoseThatDiffer() throws SQLException {
    one.run("ALTER TABLE # ALTER n DROP NOT NULL; INSERT INTO # VALUES (3, 'c', NULL)");
    one.run("CREATE TAG #_tag FOR TABLE #");
    String checksums = one.run("CHECK TABLE #");
    one.run("ALTER TABLE # ALTER id TYPE NUMERIC(30), ALTER n TYPE NUMERIC(20,1)");
    assertThat(two.run("CHECK TABLE # AS OF TAG #_tag")).isEqualTo(checksums);
    one.run("ALTER TABLE # ALTER n TYPE TEXT, ADD extra INT DEFAULT 7");
    one.run(
        "DELETE FROM # WHERE id = 1; UPSERT INTO # VALUES (2, 'z', 'x', 0), (1e20, 'y', 'x', 0)");
    long restored = two.commit("RESTORE TABLE # TO TAG #_tag");
    assertThat(one.rows()).isEqualTo("1,a,10.0,7;2,b,20.0,7;3,c,null,7");
    assertThat(one.run("SELECT row_count FROM sys.deltas WHERE delta = " + restored))
        .isEqualTo("3");
  }

  @Test
  void aRestoreIsRefusedWhereNoCastGivesTheValuesThatWereMeant() throws SQLException {
    one.run("ALTER TABLE # ALTER n TYPE BIGINT USING n * 100, ALTER n DROP NOT NULL");
    one.refuses(SqlState.NOT_SUPPORTED, "RESTORE TABLE # TO DELTA " + loaded);
    long longer = one.commit("UPDATE # SET name = 'long', n = NULL");
    one.run("UPDATE # SET name = 's', n = 1");
    one.run("ALTER TABLE # ALTER n SET NOT NULL");
    one.refuses(SqlState.NOT_NULL_VIOLATION, "RESTORE TABLE # TO DELTA " + longer);
    one.run("ALTER TABLE # ALTER name TYPE VARCHAR(1), ALTER n DROP NOT NULL");
    one.refuses(SqlState.STRING_TOO_LONG, "RESTORE TABLE # TO DELTA " + longer);
    assertThat(one.rows()).isEqualTo("1,s,1;2,s,1");
  }

  @Test
  void aRestoreCrossesAChangeOfKey() throws SQLException {
    one.run("ALTER TABLE # DROP CONSTRAINT #_pkey");
    long twice = one.commit("INSERT INTO # VALUES (1, 'again', 0)");
    one.run("RESTORE TABLE # TO DELTA " + loaded);
    assertThat(one.rows()).isEqualTo("1,a,10;2,b,20");
    one.run("ALTER TABLE # ADD PRIMARY KEY (id)");
    one.refuses(SqlState.UNIQUE_VIOLATION, "RESTORE TABLE # TO DELTA " + twice);
  }

  @Test
  void theDeltasBeforeARewriteGoWithTheTablesOwn() throws SQLException {
    long changed = one.commit("UPDATE # SET n = 0");
    one.run("ALTER TABLE # ALTER n TYPE TEXT");
    one.run("ALTER TABLE # TRUNCATE HISTORY BEFORE DELTA " + changed);
    two.refuses(SqlState.HISTORY_GONE, "SELECT * FROM #" + asOf(loaded));
    assertThat(two.run("SELECT sum(n) FROM #" + asOf(changed))).isEqualTo("0");
    one.run("DROP TABLE # PURGE");
    two.refuses(SqlState.UNDEFINED_TABLE, "SELECT * FROM #" + asOf(changed));
  }

  @Test
  void preparedStatementsLearnOfAnEnumsNewLabel() throws SQLException {
    one.run("CREATE TYPE #_mood AS ENUM ('calm'); ALTER TABLE # ADD mood #_mood DEFAULT 'calm'");
    try (PreparedStatement cast =
        two.connection().prepareStatement("SELECT ?::" + table + "_mood < 'calm'")) {
      cast.setString(1, "calm");
      for (int run = 0; run < 7; run++) {
        assertThat(Sql.text(cast.executeQuery())).isEqualTo("f");
      }
      one.run("ALTER TYPE #_mood ADD VALUE 'still' BEFORE 'calm'");
      cast.setString(1, "still");
      assertThat(Sql.text(cast.executeQuery())).isEqualTo("t");
    }
  }

  @Test
  void theDeltasBeforeARewriteAreReadByTodaysRights() throws SQLException {
    one.run("GRANT SELECT ON # TO #_ann");
    one.run("ALTER TABLE # ALTER n TYPE TEXT");
    one.run("REVOKE SELECT ON # FROM #_ann; GRANT SELECT ON # TO #_bob");
    ann.refuses(SqlState.NOT_PERMITTED, "SELECT * FROM #" + asOf(loaded));
    assertThat(bob.run("SELECT sum(n) FROM #" + asOf(loaded))).isEqualTo("30");
  }

  @Test
  void aViewReadsOnAtADeltaBeforeARewrite() throws SQLException {
    one.run("CREATE VIEW #_view AS SELECT name FROM #");
    two.run("BEGIN; SELECT * FROM #_view");
    one.run("ALTER TABLE # ALTER n TYPE TEXT");
    one.run("ALTER TABLE # RENAME TO #_new; DELETE FROM #_new WHERE id = 1");
    assertThat(two.run("SELECT * FROM #_view ORDER BY 1")).isEqualTo("a;b");
    assertThat(two.run("COMMIT; SELECT * FROM #_view")).isEqualTo("b");
  }
}
