package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.CatalogState;
import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A transaction's definitions take effect together or not at all, whatever others do meanwhile. */
class DefinitionsTest extends GatewayTest {
  private static final String UNCHANGED = "1,a,10;2,b,20";
  private static final String CREATE = "CREATE TABLE #_new (id INT PRIMARY KEY)";

  private final LaggingCatalog catalogOfOne = SmallCluster.CATALOGS.getFirst();

  @Test
  void aRefusedDropOfSeveralTablesDropsNone() throws SQLException {
    one.run(CREATE + "; CREATE TAG #_tag FOR TABLE #_new; CREATE VIEW #_view AS TABLE #_new");
    for (Sql sql : List.of(one, two)) {
      sql.refuses(SqlState.DEPENDED_ON, "DROP TABLE #, #_new");
      sql.refuses(SqlState.DEPENDED_ON, "DROP TABLE #, #_new CASCADE PURGE");
      assertThat(sql.rows()).isEqualTo(UNCHANGED);
    }
    long before = Long.parseLong(one.run("SELECT read_delta()"));
    assertThat(one.commit("DROP TABLE #, #_new CASCADE")).isEqualTo(before + 1);
    assertThat(one.run("SELECT tables FROM sys.deltas WHERE delta > " + before))
        .isEqualTo(table + "," + table + "_new");
  }

  @Test
  void aQueryThatFailsHasDefinedNothing() throws SQLException {
    String events = one.run("SELECT count(*) FROM sys.events");
    for (Sql sql : List.of(one, two)) {
      for (String definition :
          List.of(
              "DROP TABLE # PURGE",
              "ALTER TABLE # DROP name",
              "ALTER TABLE # TRUNCATE HISTORY BEFORE DELTA " + loaded,
              "DROP TABLE #; CREATE TABLE # (id INT PRIMARY KEY)",
              CREATE + "; CREATE USER #_ann; GRANT SELECT ON #, #_new TO #_ann")) {
        sql.refuses(SqlState.DIVISION_BY_ZERO, definition + "; SELECT 1 / 0");
        sql.refuses(SqlState.UNDEFINED_TABLE, definition + "; ALTER TABLE absent ADD x INT");
        sql.run(definition + "; ROLLBACK");
      }
    }
    assertThat(one.run("SELECT count(*) FROM sys.events")).isEqualTo(events);
    assertThat(one.rows()).isEqualTo(UNCHANGED);
  }

  @Test
  void aScriptDropsCreatesAndFillsATableInOneQuery() throws SQLException {
    for (Sql sql : List.of(one, two)) {
      for (String drop : List.of("DROP TABLE IF EXISTS #", "DROP TABLE # PURGE")) {
        String anew =
            drop
                + "; CREATE TABLE # (id TEXT PRIMARY KEY, v INT DEFAULT 5, w INT); CREATE INDEX #_v ON # (v);";
        assertThat(sql.run(anew + "SELECT count(*), max(v) FROM #")).isEqualTo("0,null");
        assertThat(sql.run(anew + "SELECT * FROM # WHERE id = 'a'")).isEmpty();
        long delta =
            sql.commit(
                anew
                    + "INSERT INTO # (id) VALUES ('a'), ('b'); UPDATE # SET v = v + 1 WHERE id > 'a'");
        assertThat(one.rows()).isEqualTo("a,5,null;b,6,null");
        assertThat(two.run("SELECT DISTINCT sys_from FROM # FOR SYSTEM_TIME ALL"))
            .isEqualTo("" + delta);
        sql.run(
            anew
                + "BEGIN; UPSERT INTO # (id, w) SELECT g::text, g FROM generate_series(1, 50000) g; UPSERT INTO # (id, v) VALUES ('1', 6); COMMIT");
        assertThat(two.run("SELECT count(*), sum(v), count(w) FROM #"))
            .isEqualTo("50000,250001,50000");
        assertThat(two.run("CHECK TABLE #")).contains(",t").doesNotContain(",f;").endsWith(",t");
      }
    }
  }

  @Test
  void laterStatementsSeeTheColumnsAndViewsThatTheirQueryHasReplaced() throws SQLException {
    one.run("CREATE VIEW #_view AS SELECT name FROM #");
    String change =
        "DROP VIEW #_view; ALTER TABLE # DROP n; ALTER TABLE # ADD n TEXT DEFAULT 'x'; CREATE VIEW #_view AS SELECT id, n FROM #;";
    for (Sql sql : List.of(one, two)) {
      sql.run("SELECT * FROM # WHERE id = 1");
      assertThat(sql.run(change + "SELECT * FROM # WHERE id = 1")).isEqualTo("1,a,x");
      assertThat(sql.run(change + "SELECT * FROM #_view ORDER BY id")).isEqualTo("1,x;2,x");
      sql.run(
          change
              + "UPDATE # SET n = n || name WHERE id = 1; UPSERT INTO # (id, n) SELECT id, n::text FROM # FOR SYSTEM_TIME AS OF DELTA "
              + loaded
              + " WHERE id = 2");
      assertThat(one.rows()).isEqualTo("1,a,xa;2,b,20");
      assertThat(
              sql.run(
                  "DROP TABLE # CASCADE; SELECT count(*) FROM sys.tables WHERE table_name = '#'; ROLLBACK; SELECT count(*) FROM #"))
          .isEqualTo("2");
      sql.refuses(SqlState.UNDEFINED_TABLE, "DROP TABLE # CASCADE; TABLE #");
    }
    assertThat(one.run("DROP VIEW #_view; DROP TABLE #; SELECT last_commit_delta()"))
        .isEqualTo(two.run("SELECT max(delta) FROM sys.deltas WHERE tables = '#'"));
  }

