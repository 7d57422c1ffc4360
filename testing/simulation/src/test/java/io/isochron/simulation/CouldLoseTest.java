package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.nodeapi.HealthCalls;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A machine can be lost only if the others are whole and at work, and not just answering. */
class CouldLoseTest {
  private static final List<String> KEYS = Scene.keys(1000);

  private static List<String> outages(Scene scene, String machine) {
    return scene.progress.resilience(scene.catalog.state()).stream()
        .filter(it -> it.name().equals(machine))
        .findFirst()
        .orElseThrow()
        .outages();
  }

  private static void writeAndRelease(Scene scene) {
    scene.upsert(KEYS, 1000);
    scene.await(() -> scene.catalog.state().stages().isEmpty());
  }

  @Test
  void aCopyThatLacksReleasedDeltasIsNoCopy() {
    Scene.play(
        List.of("row", "column", "analytic"),
        _ -> "",
        scene -> {
          writeAndRelease(scene);
          scene.kill("row-1");
          var old = scene.node("row-1").disk.image();
          scene.restart("row-1", Scene.Setup.USUAL);
          for (int i = 0; i < 3; i++) {
            writeAndRelease(scene);
          }
          scene.kill("analytic-1");
          scene.clock.sleep(Duration.ofSeconds(5));
          assertThat(outages(scene, "column-1")).noneMatch(it -> it.contains("no other copy"));

          scene.kill("row-1");
          scene.node("row-1").disk.rollBack(old);
          scene.restart("row-1", new Scene.Setup(256 << 20, 1, Plant.NONE));
          scene.clock.sleep(Duration.ofSeconds(5));
          assertThat(outages(scene, "column-1")).contains("1 shards have no other copy");
        });
  }

  @Test
  void aNodeThatRefusesStagesIsNoSecondDisk() {
    Scene.play(
        List.of("row", "column", "analytic"),
        _ -> "",
        scene -> {
          writeAndRelease(scene);
          assertThat(outages(scene, "row-1")).isEmpty();

          scene.engineNodes().stream()
              .filter(node -> !List.of("row-1", "column-1").contains(node))
              .forEach(node -> scene.node(node).disk.capacity(0));
          scene.clock.sleep(Duration.ofSeconds(5));
          assertThat(outages(scene, "row-1"))
              .containsExactly("a commit needs engine nodes in two machines");
        });
  }

  @Test
  void aNodeThatAnswersButCannotWorkIsDown() {
    Scene.play(
        List.of("row", "column"),
        scene -> {
          HealthCalls.answerPings(
              scene.wire, scene.catalog, () -> Optional.of("it waits for room"));
          scene.clock.sleep(Duration.ofSeconds(10));

          assertThat(scene.catalog.state().nodes().get("gateway").up()).isFalse();
        });
  }
}
