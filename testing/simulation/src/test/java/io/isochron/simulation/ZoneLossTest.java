package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.state.Shard;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Zone b has the analytic nodes, and zone a all others, so a shard's first two holders too. */
class ZoneLossTest {
  private static final List<String> ZONE_B = List.of("analytic-1", "analytic-2");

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

  private static Shard shard(Scene scene) {
    return scene.table().shards().getFirst();
  }
}
