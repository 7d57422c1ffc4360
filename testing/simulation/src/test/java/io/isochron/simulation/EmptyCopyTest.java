package io.isochron.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.state.Node;
import io.isochron.core.run.Futures;
import io.isochron.engine.CopyId;
import io.isochron.nodeapi.HealthCalls;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class EmptyCopyTest {
  /** A new copy takes the lowest floor that a peer claims, and seeks no cold version above it. */
  @Test
  void aCopyThatHoldsNothingClaimsNoHistory() {
    Scene.play(
        SimCluster.ENGINES,
        scene -> {
          scene.awaitApplied();
          assertThatThrownBy(() -> floor(scene)).hasMessageContaining("yet to be built");
          scene.upsert(Scene.keys(10), 10);
          scene.awaitApplied();
          assertThat(floor(scene)).isZero();
        });
  }

  private static long floor(Scene scene) {
    Node holder = requireNonNull(scene.catalog.state().nodes().get(scene.holder("row")));
    CopyId copy = new CopyId(scene.table().id(), 0);
    return Futures.join(
        scene.peers.call(holder, HealthCalls.HISTORY_FLOOR, copy, Duration.ofSeconds(1)));
  }
}
