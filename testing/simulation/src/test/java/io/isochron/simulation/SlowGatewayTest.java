package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.run.Futures;
import io.isochron.nodeapi.StageCalls;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlowGatewayTest {
  @ParameterizedTest(name = "rows of {0} bytes: sent with the seal, or ahead of it")
  @ValueSource(ints = {10, 1000})
  void aGatewayThatHearsNoAnswerDoesNotSendAShardToEveryNode(int rowBytes) {
    Scene.play(
        List.of("row"),
        scene -> {
          Set<String> asked = new TreeSet<>();
          scene.network.tap(
              (from, to, method, _) -> {
                if (method.equals(StageCalls.STAGE) || method.equals(StageCalls.STAGE_AND_SEAL)) {
                  asked.add(to);
                  scene.network.cut(to, from);
                }
              });
          var delta = scene.clock.spawn(() -> scene.upsert(Scene.keys(100), rowBytes));
          scene.clock.sleep(Duration.ofSeconds(10));

          assertThat(asked).as("two holders and three of six stand-ins").hasSize(5);

          scene.network.tap((_, _, _, _) -> {});
          scene.network.heal();
          assertThat(Futures.join(delta)).isEqualTo(scene.catalog.state().lastDelta());
        });
  }
}
