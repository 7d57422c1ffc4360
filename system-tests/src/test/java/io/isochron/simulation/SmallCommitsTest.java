package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Commits that carry their rows, and the redo logs that let the catalog forget them. */
class SmallCommitsTest {
  @Test
  void releasedCommitsThatNoEngineHasCheckpointedSurviveAPowerLossEverywhere() {
    Scene.play(
        SimCluster.ENGINES,
        scene -> {
          // These keep every node's checkpoints busy with other shards.
          IntStream.range(0, 20)
              .forEach(
                  round ->
                      scene.upsert(
                          IntStream.range(0, 20)
                              .mapToObj(n -> "other" + round + "-" + n)
                              .filter(key -> Rows.shard(key) != 0)
                              .toList(),
                          1));
          List<String> key = Scene.keys(1);
          List<String> expected = new ArrayList<>();
          for (int i = 0; i < 30; i++) {
            expected.add(key.getFirst() + "@" + scene.upsert(key, 10));
          }
          scene.await(() -> scene.catalog.state().stages().isEmpty());

          List<String> holders = scene.table().shards().getFirst().holders();
          holders.forEach(scene::kill);
          for (String holder : holders) {
            assertThat(scene.node(holder).disk.files())
                .noneMatch(it -> it.startsWith("host/stage/"));
            scene.restart(holder, Scene.Setup.USUAL);
            assertThat(scene.versions(holder, true)).isEqualTo(expected);
          }
          scene.await(
              () ->
                  holders.stream()
                      .flatMap(holder -> scene.node(holder).disk.files().stream())
                      .noneMatch(file -> file.startsWith("host/redo/")));
        });
  }
}
