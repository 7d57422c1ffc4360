package io.isochron.console.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.client.CatalogClient;
import io.isochron.catalog.state.Node;
import io.isochron.memorycatalog.MemoryLog;
import io.isochron.rpc.Network;
import io.isochron.testkit.sim.SimDisk;
import io.isochron.testkit.sim.SimNetwork;
import io.isochron.testkit.sim.SimProcess;
import io.isochron.testkit.sim.SimWorld;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HealthTest {
  @Test
  void aNodeThatHasStartedIsNotReadyWhileAPartThatItDependsOnIsUnfit(@TempDir Path data) {
    SimWorld world = new SimWorld(1);
    world.run(
        Duration.ofMinutes(1),
        clock -> {
          Network network = new SimNetwork(world).attach((SimProcess) clock, "catalog");
          MemoryLog.serve(
              "catalog",
              network,
              clock,
              new SimDisk(0).mount(),
              List.of(Node.of("catalog", Node.CATALOG, "catalog", "catalog")));
          Health health = new Health(clock, data);
          health.serving(
              CatalogClient.join(network, clock, List.of("catalog"), "catalog", null),
              network,
              _ -> {});
          health.consult(() -> Optional.of("its clock is wrong"));
          assertThat(health.check().isReady()).isTrue();

          health.dependOn(() -> Optional.of("it waits for room"));
          assertThat(health.check().isReady()).isFalse();
        });
  }
}
