package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.state.CatalogState;
import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Constraints check the rows that a statement leaves, and actions follow those. */
class FinalRowsTest extends GatewayTest {
  private static final String LINES =
      "SELECT c.id, p.id FROM #c c LEFT JOIN #p p USING (code) ORDER BY 1";

  private void create(String actions) throws SQLException {
    one.run("DROP TABLE IF EXISTS #c, #p PURGE");
    one.run("CREATE TABLE #p (id INT PRIMARY KEY, code TEXT UNIQUE) WITH (shards = 1)");
    one.run(
        "CREATE TABLE #c (id INT PRIMARY KEY, code TEXT REFERENCES #p (code) "
            + actions
            + ") WITH (shards = 1)");
    one.run("INSERT INTO #p VALUES (1, 'a'); INSERT INTO #c VALUES (10, 'a')");
  }

  private void copyParents(String csv) throws Exception {
    new Sql(one.connection(), table + "p").copy("id, code, sys_op", csv);
  }

  @Test
  void aSupersededChangeSetsOffNoAction() throws Exception {
    for (String changes :
        List.of(
            "1,b,0\n1,a,0\n2,b,0\n",
            "1,b,0\n1,c,0\n2,b,0\n",
            "1,c,0\n1,b,0\n1,c,0\n2,b,0\n",
            "1,,1\n1,b,0\n",
            "1,,1\n1,a,0\n")) {
      create("ON UPDATE CASCADE ON DELETE CASCADE");
      copyParents(changes);
      assertThat(one.run(LINES)).as(changes).isEqualTo("10,1");
    }
    create("ON UPDATE CASCADE");
    Sql.refused(SqlState.FOREIGN_KEY_VIOLATION, () -> copyParents("1,b,0\n1,,1\n2,b,0\n"));
    one.run("UPSERT INTO #p VALUES (1, 'b'), (1, 'a'), (2, 'b')");
    assertThat(one.run(LINES)).isEqualTo("10,1");
  }

  @Test
  void aSupersededRowBreaksNoUniqueConstraint() throws SQLException {
    create("");
    one.run("UPSERT INTO #p VALUES (2, 'a'), (2, 'b')");
    one.refuses(SqlState.UNIQUE_VIOLATION, "UPSERT INTO #p VALUES (3, 'c'), (3, 'a')");
    assertThat(one.run("SELECT * FROM #p ORDER BY 1")).isEqualTo("1,a;2,b");
  }

  @Test
  void aRowThatTakesADeletedRowsValueDoesNotInheritItsChildren() throws SQLException {
    for (String change :
        List.of(
            "MERGE INTO #p p USING (VALUES (1), (2)) s (id) ON p.id = s.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (s.id, 'a')",
            "BEGIN; SELECT write_id(); DELETE FROM #p WHERE id = 1; UPSERT INTO #p VALUES (2, 'a'); COMMIT")) {
      create("ON DELETE SET NULL");
      one.run(change);
      assertThat(one.run(LINES)).as(change).isEqualTo("10,null");
    }
  }

  @Test
  void deletingAnAbsentKeyTakesNoRowThatTheSameCopyBrought() throws SQLException {
    one.run("CREATE TABLE #p (id INT PRIMARY KEY, code INT REFERENCES #p ON DELETE CASCADE)");
    Sql.refused(SqlState.FOREIGN_KEY_VIOLATION, () -> copyParents("5,,1\n6,5,0\n"));
  }

  @Test
  void anOrphanThatAKeyToleratesMayBeChangedInOtherColumnsByAnyStatement() throws SQLException {
    one.run("CREATE TABLE #p (id INT PRIMARY KEY); INSERT INTO #p VALUES (7)");
    one.run("ALTER TABLE # ADD FOREIGN KEY (n) REFERENCES #p NOT VALID");
    one.run(
        "MERGE INTO # t USING (VALUES (1)) s (id) ON t.id = s.id WHEN MATCHED THEN UPDATE SET name = 'm'");
    one.run(
        "INSERT INTO # (id, name) VALUES (1, 'c') ON CONFLICT (id) DO UPDATE SET name = #.name || excluded.name");
    one.run("UPSERT INTO # VALUES (2, 'u', 20), (3, 'x', 10), (3, 'y', 7)");
    one.run("BEGIN; SELECT write_id(); UPSERT INTO # (id, name) VALUES (2, 's'); COMMIT");
    one.refuses(SqlState.FOREIGN_KEY_VIOLATION, "UPSERT INTO # VALUES (2, 'moved', 10)");
    one.refuses(
        SqlState.FOREIGN_KEY_VIOLATION, "UPSERT INTO # VALUES (1, 'same', 10), (4, 'new', 10)");
    one.refuses(
        SqlState.FOREIGN_KEY_VIOLATION,
        "DELETE FROM # WHERE id = 1; UPSERT INTO # VALUES (1, 'again', 10)");
    assertThat(one.rows()).isEqualTo("1,mc,10;2,s,20;3,y,7");
  }

