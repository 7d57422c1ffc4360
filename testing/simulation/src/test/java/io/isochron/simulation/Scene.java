package io.isochron.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.Command;
import io.isochron.catalog.client.CatalogClient;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.wire.Beacon;
import io.isochron.catalog.wire.Replicated;
import io.isochron.coordinator.history.Archiver;
import io.isochron.coordinator.history.Pace;
import io.isochron.coordinator.read.Progress;
import io.isochron.coordinator.read.Reads;
import io.isochron.coordinator.write.ChangeStream;
import io.isochron.coordinator.write.Write;
import io.isochron.coordinator.write.Writes;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeyRange;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Format;
import io.isochron.core.disk.Disk;
import io.isochron.core.packed.PackedBatch;
import io.isochron.core.run.Scheduler;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import io.isochron.engine.CopyId;
import io.isochron.engine.Engine;
import io.isochron.engine.Scan;
import io.isochron.engine.fragment.Page;
import io.isochron.engine.fragment.PageCursor;
import io.isochron.host.Host;
import io.isochron.host.HostSettings;
import io.isochron.host.stage.StageLimits;
import io.isochron.memorycatalog.MemoryLog;
import io.isochron.nodeapi.Peers;
import io.isochron.nodeapi.Program;
import io.isochron.nodeapi.Route;
import io.isochron.nodeapi.ShardScan;
import io.isochron.nodeapi.VersionScan;
import io.isochron.rpc.Network;
import io.isochron.supervisor.Supervisor;
import io.isochron.supervisor.SupervisorSettings;
import io.isochron.testkit.sim.SimDisk;
import io.isochron.testkit.sim.SimNetwork;
import io.isochron.testkit.sim.SimProcess;
import io.isochron.testkit.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A simulated cluster in which nothing goes wrong but what a test does to it, with one table. */
final class Scene {
  static final Duration WAIT = Duration.ofSeconds(30);

  /** How often {@link #await} looks: every second round of the supervisor. */
  static final Duration LOOK = Duration.ofMillis(500);

  static final SupervisorSettings SUPERVISION =
      new SupervisorSettings(
          new SupervisorSettings.Healing(
              Duration.ofMinutes(10), Duration.ofMinutes(10), 50_000_000),
          Duration.ofMinutes(2),
          20_000,
          Duration.ofMillis(200),
          20_000_000);

  /** So little that a write of a hundred rows is staged. */
  private static final long BUFFER_BYTES = 400_000;

  private static final List<String> CATALOG = List.of("catalog");
  private static final int PAYLOAD = ColumnIds.of(1, true);
  private static final Schema SCHEMA =
      new Schema(
          List.of(
              new Column(ColumnIds.of(0, true), "key", DataType.BYTEA, true, null),
              new Column(PAYLOAD, "payload", DataType.BYTEA, false, null)),
          List.of(ColumnIds.of(0, true)));

  /** How an engine node is started. */
  record Setup(long memoryBytes, long applyRowsPerSecond, Plant plant, long heapBytes) {
    static final Setup USUAL = new Setup(256 << 20, 0, Plant.NONE);

    Setup(long memoryBytes, long applyRowsPerSecond, Plant plant) {
      this(memoryBytes, applyRowsPerSecond, plant, 4L << 30);
    }
  }

  final Scheduler clock;
  final SimNetwork network;
  final Catalog catalog;
  final Peers peers;
  final Reads reads;
  final Progress progress;
  final Writes writes;
  final SimColdStore cold = new SimColdStore(0);

  /** What moves of history have warned of. */
  final List<String> warnings = new ArrayList<>();

  /** Whether the catalog's own supervisor acts. */
  boolean supervised = true;

  /** The last entry that engine nodes are told every voter has. */
  long replicatedThrough = Long.MAX_VALUE;

  /** For the nodes that start from now on. */
  Duration verifyPause = Duration.ofHours(1);

  /** The same. */
  boolean sharesMemory;

  /** The same. */
  long mergeBytes = 64 << 20;

  /** The same: what comes between a host and its disk. */
  UnaryOperator<Disk> hostDisk = disk -> disk;

  /** The same for its engine. */
  UnaryOperator<Engine> hostEngine = engine -> engine;

  final Network wire;
  private final SimWorld world;
  private final UnaryOperator<String> zones;
  final Archiver archiver;
  private final Map<String, SimNode> nodes = new TreeMap<>();

  /** Runs a test as the gateway of a cluster with two nodes for each engine. */
  static void play(List<String> engines, Consumer<Scene> test) {
    play(engines, _ -> "", test);
  }

  /** The same, with a zone for each node's name. */
  static void play(List<String> engines, UnaryOperator<String> zones, Consumer<Scene> test) {
    play(engines, zones, SUPERVISION, test);
  }

  static void play(
      List<String> engines,
      UnaryOperator<String> zones,
      SupervisorSettings supervision,
      Consumer<Scene> test) {
    play(Format.CURRENT, engines, zones, name -> name, supervision, test);
  }

  static void playAtVersion(int version, List<String> engines, Consumer<Scene> test) {
    play(version, engines, _ -> "", name -> name, SUPERVISION, test);
  }

