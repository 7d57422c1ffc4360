package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.isochron.catalog.Command;
import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A resumed write keeps what its transaction read, and is its new connection's alone. */
class ResumedWritesTest extends GatewayTest {
  @Test
  void aResumedWriteDoesNotOverwriteWhatItsTransactionNeverSaw() throws SQLException {
    for (String start :
        List.of(
            "SELECT n FROM # WHERE id = 1; SELECT write_id()",
            "SELECT write_id(); SELECT n FROM # WHERE id = 1",
            "SELECT write_id(); SELECT sum(n) FROM #")) {
      one.run("BEGIN; " + start);
      String write = two.run("SELECT max(write_id) FROM sys.writes");
      String balance = two.run("UPDATE # SET n = n + 50 WHERE id = 1 RETURNING n");
      part(write, 0).run("UPSERT INTO # VALUES (1, 'a', 11)");
      two.run("BEGIN; SELECT resume_write(" + write + ")");
      two.run("SELECT read_delta(), write_id()");
      two.refuses(SqlState.ROLLED_BACK, "COMMIT");
      one.run("ROLLBACK");
      assertThat(one.run("SELECT n FROM # WHERE id = 1")).isEqualTo(balance);
    }
  }

  @Test
  void oneThatHasReadNothingCommitsOverAnEarlierChange() throws SQLException {
    String write = one.run("BEGIN; SELECT write_id()");
    two.run("UPDATE # SET n = 0");
    part(write, 0).run("UPSERT INTO # VALUES (1, 'a', 11)");
    two.run("BEGIN; SELECT resume_write(" + write + "); COMMIT");
    assertThat(two.rows()).isEqualTo("1,a,11;2,b,0");
  }

