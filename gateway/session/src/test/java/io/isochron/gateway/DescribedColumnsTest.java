package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.sql.PreparedStatement;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A statement keeps the columns that were described in its transaction, as in PostgreSQL. */
class DescribedColumnsTest extends GatewayTest {
  private static final String ADD = "ALTER TABLE # ADD x INT DEFAULT 5; UPDATE # SET n = n + 1";

  @Test
  void aQueryGivesTheLatestRowsUnderTheColumnsThatWereDescribed() throws Exception {
    assertThat(describedBefore(ADD, "SELECT * FROM # WHERE id = 1")).isEqualTo("1,a,11");
    assertThat(describedBefore("ALTER TABLE # RENAME n TO m", "SELECT *, n FROM # ORDER BY id"))
        .isEqualTo("1,a,11,5,11;2,b,21,5,21");
    assertThat(
            describedBefore(
                "ALTER TABLE # ADD y TEXT; CREATE INDEX ON # (y); UPDATE # SET y = 'y', x = id",
                "SELECT * FROM # a JOIN # b USING (id) WHERE a.m = 21"))
        .isEqualTo("2,b,21,2,b,21,2");
  }

  @Test
  void aChangeReturnsTheColumnsThatWereDescribedAndKeepsTheOthers() throws Exception {
    assertThat(describedBefore(ADD, "UPDATE # SET n = n * 2 WHERE id = 1 RETURNING *, -n AS minus"))
        .isEqualTo("1,a,22,-22");
    assertThat(two.rows()).isEqualTo("1,a,22,5;2,b,21,5");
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
      value = "readers take no lock that the drop could wait for",
      withExceptions = AssertionError.class)
  void aQueryIsAnsweredThoughADescribedColumnIsDropped() throws Exception {
    assertThat(describedBefore("ALTER TABLE # DROP n", "SELECT * FROM # WHERE id = 1"))
        .isEqualTo("1,a,10");
  }

  /** The rows or the SQLSTATE of a statement, if another runs between its Describe and its Bind. */
  private String describedBefore(String other, String statement) throws Exception {
    try (SlowPath path = new SlowPath(0)) {
      // This driver then waits for the description, and in a block does not try again.
      Sql client = new Sql(path.connect("prepareThreshold=-1"), table);
      client.run("BEGIN");
      path.beforeBind(() -> assertThat(catchThrowable(() -> two.run(other))).isNull());
      try (PreparedStatement prepared =
          client.connection().prepareStatement(statement.replace("#", table))) {
        return Sql.text(prepared.executeQuery());
      } catch (SQLException e) {
        return e.getSQLState();
      } finally {
        path.beforeBind(() -> {});
        client.run("COMMIT");
      }
    }
  }
}
