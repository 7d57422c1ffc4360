package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Shard;
import io.isochron.supervisor.SupervisorSettings;
import io.isochron.testkit.sim.SimDisk;
import io.isochron.testkit.sim.SimWorld;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Losing zones. In the scenes, zone b has the analytic nodes, and zone a a shard's first three
 * holders.
 */
class ZoneLossTest {
  private static final List<String> ZONE_B = List.of("analytic-1", "analytic-2");

  private static final long SEEDS = 30;

  private static String zoneOf(String node) {
    return ZONE_B.contains(node) ? "b" : "a";
  }

  @ParameterizedTest(name = "{0} rows")
  @ValueSource(ints = {1, 15, 400})
  void anAcknowledgedWriteOutlivesAZoneAndItsDisks(int rows) {
    Scene.play(
        SimCluster.ENGINES,
        ZoneLossTest::zoneOf,
        scene -> {
          List<String> keys = Scene.keys(rows);
          long delta = scene.upsert(keys, 1000);
          assertThat(shard(scene).pending().getLast().sealers()).containsAnyElementsOf(ZONE_B);
          for (String node : scene.engineNodes()) {
            scene.kill(node);
            if (!ZONE_B.contains(node)) {
              scene.node(node).disk.wipe();
            }
          }
          scene.engineNodes().forEach(node -> scene.restart(node, Scene.Setup.USUAL));

          assertThat(scene.versions("row", true))
              .isEqualTo(keys.stream().map(key -> key + "@" + delta).toList());
        });
  }

  @ParameterizedTest(name = "{0} rows")
  @ValueSource(ints = {1, 15, 400})
  void aWriteThatOnlyOneZoneCanStoreWaitsAndIsThenRefused(int rows) {
    Scene.play(
        SimCluster.ENGINES,
        ZoneLossTest::zoneOf,
        scene -> {
          long before = scene.catalog.state().lastDelta();
          ZONE_B.forEach(scene::kill);
          assertThatThrownBy(() -> scene.upsert(Scene.keys(rows), 1000))
              .hasMessageContaining("two zones");
          assertThat(scene.catalog.state().lastDelta()).isEqualTo(before);
        });
  }

  @Test
  void stagesAreReleasedThoughANewZoneLacksTheTablesEngines() {
    assertThat(stagesKeptOnceASecondZoneHas("analytic")).isEmpty();
  }

  @Test
  @ExpectedToFail(value = "a real server lends no copy", withExceptions = AssertionError.class)
  void soTheyAreIfItHasOnlyARealServer() {
    assertThat(stagesKeptOnceASecondZoneHas(SimNode.SERVER)).isEmpty();
  }

  private static List<Long> stagesKeptOnceASecondZoneHas(String engine) {
    List<Long> staged = new ArrayList<>();
    Scene.play(
        List.of("row", "column"),
        node -> node.equals(engine + "-3") ? "b" : "a",
        scene -> {
          scene.add(engine, 3);
          scene.upsert(Scene.keys(400), 1000);
          scene.clock.sleep(Duration.ofMinutes(1));
          staged.addAll(scene.catalog.state().stages().keySet());
        });
    return staged;
  }

  @Test
  void thatZoneThenHasTheWholeTableInAnotherEngine() {
    Scene.play(
        List.of("row", "column"),
        node -> node.equals("analytic-3") ? "b" : "a",
        scene -> {
          scene.upsert(Scene.keys(100), 1000);
          scene.await(() -> scene.catalog.state().stages().isEmpty());
          scene.add("analytic", 3);
          scene.upsert(Scene.keys(400), 1000);
          scene.await(() -> scene.catalog.state().stages().isEmpty());
          List<String> versions = scene.versions("row", true);

          List<String> zoneA = new ArrayList<>(scene.engineNodes());
          zoneA.remove("analytic-3");
          zoneA.forEach(scene::kill);
          zoneA.forEach(node -> scene.node(node).disk.wipe());
          zoneA.forEach(node -> scene.restart(node, Scene.Setup.USUAL));

          assertThat(scene.versions("row", true)).hasSize(500).isEqualTo(versions);
        });
  }

  @Test
  void aBorrowedCopyGoesOnceTheZoneHasOneOfTheTablesEngines() {
    withABorrowedCopy(
        scene -> {
          scene.add("row", 3);
          scene.await(() -> scene.catalog.state().copiesOn("analytic-3") == 0);
          assertThat(shard(scene).holders()).contains("row-3");
        });
  }

  @Test
  void aBorrowedCopyDoesNotKeepItsNodeFromLeaving() {
    withABorrowedCopy(
        scene -> {
          scene.kill("analytic-3");
          scene.writes.run(new Command.RetireNode("analytic-3"), Scene.WAIT);
          scene.await(() -> !scene.catalog.state().nodes().containsKey("analytic-3"));
          assertThat(scene.versions("row", true)).hasSize(400);
        });
  }

  private static void withABorrowedCopy(Consumer<Scene> test) {
    Scene.play(
        List.of("row", "column"),
        node -> node.endsWith("-3") ? "b" : "a",
        scene -> {
          scene.add("analytic", 3);
          scene.upsert(Scene.keys(400), 1000);
          scene.await(() -> shard(scene).holders().contains("analytic-3"));
          test.accept(scene);
        });
  }

