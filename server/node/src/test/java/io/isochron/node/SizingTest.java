package io.isochron.node;

import static io.isochron.node.Sizing.Rights.IDLE_CLASS;
import static io.isochron.node.Sizing.Rights.LIMITED_TIME;
import static io.isochron.node.Sizing.Rights.ORDINARY;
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
    assertThat(Sizing.of(config, node.withMemoryMb(320), 24 * GIB, 8, ORDINARY).jvmOptions())
        .contains("-XX:+UseG1GC");
    assertThat(Sizing.of(config, node.withMemoryMb(500), 24 * GIB, 8, ORDINARY).jvmOptions())
        .doesNotContain("-XX:+UseG1GC");
  }

  @Test
  void theDefaultClusterFitsASmallMachine() {
    long total = 0;
    for (var node : config.nodes()) {
      Sizing size = Sizing.of(config, node, 24 * GIB, 2, ORDINARY);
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
    Sizing size = Sizing.of(oneEach, oneEach.node("memory-1"), 32 * GIB, 8, ORDINARY);

    assertThat(size.engineBytes()).isGreaterThan(9 * GIB);
    assertThat(size.heapBytes()).isGreaterThan(2 * GIB);
  }

  @Test
  void everyNodeOfAMachineThatServesLookupsSparesTheSameCores() {
    for (var node : config.nodes()) {
      assertThat(Sizing.of(config, node, 128 * GIB, 32, ORDINARY).sparedCores()).isEqualTo(8);
      assertThat(Sizing.of(config, node, 32 * GIB, 8, ORDINARY).sparedCores()).isEqualTo(2);
      assertThat(Sizing.of(config, node, 16 * GIB, 4, ORDINARY).sparedCores()).isZero();
    }
  }

  @Test
  void aMachineThatServesNoLookupsSparesNone() {
    ClusterConfig apart =
        ClusterConfig.spread(List.of("a=catalog,gateway,row", "b=column,analytic"), 7000, Map.of());
    Sizing size = Sizing.of(apart, apart.node("column-1"), 128 * GIB, 32, ORDINARY);

    assertThat(size.sparedCores()).isZero();
    assertThat(size.bulkCores()).isEqualTo(32);
  }

  @Test
  void theSettingOverridesTheMachineButLeavesACore() {
    var node = config.node("row-1");

    assertThat(Sizing.of(config, node.withSparedCores(0), 128 * GIB, 32, ORDINARY).sparedCores())
        .isZero();
    assertThat(Sizing.of(config, node.withSparedCores(9), 16 * GIB, 4, ORDINARY).bulkCores())
        .isOne();
  }

  @Test
  void underALimitOnProcessorTimeBulkThreadsLeaveSomeOfItAndNoCoreIsSpared() {
    int writeThreads = 0;
    for (var node : config.nodes()) {
      Sizing size = Sizing.of(config, node, 128 * GIB, 16, LIMITED_TIME);
      assertThat(size.sparedCores()).isZero();
      writeThreads += node.toNode().isEngine() ? size.writeCores() : 0;
    }
    assertThat(writeThreads).isBetween(8, 10);
  }

  @Test
  void onARealMachineTheHeapsThatReadsGoThroughNeverGrow() {
    for (String role : List.of("catalog", "gateway", "memory", "row", "column")) {
      ClusterConfig real = ClusterConfig.spread(List.of("db1", "db2", "db3"), 7000, Map.of());
      Sizing size = Sizing.of(real, real.node(role + "-1"), 24 * GIB, 8, ORDINARY);

      assertThat(size.jvmOptions().contains("-Xms" + (size.heapBytes() >> 20) + "m"))
          .as(role)
          .isEqualTo(!role.equals("column"));
      assertThat(Sizing.of(config, config.node(role + "-1"), 24 * GIB, 8, ORDINARY).isHeapFixed())
          .isFalse();
    }
  }

  @Test
  void onARealMachineOfAnySizeBulkWorkGivesWayToReads() {
    ClusterConfig real = ClusterConfig.spread(List.of("db1", "db2", "db3"), 7000, Map.of());
    for (var node : real.nodes()) {
      assertThat(Sizing.of(real, node, 24 * GIB, 2, ORDINARY).idlesBulkWork()).isTrue();
      assertThat(Sizing.of(real, node, 24 * GIB, 6, ORDINARY).sparedCores()).isOne();
      assertThat(Sizing.of(real, node, 24 * GIB, 6, LIMITED_TIME).idlesBulkWork()).isFalse();
    }
    assertThat(Sizing.of(config, config.node("row-1"), 24 * GIB, 6, ORDINARY).idlesBulkWork())
        .isFalse();
  }

  @Test
  void whereTheIdleClassIsAllowedBulkWorkMayUseEveryCore() {
    ClusterConfig real = ClusterConfig.spread(List.of("db1", "db2", "db3"), 7000, Map.of());
    for (var node : real.nodes()) {
      assertThat(Sizing.of(real, node, 64 * GIB, 16, IDLE_CLASS).bulkCores()).isEqualTo(16);
      assertThat(Sizing.of(real, node.withSparedCores(3), 64 * GIB, 16, IDLE_CLASS).sparedCores())
          .isEqualTo(3);
    }
    Sizing gateway = Sizing.of(real, real.node("gateway-1"), 24 * GIB, 6, IDLE_CLASS);
    assertThat(gateway.bulkThreads("gateway")).isEqualTo(3);
  }

  @Test
  void anEngineWithFilesHoldsThemBackWithinTheMemoryThatItIsGiven() {
    Sizing size = Sizing.of(config, config.node("row-1").withMemoryMb(3072), 24 * GIB, 6, ORDINARY);
    assertThat(size.heapBytes()).isEqualTo(2 * GIB);
    assertThat(size.writeBackBytes()).isEqualTo(GIB);
  }

  @Test
  void aNodeMayBeGivenItsMemory() {
    assertThat(
            Sizing.of(config, config.node("column-1").withMemoryMb(700), 24 * GIB, 2, ORDINARY)
                .jvmOptions())
        .contains("-Xmx700m");
  }
}
