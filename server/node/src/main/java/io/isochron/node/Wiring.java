package io.isochron.node;

import io.isochron.backup.BackupCatalogServer;
import io.isochron.backup.Encoder;
import io.isochron.backup.Receiver;
import io.isochron.backup.standby.Follower;
import io.isochron.catalog.Catalog;
import io.isochron.catalog.client.CatalogClient;
import io.isochron.catalog.client.KnownMembers;
import io.isochron.catalog.raft.CatalogMember;
import io.isochron.catalog.raft.Divergence;
import io.isochron.catalog.raft.MemberSettings;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.catalog.wire.Followed;
import io.isochron.client.OperatorMethods;
import io.isochron.cold.store.ColdStore;
import io.isochron.config.ClusterConfig;
import io.isochron.config.ConfigFile;
import io.isochron.config.CopyPace;
import io.isochron.config.NodeConfig;
import io.isochron.config.Roles;
import io.isochron.config.Secrets;
import io.isochron.config.Servers;
import io.isochron.console.Site;
import io.isochron.console.health.EngineVitals;
import io.isochron.console.health.GatewayVitals;
import io.isochron.console.health.Health;
import io.isochron.console.health.MemberVitals;
import io.isochron.console.health.Vitals;
import io.isochron.console.http.HttpServer;
import io.isochron.console.web.Console;
import io.isochron.core.disk.Disk;
import io.isochron.core.disk.WriteBackDisk;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Cores;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Linux;
import io.isochron.core.run.OwnCores;
import io.isochron.core.run.Scheduler;
import io.isochron.core.run.SystemScheduler;
import io.isochron.engine.Engine;
import io.isochron.executor.ShardFragments;
import io.isochron.gateway.Gateway;
import io.isochron.gateway.GatewaySettings;
import io.isochron.host.Host;
import io.isochron.host.HostSettings;
import io.isochron.host.copy.SpanServer;
import io.isochron.host.follow.FollowedLog;
import io.isochron.nodeapi.HealthCalls;
import io.isochron.pgwire.Seats;
import io.isochron.rpc.NettyNetwork;
import io.isochron.rpc.Network;
import io.isochron.supervisor.Supervisor;
import io.isochron.supervisor.SupervisorSettings;
import io.isochron.supervisor.Upgrades;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Puts one node together, by hand. Only a gateway has an orderly stop, for its clients' sake. */
public final class Wiring {
  private static final Logger LOG = LoggerFactory.getLogger(Wiring.class);

  /**
   * Has a gateway add and give up loops, and poll, at random, which it otherwise does only on a
   * machine of its own and under load. It is off since that is only slower. Set it to test those
   * paths on one machine, as the fault test does; see journal/votes-with-lookups.md and
   * journal/cores-of-their-own.md.
   */
  private static final boolean RESTLESS_LOOPS = Boolean.getBoolean("isochron.restlessLoops");

  /** An earlier run that was just killed may still be giving back its memory. */
  private static final Duration LOCK_PATIENCE = Duration.ofSeconds(5);

  /** An apply in a server waits for a socket, and so takes none of this machine's cores. */
  private static final int SERVER_WRITE_THREADS = 32;

  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(20);
  private static final String HOST = "host";

  private final ConfigFile file;
  private final ClusterConfig config;
  private final NodeConfig node;
  private final Sizing size;
  private final Cores cores;
  private final SystemScheduler scheduler;
  private final NettyNetwork network;

  public Wiring(ConfigFile file, String name) {
    this.file = file;
    config = file.read();
    node = config.node(name);
    size = Sizing.of(config, node);
    cores = Cores.sparing(size.sparedCores(), Sizing.answersFirst(node));
    cores.placeProcess(node.role().equals(Node.CATALOG) ? Cores.Duty.LOOKUP : Cores.Duty.ORDINARY);
    SystemScheduler.startCarriers();
    SystemScheduler.watchCarriers();
    scheduler =
        new SystemScheduler(
            size.bulkCores(),
            writeThreads(),
            Servers.areBehind(node.role()) ? cores.unranked() : cores,
            Wiring::halt,
            Wiring::report);

    network =
        new NettyNetwork(
            file.secrets().credentials(name, config.tls()),
            size.lookupThreads(node.role()),
            size.bulkThreads(node.role()),
            cores,
            Wiring::halt);
    if (RESTLESS_LOOPS && node.role().equals(Node.GATEWAY)) {
      List<OwnCores.Loop> loops = network.lookupLoops().pollable();
      network
          .lookupLoops()
          .follow(
              _ -> {
                int last = ThreadLocalRandom.current().nextInt(loops.size());
                loops.get(last).pollFor(Duration.ofMillis(2));
                return 1 + last;
              });
    } else if (size.idlesBulkWork() && node.role().equals(Node.GATEWAY)) {
      network.lookupLoops().followLoad();
    }
  }