  /** With all four engines, and a machine for each node's name. */
  static void playOnMachines(
      UnaryOperator<String> machines, SupervisorSettings supervision, Consumer<Scene> test) {
    play(Format.CURRENT, SimCluster.ENGINES, _ -> "", machines, supervision, test);
  }

  private static void play(
      int version,
      List<String> engines,
      UnaryOperator<String> zones,
      UnaryOperator<String> machines,
      SupervisorSettings supervision,
      Consumer<Scene> test) {
    SimWorld world = new SimWorld(1);
    world.run(
        Duration.ofHours(1),
        clock ->
            test.accept(
                new Scene(
                    world, (SimProcess) clock, engines, zones, machines, supervision, version)));
  }

  private Scene(
      SimWorld world,
      SimProcess gateway,
      List<String> engines,
      UnaryOperator<String> zones,
      UnaryOperator<String> machines,
      SupervisorSettings supervision,
      int version) {
    this.world = world;
    this.zones = zones;
    clock = gateway;
    network = new SimNetwork(world);
    List<Node> members =
        new ArrayList<>(
            List.of(
                Node.of("catalog", Node.CATALOG, "catalog", "catalog"),
                Node.of("gateway", Node.GATEWAY, "gateway", "gateway")));
    for (String engine : SimCluster.ENGINES) {
      Stream.of(1, 2)
          .map(number -> new SimNode(engine, number, number))
          .forEach(node -> nodes.put(node.name(), node));
    }
    nodes.values().forEach(node -> members.add(node.member));

    members.replaceAll(
        it ->
            Node.of(it.name(), it.role(), it.address(), machines.apply(it.name()))
                .inZone(zones.apply(it.name())));
    SimProcess leader = world.newProcess("catalog");
    Network leaderEnd = network.attach(leader, "catalog");
    leader.start(
        () -> {
          MemoryLog.serve(
              "catalog", leaderEnd, leader, new SimDisk(0).mount(), members, Beacon.NONE, version);
          Supervisor.start(
              supervision,
              CatalogClient.join(leaderEnd, leader, CATALOG, "catalog", null),
              leaderEnd,
              leader,
              leader::now,
              () -> supervised);
        });
    nodes.keySet().forEach(name -> restart(name, Setup.USUAL));

    Network end = network.attach(gateway, "gateway");
    wire = end;
    catalog = CatalogClient.join(end, gateway, CATALOG, "gateway", null);
    peers = new Peers(catalog, end, gateway);
    writes = new Writes(catalog, end, gateway, BUFFER_BYTES);
    archiver = new Archiver(catalog, end, gateway);
    reads = new Reads(catalog, end, gateway);
    progress = new Progress(catalog, end, gateway);
    await(() -> catalog.state().nodes().values().stream().allMatch(Node::up));
    create("t", engines);
  }

  Table create(String name, List<String> engines) {
    Command create = new Command.CreateTable(name, SCHEMA, engines, "owner", null);
    long delta = writes.run(create, WAIT).delta();
    return catalog.state().table(name, delta).orElseThrow();
  }

  SimProcess newProcess(String name) {
    return world.newProcess(name);
  }

  SimNode node(String name) {
    return nodes.get(name);
  }

  List<String> engineNodes() {
    return List.copyOf(nodes.keySet());
  }

  /** Adds an engine node, and starts it. */
  void add(String engine, int number) {
    SimNode node = new SimNode(engine, number, number);
    nodes.put(node.name(), node);
    catalog.submit(
        new Command.AddNode(node.member.inZone(zones.apply(node.name()))), clock.deadline(WAIT));
    start(node.name(), Setup.USUAL);
    await(() -> catalog.state().nodes().get(node.name()).up());
  }

  void kill(String name) {
    node(name).crash(SimDisk.Crash.POWER_LOSS);
  }

  void restart(String name, Setup setup) {
    kill(name);
    start(name, setup);
  }

  /** Starts a node again once it has stopped itself, with its machine's page cache as it was. */
  void restartWhenItStops(String name) {
    clock.start(
        () -> {
          while (node(name).isAlive()) {
            clock.sleep(Duration.ofMillis(10));
          }
          node(name).crash(SimDisk.Crash.PROCESS);
          start(name, Setup.USUAL);
        });
  }

  private void start(String name, Setup setup) {
    SimNode node = node(name);
    SimProcess process = world.newProcess(name);
    node.process = process;
    Network end = network.attach(process, name);
    process.start(
        () -> {
          Disk disk = node.disk.mount();
          Engine engine =
              setup.plant.in(
                  sharesMemory
                      ? node.engine().openShared(disk.folder("engine"), setup.memoryBytes)
                      : node.engine().open(disk.folder("engine"), setup.memoryBytes));
          StageLimits limits = new StageLimits(64 << 20, mergeBytes, 1 << 20, 0);
          HostSettings settings =
              new HostSettings(
                  setup.applyRowsPerSecond,
                  2,
                  Duration.ofMillis(200),
                  verifyPause,
                  limits,
                  cold.unlistedBytes);
          Host.start(
              settings,
              withAbsentVoter(
                  CatalogClient.join(end, process, CATALOG, name, null, setup.heapBytes)),
              end,
              process,
              hostDisk.apply(disk.folder("host")),
              hostEngine.apply(engine),
              cold.seenBy(process),
              (_, _, _, _) -> {
                throw new AssertionError("no SQL is run");
              });
        });
  }

