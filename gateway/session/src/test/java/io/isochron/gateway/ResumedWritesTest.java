package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.isochron.catalog.Command;
import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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

  /** Acts just before the next command of a kind by {@link #one}. */
  private void beforeNext(Class<? extends Command> kind, ThrowingCallable action) {
    LaggingCatalog catalog = SmallCluster.CATALOGS.getFirst();
    catalog.intercept(
        command -> {
          if (kind.isInstance(command)) {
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
    beforeNext(
        Command.Commit.class,
        () -> two.run("BEGIN; SELECT resume_write(%s); %s; COMMIT".formatted(write, more)));

    one.refuses(SqlState.NOT_PERMITTED, "COMMIT");
    two.run("SELECT await_applied(last_commit_delta())");
    assertThat(two.rows()).isEqualTo(row + ";2,b,20");
  }

  @Test
  @ExpectedToFail(
      value = "that stream looks like a running statement",
      withExceptions = AssertionError.class)
  void aWriteIsResumedWhileItsCommitStagesMergedRows() throws SQLException {
    String write = one.run("BEGIN; UPSERT INTO # (id, name) VALUES (1, 'own'); SELECT write_id()");
    part(write, 0).run("UPSERT INTO # VALUES (1, 'part', 1)");
    two.run("BEGIN");
    beforeNext(
        Command.CloseStream.class,
        () -> catchThrowable(() -> two.run("SELECT resume_write(" + write + "); COMMIT")));
    assertThatThrownBy(() -> one.run("COMMIT")).isInstanceOf(SQLException.class);

    assertThat(one.rows()).isEqualTo("1,own,1;2,b,20");
  }

  @ParameterizedTest(name = "a part follows: {0}")
  @ValueSource(booleans = {true, false})
  void rowsThatAnInterruptedCommitHasMergedHideNoPart(boolean partFollows) throws SQLException {
    String write = one.run("BEGIN; UPSERT INTO # (id, name) VALUES (1, 'own'); SELECT write_id()");
    part(write, 0).run("UPSERT INTO # VALUES (1, 'part', 1)");
    beforeNext(
        Command.CloseStream.class,
        () -> {
          two.run("BEGIN; SELECT resume_write(" + write + ")");
          if (partFollows) {
            part(write, 1).run("UPSERT INTO # VALUES (1, 'part', 2)");
          }
        });
    one.refuses(SqlState.NOT_PERMITTED, "COMMIT");

    if (partFollows) {
      two.refuses(SqlState.ROLLED_BACK, "COMMIT");
      assertThat(two.rows()).isEqualTo("1,a,10;2,b,20");
    } else {
      two.run("COMMIT");
      assertThat(two.rows()).isEqualTo("1,own,1;2,b,20");
      assertThat(two.run("SELECT row_count FROM sys.deltas WHERE delta = last_commit_delta()"))
          .isEqualTo("2");
    }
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