  @Test
  void anUndoneStatementLeavesNothingToCheck() throws SQLException {
    create("DEFERRABLE INITIALLY DEFERRED");
    one.run("BEGIN; UPDATE # SET n = 0; SAVEPOINT s; DELETE FROM #p; ROLLBACK TO s");
    two.run(
        "BEGIN; INSERT INTO #c VALUES (11, 'x'); SAVEPOINT s; INSERT INTO #c VALUES (12, 'y'); ROLLBACK TO s");
    one.run("COMMIT");
    assertThat(two.refuses(SqlState.FOREIGN_KEY_VIOLATION, "COMMIT").getDetail()).contains("(x)");
  }

  @Test
  void aDeferredKeyFindsAParentOfWhichItsGatewayHasYetToHear() throws Exception {
    create("DEFERRABLE INITIALLY DEFERRED");
    one.run("BEGIN ISOLATION LEVEL READ COMMITTED; INSERT INTO #c VALUES (11, 'b')");
    LaggingCatalog catalog = SmallCluster.CATALOGS.getFirst();
    CatalogState known = catalog.state();
    two.run("INSERT INTO #p VALUES (2, 'b')");
    catalog.show(known, catalog.fresh(Duration.ofMinutes(1)).get());
    one.run("COMMIT");
    catalog.catchUp();
    assertThat(one.run(LINES)).isEqualTo("10,1;11,2");
  }

  @Test
  void aDeleteOfAParentIsToldAtOnceWhoHoldsTheChild() throws SQLException {
    create("ON DELETE CASCADE");
    two.run("BEGIN; LOCK TABLE #c");
    one.run("SET max_wait = '3s'");
    assertThat(one.refuses(SqlState.TABLE_BUSY, "DELETE FROM #p WHERE id = 1").getTable())
        .isEqualTo(table + "c");
  }

  @Test
  void aForeignKeyComparesAsItsParentsTypeDoes() throws SQLException {
    one.run("CREATE TABLE #p (code CHAR(5) PRIMARY KEY); INSERT INTO #p VALUES ('HAM')");
    one.run("CREATE TABLE #c (id INT PRIMARY KEY, code TEXT); INSERT INTO #c VALUES (1, 'HAM ')");
    one.run("ALTER TABLE #c ADD FOREIGN KEY (code) REFERENCES #p ON DELETE CASCADE");
    one.run("INSERT INTO #c VALUES (2, 'HAM       '), (3, 'HAM')");
    one.refuses(SqlState.FOREIGN_KEY_VIOLATION, "INSERT INTO #c VALUES (4, 'HAM  X')");
    one.refuses(SqlState.FOREIGN_KEY_VIOLATION, "INSERT INTO #c VALUES (4, 'OSL ')");
    assertThat(one.run("DELETE FROM #p")).isEqualTo("1");
    assertThat(one.run("TABLE #c")).isEmpty();

    one.run(
        "CREATE TABLE #q (code VARCHAR(5) PRIMARY KEY); INSERT INTO #q VALUES ('A '), ('B'), ('B ')");
    one.run("CREATE TABLE #d (code CHAR(3) PRIMARY KEY REFERENCES #q ON DELETE CASCADE)");
    one.refuses(SqlState.FOREIGN_KEY_VIOLATION, "INSERT INTO #d VALUES ('A')");
    one.run("INSERT INTO #d VALUES ('B'); DELETE FROM #q WHERE code = 'B '");
    assertThat(one.run("SELECT count(*) FROM #d")).isEqualTo("1");
  }
}
