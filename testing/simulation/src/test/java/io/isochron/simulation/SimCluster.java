package io.isochron.simulation;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.Command;
import io.isochron.catalog.client.CatalogClient;
import io.isochron.catalog.member.AgreedTime;
import io.isochron.catalog.member.CatalogServer;
import io.isochron.catalog.member.ClusterClock;
import io.isochron.catalog.member.Previews;
import io.isochron.catalog.member.Replica;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.wire.Beacon;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.catalog.wire.Followed;
import io.isochron.catalog.wire.LeaseMethods;
import io.isochron.coordinator.history.Archiver;
import io.isochron.coordinator.read.Progress;
import io.isochron.coordinator.read.Reads;
import io.isochron.coordinator.write.Writes;
import io.isochron.core.disk.Disk;
import io.isochron.core.disk.WriteBackDisk;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.Engine;
import io.isochron.executor.ShardFragments;
import io.isochron.gateway.activity.Connections;
import io.isochron.gateway.traffic.Traffic;
import io.isochron.host.Host;
import io.isochron.host.HostSettings;
import io.isochron.host.follow.FollowedLog;
import io.isochron.host.stage.StageLimits;
import io.isochron.nodeapi.Peers;
import io.isochron.rpc.Network;
import io.isochron.supervisor.Supervisor;
import io.isochron.supervisor.SupervisorSettings;
import io.isochron.testkit.sim.SimDisk;
import io.isochron.testkit.sim.SimNetwork;
import io.isochron.testkit.sim.SimProcess;
import io.isochron.testkit.sim.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * The real catalog rules, coordinator, supervisor, host and engines, wired into a simulated world.
 */
final class SimCluster {
  /** So little that some files are held and others overflow. */
  private static final long WRITE_BACK_BYTES = 16 << 10;

  static final List<String> ENGINES = List.of("row", "column", "memory", "analytic");

  final SimWorld world;
  final SimNetwork network;
  final List<SimNode> nodes = new CopyOnWriteArrayList<>();
  final IdealLog log;
  final SimColdStore cold;
  final Referee referee;

  /** Every member's supervisor acts, as a deposed leader's does until it finds out. */
  boolean rivalSupervisors;

  /** A planted bug: gateways answer a revocation, and do nothing. */
  boolean keepsRevokedLeases;

  /** No member starts while it is set. */
  boolean isCatalogLost;

  /** How many it has; 0, or at least 2. */
  final int zones;

  /** Null if no nodes share memory. */
  final SimMachines machines;

  private final Plant plant;
  private SupervisorSettings supervision;
  private final StageLimits stageLimits;
  private final long heapBytes;

  SimCluster(SimWorld world, Plant plant) {
    this(world, plant, 0);
  }

  /** With zones, the first two nodes of each role are in different ones. */
  SimCluster(SimWorld world, Plant plant, int zones) {
    this(world, plant, zones, null);
  }

  SimCluster(SimWorld world, Plant plant, int zones, SimMachines machines) {
    this.machines = machines;
    this.zones = zones;
    this.world = world;
    this.plant = plant;
    network = new SimNetwork(world);
    cold = new SimColdStore(world.random().nextLong());
    SplittableRandom random = world.random();
    add(Node.CATALOG, 3);
    add(Node.GATEWAY, 2);
    ENGINES.forEach(engine -> add(engine, random.nextInt(1, 3) + (zones > 0 ? 1 : 0)));
    while (machines != null && withRole(it -> it.role().equals("memory")).size() < 3) {
      add("memory");
    }
    referee = new Referee(world);
    log = new IdealLog(world, nodes.stream().map(node -> node.member).toList(), referee);
    // Limits so small that what takes hours and gigabytes in service happens in many runs.
    supervision =
        new SupervisorSettings(
            new SupervisorSettings.Healing(
                Duration.ofSeconds(random.nextBoolean() ? 3 : 600),
                Duration.ofSeconds(600),
                50_000_000),
            Duration.ofSeconds(random.nextBoolean() ? 1 : 60),
            random.nextBoolean() ? 5 : 20_000,
            Duration.ofMillis(300),
            random.nextBoolean() ? 10_000_000 : 1_000_000_000);
    heapBytes = random.nextInt(4) > 0 ? 1 << 30 : 400_000;
    stageLimits =
        new StageLimits(
            random.nextBoolean() ? 1 << 20 : 1000,
            random.nextBoolean() ? 1 << 20 : 200,
            List.of(1 << 30, 1 << 30, 100_000, 8000).get(random.nextInt(4)),
            2000);
  }

  /** For the members that start from now on. */
  void healSoon() {
    supervision = supervision.healingBetween(Duration.ofSeconds(2), Duration.ofSeconds(20));
  }

  private void add(String role, int count) {
    for (int i = 0; i < count; i++) {
      add(role);
    }
  }

  /** One more machine. Once started, it is kept running whether or not the catalog admits it. */
  SimNode add(String role) {
    int number = withRole(node -> node.role().equals(role)).size() + 1;
    String zone = zones == 0 ? "" : "z" + (number + ENGINES.indexOf(role) + 1) % zones;
    SimNode node =
        new SimNode(
            role,
            number,
            zone,
            world.random().nextLong(),
            machines == null ? name -> name : SimMachines::machineOf);
    nodes.add(node);
    return node;
  }

  List<SimNode> withRole(Predicate<Node> role) {
    return nodes.stream().filter(node -> role.test(node.member)).toList();
  }

