package io.isochron.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.cli.cluster.LocalCluster;
import io.isochron.config.ConfigFile;
import io.isochron.config.UpgradePolicy;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two sites come to the version of a {@link NextRelease} with no {@code cluster upgrade}. */
class AutomaticUpgradeTest extends OnTwoSites {
  private static final UpgradePolicy SOON = new UpgradePolicy(false, 1);

  @Test
  void theVersionRisesByItselfButNotPastAHoldAnAbsentNodeOrAStandby(@TempDir Path build)
      throws Exception {
    NextRelease next = new NextRelease(build);
    first.run("CREATE TABLE t (id INT PRIMARY KEY) WITH (shards = 1)", "INSERT INTO t VALUES (1)");
    follow(cluster, standby).succeeded();

    cluster.down();
    set(cluster, new UpgradePolicy(true, 1));
    next.run(cluster.folder(), "cluster", "up").succeeded();
    awaitOutlook(cluster, "held", "hold_version");
    assertThat(next.run(cluster.folder(), "status").succeeded()).contains("hold_version");

    cluster.kill("row-1");
    try (Client client = connect(cluster)) {
      while (client.number("SELECT count(*) FROM sys.nodes WHERE state = 'down'") == 0) {
        Thread.sleep(100);
      }
    }
    set(cluster, SOON);
    awaitOutlook(cluster, "waiting", "row-1");
    next.run(cluster.folder(), "cluster", "up").succeeded();
    awaitOutlook(cluster, "waiting", "standby_");

    standby.down();
    next.run(standby.folder(), "cluster", "up").succeeded();
    awaitOutlook(standby, "scheduled", "rises by itself");
    awaitOutlook(cluster, "waiting", "standby_");
    set(standby, SOON);
    awaitOutlook(standby, "current", "");
    awaitOutlook(cluster, "current", "");

    try (Client primary = connect(cluster);
        Client copy = connect(standby)) {
      assertThat(primary.number("SELECT version FROM sys.version")).isEqualTo(NextRelease.FORMAT);
      primary.run("INSERT INTO t VALUES (2)");
      awaitLevel(primary, copy);
      assertThat(copy.rows("TABLE t")).containsExactlyInAnyOrder("1", "2");
    }
  }

  private static void set(LocalCluster site, UpgradePolicy policy) {
    ConfigFile file = ConfigFile.in(site.folder());
    file.write(file.read().withUpgrades(policy));
  }

  private void awaitOutlook(LocalCluster site, String stage, String words)
      throws SQLException, InterruptedException {
    long deadline = System.nanoTime() + Duration.ofMinutes(2).toNanos();
    try (Client client = connect(site)) {
      while (true) {
        String row = client.rows("SELECT upgrade, detail FROM sys.version").getFirst();
        if (row.startsWith(stage) && row.contains(words)) {
          return;
        }
        assertThat(deadline - System.nanoTime()).as(row).isPositive();
        Thread.sleep(100);
      }
    }
  }
}
