package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.Command;
import io.isochron.catalog.client.CatalogClient;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Table;
import io.isochron.coordinator.read.ReadOptions;
import io.isochron.coordinator.read.Reads;
import io.isochron.coordinator.write.AutocommitWrite;
import io.isochron.coordinator.write.ChangeStream;
import io.isochron.coordinator.write.Writes;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.disk.Disk;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.core.schema.Schema;
import io.isochron.executor.ShardFragments;
import io.isochron.host.Host;
import io.isochron.host.HostSettings;
import io.isochron.host.stage.StageLimits;
import io.isochron.memorycatalog.MemoryLog;
import io.isochron.rpc.Network;
import io.isochron.supervisor.Supervisor;
import io.isochron.testkit.sim.SimDisk;
import io.isochron.testkit.sim.SimNetwork;
import io.isochron.testkit.sim.SimProcess;
import io.isochron.testkit.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * A simulated cluster of many machines, each with a gateway and all four engines, and no faults.
 */
final class LargeCluster {
  private static final String LEADER = "catalog";
  private static final Duration WAIT = Duration.ofSeconds(30);

  private static final int WRITERS = 8;

  private record Gateway(Scheduler clock, Catalog catalog, Writes writes, Reads reads) {}

  /** What happened in a while: the requests to and from the catalog are by method. */
  record Counts(long reads, long commits, Map<String, Long> requests) {}

  private final SimWorld world;
  private final Scheduler clock;
  private final SimNetwork network;
  private final List<Gateway> gateways = new ArrayList<>();
  private final Map<String, Long> requests = new TreeMap<>();
  private final List<String> written = new ArrayList<>();
  private long reads;
  private int keys;

  /** Returns once every node serves a table of so many shards. */
  LargeCluster(SimWorld world, Scheduler clock, int machines, int shards) {
    this.world = world;
    this.clock = clock;
    network = new SimNetwork(world);
    network.tap(
        (from, to, method, _) -> {
          if (from.equals(LEADER) != to.equals(LEADER)) {
            requests.merge(method.name(), 1L, Long::sum);
          }
        });
    List<Node> members = new ArrayList<>(List.of(Node.of(LEADER, Node.CATALOG, LEADER, LEADER)));
    for (int machine = 1; machine <= machines; machine++) {
      for (String role : List.of(Node.GATEWAY, "row", "column", "memory", "analytic")) {
        SimNode node = new SimNode(role, machine, machine);
        members.add(Node.of(node.name(), role, node.name(), "machine-" + machine));
        start(node.name(), (process, end) -> serve(node, process, end));
      }
    }
    start(LEADER, (process, end) -> lead(members, process, end));
    while (gateways.size() < machines
        || !gateways.getFirst().catalog.state().nodes().values().stream().allMatch(Node::up)) {
      clock.sleep(Duration.ofMillis(100));
    }
    Schema schema = Rows.SCHEMA.withShards(shards);
    gateways
        .getFirst()
        .writes
        .run(new Command.CreateTable("t", schema, SimCluster.ENGINES, "owner", null), WAIT);
    commit(gateways.getFirst());
    clock.sleep(Duration.ofSeconds(1));
  }

  private void start(String name, BiConsumer<SimProcess, Network> role) {
    SimProcess process = world.newProcess(name);
    Network end = network.attach(process, name);
    process.start(() -> role.accept(process, end));
  }

  private static Catalog join(String name, SimProcess process, Network end) {
    return CatalogClient.join(end, process, List.of(LEADER), name, null);
  }

  private static void lead(List<Node> members, SimProcess process, Network end) {
    MemoryLog.serve(LEADER, end, process, new SimDisk(0).mount(), members);
    Supervisor.start(
        Scene.SUPERVISION, join(LEADER, process, end), end, process, process::now, () -> true);
  }

  private void serve(SimNode node, SimProcess process, Network end) {
    Catalog catalog = join(node.name(), process, end);
    if (!node.member.isEngine()) {
      gateways.add(
          new Gateway(
              process,
              catalog,
              new Writes(catalog, end, process, 64 << 20),
              new Reads(catalog, end, process)));
      return;
    }
    Disk disk = node.disk.mount();
    StageLimits limits = new StageLimits(1 << 20, 1 << 20, 1 << 20, 0);
    Host.start(
        new HostSettings(0, 2, Duration.ofSeconds(1), Duration.ofHours(1), limits, 1 << 20),
        catalog,
        end,
        process,
        disk.folder("host"),
        node.engine().open(disk.folder("engine"), 4 << 20),
        new SimColdStore(0).seenBy(process),
        new ShardFragments());
  }

  Table table() {
    return table(gateways.getFirst().catalog.state());
  }

  private static Table table(CatalogState state) {
    return state.table("t", state.lastDelta()).orElseThrow();
  }

  /**
   * A few clients commit row after row, while so many on each gateway read the rows without a
   * pause.
   */
  Counts run(Duration span, int readersEach) {
    requests.clear();
    reads = 0;
    int before = written.size();
    Deadline end = clock.deadline(span);
    List<CompletableFuture<?>> clients = new ArrayList<>();
    for (Gateway gateway : gateways) {
      for (int reader = 0; reader < readersEach; reader++) {
        clients.add(repeat(gateway, end, this::read));
      }
    }
    gateways.stream().limit(WRITERS).forEach(it -> clients.add(repeat(it, end, this::commit)));
    clients.forEach(Futures::join);
    return new Counts(reads, written.size() - before, new TreeMap<>(requests));
  }

  private static CompletableFuture<?> repeat(
      Gateway gateway, Deadline end, Consumer<Gateway> step) {
    return gateway.clock.spawn(
        Futures.asSupplier(
            () -> {
              while (!end.hasPassed()) {
                step.accept(gateway);
              }
            }));
  }

  private void commit(Gateway gateway) {
    CatalogState state = Futures.join(gateway.catalog.fresh(WAIT));
    Table table = table(state);
    String key = "k" + keys++;
    AutocommitWrite write = gateway.writes.unlocked("owner", null, null, table.id(), state, WAIT);
    ChangeStream stream = write.stream();
    stream.add(table, Rows.batch(List.of(new Rows.Edit(key, 1L)), table.schema()));
    stream.finish();
    write.commit(null, null);
    written.add(key);
  }

  /** Half of the reads are of the row that was acknowledged last. */
  private void read(Gateway gateway) {
    int nth =
        world.random().nextBoolean() ? written.size() - 1 : world.random().nextInt(written.size());
    byte[] key = Rows.keys(List.of(written.get(nth))).get(0);
    CatalogState state = Futures.join(gateway.catalog.freshForReads(WAIT));
    StoredRow row =
        Futures.join(
            gateway.reads.lookup(
                table(state), state.lastDelta(), key, new ReadOptions(null, WAIT)));
    assertThat(row.exists()).isTrue();
    reads++;
  }
}
