package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.state.Node;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.Scan;
import io.isochron.nodeapi.RangeCalls;
import io.isochron.testkit.sim.SimProcess;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class AbandonedLookupsTest {
  @Test
  void aRangeLookupThatQueuedForLongerThanItsSenderWaitsIsNotRun() {
    Scene.play(
        List.of("row", "column"),
        scene -> {
          long delta = scene.upsert(Scene.keys(3), 10);
          scene.awaitApplied();
          Node holder = scene.catalog.state().nodes().get(scene.holder("row"));
          Scan scan = Scan.history(delta, delta).inOrder();
          var lookup =
              new RangeCalls.Lookup(
                  scene.table().id(), scan, null, new int[] {0}, new long[] {delta});
          Supplier<RangeCalls.Found> ask =
              () -> Futures.join(scene.peers.call(holder, RangeCalls.LOOKUP, lookup, Scene.WAIT));
          assertThat(ask.get().rows().getFirst().rows()).hasSize(3);

          SimProcess process = scene.node(holder.name()).process;
          process.limit(Scheduler.Pool.LOOKUP, 1);
          process.start(
              () ->
                  process.run(Scheduler.Pool.LOOKUP, () -> process.sleep(Duration.ofSeconds(10))));
          scene.clock.sleep(Duration.ofSeconds(1));
          assertThatThrownBy(ask::get).hasMessageContaining("more lookups than it can answer");
        });
  }
}
