package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.run.Futures;
import io.isochron.protocol.StageCalls;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class SlowGatewayTest {
  @Test
  void aGatewayThatHearsNoAnswerDoesNotSendAShardToEveryNode() {
    Scene.play(
        List.of("row"),
        scene -> {
          Set<String> asked = new TreeSet<>();
          scene.network.tap(
              (from, to, method, _) -> {
                if (method.equals(StageCalls.STAGE)) {
                  asked.add(to);
                  scene.network.cut(to, from);
                }
              });
          var delta = scene.clock.spawn(() -> scene.upsert(Scene.keys(100), 10));
          scene.clock.sleep(Duration.ofSeconds(10));

          assertThat(asked).as("two holders and three of six stand-ins").hasSize(5);

          scene.network.tap((_, _, _, _) -> {});
          scene.network.heal();
          assertThat(Futures.join(delta)).isEqualTo(scene.catalog.state().lastDelta());
        });
  }
}
