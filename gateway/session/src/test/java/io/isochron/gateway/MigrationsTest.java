package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import java.io.StringReader;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.copy.CopyIn;

/** Definitions and rows, in any order after BEGIN, are one delta. */
class MigrationsTest extends GatewayTest {
  private static final String UNCHANGED = "1,a,10;2,b,20";
  private static final String CREATE = "CREATE TABLE #_new (id INT PRIMARY KEY, v INT)";

  private static String upsert(int from, int to) {
    return "UPSERT INTO #_new (id, v) SELECT g, g FROM generate_series(%d, %d) g"
        .formatted(from, to);
  }

  private long latest() throws SQLException {
    return Long.parseLong(two.run("SELECT read_delta()"));
  }

  /** Asks at once, when lookups may still go through the stage, and then each engine. */
  private void assertEverywhere(String query, String expected) throws SQLException {
    assertThat(two.run(query)).isEqualTo(expected);
    for (String engine :
        two.run("SELECT engines FROM sys.tables WHERE table_name = '#'").split(", ?", -1)) {
      assertThat(two.run("SET LOCAL engine = '" + engine + "'; " + query))
          .as(engine)
          .isEqualTo(expected);
    }
  }

  @Test
  void aMigrationIsOneDeltaOrNothing() throws SQLException {
    List<String> steps =
        List.of(
            "BEGIN",
            CREATE,
            "INSERT INTO #_new SELECT id, n FROM #",
            "ALTER TABLE #_new ADD note TEXT NOT NULL DEFAULT 'x'",
            "UPDATE #_new SET note = note || v WHERE id = 2",
            "CREATE INDEX #_v ON #_new (v)",
            "ALTER TABLE # DROP n",
            "DELETE FROM # WHERE id = 1",
            "CREATE VIEW #_view AS SELECT * FROM # JOIN #_new USING (id)",
            "ALTER TABLE #_new RENAME v TO value",
            "ALTER TABLE #_new ADD later INT",
            "CREATE USER #_ann PASSWORD 'secret'",
            "GRANT SELECT ON #_view TO #_ann",
            "CREATE TAG #_tag FOR TABLE #, #_new");
    long before = latest();
    for (String end : List.of("ROLLBACK", "COMMIT")) {
      for (String step : steps) {
        one.run(step);
      }
      assertThat(two.rows()).isEqualTo(UNCHANGED);
      two.refuses(SqlState.UNDEFINED_TABLE, "TABLE #_new");
      assertThat(latest()).isEqualTo(before);
      one.run(end);
    }

    assertThat(two.run("SELECT delta, tables, kind FROM sys.deltas WHERE delta > " + before))
        .isEqualTo("%d,%s,%2$s_new,create_table".formatted(before + 1, table));
    assertThat(two.run("SELECT tagged_delta('#_tag')")).isEqualTo("" + (before + 1));
    assertEverywhere("TABLE #_new ORDER BY id", "1,10,x,null;2,20,x20,null");
    assertEverywhere("SELECT id FROM #_new WHERE value = 20", "2");
    assertThat(open(1, "user=" + table + "_ann&password=secret").run("TABLE #_view"))
        .isEqualTo("2,b,20,x20");
    assertThat(two.run("SELECT * FROM # FOR SYSTEM_TIME AS OF DELTA " + before + " ORDER BY id"))
        .isEqualTo(UNCHANGED);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 3000, 300_000})
  void rowsOfAnySizeGetTheColumnsThatTheirTableEndsWith(int rows) throws SQLException {
    one.run("BEGIN; " + CREATE + "; " + upsert(1, rows));
    one.run("ALTER TABLE #_new ADD gone TEXT DEFAULT 'g'; ALTER TABLE #_new ADD d INT DEFAULT 5");
    one.run("UPSERT INTO #_new VALUES (1, 1, 'h', NULL); ALTER TABLE #_new DROP gone");
    one.run("ALTER TABLE #_new ADD gone TEXT; UPSERT INTO #_new (id, v) VALUES (2, 0), (0, 0)");
    one.run("COMMIT");

    assertEverywhere(
        "SELECT * FROM #_new WHERE id IN (0, 1, 2, 3) ORDER BY id",
        "0,0,5,null;1,1,null,null;2,0,5,null;3,3,5,null");
    assertEverywhere(
        "SELECT count(*), sum(d), count(gone) FROM #_new", (rows + 1) + "," + 5 * rows + ",0");
  }

  @Test
  void aStoredRowAndAStagedOneBothGetANewDefault() throws SQLException {
    one.run("BEGIN; UPDATE # SET n = 11 WHERE id = 1; ALTER TABLE # ADD x INT DEFAULT 4");
    assertThat(one.run("UPDATE # SET n = n + x RETURNING n")).contains("15", "24");
    one.run("ALTER TABLE # ADD y TEXT DEFAULT 'y'; COMMIT");
    assertEverywhere("TABLE # ORDER BY id", "1,a,15,4,y;2,b,24,4,y");
  }

  @Test
  void aChangeSeesANewDefaultInRowsThatTheGatewayNoLongerKeeps() throws SQLException {
    one.run("BEGIN; " + CREATE + "; " + upsert(1, 300_000));
    one.run("ALTER TABLE #_new ADD d INT DEFAULT 5; SAVEPOINT s");
    one.refuses(SqlState.NOT_NULL_VIOLATION, "ALTER TABLE #_new ADD x INT NOT NULL");
    one.run("ROLLBACK TO s; UPDATE #_new SET v = d * 2 WHERE id % 1000 = 1 AND d = 5; COMMIT");
    assertEverywhere("SELECT count(*) FROM #_new WHERE v = 10 AND d = 5", "301");
  }

  @Test
  void aBusyTableGainsAColumnThoughItsRowsCannotThenBeChanged() throws SQLException {
    one.run("BEGIN; CREATE TAG #_before FOR TABLE #");
    two.run("UPDATE # SET n = 0");
    one.run("ALTER TABLE # ADD x INT DEFAULT 1; ALTER TABLE # RENAME name TO title; SAVEPOINT s");
    assertThat(one.rows()).isEqualTo("1,a,10,1;2,b,20,1");
    for (String refused : List.of("UPDATE # SET x = n", "ALTER TABLE # DROP n", "DROP TABLE #")) {
      one.refuses(SqlState.ROLLED_BACK, refused);
      one.run("ROLLBACK TO s");
    }
    one.run(CREATE + "; " + upsert(1, 30_000) + "; COMMIT");
    assertEverywhere("SELECT title, n, x FROM # ORDER BY id", "a,0,1;b,0,1");

    one.run("BEGIN; TABLE #");
    two.run("ALTER TABLE # DROP n");
    one.run("ALTER TABLE # ADD n INT");
    one.refuses(SqlState.ROLLED_BACK, "TABLE #");
  }

  @Test
  void aPreparedStatementFollowsItsTransactionsDefinitions() throws SQLException {
    two.connection().setAutoCommit(false);
    try (PreparedStatement insert =
        two.connection().prepareStatement("INSERT INTO " + table + " (id) VALUES (?)")) {
      int id = 10;
      for (String definition :
          List.of(
              "ALTER TABLE # ADD x INT DEFAULT 1",
              "DROP TABLE #; CREATE TABLE # (v TEXT DEFAULT 'v', id BIGINT PRIMARY KEY)",
              "ALTER TABLE # DROP v; ALTER TABLE # ADD v INT DEFAULT 3")) {
        two.run(definition);
        // The driver gives a statement a name at its fifth use.
        for (int row = 0; row < 6; row++) {
          insert.setLong(1, id++);
          insert.executeUpdate();
        }
      }
    }
    two.connection().commit();
    assertThat(one.run("SELECT count(*), min(id), sum(v) FROM #")).isEqualTo("12,16,36");
  }

  @Test
  void aNotNullColumnCountsTheTransactionsOwnRows() throws SQLException {
    String add = "; ALTER TABLE %s ADD x INT NOT NULL";
    one.refuses(SqlState.NOT_NULL_VIOLATION, CREATE + ";" + upsert(1, 1) + add.formatted("#_new"));
    one.refuses(SqlState.NOT_NULL_VIOLATION, "DELETE FROM # WHERE id = 1" + add.formatted("#"));
    one.run("DELETE FROM #" + add.formatted("#") + "; INSERT INTO # VALUES (1, 'a', 1, 2)");
    assertThat(two.rows()).isEqualTo("1,a,1,2");
  }

  @Test
  void otherConnectionsLoadATableThatIsNotYetCommitted() throws Exception {
    String write = one.run("BEGIN; " + CREATE + "; SELECT write_id()");
    Sql third = open(1, "");
    third.refuses(SqlState.UNDEFINED_TABLE, "TABLE #_new");
    third.run("SET write = '" + write + "'");
    String csv = IntStream.range(0, 50_000).mapToObj(i -> i + ",1\n").collect(Collectors.joining());
    String copy = "COPY " + table + "_new FROM STDIN (FORMAT csv)";
    third.copies().copyIn(copy, new StringReader(csv));

    CopyIn running = third.copies().copyIn(copy);
    one.refuses(SqlState.OBJECT_IN_USE, "ALTER TABLE #_new ADD d INT DEFAULT 2");
    Sql.refused(SqlState.ROLLED_BACK, running::endCopy);
    one.run("ROLLBACK");
    third.refuses(SqlState.ROLLED_BACK, "UPSERT INTO #_new VALUES (1, 1)");

    write = one.run("BEGIN; " + CREATE + "; SELECT write_id()");
    third.run("SET write = '" + write + "'");
    third.copies().copyIn(copy, new StringReader(csv));
    one.run("ALTER TABLE #_new ADD d INT DEFAULT 2");
    third.run("UPSERT INTO #_new VALUES (-1, 1, 3)");
    one.run("CREATE INDEX ON #_new (d); COMMIT");
    assertEverywhere("SELECT count(*), sum(v), sum(d) FROM #_new", "50001,50001,100003");

    third.refuses(SqlState.ACTIVE_TRANSACTION, "DROP TABLE #_new");
  }

  @Test
  void aSavepointTakesBackDefinitionsAndFreesWhatTheyLocked() throws SQLException {
    one.run("BEGIN; " + CREATE + "; " + upsert(1, 2) + "; SAVEPOINT s");
    one.run("ALTER TABLE #_new DROP v; ALTER TABLE #_new ADD w INT DEFAULT 1; DROP TABLE #");
    one.run("UPDATE #_new SET w = 2; CREATE TABLE #_b (id INT PRIMARY KEY)");
    one.run("INSERT INTO #_b VALUES (1)");
    one.refuses(SqlState.DUPLICATE_TABLE, CREATE);

    two.run("CREATE TABLE #_b (name TEXT PRIMARY KEY); UPDATE # SET n = 0");
    one.run("ROLLBACK TO s; ALTER TABLE #_new ADD z INT; UPDATE #_new SET v = v + 1; COMMIT");
    assertEverywhere("TABLE #_new ORDER BY id", "1,2,null;2,3,null");
    assertEverywhere("SELECT count(*) FROM #_b", "0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " PURGE"})
  void theRowsOfATableThatIsThenDroppedGoWithIt(String purge) throws SQLException {
    one.run("BEGIN; " + CREATE + "; " + upsert(1, 20_000));
    one.run("UPSERT INTO # (id, n) SELECT id, v FROM #_new WHERE id = 1");
    one.run("CREATE TABLE #_b (id INT PRIMARY KEY); INSERT INTO #_b SELECT n FROM #");
    one.run("DROP TABLE #_new, #" + purge + "; " + CREATE + "; " + upsert(7, 7) + "; COMMIT");
    assertThat(two.run("SELECT * FROM #_b, #_new ORDER BY 1")).isEqualTo("1,7,7;20,7,7");
    assertThat(two.run("SELECT row_count FROM sys.deltas WHERE delta = " + latest()))
        .isEqualTo("3");
    two.refuses(SqlState.UNDEFINED_TABLE, "TABLE #");
  }

  @Test
  void definitionsThatChangeNoTableMakeNoDelta() throws SQLException {
    long before = latest();
    two.run(
        "BEGIN; CREATE INDEX ON # (n); CREATE VIEW #_view AS TABLE #; CREATE TAG #_t FOR TABLE #");
    long between = one.commit("UPDATE # SET n = 1");
    two.run("COMMIT");
    assertThat(latest()).isEqualTo(between);
    assertThat(one.run("SELECT tagged_delta('#_t')")).isEqualTo("" + before);
    assertEverywhere("SELECT count(*) FROM #_view WHERE n = 1", "2");
  }

  @Test
  void theRowsOfADeltaThatAlsoDefinedTablesCanBeReverted() throws SQLException {
    one.run("CREATE TABLE #_old (id INT PRIMARY KEY)");
    long delta =
        one.commit(
            CREATE
                + "; DROP TABLE #_old; ALTER TABLE # ADD x INT DEFAULT 1; UPDATE # SET n = 0, x = 2;"
                + upsert(1, 5));
    one.run("REVERT DELTA " + delta);
    assertThat(two.rows()).isEqualTo("1,a,10,1;2,b,20,1");
    assertThat(two.run("TABLE #_new")).isEmpty();
  }

  @Test
  void aClosedConnectionForgetsItsDefinitions() throws Exception {
    one.run("BEGIN; DROP TABLE #; " + CREATE);
    one.connection().close();
    awaitNone("TABLE sys.writes");
    two.run(CREATE);
    assertThat(two.rows()).isEqualTo(UNCHANGED);
  }
}