  private int writeThreads() {
    return Servers.areBehind(node.role()) ? SERVER_WRITE_THREADS : size.writeCores();
  }

  /** Serves until the process ends. */
  public void run(Path data) {
    Thread.setDefaultUncaughtExceptionHandler((_, cause) -> halt(cause));
    try (DataFolder folder = new DataFolder(data, node.name(), LOCK_PATIENCE)) {
      start(folder);
      new CompletableFuture<Done>().join();
    }
  }

  private void start(DataFolder folder) {
    LOG.info("Starting {} on {} with {} and {}", node.name(), node.rpc().listen(), size, cores);
    idleBulkWork();
    giveCoresToBusyLoops();
    folder.version().keepCurrent(scheduler);
    Optional<UUID> known = folder.cluster();
    known.ifPresent(network::belongTo);
    if (node.toNode().isEngine()) {
      answerRecoveries(folder);
    }
    bind(node.rpc(), () -> network.listen(node.rpc().listen()));
    OperatorMethods.introduce(network, folder.path());
    Health health = new Health(scheduler, folder.path());
    health.serve(network);
    serveHttp(health);
    List<String> members = config.catalogAddresses();
    CatalogMember member = null;
    if (node.role().equals(Node.CATALOG)) {
      member =
          CatalogMember.start(
              new MemberSettings(
                  node.name(),
                  listedMembers(),
                  folder.path().resolve("catalog"),
                  supervision().healing().earliest(),
                  config.startWithMemberAbsent()),
              network,
              scheduler);
      Runtime.getRuntime().addShutdownHook(new Thread(member::part));
      health.consult(member::trouble);
      health.dependOn(member::unfitness);
    }
    if (node.toNode().isEngine()) {
      new Receiver(
              node.name(),
              () -> folder.cluster().isEmpty(),
              id -> folder.disk(id).folder(HOST),
              this::coldStore)
          .serve(network, scheduler);
    }
    Catalog catalog =
        known.isEmpty() || member != null
            ? join(members, known.orElse(null))
            : new KnownMembers(folder.disk(known.get()), network, scheduler)
                .introducing(() -> join(members, known.get()));
    UUID cluster = catalog.state().clusterId();
    network.belongTo(cluster);
    Network peers = network.enter(eraOfThisRun(catalog));
    if (member == null) {
      new KnownMembers(folder.disk(cluster), network, scheduler).follow(catalog);
    }
    health.joined();
    Disk disk = folder.claim(cluster);
    Vitals vitals;
    if (member != null) {
      new Provenance(network, disk).serve();
      // The other members may have let it join the cluster before it has passed its own gate.
      while (member.unfitness().isPresent()) {
        scheduler.sleep(BETWEEN_LOOKS);
      }
      superviseOnceRunning(member, catalog, peers);
      BackupCatalogServer.serve(network, catalog, scheduler);
      vitals = new MemberVitals(catalog, scheduler, member::isLeader);
    } else if (node.role().equals(Node.GATEWAY)) {
      vitals = startGateway(catalog, peers, health, disk);
      scheduler.collectAfterWrites(() -> hasLongWrite(catalog));
    } else {
      vitals = startHost(catalog, peers, disk);
    }
    health.serving(catalog, peers, vitals);
    OperatorMethods.serve(network, catalog, scheduler);
    LOG.info("{} serves in cluster {}", node.name(), cluster);
    if (WarmUp.pays(size) && Sizing.servesLookups(node)) {
      rehearse(disk, catalog);
    }
  }

  private void idleBulkWork() {
    boolean onlyCompilers = node.role().equals(Node.CATALOG) || Servers.areBehind(node.role());
    if (size.idlesBulkWork() && Linux.IS_RUNNING && !cores.idleBulkWork(onlyCompilers, LOG::info)) {
      LOG.warn(
          "Point reads will wait behind bulk work, since this process may not lower a thread's niceness, or finds no chrt; start it with LimitNICE=+0 or `ulimit -e 20`, and install util-linux");
    }
  }

