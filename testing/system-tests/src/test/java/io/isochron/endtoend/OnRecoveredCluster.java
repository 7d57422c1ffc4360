package io.isochron.endtoend;

import io.isochron.catalog.raft.Recovery;
import io.isochron.client.Operator;
import io.isochron.config.ConfigFile;
import io.isochron.core.disk.LocalDisk;
import io.isochron.core.error.IsochronException;
import io.isochron.testkit.sim.SimDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** For tests that put back older folders of stopped nodes, and recover the catalog. */
abstract class OnRecoveredCluster extends OnCluster {
  private static final String DATA = "data";

  /** Copies one folder of a node over another. */
  private void copy(String node, String from, String to) throws IOException {
    delete(node, to);
    Path source = cluster.dataFolder(node).resolveSibling(from);
    try (Stream<Path> files = Files.walk(source)) {
      for (Path file : files.toList()) {
        Files.copy(file, source.resolveSibling(to).resolve(source.relativize(file)));
      }
    }
  }

  private void delete(String node, String folder) {
    new LocalDisk(cluster.dataFolder(node).getParent(), SimDisk.CLUSTER).delete(folder);
  }

  void backUp(String node, String backup) throws IOException {
    copy(node, DATA, backup);
  }

  void rollBack(String node, String backup) throws IOException {
    copy(node, backup, DATA);
  }

  void wipe(String node) {
    delete(node, DATA);
  }

  Path configFile() {
    return cluster.folder().resolve("cluster.yaml");
  }

  Recovery plan() throws InterruptedException {
    try (Operator operator = new Operator(new ConfigFile(configFile()))) {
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