  private Catalog withAbsentVoter(Catalog real) {
    return Plant.intercept(
        Catalog.class,
        real,
        "replicated",
        (ask, _) ->
            new Replicated(
                Math.min(((Replicated) ask.get()).index(), replicatedThrough), "absent"));
  }

  /** Has a node begin a run, and then fall silent. */
  void runOnce(Node node) {
    SimProcess process = world.newProcess(node.name());
    Network end = network.attach(process, node.address());
    process.start(() -> CatalogClient.join(end, process, CATALOG, node.name(), null));
    await(() -> catalog.state().nodes().get(node.name()).up());
    process.pause();
  }

  /** Runs a second supervisor, which reaches the catalog through {@code link}. */
  void supervise(Catalog link) {
    Supervisor.start(SUPERVISION, link, wire, clock, clock::now, () -> true);
  }

  Table table() {
    return catalog.state().table("t", catalog.state().lastDelta()).orElseThrow();
  }

  /** The node of an engine that holds shard 0, where all of {@link #keys} fall. */
  String holder(String engine) {
    return table().shards().getFirst().holders().stream()
        .filter(name -> name.startsWith(engine))
        .findFirst()
        .orElseThrow();
  }

  static List<String> keys(int count) {
    return IntStream.iterate(0, n -> n + 1)
        .mapToObj(n -> "k" + n)
        .filter(key -> Rows.shard(key) == 0)
        .limit(count)
        .sorted()
        .toList();
  }

  /** Upserts rows of random bytes, and returns the delta. */
  long upsert(List<String> keys, int bytesEach) {
    return upsert(table(), keys, bytesEach);
  }

  long upsert(Table into, List<String> keys, int bytesEach) {
    BytesVector payloads = new BytesVector(keys.size());
    for (int row = 0; row < keys.size(); row++) {
      byte[] payload = new byte[bytesEach];
      world.random().nextBytes(payload);
      payloads.append(payload);
    }
    int table = into.id();
    Write write = writes.open("owner", new Command.Claim(List.of(table), null, null, false), WAIT);
    ChangeStream stream = write.stream(table);
    stream.add(
        into,
        new Batch(
            keys.size(),
            new int[] {ColumnIds.KEY, ColumnIds.OP, PAYLOAD},
            new Vector[] {
              Rows.keys(keys), LongVector.filled(ColumnIds.UPSERT, keys.size()), payloads
            }));
    stream.finish();
    return write.commit(null);
  }

  /** Each version in shard 0 as {@code key@sys_from}, from the nodes whose names begin so. */
  List<String> versions(String nodePrefix, boolean ordered) {
    long last = catalog.state().lastDelta();
    Scan history = Scan.history(0, last, PAYLOAD);
    Route route =
        new Route(
            new CopyId(table().id(), 0),
            table().shards().getFirst().lastChange(),
            node -> node.name().startsWith(nodePrefix),
            Route.FOR_SCANS,
            WAIT);
    List<String> versions = new ArrayList<>();
    Consumer<Batch> note =
        batch ->
            IntStream.range(0, batch.rows())
                .forEach(
                    row ->
                        versions.add(
                            key(batch, row) + "@" + batch.longs(ColumnIds.SYS_FROM).get(row)));
    if (ordered) {
      try (BatchCursor batches = VersionScan.open(peers, route, history)) {
        batches.forEach(note);
      }
      return versions;
    }
    Scan anyOrder = new Scan(0, last, false, history.columns(), KeyRange.ALL, List.of(), false);
    try (PageCursor pages =
        new ShardScan(peers, route, anyOrder, new Program.Versions(List.of()))) {
      for (Page page = pages.next(); page != null; page = pages.next()) {
        note.accept(PackedBatch.wrap(new ByteSource(page.bytes())).unpack());
      }
    }
    return versions;
  }

  private static String key(Batch batch, int row) {
    BytesVector decoded =
        (BytesVector) SCHEMA.keyCodec().decode(BytesVector.of(batch.keys().get(row)))[0];
    return new String(decoded.get(0), UTF_8);
  }

  void archive(long horizon) {
    archive(horizon, 1, Integer.MAX_VALUE);
  }

  void archive(long horizon, int piecesAtOnce, int pieceRows) {
    Pace pace = new Pace(piecesAtOnce, pieceRows, 0, WAIT, () -> false, warnings::add);
    archiver.archive(table().id(), horizon, pace);
  }

  void awaitApplied() {
    progress.awaitApplied(catalog.state(), catalog.state().lastDelta(), WAIT, () -> {});
  }

  /** Waits in simulated time, which runs out if the condition never holds. */
  void await(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      clock.sleep(LOOK);
    }
  }
}
