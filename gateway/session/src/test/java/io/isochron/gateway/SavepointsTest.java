package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import java.io.IOException;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A ROLLBACK TO undoes just what came after its savepoint, wherever those rows have got to. */
class SavepointsTest extends GatewayTest {
  /** More than a gateway gathers before it sends, and more than it keeps of a write's changes. */
  private static final int MANY = 400_000;

  private static String rows(int from, int count, int n) {
    String name = "x".repeat(200);
    return IntStream.range(from, from + count)
        .mapToObj(id -> id + "," + name + "," + n + "\n")
        .collect(Collectors.joining());
  }

  private void everyEngineGives(String query, String expected) throws SQLException {
    for (String engine : List.of("row", "column")) {
      two.run("SET engine = '" + engine + "'");
      assertThat(two.run(query)).as(engine).isEqualTo(expected);
    }
  }

  @Test
  void savepointsNestAndANameMeansItsLatestUse() throws SQLException {
    one.run("BEGIN; UPDATE # SET n = 11 WHERE id = 1; SAVEPOINT a");
    one.run("INSERT INTO # VALUES (3, 'c', 30); SAVEPOINT a; DELETE FROM #; SAVEPOINT b");
    one.run("ROLLBACK TO a");
    one.refuses(SqlState.UNKNOWN_SAVEPOINT, "ROLLBACK TO b");
    assertThat(one.run("ROLLBACK TO a; UPDATE # SET n = n + 1")).isEqualTo("3");
    assertThat(one.run("RELEASE a; ROLLBACK TO a; UPDATE # SET n = n + 100")).isEqualTo("2");
    assertThat(one.commit("COMMIT")).isEqualTo(loaded + 1);
    everyEngineGives("SELECT * FROM # ORDER BY id", "1,a,111;2,b,120");
  }

  @Test
  void anErrorInANestedBlockKeepsTheOuterBlocksRows() throws SQLException {
    two.connection().setAutoCommit(false);
    two.run("INSERT INTO # VALUES (3, 'c', 30)");
    Savepoint nested = two.connection().setSavepoint();
    two.run("INSERT INTO # VALUES (4, 'd', 40)");
    two.refuses(SqlState.UNIQUE_VIOLATION, "INSERT INTO # VALUES (5, 'e', 50), (3, 'x', 0)");
    two.refuses(SqlState.FAILED_TRANSACTION, "SELECT 1");
    two.connection().rollback(nested);
    two.run("INSERT INTO # VALUES (4, 'again', 41)");
    two.connection().commit();
    assertThat(one.rows()).isEqualTo("1,a,10;2,b,20;3,c,30;4,again,41");
  }

  @ParameterizedTest
  @ValueSource(strings = {"autosave=always", "autosave=always&cleanupSavepoints=true"})
  void aDriverThatSetsASavepointForEachStatementKeepsEveryAcceptedRow(String options)
      throws SQLException {
    Sql importer = open(0, options);
    importer.connection().setAutoCommit(false);
    for (int id = 3; id < 1203; id++) {
      importer.run("INSERT INTO # VALUES (%d, 'new', 1)".formatted(id));
      if (id % 100 == 0) {
        importer.refuses(SqlState.UNIQUE_VIOLATION, "INSERT INTO # VALUES (3, 'twice', 1000)");
      }
    }
    importer.connection().commit();
    everyEngineGives("SELECT count(*), sum(n) FROM #", "1202,1230");
  }