  @Test
  void aScriptThatFailsInItsRowsLeavesNoTrace() throws SQLException {
    String before = "SELECT (SELECT count(*) FROM sys.events), read_delta()";
    String expected = one.run(before);
    for (Sql sql : List.of(one, two)) {
      for (String definition :
          List.of(
              "DROP TABLE # PURGE; CREATE TABLE # (id INT PRIMARY KEY);",
              "ALTER TABLE # DROP n;",
              "SET label = '#'; " + CREATE + ";",
              "GRANT SELECT ON # TO PUBLIC; ALTER TABLE # SET (hot_history = '1 day');",
              CREATE + "; BEGIN;")) {
        assertThat(
                sql.warning(
                    definition + "INSERT INTO # (id) VALUES (7); INSERT INTO # (id) VALUES (7)"))
            .isNull();
        sql.run("ROLLBACK");
      }
    }
    assertThat(one.run(before)).isEqualTo(expected);
    assertThat(one.rows()).isEqualTo(UNCHANGED);
  }

  @Test
  void othersSeeNothingOfAScriptUntilItCommitsAndMayDefineTheirOwnTables() throws SQLException {
    one.run(
        "DROP TABLE #; CREATE TABLE # (id INT PRIMARY KEY); GRANT SELECT ON # TO PUBLIC; BEGIN; SAVEPOINT s");
    two.run("CREATE TABLE #_a (a TEXT PRIMARY KEY); INSERT INTO #_a VALUES ('a')");
    one.refuses(SqlState.UNIQUE_VIOLATION, "INSERT INTO # VALUES (4), (4)");
    one.run("ROLLBACK TO s; INSERT INTO # VALUES (5)");
    two.run("CREATE TABLE #_b (b TEXT PRIMARY KEY); INSERT INTO #_b VALUES ('b')");
    one.run("INSERT INTO # VALUES (6)");
    assertThat(two.rows()).isEqualTo(UNCHANGED);
    two.run("CREATE TABLE #_c (c TEXT PRIMARY KEY)");
    one.run("COMMIT");
    assertThat(two.run("SELECT * FROM #, #_a, #_b ORDER BY id")).isEqualTo("5,a,b;6,a,b");
    assertThat(
            two.run(
                "SELECT object_name FROM sys.grants WHERE privilege = 'SELECT' AND object_name LIKE '#%'"))
        .isEqualTo(table);
    one.run("REVOKE SELECT ON # FROM PUBLIC");
  }

  @Test
  void aNameThatATransactionHasCreatedOrFoundAbsentIsItsOwn() throws SQLException {
    for (String first :
        List.of(CREATE, "DROP TABLE IF EXISTS #_new", "DROP VIEW IF EXISTS #_new")) {
      one.run("BEGIN; " + first);
      two.refuses(SqlState.TABLE_BUSY, "CREATE TABLE #_new (name TEXT PRIMARY KEY)");
      two.refuses(SqlState.UNDEFINED_TABLE, "INSERT INTO #_new VALUES (1)");
      one.run("ROLLBACK");
    }
    two.run(CREATE);
  }

  @Test
  void aUserWithNoOtherTableCreatesAndFillsOne() throws SQLException {
    one.run("CREATE USER #_ann PASSWORD 'secret'; GRANT CREATE ON SCHEMA public TO #_ann");
    Sql ann = open(0, "user=" + table + "_ann&password=secret");
    ann.run(
        CREATE
            + "; CREATE VIEW #_view AS TABLE #_new; INSERT INTO #_new VALUES (1); INSERT INTO #_new SELECT id + 1 FROM #_view");
    assertThat(ann.run("TABLE #_view ORDER BY id")).isEqualTo("1;2");
  }