  /** The gateways that have started and are neither dead nor paused. */
  List<SimNode.Gateway> gateways() {
    return nodes.stream()
        .filter(node -> node.isAlive() && !node.paused && node.gateway != null)
        .map(node -> node.gateway)
        .toList();
  }

  void start(SimNode node) {
    if (isCatalogLost && node.member.role().equals(Node.CATALOG)) {
      return;
    }
    SimProcess process = world.newProcess(node.name());
    process.stepClock(node.clockError);
    node.process = process;
    node.paused = false;

    node.gateway = null;
    // A node may be unable to start on a full disk. It is started again, as an operator would.
    process.expectHalts(
        cause ->
            cause instanceof IsochronException error
                && (error.state() == SqlState.DISK_FULL
                    || node.mayBeOutside && isTurnedAway(error)));
    Network plain = plant.in(network.attach(process, node.name()));
    Network endpoint = machines == null ? plain : machines.withLookupsToAnywhere(plain);
    process.start(
        () -> {
          switch (node.member.role()) {
            case Node.CATALOG -> startMember(node, process, endpoint);
            case Node.GATEWAY -> startGateway(node, process, endpoint);
            default -> startHost(node, process, endpoint);
          }
        });
  }

  private static boolean isTurnedAway(IsochronException error) {
    return error.state() == SqlState.UNDEFINED_OBJECT
        || error.getMessage().contains("has been removed");
  }

  private void startMember(SimNode node, SimProcess process, Network endpoint) {
    Replica replica = new Replica(new SimDisk(0).mount(), process);
    Beacon beacon = machines == null ? Beacon.NONE : machines.beaconOf(process);
    replica.showOn(beacon);
    IdealLog.Member member = log.join(process, replica, beacon);
    replica.previewWith(new Previews(member, endpoint, process, 1, Duration.ZERO));

    List<String> others = members().stream().filter(name -> !name.equals(node.name())).toList();
    ClusterClock agreed = new ClusterClock(endpoint, process, () -> 0, () -> Optional.of(others));
    agreed.start();
    AgreedTime clock = plant.in(agreed, process);
    new CatalogServer(node.name(), replica, plant.in(member, node.name()), clock, process)
        .serve(endpoint);
    Supervisor.start(
        supervision,
        dawdling(join(node, process, endpoint), process),
        referee.overhearing(endpoint),
        process,
        clock,
        () -> rivalSupervisors || member.isLeader());
  }

  /** Among rivals, a supervisor may take a while between deciding and asking. */
  private Catalog dawdling(Catalog catalog, Scheduler process) {
    return Plant.intercept(
        Catalog.class,
        catalog,
        "submit",
        (submit, arguments) -> {
          if (rivalSupervisors
              && arguments[0] instanceof Command.Decided
              && world.random().nextInt(4) == 0) {
            process.sleep(Duration.ofMillis(world.random().nextInt(8000)));
          }
          return submit.get();
        });
  }

  private static Network deaf(Network endpoint) {
    endpoint.serve(LeaseMethods.REVOKE, _ -> CompletableFuture.completedFuture(Done.DONE));
    return Plant.intercept(
        Network.class,
        endpoint,
        "serve",
        (serve, arguments) -> LeaseMethods.REVOKE.equals(arguments[0]) ? null : serve.get());
  }

  private void startGateway(SimNode node, SimProcess process, Network endpoint) {
    Catalog catalog = plant.in(join(node, process, keepsRevokedLeases ? deaf(endpoint) : endpoint));
    long bufferBytes = List.of(64 << 20, 60_000, 6000).get(world.random().nextInt(3));
    node.gateway =
        new SimNode.Gateway(
            process,
            catalog,
            new Peers(catalog, endpoint, process),
            new Writes(catalog, endpoint, process, bufferBytes),
            new Reads(catalog, endpoint, process),
            new Progress(catalog, endpoint, process),
            new Archiver(catalog, endpoint, process),
            new Traffic(catalog, endpoint, process),
            new Connections(catalog, endpoint, process));
  }

  private void startHost(SimNode node, SimProcess process, Network endpoint) {
    SplittableRandom random = world.random();
    Disk disk = node.disk.mount();
    Supplier<Followed> followed =
        () -> FollowedLog.read(disk.folder("host")).orElse(Followed.NOTHING);
    endpoint.serve(CatalogMethods.FOLLOWED, _ -> process.compute(Scheduler.Pool.SYNC, followed));
    Catalog catalog = join(node, process, endpoint);
    Engine engine =
        plant.in(
            node.engine()
                .openShared(
                    WriteBackDisk.over(disk.folder("engine"), WRITE_BACK_BYTES),
                    node.engineBytes()));
    if (engine.memory().isPresent()) {
      node.freeMemory = engine::close;
    }
    HostSettings settings =
        new HostSettings(
            random.nextInt(4) == 0 ? 150 : 0,
            2,
            Duration.ofMillis(random.nextInt(10, 2000)),
            Duration.ofMillis(100),
            stageLimits,
            cold.unlistedBytes);
    Host.start(
        settings,
        catalog,
        endpoint,
        process,
        plant.in(disk.folder("host")),
        engine,
        cold.seenBy(process),
        new ShardFragments());
  }

  private Catalog join(SimNode node, SimProcess process, Network endpoint) {
    return CatalogClient.join(
        endpoint,
        process,
        members(),
        node.name(),
        SimDisk.CLUSTER,
        heapBytes,
        machines == null ? _ -> Optional.empty() : machines.finderOf(node));
  }

  /** The names of the catalog's members, which are also their addresses. */
  List<String> members() {
    return withRole(it -> it.role().equals(Node.CATALOG)).stream().map(SimNode::name).toList();
  }
}
