package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A large stage goes to two disks, and to others only when those two may not be enough. */
class LargeStagesTest {
  private static final List<String> KEYS = Scene.keys(400);
  private static final int ROW_BYTES = 1000;

  @Test
  void onlyTheSealersWriteItAndEveryEngineAppliesIt() {
    Scene.play(
        SimCluster.ENGINES,
        scene -> {
          long delta = scene.upsert(KEYS, ROW_BYTES);
          scene.supervised = false;
          scene.clock.sleep(Duration.ofSeconds(5));

          assertThat(nodesThatWroteIt(scene))
              .hasSize(2)
              .containsExactlyInAnyOrderElementsOf(sealers(scene));
          SimCluster.ENGINES.forEach(engine -> assertHasIt(scene, engine, delta));
        });
  }

  @Test
  void aHolderThatLosesItFromMemoryFetchesItAgain() {
    Scene.play(
        SimCluster.ENGINES,
        scene -> {
          long delta = scene.upsert(KEYS, ROW_BYTES);
          others(scene).forEach(node -> scene.restart(node, Scene.Setup.USUAL));

          SimCluster.ENGINES.forEach(engine -> assertHasIt(scene, engine, delta));
        });
  }

  @Test
  void whenASealerGoesDownTheOthersWriteItThoughTheyHaveNotAppliedIt() {
    Scene.play(
        SimCluster.ENGINES,
        scene -> {
          List<String> holders = scene.table().shards().getFirst().holders();
          holders
              .subList(2, 4)
              .forEach(node -> scene.restart(node, new Scene.Setup(256 << 20, 1, Plant.NONE)));
          scene.clock.sleep(Duration.ofSeconds(5));
          scene.upsert(KEYS, ROW_BYTES);
          scene.upsert(KEYS, ROW_BYTES);
          assertThat(nodesThatWroteIt(scene)).hasSize(2);

          scene.kill(sealers(scene).getFirst());
          scene.clock.sleep(Duration.ofSeconds(10));
          others(scene).forEach(scene::kill);

          assertThat(nodesThatWroteIt(scene)).containsAll(others(scene));
        });
  }

  private static List<String> sealers(Scene scene) {
    return scene.table().shards().getFirst().pending().getLast().sealers();
  }

  private static List<String> others(Scene scene) {
    return scene.table().shards().getFirst().holders().stream()
        .filter(node -> !sealers(scene).contains(node))
        .toList();
  }

  private static List<String> nodesThatWroteIt(Scene scene) {
    return SimCluster.ENGINES.stream()
        .flatMap(engine -> Stream.of(engine + "-1", engine + "-2"))
        .filter(
            node ->
                scene.node(node).disk.mount().folder("host").usedBytes("stage")
                    > (long) KEYS.size() * ROW_BYTES)
        .toList();
  }

  private static void assertHasIt(Scene scene, String engine, long delta) {
    assertThat(scene.versions(engine, true))
        .isEqualTo(KEYS.stream().map(key -> key + "@" + delta).toList());
  }
}
