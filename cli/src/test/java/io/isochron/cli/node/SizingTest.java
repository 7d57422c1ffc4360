package io.isochron.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.cli.config.ClusterConfig;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SizingTest {
  private static final long GIB = 1 << 30;
  private final ClusterConfig config = ClusterConfig.local(7000, Map.of());

  @Test
  void theDefaultClusterFitsASmallMachine() {
    long total = 0;
    for (var node : config.nodes()) {
      Sizing size = Sizing.of(config, node, 24 * GIB, 2);
      total += size.heapBytes() + (node.role().equals("memory") ? size.engineBytes() : 0);
      assertThat(size.networkThreads()).isEqualTo(1);
      assertThat(size.lookupThreads(node.role())).isEqualTo(1);
    }
    assertThat(total).isBetween(12 * GIB, 18 * GIB);
  }

  @Test
  void aMachinesOnlyMemoryEngineHasRoomForAShardOfThreeBillionRows() {
    ClusterConfig oneEach =
        ClusterConfig.local(
            7000,
            Map.of("catalog", 1, "gateway", 1, "row", 1, "column", 1, "memory", 1, "analytic", 1));
    Sizing size = Sizing.of(oneEach, oneEach.node("memory-1"), 32 * GIB, 8);

    assertThat(size.engineBytes()).isGreaterThan(9 * GIB);
    assertThat(size.heapBytes()).isGreaterThan(2 * GIB);
  }

  @Test
  void aNodeMayBeGivenItsMemory() {
    assertThat(
            Sizing.of(config, config.node("column-1").withMemoryMb(700), 24 * GIB, 2).jvmOptions())
        .contains("-Xmx700m");
  }
}
