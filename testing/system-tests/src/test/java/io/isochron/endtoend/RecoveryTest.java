package io.isochron.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.raft.Recovery;
import io.isochron.client.Operator;
import io.isochron.config.ConfigFile;
import io.isochron.core.disk.LocalDisk;
import io.isochron.core.error.IsochronException;
import io.isochron.testkit.sim.SimDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RecoveryTest extends OnCluster {
  /** Sets the same thousand rows, and waits until every copy has them on its disk. */
  private long load(int value) throws Exception {
    first.copyIn(
        "t",
        IntStream.range(0, 1000)
            .mapToObj(id -> id + "," + value + "\n")
            .collect(Collectors.joining()));
    long delta = first.commit();
    for (String node : cluster.config().names()) {
      Path stages = cluster.dataFolder(node).resolve("host/stage");
      while (Files.exists(stages) && stages.toFile().list().length > 0) {
        Thread.sleep(100);
      }
    }
    return delta;
  }

  private Path backup(String node) {
    return cluster.dataFolder(node).resolveSibling("backup");
  }

  private void backUp(String node) throws IOException {
    Path data = cluster.dataFolder(node);
    try (Stream<Path> files = Files.walk(data)) {
      for (Path file : files.toList()) {
        Files.copy(file, backup(node).resolve(data.relativize(file)));
      }
    }
  }

  private void rollBack(String node) throws IOException {
    new LocalDisk(backup(node).getParent(), SimDisk.CLUSTER).delete("data");
    Files.move(backup(node), cluster.dataFolder(node));
  }

  @Test
  void noCopyServesALostDeltaUnderItsReusedNumber() throws Exception {
    first.run("CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER)");
    load(1);
    cluster.kill("catalog-1");
    backUp("catalog-1");
    long lost = load(2);
    disconnect();
    cluster.down();
    backUp("column-1");

    rollBack("catalog-1");
    cluster.start("catalog-1");
    cluster.recover(plan());
    connect();
    assertThat(first.rowsOfEveryEngine("SELECT sum(n) FROM t")).containsExactly("1000");
    assertThat(load(3)).isEqualTo(lost);

    // As if this node had been down all along.
    cluster.kill("column-1");
    rollBack("column-1");
    cluster.start("column-1");
    first.run("SET max_wait = '5min'", "SELECT await_applied(" + lost + ")");
    assertThat(first.rowsOfEveryEngine("SELECT sum(n) FROM t")).containsExactly("3000");
  }

  private Recovery plan() throws InterruptedException {
    try (Operator operator =
        new Operator(new ConfigFile(cluster.folder().resolve("cluster.yaml")))) {
      while (true) {
        try {
          return operator.planRecovery();
        } catch (IsochronException stillStarting) {
          Thread.sleep(100);
        }
      }
    }
  }
}
