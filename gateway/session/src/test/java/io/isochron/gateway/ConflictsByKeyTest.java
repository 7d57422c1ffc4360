package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.isochron.catalog.Command;
import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A statement on its own is one entry, and only a change to what it read makes it run again. */
class ConflictsByKeyTest extends GatewayTest {
  private static final LaggingCatalog CATALOG = SmallCluster.CATALOGS.getFirst();

  private final List<Command> sent = new CopyOnWriteArrayList<>();

  @BeforeEach
  void createChild() throws SQLException {
    one.run(
        "CREATE TABLE #_c (k INT PRIMARY KEY, code TEXT UNIQUE, parent BIGINT REFERENCES #, n INT) WITH (shards = 1)");
    one.run("CREATE INDEX ON #_c (parent)");
    one.run("INSERT INTO #_c VALUES (1, 'a', 1, 0), (2, 'b', 1, 0)");
    one.run("SELECT await_applied(read_delta())");
  }

  /** Notes all commands of {@link #one}, and has {@link #two} run a statement before the first. */
  private void overtakeBy(String other) {
    CATALOG.intercept(
        command -> {
          sent.add(command);
          if (sent.size() == 1) {
            assertThatNoException().isThrownBy(() -> two.run(other));
          }
          return command;
        });
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          INSERT INTO #_c VALUES (3, 'c', 2, 0)                        | INSERT INTO #_c VALUES (4, 'd', 2, 0)
          INSERT INTO #_c VALUES (3, 'c', 2, 0)                        | UPDATE # SET n = 1 WHERE id = 2
          INSERT INTO #_c VALUES (3, 'c', 2, 0) ON CONFLICT DO NOTHING | DELETE FROM #_c WHERE k = 1
          UPDATE #_c SET code = 'c' WHERE k = 1                        | UPDATE #_c SET code = 'd' WHERE k = 2
          UPDATE #_c SET n = 1 WHERE code = 'a'                        | UPDATE #_c SET n = 1 WHERE code = 'b'
          DELETE FROM #_c WHERE k = 1                                  | DELETE FROM #_c WHERE k = 2
          DELETE FROM # WHERE id = 2                                   | INSERT INTO #_c VALUES (3, 'c', 1, 0)
          UPDATE # SET n = 1 WHERE id = 1                              | INSERT INTO #_c VALUES (3, 'c', 1, 0)
          """)
  void otherRowsOfTheSameShardAreNoObstacle(String statement, String other) throws SQLException {
    overtakeBy(other);
    assertThat(one.run(statement)).isEqualTo("1");
    assertThat(sent).singleElement().matches(Command::isLoneCommit);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          INSERT INTO #_c VALUES (3, 'c', 2, 0)  | INSERT INTO #_c VALUES (3, 'd', 1, 0)  | UNIQUE_VIOLATION
          INSERT INTO #_c VALUES (3, 'c', 2, 0)  | INSERT INTO #_c VALUES (4, 'c', 1, 0)  | UNIQUE_VIOLATION
          UPSERT INTO #_c VALUES (3, 'c', 2, 0)  | UPDATE #_c SET code = 'c' WHERE k = 1  | UNIQUE_VIOLATION
          UPDATE #_c SET code = 'c' WHERE k = 1  | INSERT INTO #_c SELECT g, CASE g WHEN 9 THEN 'c' ELSE md5(g::text) END FROM generate_series(5, 5000) g | UNIQUE_VIOLATION
          INSERT INTO #_c VALUES (3, 'c', 2, 0)  | DELETE FROM # WHERE id = 2             | FOREIGN_KEY_VIOLATION
          UPDATE #_c SET parent = 2 WHERE k = 1  | UPDATE # SET id = 3 WHERE id = 2       | FOREIGN_KEY_VIOLATION
          UPDATE # SET id = 3 WHERE id = 2       | INSERT INTO #_c VALUES (3, 'c', 2, 0)  | FOREIGN_KEY_VIOLATION
          DELETE FROM # WHERE id = 2             | INSERT INTO #_c VALUES (3, 'c', 2, 0)  | FOREIGN_KEY_VIOLATION
          """)
  void aConstraintHoldsAgainstWhatCommitsMeanwhile(String statement, String other, SqlState error) {
    overtakeBy(other);
    one.refuses(error, statement);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          DELETE FROM # WHERE id = 2             | CREATE TABLE #_d (k INT PRIMARY KEY, p BIGINT REFERENCES #); INSERT INTO #_d VALUES (1, 2) | FOREIGN_KEY_VIOLATION
          DELETE FROM # WHERE id = 2             | ALTER TABLE #_c ADD other BIGINT DEFAULT 2 REFERENCES #                   | FOREIGN_KEY_VIOLATION
          DELETE FROM # WHERE id = 2             | ALTER TABLE #_c ALTER k TYPE BIGINT; UPDATE #_c SET parent = 2           | FOREIGN_KEY_VIOLATION
          DELETE FROM # WHERE id = 2             | INSERT INTO #_c SELECT g, NULL, 2 FROM generate_series(5, 9000) g        | FOREIGN_KEY_VIOLATION
          DELETE FROM # WHERE id = 2             | INSERT INTO #_c VALUES (3, 'c', 2, 0); DELETE FROM #_c WHERE k = 1       | FOREIGN_KEY_VIOLATION
          INSERT INTO #_c VALUES (3, 'c', 2, 0)  | TRUNCATE # CASCADE                                                       | FOREIGN_KEY_VIOLATION
          INSERT INTO #_c VALUES (3, 'c', 2, 0)  | DELETE FROM # WHERE id = 2; ALTER TABLE # ALTER n TYPE TEXT              | FOREIGN_KEY_VIOLATION
          INSERT INTO #_c VALUES (3, 'c', 2, 5)  | ALTER TABLE #_c ADD CHECK (n < 5)                                        | CHECK_VIOLATION
          UPSERT INTO # VALUES (3, 'a', 0)       | CREATE UNIQUE INDEX ON # (name)                                          | UNIQUE_VIOLATION
          UPSERT INTO #_c VALUES (3, 'c', 2, 0)  | UPSERT INTO #_c (k, code) VALUES (1, 'c')                                | UNIQUE_VIOLATION
          """)
  void aConstraintHoldsAgainstDefinitionsAndLargerWrites(
      String statement, String other, SqlState error) {
    overtakeBy(other);
    one.refuses(error, statement);
  }

  @Test
  void aParentIsCheckedAgainIfTheStatementTakesItsTableAfterAll() throws SQLException {
    one.run("SELECT pg_advisory_lock(61)");
    overtakeBy("DELETE FROM # WHERE id = 2");
    one.refuses(SqlState.FOREIGN_KEY_VIOLATION, "INSERT INTO #_c VALUES (3, 'c', 2, 0)");
  }

  @Test
  void anActionIsNotRefusedForAChildThatHasChangedSinceTheStatementBegan() throws SQLException {
    one.run("CREATE TABLE #_d (k INT PRIMARY KEY, parent BIGINT REFERENCES # ON UPDATE CASCADE)");
    overtakeBy("INSERT INTO #_d VALUES (1, 2)");
    one.run("UPDATE # SET id = 3 WHERE id = 2");
    assertThat(two.run("SELECT parent FROM #_d")).isEqualTo("3");
  }

  @Test
  void aParentStaysWhileAnOpenWriteOfTheChildMayHaveFoundIt() throws SQLException {
    overtakeBy("BEGIN; INSERT INTO #_c VALUES (3, 'c', 2, 0)");
    one.refuses(SqlState.TABLE_BUSY, "DELETE FROM # WHERE id = 2");
    two.run("COMMIT");
    assertThat(two.run("SELECT count(*) FROM # WHERE id = 2")).isEqualTo("1");
  }

  @Test
  void soItDoesWhileAnOpenWriteCreatesAChild() throws SQLException {
    overtakeBy(
        "BEGIN; CREATE TABLE #_d (k INT PRIMARY KEY, p BIGINT REFERENCES #); INSERT INTO #_d VALUES (1, 2)");
    one.refuses(SqlState.TABLE_BUSY, "DELETE FROM # WHERE id = 2");
    two.run("COMMIT");
    assertThat(two.run("SELECT count(*) FROM # WHERE id = 2")).isEqualTo("1");
  }

  @Test
  void aRowThatWasFoundByItsUniqueValueMustStillHaveIt() throws SQLException {
    overtakeBy("UPDATE #_c SET code = 'z' WHERE k = 1");
    one.run("INSERT INTO #_c VALUES (3, 'a', 1, 0) ON CONFLICT (code) DO UPDATE SET n = 9");
    assertThat(two.run("SELECT k, code, n FROM #_c ORDER BY k")).isEqualTo("1,z,0;2,b,0;3,a,0");
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '"',
      value = {"NUMERIC, 1.0, 1.00", "FLOAT8, 0, '-0'", "CHAR(3), 'a', 'a  '"})
  void equalValuesConflictHoweverTheyAreWritten(String type, String value, String same)
      throws SQLException {
    one.run("CREATE TABLE #_u (k INT PRIMARY KEY, v %s UNIQUE)".formatted(type));
    overtakeBy("INSERT INTO #_u VALUES (2, %s)".formatted(same));
    one.refuses(SqlState.UNIQUE_VIOLATION, "INSERT INTO #_u VALUES (1, %s)".formatted(value));
  }

  @Test
  void commitsThatWaitShareAnEntryAndEachHasItsOwnDeltaOrError() throws Exception {
    CountDownLatch goOn = new CountDownLatch(1);
    CATALOG.intercept(
        command -> {
          sent.add(command);
          assertThatNoException().isThrownBy(goOn::await);
          return command;
        });
    List<Future<String>> answers = new ArrayList<>();
    long received = SmallCluster.GATEWAYS.getFirst().traffic().rowsReceived().sum();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (int k = 10; k < 40; k++) {
        Sql own = open(0, "");
        String insert = "INSERT INTO #_c VALUES (%d, 'code%d', 1, 0)".formatted(k, k / 2);
        answers.add(threads.submit(() -> deltaOrError(own, insert)));
      }
      while (SmallCluster.GATEWAYS.getFirst().traffic().rowsReceived().sum() < received + 30) {
        Thread.sleep(10);
      }
      goOn.countDown();
    }
    for (int k = 10; k < 40; k++) {
      String saved = two.run("SELECT sys_from FROM #_c WHERE k = " + k);
      assertThat(answers.get(k - 10).get()).isEqualTo(saved.isEmpty() ? "23505" : saved);
    }
    assertThat(two.run("SELECT count(*), count(DISTINCT code), count(DISTINCT sys_from) FROM #_c"))
        .isEqualTo("17,17,16");
    assertThat(sent).anyMatch(it -> it instanceof Command.CommitEach(var all) && all.size() > 1);
  }

  private static String deltaOrError(Sql sql, String statement) {
    try {
      return Long.toString(sql.commit(statement));
    } catch (SQLException e) {
      return e.getSQLState();
    }
  }

  @Test
  void updatesOfOneKeyTakeTurnsWithoutTheLock() throws Exception {
    CATALOG.intercept(
        command -> {
          sent.add(command);
          return command;
        });
    List<Future<?>> clients = new ArrayList<>();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (int client = 0; client < 12; client++) {
        Sql own = open(0, "");
        for (int i = 0; i < 10; i++) {
          clients.add(threads.submit(() -> own.run("UPDATE #_c SET n = n + 1 WHERE k = 1")));
        }
      }
    }
    for (Future<?> client : clients) {
      assertThat(client.get()).isEqualTo("1");
    }
    assertThat(two.run("SELECT n FROM #_c WHERE k = 1")).isEqualTo("120");
    assertThat(sent).allMatch(Command::isLoneCommit).hasSizeLessThanOrEqualTo(2 * 120);
  }
}
