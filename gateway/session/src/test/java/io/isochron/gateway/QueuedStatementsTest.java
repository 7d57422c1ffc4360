package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement that has waited for a table acts on what its names mean after the wait. */
class QueuedStatementsTest extends GatewayTest {
  private static final String ROWS = "1,a,10;2,b,20";
  private static final String OLD_ROWS = "SELECT * FROM #_old ORDER BY id";
  private static final String RENAME = "ALTER TABLE # RENAME TO #_old";
  private static final String SWAP = RENAME + "; ALTER TABLE #_new RENAME TO #";

  private static final String REPLACEMENT =
      "CREATE TABLE #_new (id BIGINT PRIMARY KEY, name TEXT, n INTEGER) WITH (shards = 1); INSERT INTO #_new VALUES (3, 'c', 30)";

  @BeforeEach
  void createReplacement() throws SQLException {
    one.run(REPLACEMENT);
  }

  /** What a statement of {@code two} gives, or its error's code, if it waits for a transaction. */
  private String behind(String transaction, String statement) throws Exception {
    String pid = two.run("SET lock_timeout = '1min'; SELECT pg_backend_pid()");
    Sql watcher = open(1, "");
    one.run("BEGIN; " + transaction);
    try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
      Future<String> result = thread.submit(() -> outcome(two, statement));
      while (!result.isDone()
          && watcher.run("SELECT 1 FROM pg_locks WHERE NOT granted AND pid = " + pid).isEmpty()) {
        Thread.sleep(5);
      }
      one.run("COMMIT");
      return result.get();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP INDEX #_unique",
        "DROP SEQUENCE #_numbers CASCADE",
        "DROP TABLE #_new CASCADE",
        "ALTER TABLE #_new DROP CONSTRAINT #_new_pkey CASCADE",
        "ALTER TABLE #_new ALTER n TYPE TEXT"
      })
  void aDefinitionQueuesForATableThatItAltersWithoutNaming(String definition) throws Exception {
    one.run(
        "CREATE UNIQUE INDEX #_unique ON # (name); CREATE SEQUENCE #_numbers;"
            + "ALTER TABLE # ALTER n SET DEFAULT nextval('#_numbers'), ADD p BIGINT REFERENCES #_new");
    assertThat(behind("INSERT INTO # VALUES (9, 'z', 90)", definition)).isEqualTo("0");
    assertThat(one.run("SELECT n FROM # WHERE id = 9")).isEqualTo("90");
  }

  @Test
  void aRevertFollowsItsTableToAnotherName() throws Exception {
    long change = one.commit("UPDATE # SET n = 0");
    assertThat(behind(SWAP, "REVERT DELTA " + change)).isEmpty();
    assertThat(one.run(OLD_ROWS)).isEqualTo(ROWS);
    assertThat(one.rows()).isEqualTo("3,c,30");
  }

  @Test
  void aDropSparesATableThatHasBeenRenamed() throws Exception {
    assertThat(behind(RENAME, "DROP TABLE IF EXISTS # PURGE")).isEqualTo("0");
    assertThat(one.run(OLD_ROWS)).isEqualTo(ROWS);
    assertThat(two.run("SELECT last_commit_delta()")).isEqualTo("null");
  }

  @Test
  void aDropTakesTheTableThatHasGotTheName() throws Exception {
    assertThat(behind(SWAP, "DROP TABLE #")).isEqualTo("0");
    assertThat(one.run(OLD_ROWS)).isEqualTo(ROWS);
    one.refuses(SqlState.UNDEFINED_TABLE, "TABLE #");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE # DROP name",
        "ALTER TABLE # ADD extra INT",
        "ALTER TABLE # RENAME name TO title",
        "ALTER TABLE # ALTER n TYPE TEXT USING 'x'",
        "ALTER TABLE # ADD CHECK (n = 30)",
        "ALTER TABLE # RENAME TO #_other",
        "CREATE UNIQUE INDEX ON # (n)",
        "CREATE TABLE #_child (id INT PRIMARY KEY, parent BIGINT REFERENCES #)",
        "UPDATE # SET n = n + 1",
        "DELETE FROM #",
        "TRUNCATE #",
        "LOCK TABLE #",
        "SELECT * FROM # FOR UPDATE"
      })
  void afterASwapAStatementHoldsTheNewTableAndLeavesTheOld(String statement) throws Exception {
    behind(SWAP, "BEGIN; " + statement);
    one.refuses(SqlState.TABLE_BUSY, "UPDATE # SET n = 30");
    one.run("UPDATE #_old SET n = n");
    two.run("COMMIT");
    assertThat(one.run(OLD_ROWS)).isEqualTo(ROWS);
  }

  @Test
  void aTableThatComesEarlierOnThePathTakesOver() throws Exception {
    two.run("CREATE SCHEMA #_s; SET search_path = #_s, public");
    assertThat(behind("LOCK TABLE #; CREATE TABLE #_s.# (id INT)", "DROP TABLE #")).isEqualTo("0");
    assertThat(one.rows()).isEqualTo(ROWS);
  }

  @Test
  void aLockingQueryHoldsWhatItsViewReadsAfterTheWait() throws Exception {
    one.run("CREATE VIEW #_v AS SELECT id FROM #");
    String replace = "LOCK TABLE #; CREATE OR REPLACE VIEW #_v AS SELECT id FROM #_new";
    assertThat(behind(replace, "BEGIN; SELECT * FROM #_v FOR UPDATE")).isEqualTo("3");
    one.refuses(SqlState.TABLE_BUSY, "DELETE FROM #_new");
  }

  @Test
  void aDefinitionSeesTheColumnsThatItsTableHasGained() throws Exception {
    assertThat(behind("ALTER TABLE # ADD x INT", "ALTER TABLE # ADD IF NOT EXISTS x INT NOT NULL"))
        .isEqualTo("0");
  }

  @Test
  void aJoinedStatementIsToldToRetryAfterARebuild() throws Exception {
    two.run("SET write = '%s'".formatted(open(0, "").run("BEGIN; SELECT write_id()")));
    assertThat(behind("ALTER TABLE # ALTER id TYPE NUMERIC(30)", "DELETE FROM #"))
        .isEqualTo(SqlState.ROLLED_BACK.code());
  }

  @Test
  void aRestoreWaitsOutARebuild() throws Exception {
    one.run("DELETE FROM # WHERE id = 1");
    behind("ALTER TABLE # ALTER id TYPE NUMERIC(30)", "RESTORE TABLE # TO DELTA " + loaded);
    assertThat(one.rows()).isEqualTo(ROWS);
  }

  @Test
  void aRestoreSparesATableThatHasBeenRenamed() throws Exception {
    one.run("DELETE FROM #");
    assertThat(behind(RENAME, "RESTORE TABLE # TO DELTA " + loaded))
        .isEqualTo(SqlState.UNDEFINED_TABLE.code());
    assertThat(one.run(OLD_ROWS)).isEmpty();
  }

  static Stream<Arguments> pairs() {
    List<String> holders =
        List.of(
            RENAME,
            SWAP,
            "ALTER TABLE # ALTER id TYPE NUMERIC(30)",
            "ALTER TABLE # ALTER id TYPE NUMERIC(30); " + SWAP,
            "DROP TABLE #; ALTER TABLE #_new RENAME TO #",
            "DROP TABLE # PURGE",
            RENAME + "; CREATE VIEW # AS TABLE #_old",
            "ALTER TABLE # RENAME n TO m; ALTER TABLE # ADD n INT DEFAULT 5",
            "ALTER TABLE #_new ADD parent BIGINT DEFAULT 1 REFERENCES # ON DELETE CASCADE");
    List<String> waiters =
        List.of(
            "UPDATE # SET n = n + 1",
            "UPSERT INTO # (id, n) VALUES (1, 0)",
            "BEGIN; DELETE FROM # WHERE id = 1; COMMIT",
            "TRUNCATE # CASCADE",
            "DROP TABLE IF EXISTS # CASCADE PURGE",
            "DROP TABLE #, #_new",
            "ALTER TABLE IF EXISTS # DROP n, ADD x INT DEFAULT 1",
            "ALTER TABLE # ALTER n TYPE TEXT USING n * 2",
            "ALTER TABLE # RENAME TO #_other",
            "ALTER TABLE #_new ADD other BIGINT DEFAULT 3 REFERENCES #");
    return holders.stream().flatMap(holder -> waiters.stream().map(it -> Arguments.of(holder, it)));
  }

  @ParameterizedTest
  @MethodSource("pairs")
  void waitingGivesWhatRunningAfterwardsDoes(String holder, String waiter) throws Exception {
    String queued = behind(holder, waiter) + contents(one);
    Sql serial = new Sql(one.connection(), table + "_serial");
    serial.run(
        "CREATE TABLE # (id BIGINT PRIMARY KEY, name TEXT, n INTEGER NOT NULL DEFAULT 7) WITH (shards = 1); INSERT INTO # VALUES (1, 'a', 10), (2, 'b', 20)");
    serial.run(REPLACEMENT);
    serial.run(holder);
    String result = outcome(serial, waiter);
    serial.run("ROLLBACK");
    assertThat(queued).isEqualTo(result + contents(serial));
  }

  private static List<String> contents(Sql sql) {
    return Stream.of("#", "#_old", "#_new", "#_other")
        .map(it -> outcome(sql, "SELECT * FROM " + it + " ORDER BY id"))
        .toList();
  }

  private static String outcome(Sql sql, String statement) {
    try {
      return sql.run(statement);
    } catch (SQLException e) {
      return e.getSQLState();
    }
  }
}
