package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.sql.PreparedStatement;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A statement's result has both the columns that were described and those of its delta, or it
 * fails.
 */
class DescribedColumnsTest extends GatewayTest {
  private static final String ADD = "ALTER TABLE # ADD x INT DEFAULT 5";

  @Test
  void aStarNeverLacksAColumnThatItsDeltaHas() throws Exception {
    assertThat(describedBefore(ADD, "SELECT *, read_delta() FROM #")).isEqualTo("0A000");
  }

  @Test
  void aNameMeansTheColumnThatHasItAtTheStatementsDelta() throws Exception {
    String swap = "ALTER TABLE # RENAME n TO old%d; ALTER TABLE # ADD n INT DEFAULT 500";
    assertThat(describedBefore(swap.formatted(1), "SELECT n FROM # WHERE id = 1")).isEqualTo("500");
    assertThat(describedBefore(swap.formatted(2), "TABLE #")).isEqualTo("0A000");
  }

  @Test
  void noValueThatHasBeenWrittenIsLeftOut() throws Exception {
    String fill = "ALTER TABLE # ADD %s INT; UPDATE # SET %1$s = 77";
    assertThat(describedBefore(fill.formatted("x"), "TABLE #")).isEqualTo("0A000");
    assertThat(describedBefore(fill.formatted("y"), "DELETE FROM # RETURNING *"))
        .isEqualTo("0A000");
    assertThat(two.rows()).isEqualTo("1,a,10,77,77;2,b,20,77,77");
  }

  @Test
  void aColumnThatHasBeenDroppedIsNeverRead() throws Exception {
    assertThat(describedBefore("ALTER TABLE # DROP name; ALTER TABLE # ADD title TEXT", "TABLE #"))
        .isEqualTo("0A000");
    assertThat(describedBefore("ALTER TABLE # DROP n", "DELETE FROM # RETURNING *"))
        .isEqualTo("0A000");
    assertThat(two.rows()).isEqualTo("1,null;2,null");
  }

  @Test
  @ExpectedToFail(
      value = "readers take no lock that ALTER TABLE could wait for",
      withExceptions = AssertionError.class)
  void aQueryIsAnsweredThoughItsTableIsAlteredAfterItsDescription() throws Exception {
    assertThat(describedBefore(ADD, "SELECT * FROM # WHERE id = 1")).isEqualTo("1,a,10");
  }

  /** The rows or the SQLSTATE of a statement, if another runs between its Describe and its Bind. */
  private String describedBefore(String other, String statement) throws Exception {
    try (SlowPath path = new SlowPath(0)) {
      // This driver then waits for the description, and in a block does not try again.
      Sql client = new Sql(path.connect("prepareThreshold=-1"), table);
      client.run("BEGIN");
      path.beforeBind(() -> assertThat(catchThrowable(() -> two.run(other))).isNull());
      String end = "COMMIT";
      try (PreparedStatement prepared =
          client.connection().prepareStatement(statement.replace("#", table))) {
        return Sql.text(prepared.executeQuery());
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
