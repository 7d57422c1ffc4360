package io.isochron.host.cold;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.client.CatalogClient;
import io.isochron.catalog.machine.Entry;
import io.isochron.catalog.machine.Request;
import io.isochron.catalog.state.MovedHistory;
import io.isochron.catalog.state.Node;
import io.isochron.core.run.Futures;
import io.isochron.memorycatalog.MemoryLog;
import io.isochron.nodeapi.HealthCalls;
import io.isochron.nodeapi.Peers;
import io.isochron.rpc.Network;
import io.isochron.testkit.sim.SimDisk;
import io.isochron.testkit.sim.SimNetwork;
import io.isochron.testkit.sim.SimProcess;
import io.isochron.testkit.sim.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RewindWatchTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRecoveryHoldsSweepsUntilEveryEngineNodeReportsOrADayHasPassed(boolean reports) {
    SimWorld world = new SimWorld(1);
    world.run(
        Duration.ofDays(2),
        clock -> {
          Network network = new SimNetwork(world).attach((SimProcess) clock, "here");
          List<Node> nodes = List.of(Node.of("row", "row", "here", "here"));
          MemoryLog log = MemoryLog.serve("catalog", network, clock, new SimDisk(0).mount(), nodes);
          Request recover =
              new Request.Recover(List.of(), List.of(), List.of(), MovedHistory.UNKNOWN);
          Futures.join(log.append(Entry.untimed(recover).beginning(1))).accepted();
          Request start = new Request.Start("row", 2, 1, 0);
          Futures.join(log.append(new Entry(clock.now(), start).beginning(2))).accepted();
          CatalogClient catalog = CatalogClient.join(network, clock, List.of("here"), "row", null);
          catalog.close();
          RewindWatch watch = new RewindWatch(new Peers(catalog, network, clock));
          assertThat(watch.isWaiting(catalog.state())).isTrue();
          clock.sleep(Duration.ofHours(23));
          assertThat(watch.isWaiting(catalog.state())).isTrue();

          if (reports) {
            var report = new HealthCalls.Report(catalog.boot(), 0, false, Map.of(), null, null);
            network.serve(HealthCalls.REPORT, _ -> CompletableFuture.completedFuture(report));
            var _ = watch.isWaiting(catalog.state());
          }
          clock.sleep(reports ? Duration.ofSeconds(2) : Duration.ofHours(2));
          assertThat(watch.isWaiting(catalog.state())).isFalse();
        });
  }
}
