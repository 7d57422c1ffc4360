package io.isochron.endtoend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.isochron.catalog.state.Node;
import io.isochron.config.NodeConfig;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** Every test recovers from one folder, whose delta 3 is not the one that the engines got. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ReusedDeltasTest extends OnRecoveredCluster {
  private static final int ROWS = 20;

  private String survivor;
  private String config;

  private void awaitOnEveryEngineNode(String file) throws InterruptedException {
    for (NodeConfig node : cluster.config().nodes()) {
      while (node.toNode().isEngine()
          && !Files.exists(cluster.dataFolder(node.name()).resolve(file))) {
        Thread.sleep(100);
      }
    }
  }

  /** Too many rows for a commit to carry. */
  private void stage(long delta) throws SQLException {
    String sql = "UPSERT INTO t SELECT g, 0 FROM generate_series(1, 20000) g";
    assertThat(first.commit(sql)).isEqualTo(delta);
  }

  private void set(int value, long delta) throws SQLException {
    String sql = "UPSERT INTO t SELECT g, %d FROM generate_series(1, %d) g".formatted(value, ROWS);
    assertThat(first.commit(sql)).isEqualTo(delta);
  }

  private void stopAll() throws SQLException {
    disconnect();
    cluster.down();
  }

  private void recover() throws Exception {
    rollBack(survivor, "survivor");
    Files.writeString(configFile(), config);
    cluster.start(survivor);
    plan(); // Waits for the member.
    cluster.recover(cluster.planRecovery());
    connect();
  }

  /** Also waits until each has applied them all. */
  private void assertEveryEngineHasFromDelta2(int... values) throws SQLException {
    first.run("SET max_wait = '5min'", "SELECT await_applied(read_delta())");
    assertThat(first.number("SELECT read_delta()")).isEqualTo(values.length + 1);
    for (int nth = 0; nth < values.length; nth++) {
      String sql =
          "SELECT n, count(*) FROM t FOR SYSTEM_TIME AS OF DELTA %d GROUP BY n".formatted(nth + 2);
      assertThat(first.rowsOfEveryEngine(sql)).containsExactly(values[nth] + "," + ROWS);
    }
  }

  /**
   * The folder is left as that of a leader that logged two writes and died. The second has a stage,
   * which is gone.
   */
  @Test
  @Order(1)
  void enginesGiveUpADeltaWhoseNumberTheKeptLogGaveToAnotherWrite() throws Exception {
    List<String> members =
        cluster.config().withRole(Node.CATALOG).stream().map(NodeConfig::name).toList();
    config = Files.readString(configFile());
    first.run("CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER)");
    set(1, 2);
    stopAll();
    for (String node : cluster.config().names()) {
      backUp(node, "before");
    }
    cluster.up();
    connect();
    // No copy has a delta that never committed, so the log must not say that it is released.
    cluster.config().withRole("column").forEach(node -> cluster.kill(node.name()));
    set(2, 3);
    stage(4);
    survivor = first.rows("SELECT name FROM sys.nodes WHERE is_leader").getFirst();
    members.forEach(cluster::kill);
    stopAll();
    backUp(survivor, "survivor");

    for (String node : cluster.config().names()) {
      rollBack(node, "before");
    }
    cluster.up();
    connect();
    set(3, 3);
    assertEveryEngineHasFromDelta2(1, 3);
    stage(4);
    awaitOnEveryEngineNode("host/swept");
    stopAll();
    rollBack("column-1", "before"); // As if it had been down.

    recover();
    assertEveryEngineHasFromDelta2(1, 2);
  }

  @Test
  @Order(2)
  void enginesGiveUpWhatFollowedARecoveryThatTheKeptLogDoesNotKnow() throws Exception {
    set(4, 4);
    set(5, 5);
    assertEveryEngineHasFromDelta2(1, 2, 4, 5);
    stopAll();
    backUp("row-1", "late");

    recover();
    assertEveryEngineHasFromDelta2(1, 2);
    set(6, 4);
    set(7, 5);
    // As if this node had been down all along.
    cluster.kill("row-1");
    rollBack("row-1", "late");
    cluster.start("row-1");
    assertEveryEngineHasFromDelta2(1, 2, 6, 7);
  }

  /** Every node stops, and the engines have dropped even the versions that are current again. */
  @Test
  @Order(3)
  void enginesTakeBackWhatLostEntriesArchivedPastTheLastKeptDelta() throws Exception {
    first.run("ALTER TABLE t ARCHIVE HISTORY BEFORE DELTA 5");
    awaitDropped();
    stopAll();

    recover();
    assertEveryEngineHasFromDelta2(1, 2);
    set(8, 4);
    assertEveryEngineHasFromDelta2(1, 2, 8);
    assertThat(first.rowsOfEveryEngine("SELECT count(*) FROM t FOR SYSTEM_TIME ALL"))
        .containsExactly(Integer.toString(3 * ROWS));
  }

  /** With the cold store out of the way, a copy that has dropped a version cannot answer. */
  private void awaitDropped() throws Exception {
    Path store = cluster.folder().resolve("cold");
    Path aside = Files.move(store, store.resolveSibling("aside"));
    for (String engine : Client.ENGINES) {
      first.run("SET engine = '" + engine + "'");
      for (int id = 1; id <= ROWS; id++) {
        String sql = "SELECT n FROM t FOR SYSTEM_TIME AS OF DELTA 3 WHERE id = " + id;
        while (catchThrowable(() -> first.rows(sql)) == null) {
          Thread.sleep(100);
        }
      }
    }
    awaitOnEveryEngineNode("host/archived/1");
    Files.move(aside, store);
  }
}
