package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

class SchemaChangesTest extends GatewayTest {
  @Test
  void eachDeltaKeepsItsOwnColumnsThoughANameIsUsedAgain() throws Exception {
    String checksums = one.run("CHECK TABLE #");
    long renamed = one.commit("ALTER TABLE # RENAME name TO title");
    long dropped = two.commit("ALTER TABLE # DROP COLUMN title");
    long added = one.commit("ALTER TABLE # ADD COLUMN name TEXT");
    assertThat(List.of(renamed, dropped, added))
        .containsExactly(loaded + 1, loaded + 2, loaded + 3);
    two.copy("id, name", "2,new\n");
    for (String engine : List.of("row", "column")) {
      two.run("SET engine = " + engine);
      assertThat(two.rows()).isEqualTo("1,10,null;2,20,new");
      assertThat(two.run("SELECT id FROM #" + asOf(loaded) + "WHERE name = 'b'")).isEqualTo("2");
      assertThat(two.run("SELECT title FROM #" + asOf(renamed) + "WHERE id = 2")).isEqualTo("b");
      assertThat(two.run("SELECT * FROM #" + asOf(dropped) + "WHERE id = 2")).isEqualTo("2,20");
      assertThat(two.run("SELECT name FROM # FOR SYSTEM_TIME ALL WHERE id = 2 ORDER BY sys_from"))
          .isEqualTo("null;new");
    }
    two.refuses(SqlState.UNDEFINED_COLUMN, "SELECT name FROM #" + asOf(renamed));
    assertThat(one.run("CHECK TABLE # AS OF DELTA " + loaded)).isEqualTo(checksums);
  }

  @Test
  void cachedAndPreparedPointReadsFollowAChangeThroughAnotherGateway() throws SQLException {
    try (PreparedStatement read =
        two.connection().prepareStatement("SELECT * FROM " + table + " WHERE id = 1")) {
      for (int i = 0; i < 8; i++) {
        assertThat(Sql.text(read.executeQuery())).isEqualTo("1,a,10");
        assertThat(one.run("SELECT name FROM # WHERE id = 1")).isEqualTo("a");
      }
      open(0, "").run("ALTER TABLE # DROP name; ALTER TABLE # ADD name TEXT");
      assertThat(Sql.text(read.executeQuery())).isEqualTo("1,10,null");
      assertThat(one.run("SELECT name FROM # WHERE id = 1")).isEqualTo("null");
    }
  }

  @Test
  void aDeltaGivenAsAParameterIsReadUnderItsOwnColumns() throws SQLException {
    long renamed = one.commit("ALTER TABLE # RENAME name TO title");
    long dropped = one.commit("ALTER TABLE # DROP title");
    String from = " FROM " + table + " FOR SYSTEM_TIME AS OF DELTA ? WHERE id = 1";
    try (PreparedStatement all = two.connection().prepareStatement("SELECT *" + from);
        PreparedStatement gone = two.connection().prepareStatement("SELECT name" + from)) {
      // Long runs, so that the driver comes to rely on what it was told of the columns.
      for (int run = 0; run < 40; run++) {
        boolean old = run / 8 % 2 == 0;
        all.setLong(1, old ? loaded : dropped);
        assertThat(Sql.text(all.executeQuery())).isEqualTo(old ? "1,a,10" : "1,10");
        gone.setLong(1, loaded);
        assertThat(Sql.text(gone.executeQuery())).isEqualTo("a");
      }
      gone.setLong(1, renamed);
      Sql.refused(SqlState.UNDEFINED_COLUMN, gone::executeQuery);
    }
  }

  @Test
  void aChangeOfColumnsNeedsTheTableAndEndsOlderTransactions() throws SQLException {
    two.run("BEGIN; UPSERT INTO # VALUES (3, 'c', 30)");
    one.refuses(SqlState.TABLE_BUSY, "ALTER TABLE # ADD note TEXT");
    two.run("ROLLBACK; BEGIN; SELECT * FROM #");
    one.run("ALTER TABLE # DROP n");
    assertThat(two.rows()).isEqualTo("1,a,10;2,b,20");
    two.refuses(SqlState.ROLLED_BACK, "UPSERT INTO # VALUES (3, 'c')");
  }

  @Test
  void impossibleChangesAreRefusedAndTakeNoDelta() throws SQLException {
    one.refuses(SqlState.DUPLICATE_COLUMN, "ALTER TABLE # ADD name TEXT DEFAULT 'x'");
    one.refuses(SqlState.DUPLICATE_COLUMN, "ALTER TABLE # RENAME n TO name");
    one.refuses(SqlState.UNDEFINED_COLUMN, "ALTER TABLE # DROP absent");

    one.refuses(SqlState.NOT_NULL_VIOLATION, "ALTER TABLE # ADD x INT NOT NULL");
    one.refuses(SqlState.INVALID_TEXT, "ALTER TABLE # ADD x INT DEFAULT 'one'");
    one.refuses(SqlState.UNAVAILABLE, "ALTER TABLE # SET (engines = 'row')");
    one.run(
        "ALTER TABLE # ADD IF NOT EXISTS n INT; ALTER TABLE # DROP IF EXISTS x; ALTER TABLE IF EXISTS absent DROP x");
    assertThat(one.run("SELECT read_delta()")).isEqualTo("" + loaded);
  }

