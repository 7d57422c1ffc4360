package io.isochron.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.config.ClusterConfig;
import io.isochron.config.NodeConfig;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SizingTest {
  private static final long GIB = 1 << 30;
  private final ClusterConfig config = ClusterConfig.local(7000, Map.of());

  @Test
  void aMemoryNodeKeepsZgcOnlyIfItsHeapHasRoomForIt() {
    NodeConfig node = config.node("memory-1");
    assertThat(Sizing.of(config, node.withMemoryMb(320), 24 * GIB, 8, false).jvmOptions())
        .contains("-XX:+UseG1GC");
    assertThat(Sizing.of(config, node.withMemoryMb(500), 24 * GIB, 8, false).jvmOptions())
        .doesNotContain("-XX:+UseG1GC");
  }

  @Test
  void theDefaultClusterFitsASmallMachine() {
    long total = 0;
    for (var node : config.nodes()) {
      Sizing size = Sizing.of(config, node, 24 * GIB, 2, false);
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
    Sizing size = Sizing.of(oneEach, oneEach.node("memory-1"), 32 * GIB, 8, false);

    assertThat(size.engineBytes()).isGreaterThan(9 * GIB);
    assertThat(size.heapBytes()).isGreaterThan(2 * GIB);
  }

  @Test
  void everyNodeOfAMachineThatServesLookupsSparesTheSameCores() {
    for (var node : config.nodes()) {
      assertThat(Sizing.of(config, node, 128 * GIB, 32, false).sparedCores()).isEqualTo(8);
      assertThat(Sizing.of(config, node, 32 * GIB, 8, false).sparedCores()).isEqualTo(2);
      assertThat(Sizing.of(config, node, 16 * GIB, 4, false).sparedCores()).isZero();
    }
  }

  @Test
  void aMachineThatServesNoLookupsSparesNone() {
    ClusterConfig apart =
        ClusterConfig.spread(List.of("a=catalog,gateway,row", "b=column,analytic"), 7000, Map.of());
    Sizing size = Sizing.of(apart, apart.node("column-1"), 128 * GIB, 32, false);

    assertThat(size.sparedCores()).isZero();
    assertThat(size.bulkCores()).isEqualTo(32);
  }

  @Test
  void theSettingOverridesTheMachineButLeavesACore() {
    var node = config.node("row-1");

    assertThat(Sizing.of(config, node.withSparedCores(0), 128 * GIB, 32, false).sparedCores())
        .isZero();
    assertThat(Sizing.of(config, node.withSparedCores(9), 16 * GIB, 4, false).bulkCores()).isOne();
  }

  @Test
  void underALimitOnProcessorTimeBulkThreadsLeaveSomeOfItAndNoCoreIsSpared() {
    int writeThreads = 0;
    for (var node : config.nodes()) {
      Sizing size = Sizing.of(config, node, 128 * GIB, 16, true);
      assertThat(size.sparedCores()).isZero();
      writeThreads += node.toNode().isEngine() ? size.writeCores() : 0;
    }
    assertThat(writeThreads).isBetween(8, 10);
  }

  @Test
  void onARealMachineTheHeapsThatReadsGoThroughNeverGrow() {
    for (String role : List.of("catalog", "gateway", "memory", "row", "column")) {
      ClusterConfig real = ClusterConfig.spread(List.of("db1", "db2", "db3"), 7000, Map.of());
      Sizing size = Sizing.of(real, real.node(role + "-1"), 24 * GIB, 8, false);

      assertThat(size.jvmOptions().contains("-Xms" + (size.heapBytes() >> 20) + "m"))
          .as(role)
          .isEqualTo(!role.equals("column"));
      assertThat(Sizing.of(config, config.node(role + "-1"), 24 * GIB, 8, false).isHeapFixed())
          .isFalse();
    }
  }

  @Test
  void onARealMachineOfAnySizeBulkWorkGivesWayToReads() {
    ClusterConfig real = ClusterConfig.spread(List.of("db1", "db2", "db3"), 7000, Map.of());
    for (var node : real.nodes()) {
      assertThat(Sizing.of(real, node, 24 * GIB, 2, false).idlesBulkWork()).isTrue();
      assertThat(Sizing.of(real, node, 24 * GIB, 6, false).sparedCores()).isOne();
      assertThat(Sizing.of(real, node, 24 * GIB, 6, true).idlesBulkWork()).isFalse();
    }
    assertThat(Sizing.of(config, config.node("row-1"), 24 * GIB, 6, false).idlesBulkWork())
        .isFalse();
  }

  @Test
  void aNodeMayBeGivenItsMemory() {
    assertThat(
            Sizing.of(config, config.node("column-1").withMemoryMb(700), 24 * GIB, 2, false)
                .jvmOptions())
        .contains("-Xmx700m");
  }
}
