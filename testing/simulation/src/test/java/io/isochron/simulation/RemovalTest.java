package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Shard;
import io.isochron.testkit.sim.SimDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node is removed while others are dead or full. */
class RemovalTest {
  private static final List<String> THREE = List.of("row", "column", "analytic");
  private static final List<String> KEYS = Scene.keys(1000);

  /** Well short of the time after which a silent node is taken for lost. */
  private static final Duration SOON = Duration.ofMinutes(2);

  private static void retire(Scene scene, String node) {
    scene.node(node).process.expectHalts(it -> it.getMessage().contains("has been removed"));
    scene.catalog.submit(new Command.RetireNode(node), scene.clock.deadline(Scene.WAIT));
    scene.clock.sleep(SOON);
  }

  @ParameterizedTest(name = "it is dead: {0}; with writes unreleased: {1}")
  @CsvSource({"true, false", "true, true", "false, false", "false, true"})
  void aNodeLeavesThoughAnotherHolderIsDead(boolean isDead, boolean unreleased) {
    Scene.play(
        THREE,
        scene -> {
          scene.upsert(KEYS, 100);
          scene.await(() -> scene.catalog.state().stages().isEmpty());
          String absent = scene.holder("column");
          String leaving = scene.holder("row");
          scene.kill(absent);
          if (unreleased) {
            scene.upsert(KEYS, 100);
            assertThat(scene.table().shards().getFirst().pending().getLast().sealers())
                .contains(leaving);
          }
          List<String> versions = scene.versions("row", true);
          if (isDead) {
            scene.kill(leaving);
          }

          retire(scene, leaving);

          assertThat(scene.catalog.state().nodes()).doesNotContainKey(leaving);
          scene.restart(absent, Scene.Setup.USUAL);
          THREE.forEach(engine -> assertThat(scene.versions(engine, true)).isEqualTo(versions));
        });
  }

  @Test
  void aNodeStaysWhileOnlyOneOtherMachineHasItsShard() {
    Scene.play(
        THREE,
        scene -> {
          scene.upsert(KEYS, 100);
          scene.await(() -> scene.catalog.state().stages().isEmpty());
          String leaving = scene.holder("row");
          scene.kill(scene.holder("column"));
          scene.kill(scene.holder("analytic"));

          retire(scene, leaving);

          assertThat(scene.table().shards().getFirst().holders()).contains(leaving);
        });
  }

  @Test
  void aNodeStaysWhileItsSuccessorIsDead() {
    Scene.play(
        THREE,
        scene -> {
          scene.upsert(KEYS, 100);
          String leaving = scene.holder("row");
          scene.kill(leaving.equals("row-1") ? "row-2" : "row-1");

          retire(scene, leaving);

          assertThat(scene.table().shards().getFirst().holders()).contains(leaving);
        });
  }

  @Test
  void copiesAreNotHandedToANodeThatIsDeadToo() {
    Scene.play(
        THREE,
        scene -> {
          scene.upsert(KEYS, 100);
          List<String> versions = scene.versions("row", true);
          scene.await(() -> scene.catalog.state().stages().isEmpty());
          scene.kill("row-1");
          scene.kill("row-2");
          scene.add("row", 3);
          scene.await(() -> isDown(scene, "row-1") && isDown(scene, "row-2"));

          retire(scene, "row-1");

          assertThat(scene.catalog.state().nodes()).doesNotContainKey("row-1");
          retire(scene, "row-2");
          assertThat(scene.versions("row-3", true)).isEqualTo(versions);
        });
  }

  private static boolean isDown(Scene scene, String name) {
    Node node = scene.catalog.state().nodes().get(name);
    return !node.up();
  }

  @Test
  void aNodeKeepsServingWhileItsSuccessorIsFullAndLeavesOnceThereIsRoom() {
    Scene.play(
        THREE,
        scene -> {
          scene.upsert(KEYS, 1000);
          scene.await(() -> scene.catalog.state().stages().isEmpty());
          String leaving = scene.holder("row");
          String successor = leaving.equals("row-1") ? "row-2" : "row-1";
          SimDisk disk = scene.node(successor).disk;
          disk.capacity(disk.usedBytes() + 300_000);

          retire(scene, leaving);

          scene.upsert(KEYS.subList(0, 10), 100);
          List<String> versions = scene.versions("column", true);
          assertThat(scene.versions(leaving, true)).isEqualTo(versions);
          assertThat(scene.node(successor).isAlive()).isTrue();
          disk.capacity(Long.MAX_VALUE);
          scene.clock.sleep(SOON);
          assertThat(scene.table().shards()).flatExtracting(Shard::holders).doesNotContain(leaving);
          assertThat(scene.versions(successor, true)).isEqualTo(versions);
        });
  }
}
