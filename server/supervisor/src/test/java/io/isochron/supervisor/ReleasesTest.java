package io.isochron.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.Command;
import io.isochron.catalog.client.CatalogClient;
import io.isochron.catalog.state.Access;
import io.isochron.catalog.state.Audit;
import io.isochron.catalog.state.Backlog;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Change;
import io.isochron.catalog.state.ClientSessions;
import io.isochron.catalog.state.ClockDoubts;
import io.isochron.catalog.state.LastIds;
import io.isochron.catalog.state.Lineage;
import io.isochron.catalog.state.Manifest;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Sequences;
import io.isochron.catalog.state.Shard;
import io.isochron.catalog.state.Site;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.TableHistory;
import io.isochron.core.batch.Shards;
import io.isochron.core.bytes.Codec;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.CopyId;
import io.isochron.memorycatalog.MemoryLog;
import io.isochron.nodeapi.HealthCalls;
import io.isochron.nodeapi.Peers;
import io.isochron.rpc.Method;
import io.isochron.rpc.Network;
import io.isochron.testkit.sim.SimDisk;
import io.isochron.testkit.sim.SimNetwork;
import io.isochron.testkit.sim.SimProcess;
import io.isochron.testkit.sim.SimWorld;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReleasesTest {
  private static final List<String> PRESENT = List.of("analytic-1", "column-1", "memory-1");
  private static final List<String> HOLDERS = List.of("analytic-1", "column-1", "memory-1", "away");

  @Test
  void anAbsentNodeIsPassedOverWhileTheStateStillFitsTheMessageThatItNeedsToReturn() {
    SimWorld world = new SimWorld(1);
    world.run(
        Duration.ofMinutes(1),
        clock -> {
          CatalogState few = afterWritesToEveryShard(1000);
          CatalogState many = afterWritesToEveryShard(7000);
          Releases releases =
              new Releases(SupervisorSettings.STANDARD, clock, watching(many, world, clock));

          assertThat(releases.due(few)).isEmpty();
          assertThat(releases.due(many)).hasSize(1);
          assertThat(Codec.of(CatalogState.class).encode(many).length)
              .isLessThan(Method.MAX_MESSAGE_BYTES / 2);
        });
  }

  @Test
  void aCopyThatIsNotDurableIsNotOneOfTheTwoThatAReleaseNeeds() {
    SimWorld world = new SimWorld(1);
    world.run(
        Duration.ofMinutes(1),
        clock -> {
          CatalogState state = afterWritesToEveryShard(7000);
          Releases releases =
              new Releases(SupervisorSettings.STANDARD, clock, watching(state, world, clock));

          state.nodes().compute("memory-1", (_, node) -> node.withDurability(false));
          assertThat(releases.due(state)).hasSize(1);
          state.nodes().compute("column-1", (_, node) -> node.withDurability(false));
          assertThat(releases.due(state)).isEmpty();
        });
  }

  /** Both sealers of a write may be leaving, and down only for the length of a power cut. */
  @Test
  void aLeavingSealerThatIsDownStaysUntilItsStagesAreReleased() {
    Node sealer = node("sealer").withRun(1, false).asLeaving();
    CatalogState state = afterWritesToEveryShard(1);
    state.nodes().put(sealer.name(), sealer);
    List<Change> pending = state.tables().get(1).shards().getFirst().pending();
    pending.set(0, new Change(1, 0, 1, pending.getFirst().manifest(), List.of("sealer", "away")));

    assertThat(new Departures().due(state)).isEmpty();
    pending.clear();
    assertThat(new Departures().due(state)).containsExactly(new Command.RemoveNode("sealer"));
  }

  /** A watch which has heard that the nodes present have checkpointed everything. */
  private static Watch watching(CatalogState state, SimWorld world, Scheduler clock) {
    SimNetwork wires = new SimNetwork(world);
    Map<CopyId, HealthCalls.CopyReport> copies = new TreeMap<>();
    for (int shard = 0; shard < Shards.DEFAULT; shard++) {
      copies.put(
          new CopyId(1, shard),
          new HealthCalls.CopyReport(
              HealthCalls.Condition.SERVING, state.lastDelta(), state.lastDelta()));
    }
    for (String name : PRESENT) {
      HealthCalls.Report report =
          new HealthCalls.Report(
              node(name).currentBoot(), 0, false, copies, null, null, null, null);
      wires
          .attach(world.newProcess(name), name)
          .serve(
              HealthCalls.NEWS,
              _ -> CompletableFuture.completedFuture(new HealthCalls.News(1, true, report)));
    }
    Network network = wires.attach((SimProcess) clock, "catalog");
    MemoryLog.serve(
        "catalog",
        network,
        clock,
        new SimDisk(0).mount(),
        List.of(Node.of("catalog", Node.CATALOG, "catalog", "catalog")));
    Catalog catalog = CatalogClient.join(network, clock, List.of("catalog"), "catalog", null);
    Watch watch = new Watch(new Peers(catalog, network, clock));
    watch.poll(state);
    clock.sleep(Duration.ofSeconds(1));
    return watch;
  }

  private static CatalogState afterWritesToEveryShard(int writes) {
    Map<String, Node> nodes = new TreeMap<>();
    HOLDERS.forEach(name -> nodes.put(name, node(name)));
    Map<Long, Integer> stages = new TreeMap<>();
    List<Change> pending = new ArrayList<>();
    for (long delta = 1; delta <= writes; delta++) {
      stages.put(delta, Shards.DEFAULT);
      pending.add(
          new Change(delta, delta - 1, delta, new Manifest(1, 10, 1000, Long.MIN_VALUE), PRESENT));
    }
    List<Shard> shards = Collections.nCopies(Shards.DEFAULT, new Shard(HOLDERS, 0, pending));
    Table table =
        new Table(
            1,
            "t",
            List.of(),
            List.of("row"),
            0,
            writes,
            0,
            TableHistory.whole(null, null),
            shards);
    return new CatalogState(
        writes,
        new UUID(0, 0),
        1,
        writes,
        Instant.EPOCH,
        nodes,
        Map.of(1, table),
        Map.of("t", List.of(1)),
        Map.of(),
        stages,
        List.of(),
        Map.of(),
        Map.of(),
        Access.INITIAL,
        0,
        null,
        Backlog.NONE,
        Audit.NONE,
        Lineage.NONE,
        Map.of(),
        Site.PRIMARY,
        ClientSessions.NONE,
        ClockDoubts.NONE,
        Sequences.NONE,
        Map.of(),
        0,
        Map.of(),
        LastIds.NONE,
        List.of());
  }

  private static Node node(String name) {
    return Node.of(name, "row", name, name).withRun(1, PRESENT.contains(name));
  }
}
