package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Shard;
import io.isochron.catalog.state.Table;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A read guesses its delta, and a commit or a truncation may overtake the guess. */
class OvertakenGuessTest extends GatewayTest {
  private final LaggingCatalog writers = SmallCluster.CATALOGS.get(0);
  private final LaggingCatalog readers = SmallCluster.CATALOGS.get(1);

  @AfterEach
  void catchUp() {
    readers.catchUp();
  }

  @Test
  void aPointReadWhoseGuessIsTruncatedAwayLooksAgainAtItsOwnDelta() throws Exception {
    two.run("SET engine = 'row'");
    try (PreparedStatement read =
        two.connection()
            .prepareStatement("SELECT name, read_delta() FROM " + table + " WHERE id = 1")) {
      assertThat(Sql.text(read.executeQuery())).isEqualTo("a," + loaded);
      CatalogState guessed = latestState();
      long latest = changeAnotherShard();
      CatalogState confirmed = latestState();
      release(one.commit("UPSERT INTO # VALUES (1, 'later', 40)"));
      one.run("ALTER TABLE # TRUNCATE HISTORY BEFORE DELTA " + latest);

      // The engine drops the history in its own time.
      readers.show(guessed, guessed);
      while (catchThrowable(() -> read.executeQuery().close()) == null) {
        Thread.sleep(20);
      }
      Sql.refused(SqlState.HISTORY_GONE, read::executeQuery);

      readers.show(guessed, confirmed);
      assertThat(Sql.text(read.executeQuery())).isEqualTo("a," + latest);
    }
  }

  @Test
  void aReadOfManyShardsTakesTheChangedOnesFromItsOwnDelta() throws Exception {
    one.run("CREATE TABLE #_l (invoice INT, line INT, n INT, PRIMARY KEY (invoice, line))");
    one.run("UPSERT INTO #_l SELECT 1, g, 0 FROM generate_series(1, 40) g");
    String sql = "SELECT line, n, sys_from, read_delta() FROM " + table + "_l WHERE invoice = 1";
    try (PreparedStatement read = two.connection().prepareStatement(sql)) {
      read.executeQuery().close();
      CatalogState guessed = latestState();
      one.run("UPSERT INTO #_l VALUES (1, 3, 7), (1, 41, 8), (2, 1, 9)");
      one.run("DELETE FROM #_l WHERE invoice = 1 AND line = 5");
      String expected = one.run(sql);

      readers.show(guessed, latestState());
      assertThat(Sql.text(read.executeQuery())).contains("41,8,").isEqualTo(expected);
    }
  }

  private CatalogState latestState() {
    return Futures.join(writers.fresh(Duration.ofMinutes(1)));
  }

  /** Does what a supervisor would, since a copy keeps all history past its released change. */
  private void release(long delta) throws SQLException {
    one.run("SELECT await_applied(" + delta + ")");
    Table changed =
        writers.state().tables().values().stream()
            .filter(it -> it.name().equals(table))
            .findFirst()
            .orElseThrow();
    long[] through = changed.shards().stream().mapToLong(Shard::lastChange).toArray();
    writers.submit(
        new Command.Release(changed.id(), through),
        SmallCluster.SCHEDULER.deadline(Duration.ofMinutes(1)));
  }

  private long changeAnotherShard() throws SQLException {
    return one.commit("UPSERT INTO # VALUES (2, 'c', 30)");
  }
}