  private void giveCoresToBusyLoops() {
    if (!size.idlesBulkWork()) {
      return;
    }
    List<OwnCores.Loop> loops = network.lookupLoops().pollable();
    List<Integer> ranks = LoopRanks.of(config, node, size);
    Map<Integer, OwnCores.Loop> ranked = new TreeMap<>();
    for (int i = 0; i < ranks.size(); i++) {
      ranked.put(ranks.get(i), loops.get(i));
    }
    try {
      cores.giveToBusyLoops(ranked);
    } catch (IOException e) {
      LOG.info("Point reads get no cores of their own, for want of /dev/shm: {}", e.toString());
    }
  }

  /**
   * A run that is cut off from the catalog does not hear of the recovery that ends it, and goes on
   * holding lost deltas.
   */
  private static long eraOfThisRun(Catalog catalog) {
    CatalogState state = catalog.state();
    if (!state.isCurrent(catalog.boot())) {
      throw SqlState.NODE_UNREACHABLE.error("this run of the node has ended");
    }
    return state.lineage().era();
  }

  /** From the disk, since there is no catalog to wait for then. */
  private void answerRecoveries(DataFolder folder) {
    Supplier<Followed> read =
        () ->
            folder
                .cluster()
                .flatMap(cluster -> FollowedLog.read(folder.disk(cluster).folder(HOST)))
                .orElse(Followed.NOTHING);
    network.serve(CatalogMethods.FOLLOWED, _ -> scheduler.compute(Scheduler.Pool.SYNC, read));
  }

  /** A spare has no time to go by until it is called. */
  private void superviseOnceRunning(CatalogMember member, Catalog catalog, Network peers) {
    HealthCalls.answerPings(peers, catalog, member::unfitness);
    scheduler.start(
        () -> {
          Futures.join(member.clusterId());
          Supervisor.start(
              supervision(),
              catalog,
              peers,
              scheduler,
              member.clock(),
              member::isLeader,
              member::unfitness);
          Upgrades.start(
              () -> file.read().upgrades().delay(), catalog, peers, scheduler, member::isLeader);
        });
  }

  private Map<String, String> listedMembers() {
    Map<String, String> listed = new TreeMap<>();
    config.withRole(Node.CATALOG).forEach(it -> listed.put(it.name(), it.toNode().address()));
    return listed;
  }

  private static boolean hasLongWrite(Catalog catalog) {
    return catalog.state().writes().values().stream().anyMatch(write -> !write.brief());
  }

  private void rehearse(Disk disk, Catalog catalog) {
    BooleanSupplier hasRealWork = () -> scheduler.hasBulkWork() || hasLongWrite(catalog);
    LOG.info("Rehearsing point reads on a scratch cluster inside this process");
    Futures.when(
        scheduler.forRequests().spawn(() -> Rehearsal.run(disk, Rehearsal.WRITES, hasRealWork)),
        found -> LOG.info("The rehearsal is over, after {} rows", found),
        failure -> LOG.info("The rehearsal ended early: {}", failure.getMessage()));
  }

  private void serveHttp(Health health) {
    NodeConfig.Port http = node.http();
    if (http != null) {
      Secrets secrets = file.secrets();
      Console console =
          node.role().equals(Node.GATEWAY)
              ? new Console(
                  new LoopbackSql(node.sqlPort(), config.tls() ? secrets.authorityFile() : null),
                  scheduler)
              : null;
      Site site = new Site(secrets.monitorToken(), health, console);
      SslContext tls = config.tls() ? secrets.tlsForClients() : null;
      bind(http, () -> HttpServer.start(http.listen().resolve(), tls, scheduler, site));
    }
  }

  /** Opens a port, or says which key to change. */
  private <T> T bind(NodeConfig.Port port, Supplier<T> listen) {
    try {
      return listen.get();
    } catch (IsochronException e) {
      throw e.state().error(file.path() + ": " + node.listenKey(port) + ": " + e.getMessage(), e);
    }
  }

