package io.isochron.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.cli.cluster.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A standby and a chain of increments, from this build to a {@link NextRelease}. */
class TwoReleasesTest extends OnTwoSites {
  private int rounds;

  @Test
  void aStandbyAndAChainOfIncrementsGoOnAcrossAnUpgrade(@TempDir Path build, @TempDir Path folder)
      throws Exception {
    NextRelease next = new NextRelease(build);
    String place = folder.resolve("place").toString();
    String[] backUp = {"backup", "--to", place, "--incremental"};
    first.run("CREATE TABLE t (id INTEGER PRIMARY KEY, note TEXT) WITH (shards = 2)");
    change();
    isochron(cluster, backUp).succeeded();
    follow(cluster, standby).succeeded();
    change();
    isochron(cluster, backUp).succeeded();

    // The primary is upgraded first, though it should be second, with deltas that nobody has read.
    standby.down();
    change();
    upgrade(next, cluster);
    change();
    standby.up();
    try (Client copy = connect(standby)) {
      await(copy, "trouble IS NOT NULL");
      assertThat(copy.rows("SELECT trouble FROM sys.replication").getFirst()).contains("version");
    }
    next.run(cluster.folder(), backUp).succeeded();
    upgrade(next, standby);

    List<String> expected;
    try (Client primary = connect(cluster);
        Client copy = connect(standby)) {
      awaitLevel(primary, copy);
      expected = contents(primary);
      assertThat(contents(copy)).isEqualTo(expected);
    }
    String port = "" + standby.connection().gateways().getFirst().port();
    standby.down();
    Path home = Files.createDirectory(folder.resolve("restored"));
    Run restore =
        next.run(
            home,
            "restore",
            "--from",
            place,
            "--port",
            port,
            "--nodes",
            "catalog=1,row=1,column=1,memory=0,analytic=0");
    LocalCluster restored = LocalCluster.open(home);
    try {
      restore.succeeded();
      try (Client copy = connect(restored)) {
        assertThat(contents(copy)).isEqualTo(expected);
      }
    } finally {
      restored.down();
    }
  }

  private void upgrade(NextRelease next, LocalCluster site) throws Exception {
    site.down();
    next.run(site.folder(), "cluster", "up").succeeded();
    next.run(site.folder(), "cluster", "upgrade").succeeded();
  }

  /** Makes a staged delta, a carried one and a definition. */
  private void change() throws SQLException {
    rounds++;
    try (Client client = connect(cluster)) {
      client.run(
          "UPSERT INTO t SELECT g, md5(g || ' %d') FROM generate_series(1, 6000) g"
              .formatted(rounds),
          "DELETE FROM t WHERE id = " + rounds,
          // The fourth round moves the first one's tag, as only the next release can.
          "CREATE TAG round" + rounds % 3);
    }
  }

  private static List<String> contents(Client client) throws SQLException {
    List<String> rows = new ArrayList<>(client.rows("SELECT * FROM sys.deltas ORDER BY delta"));
    rows.addAll(client.rows("SELECT * FROM sys.tags ORDER BY 1"));
    rows.addAll(
        client.rows("SELECT sys_from, sys_to, * FROM t FOR SYSTEM_TIME ALL ORDER BY id, sys_from"));
    return rows;
  }
}
