package io.isochron.endtoend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.isochron.catalog.state.Node;
import io.isochron.config.ClusterConfig;
import io.isochron.config.CopyPace;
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
class OldCatalogFolderTest extends OnRecoveredCluster {
  private static final int ROWS = 20;

  private String survivor;
  private String config;

  /**
   * Healing a node that is slow to start deletes its copies, which rightly rules the folder out.
   */
  @Override
  ClusterConfig configure(ClusterConfig usual, Path folder) {
    return new ClusterConfig(usual.tls(), usual.cold(), new CopyPace(0, 0, 900, 0), usual.nodes());
  }

  /** Too many rows for a commit to carry. */
  private void stage(long delta) throws SQLException {
    String sql = "UPSERT INTO t SELECT g, 0 FROM generate_series(1, 20000) g";
    assertThat(first.commit(sql)).isEqualTo(delta);
  }

  private long set(int value) throws SQLException {
    return first.commit(
        "UPSERT INTO t SELECT g, %d FROM generate_series(1, %d) g".formatted(value, ROWS));
  }

  private void stopAll() throws SQLException {
    disconnect();
    cluster.down();
  }

  private void startSurvivor() throws Exception {
    rollBack(survivor, "survivor");
    Files.writeString(configFile(), config);
    cluster.start(survivor);
    plan(); // Waits for the member.
  }

  private void recover() throws Exception {
    startSurvivor();
    cluster.recover(cluster.planRecovery());
    connect();
  }

  /** The value at each delta that can be read, from 2 on. Waits until all have applied them. */
  private void assertEveryEngineHas(int... values) throws SQLException {
    first.run("SET max_wait = '5min'", "SELECT await_applied(read_delta())");
    List<String> deltas = first.rows("SELECT delta FROM sys.deltas WHERE delta > 1 ORDER BY 1");
    assertThat(deltas).hasSize(values.length);
    for (int nth = 0; nth < values.length; nth++) {
      String sql =
          "SELECT n, count(*) FROM t FOR SYSTEM_TIME AS OF DELTA %s GROUP BY n"
              .formatted(deltas.get(nth));
      assertThat(first.rowsOfEveryEngine(sql)).containsExactly(values[nth] + "," + ROWS);
    }
  }

  private void assertSkipped(long... deltas) {
    for (long delta : deltas) {
      first.refusal("72000", "SELECT * FROM t FOR SYSTEM_TIME AS OF DELTA " + delta);
    }
  }

  /**
   * The folder is left as that of a leader that logged two writes and died. The second has a stage,
   * which is gone.
   */
  @Test
  @Order(1)
  void aNumberThatTheKeptLogAndTheEnginesGaveToDifferentWritesNamesNeither() throws Exception {
    List<String> members =
        cluster.config().withRole(Node.CATALOG).stream().map(NodeConfig::name).toList();
    config = Files.readString(configFile());
    first.run("CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER)");
    assertThat(set(1)).isEqualTo(2);
    stopAll();
    for (String node : cluster.config().names()) {
      backUp(node, "before");
    }
    cluster.up();
    connect();
    // No copy has a delta that never committed, so the log must not say that it is released.
    cluster.config().withRole("column").forEach(node -> cluster.kill(node.name()));
    assertThat(set(2)).isEqualTo(3);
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
    assertThat(set(3)).isEqualTo(3);
    assertEveryEngineHas(1, 3);
    stage(4);
    stopAll();
    rollBack("column-1", "before"); // As if it had been down.

    recover();
    assertEveryEngineHas(1, 1);
    assertSkipped(3, 4);
  }

  @Test
  @Order(2)
  void aSecondRecoveryFromTheSameFolderSkipsWhatFollowedTheFirst() throws Exception {
    long recovered = first.number("SELECT read_delta()");
    long[] lost = {3, 4, recovered, set(4), set(5)};
    assertEveryEngineHas(1, 1, 4, 5);
    stopAll();
    backUp("row-1", "late");

    recover();
    assertEveryEngineHas(1, 1);
    assertThat(set(6)).isGreaterThan(lost[4]);
    set(7);
    // As if this node had been down all along.
    cluster.kill("row-1");
    rollBack("row-1", "late");
    cluster.start("row-1");
    assertEveryEngineHas(1, 1, 6, 7);
    assertSkipped(lost);
  }

  @Test
  @Order(3)
  void theFolderIsRefusedOnceTheEnginesHaveDroppedVersionsThatItNeeds() throws Exception {
    first.run("ALTER TABLE t ARCHIVE HISTORY BEFORE DELTA " + first.number("SELECT read_delta()"));
    awaitDropped();
    stopAll();
    backUp(survivor, "newest");
    String newest = Files.readString(configFile());

    startSurvivor();
    assertThatThrownBy(cluster::planRecovery)
        .hasMessageContainingAll("too old", "restore a backup");

    cluster.down();
    rollBack(survivor, "newest");
    Files.writeString(configFile(), newest);
    cluster.up();
    connect();
    assertEveryEngineHas(1, 1, 6, 7);
  }

  /** With the cold store out of the way, a copy that has dropped a version cannot answer. */
  private void awaitDropped() throws Exception {
    Path store = cluster.folder().resolve("cold");
    Path aside = Files.move(store, store.resolveSibling("aside"));
    for (String engine : Client.ENGINES) {
      first.run("SET engine = '" + engine + "'");
      for (int id = 1; id <= ROWS; id++) {
        String sql = "SELECT n FROM t FOR SYSTEM_TIME AS OF DELTA 2 WHERE id = " + id;
        Throwable refusal;
        while ((refusal = catchThrowable(() -> first.rows(sql))) == null) {
          Thread.sleep(100);
        }
        assertThat(refusal).hasMessageContaining(store.toString());
      }
    }
    Files.move(aside, store);
  }
}