  @Test
  void rowsThatHaveReachedTheNodesAreLeftOut() throws SQLException, IOException {
    one.run("BEGIN; UPDATE # SET n = 0; SAVEPOINT small");
    one.copy("id, name, n", rows(1, MANY, 1000));
    assertThat(one.run("ROLLBACK TO small; UPDATE # SET n = n + 1")).isEqualTo("2");
    one.copy("id, name, n", rows(3, MANY, 1));
    one.run("SAVEPOINT large");
    Sql.refused(
        SqlState.INVALID_TEXT, () -> one.copy("id, name, n", rows(1, MANY, 1000) + "bad,b,1\n"));
    one.refuses(SqlState.UNIQUE_VIOLATION, "ROLLBACK TO large; INSERT INTO # VALUES (3, 'c', 1)");
    one.run("ROLLBACK TO large");
    one.copy(
        "id, n",
        IntStream.range(0, 9000).mapToObj(id -> id + ",9\n").collect(Collectors.joining()));
    assertThat(one.run("ROLLBACK TO large; DELETE FROM # WHERE id IN (0, 3)")).isEqualTo("1");
    one.run("COMMIT");
    everyEngineGives("SELECT n FROM # WHERE id IN (0, 1, 3, 4)", "1;1");
    everyEngineGives("SELECT count(*), sum(n) FROM #", (MANY + 1) + "," + (MANY + 1));
  }

  @Test
  void theTablesTakenSinceASavepointAreFreedByAnErrorAndCanBeReadAgain() throws SQLException {
    one.run("CREATE TABLE #_other (id INT PRIMARY KEY)");
    one.run("BEGIN; DELETE FROM # WHERE id = 1; SAVEPOINT s; INSERT INTO #_other VALUES (1)");
    two.refuses(SqlState.TABLE_BUSY, "INSERT INTO #_other VALUES (2)");
    one.refuses(SqlState.DIVISION_BY_ZERO, "SELECT 1 / 0");
    two.run("INSERT INTO #_other VALUES (2)");
    two.refuses(SqlState.TABLE_BUSY, "DELETE FROM #");
    assertThat(one.run("ROLLBACK TO s; SELECT id FROM #_other WHERE id = 1")).isEmpty();
    one.run("COMMIT");
    assertThat(two.run("SELECT id FROM # UNION ALL SELECT id FROM #_other")).isEqualTo("2;2");
  }

  @Test
  void readOnlyEndsWithItsSavepointAndOtherSettingsStay() throws SQLException {
    one.run("BEGIN; SAVEPOINT s; SET TRANSACTION READ ONLY; SET engine = 'row'; RELEASE s");
    assertThat(one.run("DELETE FROM # WHERE id = 1; SHOW engine")).isEqualTo("row");
  }

  @Test
  void aLabelAndARestoreGoBackWithTheRows() throws SQLException {
    one.run("UPDATE # SET n = 0");
    one.run("BEGIN; LOCK TABLE #; SAVEPOINT s; SET LOCAL label = '#'");
    one.run("RESTORE TABLE # TO DELTA " + loaded);
    long delta = one.commit("ROLLBACK TO s; DELETE FROM # WHERE id = 2; COMMIT");
    assertThat(two.rows()).isEqualTo("1,a,0");
    assertThat(two.run("SELECT label FROM sys.deltas WHERE delta = " + delta)).isEqualTo("null");
    assertThat(two.run("SELECT kind FROM sys.events WHERE object = '#'")).doesNotContain("restore");
  }

  @Test
  void aSharedWriteGoesBackOverItsOwnStatements() throws SQLException, IOException {
    one.run("BEGIN; SAVEPOINT first; LOCK TABLE #; SAVEPOINT own");
    one.copy(
        "id, n",
        IntStream.range(0, 9000).mapToObj(id -> id + ",9\n").collect(Collectors.joining()));
    String write = one.run("ROLLBACK TO own; SELECT write_id()");
    two.run("BEGIN; SET LOCAL write = '" + write + "'; SAVEPOINT s");
    two.run("UPSERT INTO # VALUES (3, 'c', 30); SAVEPOINT s; ROLLBACK TO s; COMMIT");
    one.run("SAVEPOINT s; DELETE FROM # WHERE id IN (1, 3); UPSERT INTO # (id) VALUES (4)");
    one.refuses(SqlState.NOT_SUPPORTED, "UPDATE # SET n = 0");
    assertThat(one.run("ROLLBACK TO s; DELETE FROM # WHERE id IN (2, 3, 4, 5)")).isEqualTo("2");
    one.run("COMMIT");
    everyEngineGives("SELECT * FROM # ORDER BY id", "1,a,10");
  }

