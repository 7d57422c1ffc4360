package io.isochron.endtoend;

import io.isochron.cli.cluster.LocalCluster;
import io.isochron.config.ClusterConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** Tests against a primary, and a standby of other engines whose link to it can be cut. */
abstract class OnTwoSites extends OnCluster {
  static final List<String> STANDBY_ENGINES = List.of("memory", "analytic");

  final SiteLink link = new SiteLink();
  LocalCluster standby;

  @Override
  ClusterConfig configure(ClusterConfig usual, Path folder) throws IOException {
    int port = usual.withRole("gateway").getFirst().sqlPort().address().port();
    return link.front(
        ClusterConfig.local(port, Map.of("row", 1, "column", 1, "memory", 0, "analytic", 0)), 30);
  }

  @BeforeAll
  void layOutStandby(@TempDir Path folder) {
    int port = cluster.connection().gateways().getFirst().port() + 60;
    standby =
        LocalCluster.create(
            folder,
            ClusterConfig.local(
                port, Map.of("catalog", 1, "row", 0, "column", 0, "memory", 1, "analytic", 1)));
    for (String node : standby.config().names()) {
      standby.configure(node, it -> it.withMemoryMb(memoryMb(node)));
    }
  }

  @AfterAll
  void stopStandby() throws IOException {
    try (link) {
      standby.down();
    }
  }

  static Run isochron(LocalCluster on, String... arguments) throws Exception {
    return Run.of(on.folder(), ".", arguments);
  }

  static Run follow(LocalCluster primary, LocalCluster follower) throws Exception {
    return isochron(follower, "standby", "--from", primary.folder().toString());
  }

  static Client connect(LocalCluster to) throws SQLException {
    Client client = new Client(to.connection().connect(1));
    client.run("SET max_wait = '2min'");
    return client;
  }

  /** Waits until a follower has all that the primary had at the call. */
  static void awaitLevel(Client primary, Client follower) throws Exception {
    String now = primary.rows("SELECT now()").getFirst();
    await(follower, "complete_until >= '" + now + "'");
  }

  /** Waits until the row of {@code sys.replication} meets a condition. */
  static void await(Client on, String condition) throws Exception {
    while (on.rows("SELECT 1 FROM sys.replication WHERE " + condition).isEmpty()) {
      Thread.sleep(50);
    }
  }
}
