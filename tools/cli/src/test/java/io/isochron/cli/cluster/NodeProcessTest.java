package io.isochron.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.cli.kestrel.FreePorts;
import io.isochron.config.ClusterConfig;
import io.isochron.node.Sizing;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeProcessTest {
  @Test
  void aNodeThatHasJustBeenStartedIsNeverTakenForStopped(@TempDir Path folder) throws IOException {
    ClusterConfig config = ClusterConfig.local(FreePorts.claim(), Map.of());
    NodeProcess node = new NodeProcess(LocalCluster.create(folder, config).folder(), "catalog-1");
    Sizing size = Sizing.of(config, config.node(node.name()));
    for (int round = 0; round < 200; round++) {
      node.start(size);
      try {
        for (int look = 0; look < 20; look++) {
          assertThat(node.process()).as("round %d", round).isPresent();
        }
      } finally {
        node.reap(System.nanoTime());
      }
    }
  }
}