  @Test
  void rowsThatAnotherConnectionSentSinceTheSavepointAreNeitherKeptNorDroppedInSilence()
      throws SQLException {
    String write = one.run("BEGIN; SELECT write_id()");
    one.run("SAVEPOINT s");
    two.run("SET write = '" + write + "'; DELETE FROM # WHERE id = 1");
    one.refuses(SqlState.NOT_SUPPORTED, "ROLLBACK TO s");
    one.refuses(SqlState.ROLLED_BACK, "ROLLBACK TO s");
    one.refuses(SqlState.FAILED_TRANSACTION, "COMMIT");
    assertThat(one.rows()).isEqualTo("1,a,10;2,b,20");
  }

  @Test
  void aCancelledWriteCannotGoOnFromASavepoint() throws SQLException {
    one.run("BEGIN; SET LOCAL label = '#'; DELETE FROM # WHERE id = 1; SAVEPOINT s");
    two.run("SELECT cancel_write(write_id) FROM sys.writes WHERE label = '#'");
    one.refuses(SqlState.ROLLED_BACK, "DELETE FROM #");
    one.refuses(SqlState.ROLLED_BACK, "ROLLBACK TO s");
    one.refuses(SqlState.FAILED_TRANSACTION, "COMMIT");
    assertThat(one.rows()).isEqualTo("1,a,10;2,b,20");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"SELECT * FROM #", "SELECT to_tsvector('s')", "SHOW work_mem", "TABLE pg_cursors"})
  void aCommitFailsIfWhatRolledItsChangesBackWouldHaveRunInPostgres(String ignored)
      throws SQLException {
    one.run("BEGIN; DELETE FROM # WHERE id = 1");
    var _ = one.warning(ignored);
    one.refuses(SqlState.FAILED_TRANSACTION, "COMMIT");
    assertThat(one.rows()).isEqualTo("1,a,10;2,b,20");
  }

  /** As psqlODBC sends each statement. */
  @Test
  void aSavepointIsSetThoughALaterStatementOfItsQueryIsUnsupported() throws SQLException {
    one.run("BEGIN; SAVEPOINT driver; DELETE FROM # WHERE id = 1");
    one.refuses(SqlState.NOT_SUPPORTED, "RELEASE driver; SAVEPOINT driver; LISTEN news");
    one.run("ROLLBACK TO driver; UPDATE # SET n = 21");
    one.refuses(SqlState.SYNTAX_ERROR, "RELEASE driver; SAVEPOINT driver; SHOW a b");
    one.run("ROLLBACK TO driver; COMMIT");
    assertThat(one.rows()).isEqualTo("2,b,21");
  }

  /**
   * By asyncpg as it connects and before it looks up a type, and by its pool and Npgsql's to reset
   * a connection.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT current_setting('jit') AS cur, set_config('jit', 'off', false) AS new",
        "SET client_encoding = '''utf-8'''",
        "SET SESSION AUTHORIZATION DEFAULT; RESET ALL; CLOSE ALL; UNLISTEN *",
        "SELECT pg_advisory_unlock_all(); DISCARD SEQUENCES; DISCARD TEMP; DEALLOCATE ALL"
      })
  void whatDriversSendByThemselvesKeepsTheChanges(String sent) throws SQLException {
    one.run("BEGIN; DELETE FROM # WHERE id = 1");
    one.run(sent);
    one.run("COMMIT");
    assertThat(one.rows()).isEqualTo("2,b,20");
  }

  @Test
  void aSavepointThatCouldNotBeSetIsNotMistakenForAnOlderOneOfItsName() throws SQLException {
    String write = one.run("BEGIN; SAVEPOINT driver; SELECT write_id()");
    one.run("DELETE FROM # WHERE id = 1");
    two.run("SELECT cancel_write('" + write + "')");
    one.refuses(SqlState.ROLLED_BACK, "SAVEPOINT driver");
    one.refuses(SqlState.UNKNOWN_SAVEPOINT, "ROLLBACK TO driver");
    one.refuses(SqlState.FAILED_TRANSACTION, "COMMIT");

    one.run("BEGIN; SAVEPOINT driver; DELETE FROM # WHERE id = 1");
    one.refuses(SqlState.LIMIT_EXCEEDED, "SAVEPOINT driver; SELECT 1" + " ".repeat(65 << 20));
    one.refuses(SqlState.UNKNOWN_SAVEPOINT, "ROLLBACK TO driver");
    one.refuses(SqlState.FAILED_TRANSACTION, "COMMIT");
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void randomBlocksLeaveWhatAModelDoes(long seed) throws SQLException, IOException {
    SplittableRandom random = new SplittableRandom(seed + Long.getLong("seed", 0));
    Map<Integer, Integer> model = new TreeMap<>(Map.of(1, 10, 2, 20));
    List<Map<Integer, Integer>> saved = new ArrayList<>();
    one.run("BEGIN");
    for (int step = 0; step < 60; step++) {
      int id = random.nextInt(12);
      int n = step;
      int level = saved.isEmpty() ? -1 : random.nextInt(saved.size());
      switch (random.nextInt(level < 0 ? 6 : 9)) {
        case 0, 1 -> {
          one.run("SAVEPOINT s" + saved.size());
          saved.add(new TreeMap<>(model));
        }
        case 2 -> {
          one.run("UPSERT INTO # VALUES (%d, 'u', %d)".formatted(id, n));
          model.put(id, n);
        }
        case 3 ->
            assertThat(one.run("DELETE FROM # WHERE id = " + id))
                .isEqualTo(model.remove(id) == null ? "0" : "1");
        case 4 -> {
          one.run("UPDATE # SET n = n + 1 WHERE id < " + id);
          model.replaceAll((key, old) -> key < id ? old + 1 : old);
        }
        case 5 -> {
          // Some columns of many rows, which sends all that came before to the nodes.
          int[] ids = IntStream.range(id, id + 5000).toArray();
          one.copy(
              "id, n",
              IntStream.of(ids).mapToObj(it -> it + "," + n + "\n").collect(Collectors.joining()));
          IntStream.of(ids).forEach(it -> model.put(it, n));
        }
        case 6 -> {
          one.run("RELEASE s" + level);
          saved.subList(level, saved.size()).clear();
        }
        default -> {
          if (random.nextBoolean()) {
            one.refuses(SqlState.NOT_NULL_VIOLATION, "UPSERT INTO # VALUES (1, 'n', NULL)");
          }
          one.run("ROLLBACK TO s" + level);
          saved.subList(level + 1, saved.size()).clear();
          model.clear();
          model.putAll(saved.getLast());
        }
      }
    }
    one.run("COMMIT");
    everyEngineGives(
        "SELECT id, n FROM # ORDER BY id",
        model.entrySet().stream()
            .map(it -> it.getKey() + "," + it.getValue())
            .collect(Collectors.joining(";")));
  }

  @Test
  void aCommitOnlyRollsBackIfTheRefusedStatementWasAllTheWork() throws SQLException {
    String refused = "UPDATE # SET n = 0 WHERE CURRENT OF c";
    one.run("BEGIN");
    one.refuses(SqlState.NOT_SUPPORTED, refused);
    one.run("COMMIT");
    one.run("BEGIN; DELETE FROM # WHERE id = 1");
    one.refuses(SqlState.NOT_SUPPORTED, refused);
    one.refuses(SqlState.FAILED_TRANSACTION, "COMMIT");
    assertThat(one.rows()).isEqualTo("1,a,10;2,b,20");
  }
}
