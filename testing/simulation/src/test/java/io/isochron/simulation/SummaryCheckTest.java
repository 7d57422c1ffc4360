package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.coordinator.read.SummaryReads;
import io.isochron.core.run.Futures;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SummaryCheckTest {
  private static List<SummaryReads.Fault> check(Scene scene) {
    return scene
        .reads
        .summaries()
        .check(
            scene.table(), scene.catalog.state().lastDelta(), Duration.ofSeconds(5), Futures::join);
  }

  @ParameterizedTest(name = "silent for {0} s before")
  @ValueSource(ints = {0, 6})
  void aCheckThatANodeDoesNotAnswerFailsAndNamesIt(int seconds) {
    Scene.play(
        List.of("row", "row", "column"),
        scene -> {
          scene.upsert(Scene.keys(10), 10);
          scene.awaitApplied();
          scene.network.cut("gateway", "row-2");
          scene.network.cut("catalog", "row-2");
          scene.clock.sleep(Duration.ofSeconds(seconds));

          assertThatThrownBy(() -> check(scene)).hasMessageContaining("row-2");
          scene.network.heal();
          assertThat(check(scene)).isEmpty();
        });
  }
}
