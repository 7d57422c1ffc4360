package io.isochron.endtoend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.config.ClusterConfig;
import io.isochron.core.bytes.Format;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes of this build and of a {@link NextRelease} in one cluster, under load. */
class RollingUpgradeTest extends OnCluster {
  /** The nodes that are restarted together, as those of one machine would be. */
  private static final List<List<String>> MACHINES =
      List.of(
          List.of("gateway-1", "catalog-1", "row-1"),
          List.of("gateway-2", "catalog-2", "column-1"),
          List.of("catalog-3", "memory-1", "analytic-1"));

  private NextRelease next;
  private SteadyTraffic traffic;

  @Override
  ClusterConfig configure(ClusterConfig usual, Path folder) {
    return ClusterConfig.local(
        usual.node("gateway-1").sqlPort().listen().port(),
        Map.of("row", 1, "column", 1, "memory", 1, "analytic", 1));
  }

  @Test
  void aRollingUpgradeAndARollingReturnFailNoReadAndLoseNoWrite(@TempDir Path build)
      throws Exception {
    next = new NextRelease(build);
    traffic = new SteadyTraffic(cluster.connection(), first);
    first.run("CREATE TAG mark");
    List<String> nodes = cluster.config().names();
    try {
      restart(MACHINES.get(0), true);
      restart(MACHINES.get(1), true);
      // Were the new rule used, the two builds would come to different states, and a node would
      // stop.
      assertThatTheTagStays();
      restart(List.of("catalog-3"), true); // Now the leader is sure to have that rule.
      assertThatTheTagStays();
      assertThat(next.run(cluster.folder(), "cluster", "upgrade").failed())
          .contains(": analytic-1, memory-1;");
      restart(List.of("memory-1", "analytic-1"), true);
      run("ALTER TABLE steady ARCHIVE HISTORY BEFORE DELTA " + traffic.lastDelta());
      traffic.awaitEverySize();
      for (List<String> machine : MACHINES) {
        restart(machine, false);
      }
      assertThat(next.run(cluster.folder(), "cluster", "upgrade").failed()).contains(nodes);
      for (List<String> machine : MACHINES.reversed()) {
        restart(machine, true);
      }
      assertThatTheTagStays();
      assertThat(next.run(cluster.folder(), "cluster", "upgrade").succeeded())
          .isEqualTo("the cluster is at version " + NextRelease.FORMAT);
      run("CREATE TAG mark");
      traffic.awaitEverySize();
      run("ALTER TABLE steady ARCHIVE HISTORY BEFORE DELTA " + traffic.lastDelta());
    } finally {
      traffic.stop();
    }
    nodes.forEach(cluster::kill);
    assertThatThrownBy(
            () -> {
              cluster.start("gateway-1");
              cluster.awaitServing("gateway-1");
            })
        .hasMessageContaining("has format version " + NextRelease.FORMAT);
    next.run(cluster.folder(), "cluster", "up").succeeded();
    assertThatTheTagStays(); // It has moved once, which only the new component says.
    try (Client client = connectTo(0)) {
      traffic.assertNothingLost(client);
      assertThat(client.rows("SELECT detail FROM sys.events WHERE kind = 'upgrade'"))
          .containsExactly("from version %d to %d".formatted(Format.CURRENT, NextRelease.FORMAT));
    }
    for (String node : nodes) {
      // A node heals what it takes for damage, which would hide a file that it has misread.
      assertThat(Files.readString(cluster.logFile(node)))
          .as(node)
          .doesNotContain(
              "another format",
              "is fenced",
              "built from its peers",
              "written again",
              "dropping a staged");
    }
  }

  /** Any node but a gateway is killed, so that the other build has to recover its logs. */
  private void restart(List<String> machine, boolean upgraded) throws Exception {
    assertThat(cluster.pids()).containsOnlyKeys(cluster.config().names());
    boolean hasGateway = machine.getFirst().startsWith("gateway");
    if (hasGateway) {
      traffic.gatewayChanges();
      cluster.stop(machine.getFirst());
    }
    machine.stream().skip(hasGateway ? 1 : 0).forEach(cluster::kill);
    if (upgraded) {
      next.run(cluster.folder(), "cluster", "up").succeeded();
    } else {
      cluster.up();
    }
    if (hasGateway) {
      traffic.gatewayChanges();
    }
    run("SET max_wait = '2min'", "SELECT await_applied(max(delta)) FROM sys.deltas");
    traffic.awaitRounds(1);
    assertThat(cluster.pids()).containsOnlyKeys(cluster.config().names());
  }

  private void run(String... statements) throws SQLException {
    try (Client client = connectTo(0)) {
      client.run(statements);
    }
  }

  private void assertThatTheTagStays() throws SQLException {
    try (Client client = connectTo(0)) {
      client.refusal("42710", "CREATE TAG mark");
    }
  }
}
