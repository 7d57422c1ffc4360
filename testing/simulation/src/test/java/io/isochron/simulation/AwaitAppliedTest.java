package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.Command;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.gateway.session.Cancellation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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

  @Test
  @ExpectedToFail(
      value = "a copy that was never built looks like one that was lost with its node",
      withExceptions = AssertionError.class)
  void itWaitsForANewEngineWhoseNodeIsDown() {
    List<String> outcomes = new ArrayList<>();
    Scene.play(
        SimCluster.ENGINES,
        scene -> {
          int table = scene.table().id();
          String node = scene.holder("row");
          scene.upsert(Scene.keys(1), 10);
          scene.writes.run(
              new Command.SetEngines(table, List.of("column", "analytic")), Scene.WAIT);
          scene.await(() -> !scene.table().shards().getFirst().holders().contains(node));
          long delta = scene.upsert(Scene.keys(1), 20);
          scene.await(() -> scene.table().shards().stream().allMatch(it -> it.pending().isEmpty()));
          scene.kill(node);
          scene.await(() -> !scene.catalog.state().nodes().get(node).up());
          scene.writes.run(
              new Command.SetEngines(table, List.of("row", "column", "analytic")), Scene.WAIT);
          try {
            scene.progress.awaitApplied(
                scene.catalog.state(), delta - 1, Duration.ofSeconds(5), () -> {});
            outcomes.add("returned");
          } catch (IsochronException e) {
            outcomes.add(e.state().name());
          }
        });
    assertThat(outcomes).containsExactly("UNAVAILABLE");
  }
}
