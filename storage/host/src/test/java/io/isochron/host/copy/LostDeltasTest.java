package io.isochron.host.copy;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.client.CatalogClient;
import io.isochron.catalog.machine.Entry;
import io.isochron.catalog.machine.Request;
import io.isochron.catalog.state.MovedHistory;
import io.isochron.catalog.state.Node;
import io.isochron.core.disk.Disk;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.Copy;
import io.isochron.engine.CopyId;
import io.isochron.engine.Engine;
import io.isochron.memorycatalog.MemoryLog;
import io.isochron.rpc.Network;
import io.isochron.testkit.sim.SimDisk;
import io.isochron.testkit.sim.SimNetwork;
import io.isochron.testkit.sim.SimProcess;
import io.isochron.testkit.sim.SimWorld;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LostDeltasTest {
  private static final CopyId ID = new CopyId(1, 0);
  private static final Duration OUTAGE = Duration.ofMinutes(1);

  /** A fenced copy never serves again if it is the only one. */
  @ParameterizedTest
  @CsvSource({
    "NODE_UNREACHABLE, 0, false",
    "DISK_FULL, 0, false",
    "NODE_UNREACHABLE, 1, true",
    "DAMAGED, 0, true"
  })
  void aCopyThatCannotBeOpenedForAWhileIsJudgedByWhatItHolds(
      SqlState trouble, long applied, boolean fenced) {
    SimWorld world = new SimWorld(1);
    world.run(
        OUTAGE.multipliedBy(2),
        clock -> {
          Copy copy = answering(Copy.class, method -> method.equals("applied") ? applied : null);
          var outage = clock.deadline(OUTAGE);
          Engine engine =
              answering(
                  Engine.class,
                  method -> {
                    if (method.equals("open") && !outage.hasPassed()) {
                      throw trouble.error("not now");
                    }
                    return method.equals("open") ? copy : List.of(ID);
                  });
          Disk disk = new SimDisk(0).mount();
          Rebuilds rebuilds = new Rebuilds(clock, engine, disk.folder("fenced"), null, null);
          Catalog catalog = recovered(world, clock);
          HostServices context =
              new HostServices(
                  catalog,
                  clock,
                  engine,
                  null,
                  null,
                  null,
                  null,
                  null,
                  rebuilds,
                  null,
                  new AppliedLineage(catalog, clock, disk),
                  null,
                  null,
                  null);

          new LostDeltas(context).undo();
          assertThat(rebuilds.wasFenced(ID)).isEqualTo(fenced);
        });
  }

  /** A catalog whose recovery kept no delta. */
  private static Catalog recovered(SimWorld world, Scheduler clock) {
    Network network = new SimNetwork(world).attach((SimProcess) clock, "here");
    List<Node> nodes = List.of(Node.of("row", "row", "here", "here"));
    Request recover = new Request.Recover(List.of(), List.of(), List.of(), MovedHistory.UNKNOWN);
    Futures.join(
            MemoryLog.serve("catalog", network, clock, new SimDisk(0).mount(), nodes)
                .append(Entry.untimed(recover)))
        .accepted();
    return CatalogClient.join(network, clock, List.of("here"), "row", null);
  }

  private static <T> T answering(Class<T> type, Function<String, Object> byMethod) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, _) -> byMethod.apply(method.getName())));
  }
}
