package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Shard;
import io.isochron.catalog.state.Table;
import io.isochron.core.error.SqlState;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A point read guesses its delta, and a truncation may reach the engine before the guess does. */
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
      CatalogState guessed = writers.state();
      long latest = changeAnotherShard();
      CatalogState confirmed = writers.state();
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