  @Test
  void aLabelStandsForAllOfAScriptAndGoesToItsLastDelta() throws SQLException {
    int round = 0;
    for (String rows : List.of("", "; INSERT INTO # VALUES (1)")) {
      String label = "'#-" + round++ + "'";
      String script =
          "SET LOCAL label = "
              + label
              + "; DROP TABLE #; CREATE TABLE # (id INT PRIMARY KEY)"
              + rows;
      assertThat("" + one.commit(script))
          .isEqualTo(two.run("SELECT delta FROM sys.deltas WHERE label = " + label));
      assertThat(one.refuses(SqlState.UNIQUE_VIOLATION, script).getConstraint()).isEqualTo("label");
    }
    assertThat(two.rows()).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE # DROP n; SELECT last_commit_delta() / 0",
        "ALTER TABLE # DROP n; CHECK TABLE #",
        CREATE + "; CHECK TABLE #_new",
        "ALTER TABLE # SET (engines = 'column, row'); CHECK TABLE #",
        "ALTER TABLE # DROP n; ALTER TABLE # ARCHIVE HISTORY BEFORE DELTA 1",
        "DELETE FROM #; CREATE TAG #_tag; SELECT tagged_delta('#_tag')",
        "DELETE FROM #; CREATE TAG #_tag FOR TABLE #; TABLE # FOR SYSTEM_TIME AS OF TAG #_tag",
        "DELETE FROM #; CREATE TAG #_tag FOR TABLE #; INSERT INTO # VALUES (1)",
        "DELETE FROM #; CREATE TAG #_tag FOR TABLE #; ALTER TABLE # DROP n"
      })
  void whatNeedsItsTransactionToHaveCommittedIsRefused(String script) throws SQLException {
    one.refuses(SqlState.ACTIVE_TRANSACTION, script.replace("; TABLE #", "; SELECT * FROM #"));
    assertThat(two.rows()).isEqualTo(UNCHANGED);
  }

  @ParameterizedTest
  @CsvSource({"ROLLBACK, 2", "COMMIT, 1;2"})
  void aDefinitionThatHasWaitedForANameMeansWhatTheNameHasBecome(String end, String rows)
      throws Exception {
    one.run("BEGIN; " + CREATE + "; INSERT INTO #_new VALUES (1)");
    var other =
        meanwhile(
            "CREATE TABLE IF NOT EXISTS #_new (id INT PRIMARY KEY); INSERT INTO #_new VALUES (2)");
    one.run(end);
    assertThat(other.join()).isNull();
    assertThat(two.run("TABLE #_new ORDER BY id")).isEqualTo(rows);
  }

  @Test
  void nobodyChangesWhatOpenDefinitionsChangeOrRestOn() throws SQLException {
    one.run(
        "CREATE INDEX #_n ON # (n); CREATE USER #_bob; CREATE TABLE #_old (id INT PRIMARY KEY)");
    one.run(
        "BEGIN; ALTER TABLE # ADD x INT; DROP INDEX #_n; CREATE VIEW #_view AS TABLE #_old;"
            + "CREATE TAG #_tag FOR TABLE #_old; CREATE USER #_ann; GRANT SELECT ON # TO #_bob");
    for (String statement :
        List.of(
            "UPSERT INTO # VALUES (3, 'c', 30)",
            "ALTER TABLE # ADD IF NOT EXISTS x INT",
            "ALTER TABLE # SET (hot_history = '2 days')",
            "DROP INDEX IF EXISTS #_n",
            "CREATE VIEW #_view AS SELECT 1",
            "DROP TABLE #_old CASCADE",
            "CREATE TAG #_tag FOR TABLE #_old",
            "CREATE USER #_ann",
            "DROP USER #_bob")) {
      two.refuses(SqlState.TABLE_BUSY, statement);
    }
    assertThat(two.rows()).isEqualTo(UNCHANGED);
    two.run("INSERT INTO #_old VALUES (1); CREATE INDEX ON #_old (id)");
    one.run("ROLLBACK");
    two.run("DROP INDEX #_n; DROP USER #_bob; DROP TABLE #_old");
  }

  @ParameterizedTest
  @ValueSource(strings = {"TAG %s #_tag", "INDEX %s #_n", "VIEW %s #_view", "TABLE %s #_new"})
  void aDropIfExistsThatHasWaitedFindsItsThingGone(String thing) throws Exception {
    one.run(
        CREATE
            + "; CREATE TAG #_tag FOR TABLE #; CREATE INDEX #_n ON # (n); CREATE VIEW #_view AS TABLE #");
    one.run("BEGIN; DROP " + thing.formatted(""));
    var other = meanwhile("DROP " + thing.formatted("IF EXISTS"));
    one.run("COMMIT");
    assertThat(other.join()).isNull();
  }

  @Test
  void definitionsThatWaitForAWriteDoNotHoldItUp() throws SQLException {
    one.run(CREATE);
    one.run("BEGIN; UPDATE # SET n = 1");
    var migration =
        meanwhile(
            "SET lock_timeout = '2min'; ALTER TABLE # ADD x INT; ALTER TABLE #_new ADD x INT");
    one.run("INSERT INTO #_new VALUES (1); COMMIT");
    assertThat(migration.join()).isNull();
    assertThat(two.run("TABLE #_new")).isEqualTo("1,null");
  }

  @ParameterizedTest
  @ValueSource(strings = {"COMMIT", "UPDATE # SET n = 1; COMMIT", "TABLE #_new"})
  void aCancelledTransactionLosesItsDefinitionsAndCannotGoOn(String rest) throws SQLException {
    one.run(CREATE + "; BEGIN");
    two.run("SELECT cancel_write(write_id) FROM sys.writes");
    two.run(CREATE + "; INSERT INTO #_new VALUES (1)");
    one.refuses(SqlState.ROLLED_BACK, rest);
    one.run("ROLLBACK");
    assertThat(two.run("TABLE #_new")).isEqualTo("1");
    assertThat(two.rows()).isEqualTo(UNCHANGED);
  }

  @Test
  void aDefinitionIsRolledBackThoughItsGatewayIsCutOff() throws Exception {
    one.run(CREATE + "; BEGIN");
    catalogOfOne.cutOff(true);
    one.run("ROLLBACK");
    catalogOfOne.behave();
    awaitNone("TABLE sys.writes");
    two.refuses(SqlState.UNDEFINED_TABLE, "TABLE #_new");
  }

  /** What ends a query, and the command that commits it. */
  static Stream<Arguments> endings() {
    return Stream.of(
        arguments("SELECT 1", Command.CommitRows.class),
        arguments("CREATE VIEW #_view AS TABLE #", Command.CommitRows.class),
        arguments("UPDATE # SET n = 1", Command.CommitRows.class),
        arguments(
            "BEGIN; SELECT write_id(); UPSERT INTO # VALUES (3, 'c', 30); COMMIT",
            Command.Commit.class),
        arguments("CREATE VIEW #_view AS TABLE #; UPDATE # SET n = 1", Command.CommitRows.class));
  }

  @ParameterizedTest
  @MethodSource("endings")
  void aDefinitionStaysExactlyIfTheCommitOfItsQueryReachesTheCatalog(
      String ending, Class<? extends Command> commit) throws Exception {
    for (boolean reaches : List.of(false, true)) {
      catalogOfOne.intercept(
          command -> {
            if (commit.isInstance(command)) {
              catalogOfOne.cutOff(true); // For all that comes after it.
              if (!reaches) {
                throw SqlState.OUTCOME_UNKNOWN.error("lost");
              }
            }
            return command;
          });
      Throwable error = catchThrowable(() -> one.run(CREATE + "; " + ending));
      catalogOfOne.behave();
      awaitNone("TABLE sys.writes");
      if (reaches) {
        assertThat(error).isNull();
        assertThat(two.run("TABLE #_new")).isEmpty();
      } else {
        assertThat(error).hasMessageContaining("lost");
        two.refuses(SqlState.UNDEFINED_TABLE, "TABLE #_new");
        assertThat(two.rows()).isEqualTo(UNCHANGED);
      }
    }
  }

  @Test
  void aQueryDoesNotReadTheHistoryThatItHasTruncated() throws SQLException {
    long updated = one.commit("UPDATE # SET n = 1");
    String truncate = "ALTER TABLE # TRUNCATE HISTORY BEFORE DELTA " + updated + "; ";
    one.refuses(
        SqlState.HISTORY_GONE, truncate + "SELECT * FROM # FOR SYSTEM_TIME AS OF DELTA " + loaded);
    String versions = "SELECT count(*) FROM # FOR SYSTEM_TIME ALL";
    assertThat(one.run(versions)).isEqualTo("4");
    assertThat(one.run(truncate + versions)).isEqualTo("2");
  }

  /** Starts a statement through the second gateway. It ends with its error, or with null. */
  private CompletableFuture<Throwable> start(String settings, String statement)
      throws SQLException {
    Sql other = open(1, "preferQueryMode=simple");
    other.run(settings);
    return CompletableFuture.supplyAsync(
        () -> catchThrowable(() -> other.run(statement)), Thread::startVirtualThread);
  }

  /** The same, and gives it the time in which it would end if it had nothing to wait for. */
  private CompletableFuture<Throwable> meanwhile(String statement) throws SQLException {
    var running = start("SET lock_timeout = '2min'", statement);
    var _ = catchThrowable(() -> running.get(500, TimeUnit.MILLISECONDS));
    return running;
  }

  @Test
  void definitionsMeanTheirOwnTablesAndDeltasThoughOthersComeBetween() throws SQLException {
    int round = 0;
    for (String other :
        List.of("UPDATE # SET n = 1", "CREATE TABLE #_other (other TEXT PRIMARY KEY)")) {
      String name = "r" + round++;
      beforeFirst(Command.class, other);
      long delta =
          one.commit(
              "%1$s (id INT PRIMARY KEY); ALTER TABLE #_%2$s ADD x INT NOT NULL; CREATE VIEW #_%2$s_view AS TABLE #_%2$s; CREATE TAG #_%2$s FOR TABLE #_%2$s"
                  .formatted("CREATE TABLE #_" + name, name));
      assertThat(
              one.run(
                  "SELECT count(*) FROM sys.deltas WHERE delta > "
                      + (delta - 2)
                      + " AND tables = '#_"
                      + name
                      + "'"))
          .isEqualTo("1");
      assertThat(one.run("SELECT tagged_delta('#_" + name + "')")).isEqualTo("" + delta);
      one.run("INSERT INTO #_" + name + " VALUES (1, 2)");
      assertThat(one.run("TABLE #_" + name + "_view")).isEqualTo("1,2");
    }
  }

  @Test
  void aNotNullColumnIsRefusedIfRowsComeBeforeTheEndOfItsQuery() throws SQLException {
    one.run(CREATE);
    beforeFirst(Command.class, "INSERT INTO #_new VALUES (1)");
    one.refuses(
        SqlState.NOT_NULL_VIOLATION,
        "ALTER TABLE #_new ADD a INT; ALTER TABLE #_new ADD b INT NOT NULL");
    assertThat(one.run("TABLE #_new")).isEqualTo("1");
  }

  @Test
  void aRepeatHearsThatItsLabelHasCommittedThoughTheTableIsGone() throws SQLException {
    List<String> steps =
        List.of(
            "ALTER TABLE # DROP n",
            "DELETE FROM # WHERE id = 1",
            "RESTORE TABLE # TO DELTA " + loaded,
            "DROP TABLE #",
            "DROP TABLE # PURGE");
    for (String step : steps) {
      one.run("SET label = '#" + step + "'; " + step);
    }
    for (String step : steps) {
      two.run("SET label = '#" + step + "'");
      assertThat(two.refuses(SqlState.UNIQUE_VIOLATION, step).getConstraint()).isEqualTo("label");
    }

    one.run("SET label = '#'; " + CREATE);
  }

  @Test
  void aLabelledDefinitionInDoubtCannotCommitOnceItsLabelIsAbsent() throws SQLException {
    Command[] late = new Command[1];
    catalogOfOne.intercept(
        command -> {
          if (command instanceof Command.CommitRows) {
            late[0] = command;
            throw SqlState.OUTCOME_UNKNOWN.error("it is on its way");
          }
          return command;
        });
    one.run("SET label = '#'");
    one.refuses(SqlState.OUTCOME_UNKNOWN, "DROP TABLE #");
    catalogOfOne.behave();
    assertThat(two.run("SELECT 1 FROM sys.writes WHERE label = '#'")).isEmpty();

    assertThatThrownBy(
            () ->
                catalogOfOne.submit(
                    late[0], SmallCluster.SCHEDULER.deadline(Duration.ofMinutes(1))))
        .hasMessageContaining("no longer open");
    assertThat(two.rows()).isEqualTo(UNCHANGED);
  }

  @Test
  void aCommitInAQueryKeepsTheDefinitionsBeforeItWhateverFollows() throws SQLException {
    one.run("ALTER TABLE # DROP n; COMMIT; UPSERT INTO # VALUES (3, 'c')");
    assertThat(one.rows()).isEqualTo("1,a;2,b;3,c");
    two.refuses(
        SqlState.DIVISION_BY_ZERO,
        "ALTER TABLE # DROP name; COMMIT; UPSERT INTO # VALUES (4); SELECT 1 / 0");
    assertThat(one.rows()).isEqualTo("1;2;3");
  }

  @Test
  void aTransactionKeepsItsDeltaWhenAnotherConnectionDefinesSomething() throws SQLException {
    one.run(CREATE + "; BEGIN; TABLE #");
    two.run("CREATE TABLE #_other (id INT PRIMARY KEY); UPDATE # SET n = 1");
    assertThat(one.rows()).isEqualTo(UNCHANGED);
    one.refuses(SqlState.ROLLED_BACK, "UPDATE # SET n = n + 1");
  }

  @Test
  void aTransactionKeepsItsDeltaAcrossItsOwnDefinitions() throws SQLException {

    String script = "TABLE #; SET LOCAL label = '#'; " + CREATE + "; CREATE VIEW #_v AS TABLE #;";
    beforeFirst(Command.Open.class, "UPDATE # SET n = n + 1");
    assertThat(one.run(script + "TABLE #_v ORDER BY id; BEGIN; TABLE # ORDER BY id"))
        .isEqualTo(UNCHANGED);
    one.run("ROLLBACK");
    beforeFirst(Command.Open.class, "UPDATE # SET n = n + 1");
    one.refuses(SqlState.ROLLED_BACK, script + "UPDATE # SET n = 0");
  }

  @Test
  void aDefinitionForgetsNothingThatItsTransactionHasRead() throws SQLException {
    beforeFirst(Command.class, "UPDATE # SET n = n + 1");
    one.refuses(
        SqlState.ROLLED_BACK, "TABLE #; " + CREATE + "; SELECT read_delta(); UPDATE # SET n = 0");
    one.refuses(
        SqlState.ACTIVE_TRANSACTION,
        "TABLE #; " + CREATE + "; SELECT last_commit_delta(); TABLE #");
    String rewrite =
        "CREATE TAG #_tag FOR TABLE #; %s; TABLE sys.events LIMIT 1; DROP TABLE #; CREATE TABLE # (id BIGINT PRIMARY KEY);"
            + "INSERT INTO # SELECT id FROM # FOR SYSTEM_TIME AS OF TAG #_tag";
    beforeFirst(Command.class, "INSERT INTO # VALUES (3)");
    one.refuses(SqlState.ROLLED_BACK, rewrite.formatted("SELECT 1"));
    one.run(rewrite.formatted("ALTER TABLE # SET (hot_history = '1 day')"));
    assertThat(two.rows()).isEqualTo("1;2;3");
  }

  @Test
  void aPendingTagKeepsItsDeltaThoughOthersWriteAndDefine() throws SQLException {
    one.run("CREATE TAG #_tag FOR TABLE #; BEGIN");
    String atTag = "SELECT * FROM # FOR SYSTEM_TIME AS OF TAG #_tag ORDER BY id";
    assertThat(one.run(atTag)).isEqualTo(UNCHANGED);
    two.run(CREATE + "; UPDATE # SET n = 1");
    one.run("COMMIT");
    assertThat(two.run(atTag)).isEqualTo(UNCHANGED);
  }

  @Test
  void whatATransactionHasReadIsNotDroppedWithRowsThatItMissed() throws SQLException {
    String anew = "DROP TABLE #; CREATE TABLE # (id BIGINT PRIMARY KEY, name TEXT, n BIGINT);";
    String copy = "INSERT INTO # SELECT * FROM # FOR SYSTEM_TIME AS OF TAG #_tag";
    String rewrite = "CREATE TAG #_tag FOR TABLE #;" + anew + copy;
    int id = 2;
    for (String script :
        List.of(rewrite, "TABLE #; DROP TABLE # PURGE", "TABLE #; ALTER TABLE # DROP name")) {
      beforeFirst(Command.Open.class, "INSERT INTO # VALUES (" + ++id + ")");
      one.refuses(SqlState.ROLLED_BACK, script);
    }
    one.run(rewrite);
    assertThat(two.run("SELECT count(*), count(name) FROM #")).isEqualTo("5,2");

    beforeFirst(Command.Open.class, "INSERT INTO # VALUES (8)");
    assertThat(one.run("ALTER TABLE # DROP name; SELECT count(*) FROM #")).isEqualTo("6");
  }

  @Test
  void aTableIsNotRewrittenFromItsQuerysTagOverRowsThatCameSince() throws SQLException {
    String copy = "UPSERT INTO # SELECT * FROM # FOR SYSTEM_TIME AS OF TAG #_tag";
    for (String between : List.of("", "TRUNCATE #;", "TABLE sys.events LIMIT 1;")) {
      beforeFirst(Command.Open.class, "UPDATE # SET n = n + 1");
      one.refuses(SqlState.ROLLED_BACK, "CREATE TAG #_tag FOR TABLE #;" + between + copy);
    }
    one.run("CREATE TAG #_tag FOR TABLE #; TRUNCATE #;" + copy);
    assertThat(two.rows()).isEqualTo("1,a,13;2,b,23");
  }

  @Test
  void aStatementFindsTheTableThatHasJustTakenItsName() throws SQLException {
    for (String purge : List.of("", " PURGE")) {
      for (String statement :
          List.of("TRUNCATE #", "BEGIN; LOCK TABLE #; COMMIT", "ALTER TABLE # ADD x INT")) {
        beforeFirst(
            Command.class, "DROP TABLE #" + purge + "; CREATE TABLE # (id INT PRIMARY KEY)");
        one.run(statement);
      }
      assertThat(two.run("SELECT x FROM #")).isEmpty();
      two.run("ALTER TABLE # DROP x");
    }
  }

  @Test
  void aClosingLastCommitDeltaIsThatOfItsQuerysRows() throws SQLException {
    int n = 0;
    for (Sql sql : List.of(one, two)) {
      for (String first : List.of("", "ALTER TABLE # DROP name; ALTER TABLE # ADD name TEXT;")) {
        assertThat(sql.run(first + "UPDATE # SET n = " + ++n + "; SELECT last_commit_delta()"))
            .isEqualTo(two.run("SELECT max(sys_from) FROM # WHERE n = " + n));
      }
      sql.run("BEGIN; DELETE FROM #; SELECT last_commit_delta()");
      assertThat(sql.run("ROLLBACK; SELECT count(*) FROM #")).isEqualTo("2");
    }
  }

  @Test
  void aClosingLastCommitDeltaIsThatOfItsQuerysRowsThoughItIsCast() throws SQLException {
    for (Sql sql : List.of(one, two)) {
      for (String type : List.of("int", "bigint", "text")) {
        assertThat(sql.run("UPDATE # SET n = n + 1; SELECT last_commit_delta()::" + type))
            .isEqualTo(two.run("SELECT max(sys_from) FROM #"));
      }
    }
  }

  @Test
  void aClosingLastCommitDeltaWaitsForItsSync() throws Exception {
    try (SlowPath path = new SlowPath(0)) {
      Sql late = new Sql(path.connect(""), table);
      // A write that has been left waiting for its client is no longer brief.
      path.holdSyncUntil(
          () -> catalogOfOne.state().writes().values().stream().anyMatch(it -> !it.brief()));
      assertThat(late.run("UPDATE # SET n = 1 WHERE id = 1; SELECT last_commit_delta()"))
          .isEqualTo(two.run("SELECT sys_from FROM # WHERE n = 1"));
    }
  }

  @Test
  void lastCommitDeltaIsRefusedWhereItWouldPassForThatOfAnUncommittedWrite() throws Exception {
    for (Sql sql : List.of(one, two)) {
      for (String script :
          List.of(
              "DELETE FROM #; SELECT last_commit_delta() + 1",
              "DELETE FROM #; SELECT await_applied(last_commit_delta())",
              "DELETE FROM #; SELECT last_commit_delta(); SELECT 1",
              "DELETE FROM #; SELECT 1 FROM sys.deltas WHERE delta = last_commit_delta()",
              CREATE + "; SELECT await_applied(last_commit_delta())")) {
        sql.refuses(SqlState.ACTIVE_TRANSACTION, script);
      }
    }
    try (SlowPath path = new SlowPath(0)) {
      Sql flushing = new Sql(path.connect(""), table);
      path.flushBeforeSync(true);
      flushing.refuses(SqlState.ACTIVE_TRANSACTION, "DELETE FROM #; SELECT last_commit_delta()");
    }
    assertThat(two.rows()).isEqualTo(UNCHANGED);

    one.run("DELETE FROM # WHERE id = 2; UPDATE # SET n = last_commit_delta()");
    assertThat(two.rows()).isEqualTo("1,a," + loaded);
  }

  @Test
  void aClosingQuestionForDeltasCannotFailOnceItsQueryHasCommitted() throws SQLException {
    catalogOfOne.intercept(
        command -> {
          catalogOfOne.cutOff(
              command instanceof Command.CommitRows); // For all that comes after it.
          return command;
        });
    String deltas = one.run("DROP TABLE # PURGE; SELECT last_commit_delta(), read_delta()");
    catalogOfOne.behave();
    assertThat(deltas)
        .isEqualTo(two.run("SELECT max(delta), max(delta) FROM sys.deltas WHERE tables = '#'"));
  }

  @Test
  void aClosingReadDeltaIsThatWhichItsQueryHasReadAt() throws SQLException {
    beforeFirst(Command.Open.class, "UPDATE # SET n = 1");
    String delta = one.run("TABLE #; CREATE VIEW #_view AS TABLE #; SELECT read_delta()");
    assertThat(two.run("SELECT * FROM # FOR SYSTEM_TIME AS OF DELTA " + delta + " ORDER BY id"))
        .isEqualTo(UNCHANGED);
  }

  @Test
  void soIsThatOfACursorWhichWasDeclaredBeforeTheRead() throws SQLException {
    one.run("BEGIN; DECLARE c CURSOR FOR SELECT read_delta()");
    String delta = one.run("SELECT read_delta() FROM # LIMIT 1");
    two.run("UPDATE # SET n = 1");
    assertThat(one.run("FETCH c")).isEqualTo(delta);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM # FOR SYSTEM_TIME AS OF TAG #_tag; ALTER TABLE # DROP n",
        "SET LOCAL delta = '#_tag'; TABLE #; RESET delta; DROP TABLE #",
        "SET LOCAL delta = '#_tag'; SELECT n FROM # WHERE id = 1; RESET delta; UPSERT INTO # VALUES (1)"
      })
  void whatWasReadAtItsOwnTagIsNotChangedOverLaterRows(String script) throws SQLException {
    Sql extended = open(0, "");
    beforeFirst(Command.Open.class, "UPDATE # SET n = 1");
    extended.refuses(SqlState.ROLLED_BACK, "CREATE TAG #_tag FOR TABLE #;" + script);
    assertThat(two.rows()).isEqualTo("1,a,1;2,b,1");
  }

  @Test
  void definitionsKeepTheirLabelWhenTheRowsAfterThemGoWithoutIt() throws SQLException {
    int round = 0;
    for (List<String> steps :
        List.of(
            List.of("INSERT INTO # VALUES (3)", "ROLLBACK TO s"),
            List.of("INSERT INTO # VALUES (1)", "ROLLBACK TO s"),
            List.of("REVERT DELTA " + Long.MAX_VALUE, "ROLLBACK TO s"),
            List.of("COPY # FROM STDIN (FORMAT nonsense)", "ROLLBACK TO s"),
            List.of("LOCK TABLE #", "ROLLBACK TO s; RESET label"))) {
      String name = "#_" + round++;
      one.run(
          "SET LOCAL label = '%s'; CREATE TABLE %1$s (id INT PRIMARY KEY); BEGIN; SAVEPOINT s"
              .formatted(name));
      var _ = catchThrowable(() -> one.run(steps.getFirst()));
      one.run(steps.getLast() + "; COMMIT");
      assertThat(two.run("SELECT tables FROM sys.deltas WHERE label = '" + name + "'"))
          .as("%s", steps)
          .isEqualTo(name.replace("#", table));
    }
  }

  @Test
  void aRepeatHearsOfItsLabelThoughItsFirstDefinitionTakesNone() throws SQLException {
    int round = 0;
    for (String script :
        List.of(
            "CREATE TAG #_tag FOR TABLE #; UPDATE # SET n = 1",
            "CREATE INDEX #_n ON # (n); UPDATE # SET n = 2",
            "GRANT SELECT ON # TO isochron; CREATE VIEW #_view AS TABLE #; UPDATE # SET n = 3",
            "CREATE USER #_ann; UPDATE # SET n = 4",
            "DROP TAG #_tag; UPDATE # SET n = 5",
            "DROP VIEW #_view; DROP TABLE #")) {
      String labelled = "SET LOCAL label = '#-" + round++ + "'; " + script;
      one.run(labelled);
      for (Sql sql : List.of(one, two)) {
        assertThat(sql.refuses(SqlState.UNIQUE_VIOLATION, labelled).getConstraint())
            .isEqualTo("label");
      }
    }
    one.refuses(SqlState.UNDEFINED_TABLE, "SET LOCAL label = '#'; DROP VIEW #_view");
  }

  @Test
  void aRepeatHearsOfItsLabelThoughItsFirstTryChangedWhatItReads() throws SQLException {
    int round = 0;
    for (String script :
        List.of(
            "ALTER TABLE # RENAME n TO old; ALTER TABLE # ADD n DATE; UPDATE # SET n = DATE '2027-01-01' + old",
            "SELECT sum(old) FROM #; ALTER TABLE # DROP old; ALTER TABLE # ADD old UUID",
            "CREATE VIEW #_v AS SELECT length(name) FROM #; DROP VIEW #_v; ALTER TABLE # DROP name; ALTER TABLE # ADD name UUID",
            "SELECT 1 / (SELECT count(*) FROM #); DELETE FROM #",
            "SELECT * FROM # WHERE id = 1; DROP TABLE #")) {
      String labelled = "SET LOCAL label = '#-" + round++ + "'; " + script;
      one.run(labelled);
      for (Sql sql : List.of(one, two)) {
        assertThat(sql.refuses(SqlState.UNIQUE_VIOLATION, labelled).getConstraint())
            .isEqualTo("label");
      }
    }
  }

  @Test
  void aQueryHearsOfALabelOnlyIfItsConnectionDoesNotKnowThatItHasCommitted() throws SQLException {
    one.run("SET label = '#'");
    one.run("TABLE #; DROP TABLE #");
    one.refuses(SqlState.UNDEFINED_TABLE, "TABLE #");
    two.run("SET label = '#'");
    two.refuses(SqlState.UNIQUE_VIOLATION, "TABLE #; DROP TABLE #");
    two.refuses(SqlState.UNDEFINED_TABLE, "TABLE #");
  }

  @Test
  void stagedRowsMeetANewIndexOtherEnginesAndARevoke() throws SQLException {
    String fill = "; BEGIN; UPSERT INTO # SELECT g, 'c', g FROM generate_series(3, 30000) g";
    one.run("ALTER TABLE # ADD x INT DEFAULT 5" + fill);
    one.run("CREATE INDEX #_n ON # (n); ALTER TABLE # SET (engines = 'column, row')");
    one.run("COMMIT; SELECT await_applied(last_commit_delta())");
    assertThat(two.run("SET engine = 'row'; SELECT * FROM # WHERE n = 29000"))
        .isEqualTo("29000,c,29000,5");

    one.run(
        "CREATE USER #_ann PASSWORD 'secret'; GRANT CREATE ON SCHEMA public TO #_ann; GRANT WRITE ON # TO #_ann");
    Sql ann = open(0, "preferQueryMode=simple&user=" + table + "_ann&password=secret");
    for (String right : List.of("WRITE ON #", "CREATE ON SCHEMA public")) {
      ann.run(CREATE + "; BEGIN; UPSERT INTO # VALUES (0, 'z', 0, 0)");
      two.run("REVOKE " + right + " FROM #_ann");
      assertThatThrownBy(() -> ann.run("COMMIT")).isInstanceOf(SQLException.class);
      two.run("GRANT " + right + " TO #_ann");
      assertThat(two.run("SELECT * FROM # WHERE id = 0")).isEmpty();
      two.refuses(SqlState.UNDEFINED_TABLE, "TABLE #_new");
    }
  }

  @Test
  void aTableThatGetsTheIdOfOneThatWasNeverMadeSharesNothingWithIt() throws SQLException {
    String fill = "; BEGIN; UPSERT INTO #_new SELECT g FROM generate_series(1, 100000) g";
    one.run(CREATE + "; BEGIN; DECLARE c CURSOR FOR TABLE #_new");
    two.run("CREATE TABLE #_a (id INT PRIMARY KEY); INSERT INTO #_a VALUES (1)");
    assertThat(one.run("FETCH ALL c")).isEmpty();
    one.run("ROLLBACK; " + CREATE + fill);
    two.run("SELECT cancel_write(write_id) FROM sys.writes");
    two.run("CREATE TABLE #_b (id TEXT PRIMARY KEY); INSERT INTO #_b VALUES ('b')");
    one.refuses(SqlState.ROLLED_BACK, "COMMIT");
    assertThat(two.run("SELECT await_applied(last_commit_delta()); TABLE #_b")).isEqualTo("b");
    assertThat(two.run("CHECK TABLE #_b")).doesNotContain(",f;").endsWith(",t");
  }

  @Test
  void noOptionOutlivesItsFailedTransaction() throws SQLException {
    one.run(
        "CREATE USER #_ann PASSWORD 'secret'; CREATE USER #_bob; GRANT SELECT ON # TO #_ann; CREATE INDEX #_n ON # (n, name); ALTER TABLE # SET (retain_history = '9 days')");
    List<String> questions =
        List.of(
            "SELECT table_name, engines, hot_history, retain_history FROM sys.tables WHERE table_name = '#'",
            "SELECT * FROM sys.grants WHERE object_name = '#' ORDER BY 1, 2, 3, 4",
            "SELECT * FROM sys.users WHERE user_name LIKE '#\\_%' ORDER BY 1",
            "SELECT indexdef FROM pg_indexes WHERE tablename = '#' ORDER BY 1");
    List<String> before = answers(questions);
    for (String definition :
        List.of(
            "ALTER TABLE # SET (hot_history = '1 day')",
            "ALTER TABLE # RESET (retain_history)",
            "ALTER TABLE # SET (engines = 'column, row')",
            "GRANT SELECT, WRITE ON # TO #_ann, #_bob",
            "REVOKE ALL ON # FROM #_ann, #_bob",
            "ALTER TABLE # OWNER TO #_bob",
            "CREATE USER #_eve; ALTER TABLE # OWNER TO #_eve",
            "ALTER USER #_ann SUPERUSER PASSWORD 'other'",
            "DROP INDEX #_n")) {
      for (String needing : List.of("SELECT last_commit_delta()", "TABLE sys.events LIMIT 1")) {
        assertThat(one.warning(definition + "; " + needing + "; SELECT 1 / 0")).isNull();
        assertThat(answers(questions)).as(definition).isEqualTo(before);
      }
    }
    assertThat(open(1, "user=" + table + "_ann&password=secret").rows()).isEqualTo(UNCHANGED);
  }

  @Test
  void definitionsThatMakeNoDeltaLetTheLastOneBeAskedFor() throws SQLException {
    String events = one.run("SELECT count(*) FROM sys.events");
    one.refuses(
        SqlState.DIVISION_BY_ZERO,
        "GRANT SELECT ON # TO PUBLIC; SELECT last_commit_delta(); SELECT 1 / 0");
    assertThat(one.run("SELECT count(*) FROM sys.events")).isEqualTo(events);
  }

  @Test
  void aRollbackLeavesTheOptionThatAnotherConnectionHasWaitedToSet() throws SQLException {
    one.run("ALTER TABLE # SET (hot_history = '1 day'); TABLE sys.events LIMIT 1; BEGIN");
    var other = meanwhile("ALTER TABLE # SET (hot_history = '2 days')");
    assertThat(one.warning("ROLLBACK")).isNull();
    assertThat(other.join()).isNull();
    assertThat(one.run("SELECT hot_history FROM sys.tables WHERE table_name = '#'"))
        .isEqualTo("2 days");
  }

  private List<String> answers(List<String> questions) throws SQLException {
    List<String> answers = new ArrayList<>();
    for (String question : questions) {
      answers.add(two.run(question));
    }
    return answers;
  }

  @Test
  void anUnnamedStatementIsAnsweredThoughAColumnIsAddedJustAfterItsParse() throws SQLException {
    Sql extended = open(0, "prepareThreshold=0");
    // Several times, since the gateway's own work may be the one to get the earlier state.
    for (int round = 0; round < 5; round++) {
      CatalogState atParse = catalogOfOne.state();
      one.run("ALTER TABLE # ADD extra" + round + " INT DEFAULT " + round);
      extended.run("BEGIN"); // Outside a block, this driver would hide the error by trying again.
      catalogOfOne.showOnce(atParse);
      String query =
          round % 2 == 0
              ? "SELECT * FROM # WHERE n = 10"
              : "UPDATE # SET n = 10 WHERE id = 1 RETURNING *";
      assertThat(extended.run(query)).isEqualTo("1,a,10,0,1,2,3,4".substring(0, 8 + 2 * round));
      extended.run("COMMIT");
    }
  }

  @Test
  void aCursorIsDeclaredThoughAColumnIsAddedJustAfterItsParse() throws SQLException {
    Sql extended = open(0, "prepareThreshold=0");
    for (int round = 0; round < 3; round++) {
      CatalogState atParse = catalogOfOne.state();
      one.run("ALTER TABLE # ADD extra" + round + " INT DEFAULT " + round);
      extended.run("BEGIN");
      catalogOfOne.showOnce(atParse);
      extended.run("DECLARE c CURSOR FOR SELECT * FROM # WHERE n = 10");
      assertThat(extended.run("FETCH c")).isEqualTo("1,a,10,0,1,2".substring(0, 8 + 2 * round));
      extended.run("COMMIT");
    }
  }

  /** Has the second gateway run a statement just before the first sends a command of a kind. */
  private void beforeFirst(Class<? extends Command> kind, String statement) {
    AtomicBoolean done = new AtomicBoolean();
    catalogOfOne.intercept(
        command -> {
          if (kind.isInstance(command) && !done.getAndSet(true)) {
            assertThat(catchThrowable(() -> two.run(statement))).isNull();
          }
          return command;
        });
  }
}