  /** Acts just before the nth command of a kind, from now on, by {@link #one}. */
  private void beforeNth(Class<? extends Command> kind, int nth, ThrowingCallable action) {
    AtomicInteger seen = new AtomicInteger();
    LaggingCatalog catalog = SmallCluster.CATALOGS.getFirst();
    catalog.intercept(
        command -> {
          if (kind.isInstance(command) && seen.incrementAndGet() == nth) {
            catalog.behave();
            assertThatNoException().isThrownBy(action);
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
          name, n | 'part', 5 | SELECT 1                                       | 1,part,5
          n       | 5         | SELECT 1                                       | 1,whole,5
          name    | 'part'    | SELECT 1                                       | 1,part,1
          name    | 'part'    | UPSERT INTO # (id, n) VALUES (1, 6)            | 1,part,6
          n       | 5         | UPSERT INTO # (id, name) VALUES (1, 'resumed') | 1,resumed,5
          n       | 5         | UPSERT INTO # VALUES (1, 'resumed', 6)         | 1,resumed,6
          name, n | 'part', 5 | UPSERT INTO # VALUES (1, 'resumed', 6)         | 1,resumed,6
          """)
  void aWriteIsResumedInTheMiddleOfItsCommit(String columns, String values, String more, String row)
      throws SQLException {
    one.run("ALTER TABLE # ALTER n DROP DEFAULT");
    two.run("SET max_wait = '10s'");
    String write = one.run("BEGIN; SELECT write_id()");
    one.run("UPSERT INTO # VALUES (1, 'whole', 1)");
    one.run("UPSERT INTO # (id, %s) VALUES (1, %s)".formatted(columns, values));
    beforeNth(
        Command.Commit.class,
        1,
        () -> two.run("BEGIN; SELECT resume_write(%s); %s; COMMIT".formatted(write, more)));

    one.refuses(SqlState.NOT_PERMITTED, "COMMIT");
    two.run("SELECT await_applied(last_commit_delta())");
    assertThat(two.rows()).isEqualTo(row + ";2,b,20");
  }

  /**
   * Runs a COMMIT by {@link #one}, which {@link #two} takes over just before a command: an {@code
   * Extend} locks the next table that an action reaches, and a {@code Commit} follows the seal.
   */
  private void resumeBefore(
      Class<? extends Command> kind, int nth, String write, ThrowingCallable meanwhile)
      throws SQLException {
    beforeNth(
        kind,
        nth,
        () -> {
          two.run("SET max_wait = '10s'; BEGIN; SELECT resume_write(" + write + ")");
          meanwhile.call();
        });
    one.refuses(SqlState.NOT_PERMITTED, "COMMIT");
  }

  @ParameterizedTest(name = "a part follows: {0}")
  @ValueSource(booleans = {true, false})
  void rowsThatAnInterruptedCommitHasMergedHideNoPart(boolean partFollows) throws SQLException {
    String write = one.run("BEGIN; UPSERT INTO # (id, name) VALUES (1, 'own'); SELECT write_id()");
    part(write, 0).run("UPSERT INTO # VALUES (1, 'part', 1)");
    resumeBefore(
        Command.Commit.class,
        1,
        write,
        () -> {
          if (partFollows) {
            part(write, 1).run("UPSERT INTO # VALUES (1, 'part', 2)");
          }
        });

    two.run("COMMIT; SELECT await_applied(last_commit_delta())");
    assertThat(two.rows()).isEqualTo("1,own,%d;2,b,20".formatted(partFollows ? 2 : 1));
    assertThat(two.run("SELECT row_count FROM sys.deltas WHERE delta = last_commit_delta()"))
        .isEqualTo(partFollows ? "3" : "2");
  }

  @ParameterizedTest
  @CsvSource({"CASCADE, true", "CASCADE, false", "SET NULL, true", "SET NULL, false"})
  void whatAnInterruptedCommitsActionsHaveChangedTakesNoLaterPartsRow(
      String action, boolean isSealed) throws SQLException {
    one.run(
        """
        CREATE TABLE #i (id INT PRIMARY KEY, customer BIGINT REFERENCES # ON DELETE %s, total INT);
        CREATE TABLE #n (id INT PRIMARY KEY, customer BIGINT REFERENCES # ON DELETE CASCADE);
        CREATE TABLE #l (id INT PRIMARY KEY, invoice INT REFERENCES #i ON DELETE CASCADE);
        INSERT INTO #i VALUES (10, 1, 100); INSERT INTO #n VALUES (30, 1); INSERT INTO #l VALUES (20, 10)
        """
            .formatted(action));
    String write = one.run("BEGIN; SELECT write_id()");
    part(write, 0).run("DELETE FROM # WHERE id = 1");
    resumeBefore(
        isSealed ? Command.Commit.class : Command.Extend.class,
        isSealed ? 1 : 2,
        write,
        () -> part(write, 1).run("UPSERT INTO #i VALUES (10, 2, 200)"));

    two.run("COMMIT; SELECT await_applied(last_commit_delta())");
    assertThat(List.of(two.run("TABLE #i"), two.run("TABLE #l"), two.run("TABLE #n")))
        .containsExactly("10,2,200", "20,10", "");
  }

  @ParameterizedTest
  @CsvSource({"SET NULL, CASCADE, ''", "SET NULL, SET NULL, 10", "SET DEFAULT, CASCADE, ''"})
  void aRowGetsItsSecondActionThoughAnInterruptedCommitHasRunItsFirst(
      String first, String second, String left) throws SQLException {
    one.run(
        """
        CREATE TABLE #m (id INT PRIMARY KEY, p BIGINT REFERENCES # ON DELETE CASCADE);
        CREATE TABLE #c (id INT PRIMARY KEY, p BIGINT DEFAULT 2 REFERENCES # ON DELETE %s, m INT REFERENCES #m ON DELETE %s);
        CREATE TABLE #g (id INT PRIMARY KEY, p BIGINT REFERENCES # ON DELETE CASCADE);
        INSERT INTO #m VALUES (5, 1); INSERT INTO #c VALUES (10, 1, 5); INSERT INTO #g VALUES (20, 1)
        """
            .formatted(first, second));
    String write = one.run("BEGIN; LOCK TABLE #m, #c; SELECT write_id()");
    part(write, 0).run("DELETE FROM # WHERE id = 1");
    resumeBefore(Command.Extend.class, 1, write, () -> {});

    two.run("COMMIT");
    assertThat(two.run("SELECT id FROM #c")).isEqualTo(left);
    assertThat(two.run("SELECT count(p) + count(m) FROM #c")).isEqualTo("0");
  }

  @Test
  void aCascadeIsForgottenIfALaterPartBringsItsParentBack() throws SQLException {
    one.run("CREATE TABLE #c (id INT PRIMARY KEY, p BIGINT REFERENCES # ON DELETE CASCADE)");
    one.run("INSERT INTO #c SELECT i, 1 FROM generate_series(1, 500) i");
    String write = one.run("BEGIN; SELECT write_id()");
    part(write, 0).run("DELETE FROM # WHERE id = 1");
    resumeBefore(
        Command.Commit.class,
        1,
        write,
        () -> part(write, 1).run("UPSERT INTO # VALUES (1, 'back', 1)"));

    two.run("COMMIT; SELECT await_applied(last_commit_delta())");
    assertThat(two.run("SELECT count(*) FROM #c")).isEqualTo("500");
  }

  @ParameterizedTest
  @ValueSource(strings = {"COMMIT", "UPSERT INTO # VALUES (9, 'late', 9)"})
  void aFormerGatewayThatIsCutOffDoesNotSayThatNothingWasSaved(String late) throws SQLException {
    String write = one.run("BEGIN; UPSERT INTO # VALUES (3, 'c', 3); SELECT write_id()");
    LaggingCatalog catalog = SmallCluster.CATALOGS.getFirst();
    catalog.show(catalog.state(), catalog.state());
    catalog.cutOff(true);
    two.run("BEGIN; SELECT resume_write(" + write + "); COMMIT");

    one.refuses(SqlState.OUTCOME_UNKNOWN, late);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "COMMIT",
        "UPSERT INTO # VALUES (9, 'late', 9)",
        "SAVEPOINT late",
        "ROLLBACK TO early",
        "SET LOCAL label = '#late'; COMMIT"
      })
  void theFormerConnectionIsToldToRunItAgainOnlyIfItWasRolledBack(String late) throws SQLException {
    for (String end : List.of("COMMIT", "ROLLBACK")) {
      String write = one.run("BEGIN; UPSERT INTO # VALUES (3, 'c', 3); SELECT write_id()");
      one.run("SAVEPOINT early");
      two.run("BEGIN; SELECT resume_write(%s); %s".formatted(write, end));
      two.run("UPDATE # SET n = n + 1");

      one.refuses(end.equals("COMMIT") ? SqlState.NOT_PERMITTED : SqlState.ROLLED_BACK, late);
      one.run("ROLLBACK");
    }
  }

  @Test
  void nothingThatTheFormerConnectionSendsTouchesTheWrite() throws SQLException {
    int round = 0;
    for (String late :
        List.of(
            "UPSERT INTO # SELECT i, 'late', 1 / (i - 3) FROM generate_series(1, 5) i",
            "UPSERT INTO # VALUES (9, 'late', 9)",
            "COMMIT",
            "SET LOCAL label = '#other'; COMMIT",
            "SET LOCAL label = '#other'; SELECT write_id()")) {
      String label = table + "-" + ++round;
      String write = one.run("BEGIN; SET LOCAL label = '" + label + "'; SELECT write_id()");
      one.run("UPSERT INTO # VALUES (1, 'whole', 1); UPSERT INTO # (id, n) VALUES (1, 5)");
      two.run("BEGIN; SELECT resume_write(" + write + ")");
      one.refuses(SqlState.NOT_PERMITTED, late);
      one.run("ROLLBACK");
      two.run("UPSERT INTO # VALUES (2, 'more', " + round + "); COMMIT");
      assertThat(two.rows()).as(late).isEqualTo("1,whole,5;2,more," + round);
      assertThat(two.run("SELECT label FROM sys.deltas WHERE delta = last_commit_delta()"))
          .isEqualTo(label);
    }
  }
}
