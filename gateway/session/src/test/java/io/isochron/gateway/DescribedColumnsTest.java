package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.isochron.core.error.SqlState;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A statement's result has both the columns that were described and those of its delta, or it
 * fails.
 */
class DescribedColumnsTest extends GatewayTest {
  private static final String ADD = "ALTER TABLE # ADD x INT DEFAULT 5";

  @Test
  void aStarNeverLacksAColumnThatItsDeltaHas() throws Exception {
    assertThat(describedBefore(ADD, "SELECT *, read_delta() FROM # WHERE id = 1"))
        .isEqualTo("1,a,10," + loaded);
  }

  @Test
  void aNameMeansTheColumnThatHasItAtTheStatementsDelta() throws Exception {
    String swap = "ALTER TABLE # RENAME n TO old%d; ALTER TABLE # ADD n INT DEFAULT 500";
    assertThat(describedBefore(swap.formatted(1), "SELECT n FROM # WHERE id = 1")).isEqualTo("500");
    assertThat(describedBefore(swap.formatted(2), "TABLE # ORDER BY id"))
        .isEqualTo("1,a,10,500;2,b,20,500");
  }

  @Test
  void noValueThatHasBeenWrittenIsLeftOut() throws Exception {
    String fill = "ALTER TABLE # ADD %s INT; UPDATE # SET %1$s = 77";
    assertThat(describedBefore("BEGIN", fill.formatted("x"), "TABLE #", "UPDATE # SET n = 0"))
        .isEqualTo("40001");
    assertThat(describedBefore(fill.formatted("y"), "DELETE FROM # RETURNING *"))
        .isEqualTo("0A000");
    assertThat(two.rows()).isEqualTo("1,a,10,77,77;2,b,20,77,77");
  }

  @Test
  void aColumnIsNeverReadAtADeltaThatHasDroppedIt() throws Exception {
    assertThat(
            describedBefore(
                "ALTER TABLE # DROP name; ALTER TABLE # ADD title TEXT",
                "SELECT name, read_delta() FROM # WHERE id = 1"))
        .isEqualTo("a," + loaded);
    assertThat(describedBefore("ALTER TABLE # DROP n", "DELETE FROM # RETURNING *"))
        .isEqualTo("0A000");
    assertThat(two.rows()).isEqualTo("1,null;2,null");
  }

  @Test
  void aQueryIsAnsweredThoughItsTableIsAlteredAfterItsDescription() throws Exception {
    assertThat(describedBefore(ADD, "SELECT * FROM # WHERE id = 1")).isEqualTo("1,a,10");
  }

  @Test
  @ExpectedToFail(
      value = "a Parse takes no lock that ALTER TABLE could wait for",
      withExceptions = AssertionError.class)
  void soIsOneUnderReadCommitted() throws Exception {
    assertThat(
            describedBefore(
                "BEGIN ISOLATION LEVEL READ COMMITTED", ADD, "SELECT * FROM # WHERE id = 1", ""))
        .isEqualTo("1,a,10");
  }

  @Test
  @ExpectedToFail(
      value = "a Parse takes no lock that ALTER TABLE could wait for",
      withExceptions = AssertionError.class)
  void soIsAChange() throws Exception {
    assertThat(describedBefore(ADD, "DELETE FROM # WHERE id = 1 RETURNING *")).isEqualTo("1,a,10");
  }

  @ParameterizedTest
  @ValueSource(strings = {"COMMIT; BEGIN", "SELECT pg_advisory_xact_lock(1)"})
  void noQueryGoesBackToADescriptionSinceWhichAnythingHasRun(String between) throws Exception {
    Sql client = open(0, "prepareThreshold=-1");
    client.run("BEGIN");
    try (PreparedStatement prepared = client.connection().prepareStatement("TABLE " + table)) {
      assertThat(prepared.getMetaData().getColumnCount()).isEqualTo(3);
      client.run(between);
      two.run(ADD);
      Sql.refused(SqlState.NOT_SUPPORTED, prepared::executeQuery);
    }
  }

  /** The rows or the SQLSTATE of a statement, if another runs between its Describe and its Bind. */
  private String describedBefore(String other, String statement) throws Exception {
    return describedBefore("BEGIN", other, statement, "");
  }

  private String describedBefore(String begin, String other, String statement, String next)
      throws Exception {
    try (SlowPath path = new SlowPath(0)) {
      // This driver then waits for the description, and in a block does not try again.
      Sql client = new Sql(path.connect("prepareThreshold=-1"), table);
      client.run(begin);
      path.beforeBind(() -> assertThat(catchThrowable(() -> two.run(other))).isNull());
      String end = "COMMIT";
      try (PreparedStatement prepared =
          client.connection().prepareStatement(statement.replace("#", table))) {
        String rows = Sql.text(prepared.executeQuery());
        path.beforeBind(() -> {});
        client.run(next);
        return rows;
      } catch (SQLException e) {
        end = "ROLLBACK";
        return e.getSQLState();
      } finally {
        path.beforeBind(() -> {});
        client.run(end);
      }
    }
  }
}
