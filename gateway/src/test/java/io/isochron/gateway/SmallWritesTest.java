package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A statement on its own takes its table only as it commits, which no client may notice. */
class SmallWritesTest extends GatewayTest {
  private static final int INCREASES = 100;

  @Test
  void racingUpdatesAreRefusedAsBusyAndNoneIsLost() throws SQLException {
    Stream.of(one, two, open(0, ""))
        .map(sql -> CompletableFuture.runAsync(() -> increase(sql), Thread::startVirtualThread))
        .toList()
        .forEach(CompletableFuture::join);
    assertThat(two.rows()).isEqualTo("1,a," + (10 + 3 * INCREASES) + ";2,b,20");
  }

  private static void increase(Sql sql) {
    for (int done = 0; done < INCREASES; ) {
      try {
        sql.run("UPDATE # SET n = n + 1 WHERE id = 1");
        done++;
      } catch (SQLException e) {
        assertThat(e.getSQLState()).as(e.getMessage()).isEqualTo(SqlState.TABLE_BUSY.code());
      }
    }
  }

  @Test
  void aRepeatedInsertHearsOfItsLabelAndNotOfItsOwnRow() throws SQLException {
    for (Sql sql : List.of(one, two)) {
      String insert = "INSERT INTO # VALUES (" + (sql.equals(one) ? 3 : 4) + ", 'c', 3)";
      sql.run("SET label = '#-" + sql.equals(one) + "'");
      sql.run(insert);
      assertThat(sql.refuses(SqlState.UNIQUE_VIOLATION, insert).getConstraint()).isEqualTo("label");
      assertThat(
              sql.refuses(SqlState.UNIQUE_VIOLATION, "DELETE FROM # WHERE id = 1").getConstraint())
          .isEqualTo("label");
    }
    assertThat(one.run("SELECT count(*) FROM #")).isEqualTo("4");
  }

  @Test
  void aStatementThatBeginFollowsHoldsItsTable() throws SQLException {
    try (var both =
        two.connection().prepareStatement("UPSERT INTO " + table + " VALUES (1, 'x', 1); BEGIN")) {
      both.execute();
    }
    one.refuses(SqlState.TABLE_BUSY, "DELETE FROM # WHERE id = 2");
    two.run("COMMIT");
    assertThat(one.rows()).isEqualTo("1,x,1;2,b,20");
  }

  @Test
  void statementsUpToOneSyncAreOneWriteHoweverTheyOutgrowIt() throws SQLException {
    try (var upsert =
        two.connection().prepareStatement("UPSERT INTO " + table + " VALUES (?, 'x', ?)")) {
      for (int row = 0; row < 100; row++) {
        upsert.setLong(1, row % 10);
        upsert.setInt(2, row);
        upsert.addBatch();
      }
      upsert.executeBatch();
    }
    assertThat(one.run("SELECT count(*), min(n), count(DISTINCT sys_from) FROM #"))
        .isEqualTo("10,90,1");
  }
}