  private SupervisorSettings supervision() {
    CopyPace pace = config.pace();
    return SupervisorSettings.STANDARD
        .withRates(pace.moveMbPerSecond() * 1_000_000, pace.healMbPerSecond() * 1_000_000)
        .healingBetween(
            Duration.ofSeconds(pace.healAfterMinSeconds()),
            Duration.ofSeconds(pace.healAfterMaxSeconds()));
  }

  /** A new catalog member is admitted only once it runs and has caught up, so it waits for that. */
  private Catalog join(List<String> members, @Nullable UUID cluster) {
    for (boolean told = false; ; told = true) {
      try {
        var client = CatalogClient.join(network, scheduler, members, node.toNode(), cluster);
        Divergence.watch(client, network, scheduler);
        return client;
      } catch (IsochronException e) {
        if (e.state() != SqlState.UNDEFINED_OBJECT || !node.role().equals(Node.CATALOG)) {
          throw e;
        }
        if (!told) {
          LOG.info("Waiting: {}", e.getMessage());
        }
        scheduler.sleep(Duration.ofSeconds(1));
      }
    }
  }

  private Vitals startGateway(Catalog catalog, Network peers, Health health, Disk disk) {
    Secrets secrets = file.secrets();
    GatewaySettings settings =
        GatewaySettings.of(
            node.sqlPort().listen().resolve(),
            config.tls() ? secrets.tlsForClients() : null,
            secrets.password(),
            Secrets.ADMIN);
    Gateway gateway =
        bind(
            node.sqlPort(),
            () ->
                Gateway.start(
                    settings,
                    catalog,
                    peers,
                    scheduler,
                    new Seats(network.bulkLoops(), network.lookupLoops()),
                    disk));
    Follower.start(catalog, scheduler, secrets, gateway.writes());
    Runnable stop =
        () -> {
          health.dependOn(() -> Optional.of("it is stopping, and lets its transactions finish"));
          gateway.drain();
        };
    Runtime.getRuntime().addShutdownHook(new Thread(stop));
    return new GatewayVitals(gateway.traffic());
  }

  private Engine openEngine(Disk disk) {
    if (Servers.areBehind(node.role())) {
      return new Servers(file.secrets()).open(node, disk);
    }
    String host = node.rpc().address().host();
    return config.withRole(Node.GATEWAY).stream()
            .anyMatch(it -> it.rpc().address().host().equals(host))
        ? Roles.engine(node.role()).openShared(disk, size.engineBytes())
        : Roles.engine(node.role()).open(disk, size.engineBytes());
  }

  private Vitals startHost(Catalog catalog, Network peers, Disk disk) {
    Engine engine = openEngine(WriteBackDisk.over(disk.folder("engine"), size.writeBackBytes()));
    HostSettings settings =
        HostSettings.standard(node.applyRowsPerSecond(), writeThreads(), size.heapBytes());
    ColdStore cold =
        config.cold() != null && !config.cold().isWithin(file)
            ? config
                .cold()
                .open(file, disk.clusterId())
                .seenFromCopy(
                    () ->
                        new Provenance(network, disk)
                            .fileToTouch(
                                CatalogMethods.Members.among(catalog.state().nodes()).addresses()))
            : coldStore(disk.clusterId());
    SpanServer.serve(peers, catalog, scheduler, disk, node.role(), size.heapBytes());
    Encoder.serve(peers, catalog, scheduler, cold, node.role(), size.heapBytes());
    Supplier<HealthCalls.Report> reports =
        Host.start(
            settings,
            catalog,
            peers,
            scheduler,
            disk.folder(HOST),
            engine,
            cold,
            new ShardFragments());
    if (WarmUp.pays(size) && !Servers.areBehind(node.role())) {
      Futures.bestEffort(
          scheduler.compute(
              Scheduler.Pool.BACKGROUND,
              () -> WarmUp.run(Roles.engine(node.role()), disk, WarmUp.ROUNDS)),
          "warming up");
    }
    return new EngineVitals(catalog, scheduler, reports);
  }

  private ColdStore coldStore(UUID cluster) {
    return config.cold() == null ? ColdStore.NONE : config.cold().open(file, cluster);
  }

  private static void report(Throwable bug) {
    LOG.error("A request failed with an internal error", bug);
  }

  /** Skips shutdown hooks, since nothing more should be written by a node that has gone wrong. */
  private static void halt(Throwable cause) {
    try {
      LOG.error("Stopping: {}", cause.getMessage(), cause);
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }
}
