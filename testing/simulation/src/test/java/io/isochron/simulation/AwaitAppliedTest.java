package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.gateway.session.Cancellation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class AwaitAppliedTest {
  @Test
  void aWaitThatIsCancelledStopsAskingTheNodes() {
    Scene.play(
        SimCluster.ENGINES,
        scene -> {
          scene.kill(scene.holder("row"));
          long delta = scene.upsert(Scene.keys(1), 10);
          Cancellation cancellation = new Cancellation();
          scene.clock.after(
              Duration.ofSeconds(1),
              () -> cancellation.cancel(SqlState.CANCELLED.error("cancelled")));
          Deadline soon = scene.clock.deadline(Duration.ofSeconds(10));

          assertThatThrownBy(
                  () ->
                      scene.progress.awaitApplied(
                          scene.catalog.state(),
                          delta,
                          Duration.ofMinutes(10),
                          cancellation::check))
              .hasMessage("cancelled");
          assertThat(soon.hasPassed()).isFalse();
        });
  }
}