  @Test
  void aCopyIsBorrowedForALostNodeOnlyOnceTheStagesPileUp() {
    Duration soon = Duration.ofSeconds(10);
    int mostStages = 3;
    Scene.play(
        List.of("row", "column"),
        node -> node.equals("row-2") || node.equals("analytic-2") ? "b" : "a",
        new SupervisorSettings(
            new SupervisorSettings.Healing(soon, soon, 50_000_000),
            soon,
            mostStages,
            soon,
            20_000_000),
        scene -> {
          scene.kill("row-2");
          for (int write = 0; write < mostStages; write++) {
            scene.upsert(Scene.keys(400), 100);
          }
          scene.clock.sleep(Duration.ofMinutes(1));
          assertThat(scene.catalog.state().copiesOn("analytic-2")).isZero();

          scene.upsert(Scene.keys(400), 1000);
          scene.await(() -> scene.catalog.state().stages().size() <= mostStages);
          assertThat(shard(scene).holders()).contains("analytic-2");

          scene.restart("row-2", Scene.Setup.USUAL);
          scene.await(() -> scene.catalog.state().copiesOn("analytic-2") == 0);
          assertThat(scene.versions("row-2", true)).hasSize(1600);
        });
  }

  @Test
  void aNodeOfTheSameZoneStandsInForItsOnlyHolder() {
    Scene.play(
        SimCluster.ENGINES,
        ZoneLossTest::zoneOf,
        scene -> {
          String holder = scene.holder("analytic");
          scene.node(holder).process.pause();
          scene.upsert(Scene.keys(400), 1000);

          assertThat(shard(scene).pending().getLast().sealers())
              .containsAnyElementsOf(ZONE_B)
              .doesNotContain(holder);
        });
  }

  @Test
  void aStageIsKeptHoweverCrowdedUntilCopiesInTwoZonesHaveIt() {
    Scene.play(
        SimCluster.ENGINES,
        ZoneLossTest::zoneOf,
        scene -> {
          scene.restart(scene.holder("analytic"), new Scene.Setup(256 << 20, 1, Plant.NONE));
          scene.clock.sleep(Duration.ofSeconds(5));
          scene.upsert(Scene.keys(1500), 1000);
          scene.clock.sleep(Duration.ofMinutes(5));
          assertThat(shard(scene).pending()).hasSize(1);

          scene.await(() -> shard(scene).pending().isEmpty());
        });
  }

  @Test
  void theNodesOfALostZoneCanAllBeRemovedAndWritesThenResume() {
    Scene.play(
        SimCluster.ENGINES,
        node -> node.endsWith("-2") ? "b" : "a",
        scene -> {
          scene.create("u", List.of("row", "column"));
          scene.create("v", List.of("memory", "analytic"));
          scene.upsert(Scene.keys(400), 1000);
          List<String> lost = scene.engineNodes().stream().filter(it -> it.endsWith("-2")).toList();
          lost.forEach(scene::kill);
          scene.clock.sleep(Duration.ofSeconds(5));
          for (String node : lost) {
            assertThatThrownBy(() -> scene.upsert(Scene.keys(400), 1000))
                .hasMessageContaining("two zones");
            scene.catalog.submit(new Command.RetireNode(node), scene.clock.deadline(Scene.WAIT));
          }
          scene.await(() -> lost.stream().noneMatch(scene.catalog.state().nodes()::containsKey));

          scene.upsert(Scene.keys(400), 1000);
          assertThat(scene.versions("analytic", true)).hasSize(800);
        });
  }

  /** With two zones, two of the three members are in one. */
  @Test
  void aCommitThatOnlyOneZonesMembersHaveIsNotAcknowledged() {
    SimWorld world = new SimWorld(1);
    SimCluster cluster = new SimCluster(world, Plant.NONE, 2);
    world.run(
        Duration.ofMinutes(5),
        clock -> {
          cluster.nodes.forEach(cluster::start);
          cluster.log.cutOff("catalog-2", true);
          clock.sleep(Duration.ofSeconds(1));
          cluster.log.elect();
          cluster.log.cutOff("catalog-2", false);
          clock.sleep(Duration.ofSeconds(1));
          SqlClient sql = new SqlClient(new Sessions(cluster, clock, new Ledger()));
          sql.run("CREATE TABLE t (k INT PRIMARY KEY); INSERT INTO t VALUES (1)");

          cluster.log.cutOff("catalog-2", true);
          assertThatThrownBy(() -> sql.run("INSERT INTO t VALUES (2)"))
              .hasMessageContaining("outcome is not known");

          cluster
              .withRole(it -> it.name().equals("catalog-2"))
              .getFirst()
              .crash(SimDisk.Crash.POWER_LOSS);
          clock.sleep(Duration.ofSeconds(5));
          assertThatThrownBy(() -> sql.run("INSERT INTO t VALUES (3)"))
              .hasMessageContaining("two zones");
          assertThat(sql.run("SELECT k FROM t ORDER BY k")).containsExactly("1", "2");
        });
  }

  /** {@link SimulationTest} replays a seed that fails. */
  @Test
  void thePromisesHoldThroughEveryKindOfFaultAndTheLossOfAZone(@TempDir Path folder)
      throws Exception {
    Seeds.Totals totals = Seeds.runInJvms(Simulation.FIRST_WITH_ZONES, SEEDS, 2, folder);

    assertThat(totals.failed()).as("seeds that failed, as printed above").isZero();
    assertThat(totals.deltas()).isGreaterThan(10 * SEEDS);
  }

  private static Shard shard(Scene scene) {
    return scene.table().shards().getFirst();
  }
}
