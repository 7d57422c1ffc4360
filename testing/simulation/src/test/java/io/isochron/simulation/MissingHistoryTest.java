package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.engine.Copy;
import io.isochron.engine.CopyId;
import io.isochron.engine.Engine;
import io.isochron.nodeapi.ReadCalls;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy has dropped history for entries that a recovery lost, and could not take it back. */
class MissingHistoryTest {
  @ParameterizedTest
  @ValueSource(strings = {"column", "memory", "analytic"})
  void itIsRebuiltOnceAPeerHasThatHistoryAndServesUntilThen(String engine) {
    Scene.play(
        List.of("row", engine),
        scene -> {
          IntStream.range(0, 4).forEach(_ -> scene.upsert(Scene.keys(3), 10));
          scene.await(() -> scene.table().shards().getFirst().pending().isEmpty());
          scene.clock.sleep(Duration.ofMinutes(1));
          List<String> whole = scene.versions("row", true);
          String lacking = scene.holder(engine);
          List<String> peers = List.of("row-1", "row-2");
          scene.kill(lacking);
          dropHistory(scene, scene.node(lacking));

          // A peer answers the first question, and both are gone before the rebuild.
          AtomicInteger asked = new AtomicInteger();
          scene.network.tap(
              (from, _, _, request) -> {
                if (from.equals(lacking)
                    && request instanceof ReadCalls.OpenScan
                    && asked.incrementAndGet() == 2) {
                  peers.forEach(scene::kill);
                }
              });
          scene.restart(lacking, Scene.Setup.USUAL);
          scene.clock.sleep(Duration.ofSeconds(30));
          assertThatThrownBy(() -> scene.versions(engine, true))
              .hasMessageContaining("where the history of its copy went");

          peers.forEach(peer -> scene.restart(peer, Scene.Setup.USUAL));
          scene.clock.sleep(Duration.ofMinutes(5));
          assertThat(scene.versions(engine, true)).hasSize(12).isEqualTo(whole);
        });
  }

  private static void dropHistory(Scene scene, SimNode node) {
    Engine engine = node.engine().open(node.disk.mount().folder("engine"), 256 << 20);
    try (Copy copy = engine.open(new CopyId(scene.table().id(), 0))) {
      copy.dropHistory(copy.applied());
      copy.checkpoint();
    }
  }
}