  @Test
  void rowsOlderThanAColumnShowItsDefaultOnEveryPath() throws Exception {
    long added = one.commit("ALTER TABLE # ADD x INT NOT NULL DEFAULT 5");
    one.run("INSERT INTO # (id, x) VALUES (3, 9)");
    one.run("ALTER TABLE # ADD y TEXT DEFAULT 'why'");
    one.run("INSERT INTO # (id, x, y) VALUES (4, 9, NULL); UPSERT INTO # (id, n) VALUES (2, 21)");

    for (String engine : List.of("row", "column")) {
      two.run("SET engine = " + engine);
      assertThat(two.rows()).isEqualTo("1,a,10,5,why;2,b,21,5,why;3,null,7,9,why;4,null,7,9,null");
      assertThat(two.run("SELECT x, y FROM # WHERE id = 1")).isEqualTo("5,why");
      assertThat(two.run("SELECT y FROM # WHERE id IN (3, 4, 5) ORDER BY id"))
          .isEqualTo("why;null");
      assertThat(two.run("SELECT count(*) FROM # WHERE x = 5 AND y = 'why'")).isEqualTo("2");
      assertThat(two.run("SELECT count(*) FROM # WHERE x > 5")).isEqualTo("2");
      assertThat(two.run("SELECT id FROM # WHERE y IS NULL")).isEqualTo("4");
      assertThat(two.run("SELECT * FROM #" + asOf(added) + "WHERE id = 2")).isEqualTo("2,b,20,5");
      assertThat(two.run("SELECT * FROM #" + asOf(loaded) + "WHERE id = 2")).isEqualTo("2,b,20");
    }
    one.run("UPDATE # SET x = x + 1, y = NULL WHERE y = 'why' AND n = 10");
    assertThat(two.run("SELECT x, y FROM # FOR SYSTEM_TIME ALL WHERE id = 1 ORDER BY sys_from"))
        .isEqualTo("5,why;6,null");
    one.run("RESTORE TABLE # TO DELTA " + loaded);
    assertThat(two.rows()).isEqualTo("1,a,10,5,why;2,b,20,5,why");
  }

  @Test
  void aLongDefaultIsGivenToManyRowsInSmallBatches() throws SQLException {
    one.run("INSERT INTO # (id) SELECT g FROM generate_series(3, 2000) g");
    one.run("ALTER TABLE # ADD x TEXT DEFAULT '" + "x".repeat(200_000) + "'");

    assertThat(two.run("SELECT count(*), sum(octet_length(x)) FROM #")).isEqualTo("2000,400000000");
  }

  @Test
  void onlyAnEmptyTableTakesANotNullColumnWithNoDefault() throws SQLException {
    one.run("TRUNCATE #");
    one.run("ALTER TABLE # ADD x INT NOT NULL; INSERT INTO # (id, x) VALUES (9, 5)");

    assertThat(two.rows()).isEqualTo("9,null,7,5");
    one.refuses(SqlState.NOT_NULL_VIOLATION, "RESTORE TABLE # TO DELTA " + loaded);
  }

  @Test
  void aNewTableTakesItsPolicies() throws SQLException {
    String create = "CREATE TABLE #_kept (id INT PRIMARY KEY) WITH (hot_history = '7 days', ";
    one.refuses(SqlState.INVALID_PARAMETER, create + "retain_history = 'long')");
    one.refuses(SqlState.INVALID_PARAMETER, create + "cold_history = '1 day')");
    one.run(create + "retain_history = '1000 deltas')");

    assertThat(
            two.run(
                "SELECT hot_history, retain_history FROM sys.tables WHERE table_name = '#_kept'"))
        .isEqualTo("7 days,1000 deltas");
  }

  static String asOf(long delta) {
    return " FOR SYSTEM_TIME AS OF DELTA " + delta + " ";
  }

  @Test
  void aTransactionChangesTheRowsOfATableThatItHasRenamed() throws SQLException {
    one.run("ALTER TABLE # ADD UNIQUE (name)");
    one.run("BEGIN; ALTER TABLE # RENAME TO #_new; CREATE TABLE # (id INT PRIMARY KEY)");
    one.run("UPDATE #_new SET n = n + 1, name = 'c' WHERE id = 1; DELETE FROM #_new WHERE n = 20");
    one.run("COMMIT");
    assertThat(two.run("TABLE #_new")).isEqualTo("1,c,11");
  }
}
