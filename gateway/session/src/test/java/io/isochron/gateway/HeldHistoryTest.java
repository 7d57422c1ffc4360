package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.state.CatalogState;
import io.isochron.core.error.SqlState;
import io.isochron.nodeapi.ReadCalls;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever reads history keeps a policy from deleting it, for just as long as it runs. */
class HeldHistoryTest extends GatewayTest {
  private int tableId() {
    CatalogState state = SmallCluster.CATALOGS.getFirst().state();
    return state.table(table, state.lastDelta()).orElseThrow().id();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "RESTORE TABLE # TO DELTA $loaded",
        "REVERT DELTA $changed",
        "CHECK TABLE #",
        "EXPLAIN ANALYZE SELECT sum(n) FROM #"
      })
  void aStatementHoldsHistoryWhileItScans(String statement) throws Exception {
    long changed = one.commit("UPSERT INTO # VALUES (1, 'later', 11)");
    String sql = statement.replace("$loaded", "" + loaded).replace("$changed", "" + changed);
    FutureTask<String> running = new FutureTask<>(() -> one.run(sql));
    long scans = CountingNetwork.calls(ReadCalls.OPEN_SCAN);
    List<CompletableFuture<Void>> pauses =
        List.of(CountingNetwork.pause("row-1"), CountingNetwork.pause("column-1"));
    try {
      Thread.startVirtualThread(running);
      while (CountingNetwork.calls(ReadCalls.OPEN_SCAN) == scans
          || !SmallCluster.heldTables().contains(tableId())) {
        assertThat(running.isDone()).as("it ended, and never held its table").isFalse();
        Thread.sleep(5);
      }
    } finally {
      pauses.forEach(pause -> pause.complete(null));
      var _ = running.get();
    }
    assertThat(SmallCluster.heldTables()).doesNotContain(tableId());
  }

  @Test
  void aRefusedUndoHoldsNothing() throws SQLException {
    two.run("BEGIN; LOCK TABLE #");
    one.refuses(SqlState.TABLE_BUSY, "RESTORE TABLE # TO DELTA " + loaded);
    one.refuses(SqlState.TABLE_BUSY, "REVERT DELTA " + loaded);
    assertThat(SmallCluster.heldTables()).doesNotContain(tableId());
  }
}
