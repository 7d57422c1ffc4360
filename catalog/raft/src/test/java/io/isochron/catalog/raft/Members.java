package io.isochron.catalog.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.Command;
import io.isochron.catalog.client.CatalogClient;
import io.isochron.catalog.client.KnownMembers;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.wire.Beacon;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.catalog.wire.Followed;
import io.isochron.catalog.wire.ProbeReply;
import io.isochron.core.disk.LocalDisk;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Futures;
import io.isochron.core.run.MemoryFile;
import io.isochron.core.run.Scheduler;
import io.isochron.core.run.SystemScheduler;
import io.isochron.rpc.Address;
import io.isochron.rpc.Credentials;
import io.isochron.rpc.Method;
import io.isochron.rpc.NettyNetwork;
import io.isochron.rpc.Network;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Real members and nodes on loopback ports, in one process, with links that a test can cut. */
final class Members implements AutoCloseable {
  static final List<String> THREE = List.of("catalog-1", "catalog-2", "catalog-3");
  static final List<String> FIVE =
      List.of("catalog-1", "catalog-2", "catalog-3", "catalog-4", "catalog-5");
  private static final int FIRST_PORT = 11500;
  private static final int LAST_PORT = 11649;
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  /** One run of one process. Its port stays with its name, and answers nothing between runs. */
  private final class Run implements Network {
    final String name;
    final List<Throwable> halts = new CopyOnWriteArrayList<>();
    final Scheduler scheduler = new SystemScheduler(2, halts::add);
    final NettyNetwork port;
    final Queue<String> probes = new ConcurrentLinkedQueue<>();
    volatile boolean dead;
    volatile ProbeReply frozen;
    volatile AutoCloseable program = () -> {};

    Run(String name) {
      this.name = name;
      port = port(name);
    }

    @Override
    public <Q, R> CompletableFuture<R> call(
        String address, Method<Q, R> method, Q request, Duration timeout) {
      if (method.equals(CatalogMethods.PROBE) || method.equals(CatalogMethods.LOOK)) {
        probes.add(address);
      }
      if (dead || isLost(name, address, method, request)) {
        CompletableFuture<R> lost = new CompletableFuture<>();
        scheduler.after(timeout, () -> lost.completeExceptionally(unreachable()));
        return lost;
      }
      return port.call(address, method, request, timeout);
    }

    @Override
    public <Q, R> void serve(Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
      port.serve(
          method,
          request ->
              dead
                  ? CompletableFuture.failedFuture(unreachable())
                  : answer(method, handler, request));
      onServing.accept(method);
    }

    @Override
    public boolean hasLookupFor(String address) {
      return address.equals(lookingUpAt);
    }

    @SuppressWarnings("unchecked") // The probe's reply is a ProbeReply.
    private <Q, R> CompletableFuture<R> answer(
        Method<Q, R> method, Function<Q, CompletableFuture<R>> handler, Q request) {
      if (!method.equals(CatalogMethods.PROBE)) {
        return handler.apply(request);
      }
      return frozen != null
          ? CompletableFuture.completedFuture((R) frozen)
          : handler.apply(request).thenApply(reply -> (R) seenFromAfar((ProbeReply) reply));
    }

    private ProbeReply seenFromAfar(ProbeReply it) {
      if (it.beacon() != null) {
        beaconOwners.put(it.beacon(), name);
      }
      return new ProbeReply(
          name,
          it.term(),
          it.quiet(),
          it.lead(),
          it.stateIndex(),
          it.readIndex(),
          elsewhere.contains(name) ? null : it.beacon(),
          it.changes());
    }
  }

  private final Path root;
  private final List<String> founders;
  private final int snapshotEntries;
  private final int segmentDeltas;
  private final Map<String, NettyNetwork> ports = new ConcurrentHashMap<>();
  private final Map<String, String> addresses = new ConcurrentHashMap<>();
  private final Map<String, Run> runs = new ConcurrentHashMap<>();
  private final Set<List<String>> cuts = ConcurrentHashMap.newKeySet();
  private final List<Throwable> unexpected = new CopyOnWriteArrayList<>();
  private final byte[] secret = UUID.randomUUID().toString().getBytes(UTF_8);
  private final Set<String> elsewhere = ConcurrentHashMap.newKeySet();
  private final Map<MemoryFile.Name, String> beaconOwners = new ConcurrentHashMap<>();
  private final List<String> listed = new ArrayList<>(List.of("gateway-1", "gateway-2"));
  private volatile String lookingUpAt;
  private final Run operator;
  private boolean startsWithOneAbsent;
  private Duration demoteAfter = Duration.ofMinutes(2);
  private final Map<String, Path> memories = new ConcurrentHashMap<>();
  private final Map<String, String> zones = new ConcurrentHashMap<>();
  private volatile Consumer<Method<?, ?>> onServing = _ -> {};
  private volatile BiPredicate<Method<?, ?>, Object> spared = (_, _) -> false;

  Members(Path root, List<String> founders, int snapshotEntries) {
    this(root, founders, snapshotEntries, 16);
  }

  Members(Path root, List<String> founders, int snapshotEntries, int segmentDeltas) {
    this.segmentDeltas = segmentDeltas;
    this.root = root;
    this.founders = founders;
    this.snapshotEntries = snapshotEntries;
    operator = new Run("operator");
  }

  private static IsochronException unreachable() {
    return SqlState.NODE_UNREACHABLE.error("cut off by the test");
  }

  private NettyNetwork port(String name) {
    return ports.computeIfAbsent(
        name,
        _ -> {
          NettyNetwork port =
              new NettyNetwork(new Credentials(name, secret, null), 1, 1, unexpected::add);
          addresses.put(name, "127.0.0.1:" + listen(port));
          return port;
        });
  }

  private static int listen(NettyNetwork network) {
    for (int port = FIRST_PORT; ; port++) {
      try {
        return network.listen(new Address("127.0.0.1", port));
      } catch (IsochronException taken) {
        if (port == LAST_PORT) {
          throw taken;
        }
      }
    }
  }

  String address(String name) {
    port(name);
    return addresses.get(name);
  }

  private List<String> seeds() {
    return founders.stream().map(this::address).toList();
  }

  Node node(String name) {
    return Node.of(name, name.substring(0, name.indexOf('-')), address(name), name)
        .inZone(zones.getOrDefault(name, ""));
  }

  /** Before {@link #form}. */
  Members inZone(String zone, String... names) {
    Stream.of(names).forEach(name -> zones.put(name, zone));
    return this;
  }

  /** Before {@link #form}. */
  Members listing(List<String> names) {
    listed.addAll(names);
    return this;
  }

  List<Node> nodes() {
    return Stream.concat(founders.stream(), listed.stream()).map(this::node).toList();
  }

  Members form() {
    founders.forEach(this::start);
    admin().bootstrap(nodes(), deadline());
    founders.forEach(this::awaitRunning);
    return this;
  }

  Members startingWithOneAbsent() {
    startsWithOneAbsent = true;
    return this;
  }

  /** From its next start a member has this memory. Without one, each start is as after a reboot. */
  void giveMemory(String name, Path place) {
    memories.put(name, place);
  }

  Members demotingAtOnce() {
    demoteAfter = Duration.ZERO;
    return this;
  }

  Scheduler scheduler() {
    return operator.scheduler;
  }

  void rest(Duration span) {
    operator.scheduler.sleep(span);
  }

  Deadline deadline() {
    return within(PATIENCE);
  }

  Deadline within(Duration span) {
    return operator.scheduler.deadline(span);
  }

  CatalogAdmin admin() {
    return new CatalogAdmin(operator, operator.scheduler, seeds());
  }

  CatalogAdmin adminThrough(String member) {
    return new CatalogAdmin(operator, operator.scheduler, List.of(address(member)));
  }

  Path folder(String name) {
    return root.resolve(name);
  }

  void start(String name) {
    startBeside(name, founders);
  }

  void startBeside(String name, List<String> others) {
    Run run = new Run(name);
    assertThat(runs.put(name, run)).isNull();
    run.program =
        CatalogMember.start(
            new MemberSettings(
                name,
                others.stream().collect(Collectors.toMap(it -> it, this::address)),
                folder(name),
                snapshotEntries,
                segmentDeltas,
                Duration.ofSeconds(1),
                demoteAfter,
                startsWithOneAbsent,
                memories.get(name)),
            run,
            run.scheduler);
  }

  CatalogClient join(String name) {
    return joinAs(name, node(name));
  }

  CatalogClient joinAs(String name, Node claimed) {
    stop(name);
    Run run = new Run(name);
    runs.put(name, run);
    CatalogClient client = CatalogClient.join(run, run.scheduler, seeds(), claimed, null);
    run.program = client;
    return client;
  }

  /** Joins a node that finds the beacon of no member but this one. */
  CatalogClient joinBeside(String name, String member) {
    stop(name);
    Run run = new Run(name);
    runs.put(name, run);
    Beacon.Finder finder =
        beacon ->
            Beacon.Finder.SHARED_MEMORY
                .open(beacon)
                .filter(_ -> member.equals(beaconOwners.get(beacon)));
    CatalogClient client =
        CatalogClient.join(run, run.scheduler, seeds(), name, null, 1 << 30, finder);
    run.program = client;
    return client;
  }

  /** Makes all nodes seem always to have a lookup on its way to this one. */
  void lookUpAt(String name) {
    lookingUpAt = address(name);
  }

  /** Joins a node that compares its state with the members', as {@code Wiring} has it. */
  CatalogClient joinComparing(String name) {
    CatalogClient client = join(name);
    Divergence.watch(client, runs.get(name), runs.get(name).scheduler);
    return client;
  }

  /** Starts a node that has a data folder, as {@code Wiring} does. Does not block. */
  CompletableFuture<Catalog> joinWithDisk(String name, UUID cluster) {
    stop(name);
    Run run = new Run(name);
    runs.put(name, run);
    KnownMembers known = new KnownMembers(new LocalDisk(folder(name), cluster), run, run.scheduler);
    return run.scheduler.spawn(
        () -> {
          Catalog catalog =
              known.introducing(
                  () -> {
                    CatalogClient client =
                        CatalogClient.join(run, run.scheduler, seeds(), node(name), cluster);
                    run.program = client;
                    return client;
                  });
          known.follow(catalog);
          return catalog;
        });
  }

  /** Starts an engine node that waits for the catalog, and whose disk says this. */
  void startHaving(String name, Followed followed) {
    stop(name);
    Run run = new Run(name);
    runs.put(name, run);
    run.serve(CatalogMethods.FOLLOWED, _ -> CompletableFuture.completedFuture(followed));
  }

  /** The network goes first, so the others see a crash. */
  void stop(String name) {
    Run run = runs.remove(name);
    if (run != null) {
      run.dead = true;
      unexpected.addAll(run.halts);
      try {
        run.program.close();
      } catch (Exception e) {
        throw new AssertionError(e);
      }
    }
  }

  void stopAll(List<String> names) {
    names.stream()
        .map(name -> operator.scheduler.spawn(Futures.asSupplier(() -> stop(name))))
        .toList()
        .forEach(Futures::join);
  }

  /** Waits for a process to halt itself, and ends it. */
  Throwable awaitHalt(String name) {
    List<Throwable> halts = runs.get(name).halts;
    await(name + " halts", () -> !halts.isEmpty());
    Throwable cause = halts.getFirst();
    halts.clear();
    stop(name);
    return cause;
  }

  void wipe(String name) {
    new LocalDisk(root, UUID.randomUUID()).delete(name);
  }

  void copyFolder(String from, String to) throws IOException {
    wipe(to);
    for (Path file : files(from, "")) {
      Path copy = folder(to).resolve(folder(from).relativize(file));
      Files.createDirectories(copy.getParent());
      Files.copy(file, copy);
    }
  }

  List<Path> files(String name, String prefix) throws IOException {
    try (Stream<Path> paths = Files.walk(folder(name))) {
      return paths
          .filter(Files::isRegularFile)
          .filter(path -> path.getFileName().toString().startsWith(prefix))
          .sorted()
          .toList();
    }
  }

  private boolean isLost(String from, String toAddress, Method<?, ?> method, Object request) {
    return cuts.contains(List.of(from, toAddress)) && !spared.test(method, request);
  }

  /** Loses every request between one process and these others, without any sign. */
  void cut(String name, Collection<String> others) {
    for (String other : others) {
      if (!other.equals(name)) {
        cuts.add(List.of(name, address(other)));
        cuts.add(List.of(other, address(name)));
      }
    }
  }

  /** Makes it seem that these members run on other machines, from now on. */
  void hideBeaconsOf(List<String> names) {
    elsewhere.addAll(names);
  }

  /** The addresses that a node has probed since it was last asked. */
  List<String> probedBy(String name) {
    return Stream.generate(runs.get(name).probes::poll).takeWhile(Objects::nonNull).toList();
  }

  /** Lets some requests cross every cut. */
  void spare(BiPredicate<Method<?, ?>, Object> requests) {
    spared = requests;
  }

  /** Runs on the thread of any process that has just begun to answer a method, and holds it up. */
  void whenServing(Consumer<Method<?, ?>> action) {
    onServing = action;
  }

  void mend(String one, String other) {
    cuts.remove(List.of(one, address(other)));
    cuts.remove(List.of(other, address(one)));
  }

  ProbeReply probe(String name, long committed) {
    UUID cluster = Futures.join(member(name).clusterId());
    return Futures.join(
        call(name, CatalogMethods.PROBE, new CatalogMethods.Probe(cluster, committed, 0)));
  }

  <Q, R> CompletableFuture<R> call(String name, Method<Q, R> method, Q request) {
    return operator.call(address(name), method, request, PATIENCE);
  }

  /**
   * Makes a leader answer probes as it does now until {@link #heal}. So does a paused process at
   * the instant that it wakes, before its timers make it step down.
   */
  void freeze(String leader) {
    runs.get(leader).frozen = probe(leader, probe(leader, 0).lead().committed());
  }

  void heal() {
    runs.values().forEach(run -> run.frozen = null);
    cuts.clear();
  }

  CatalogMember member(String name) {
    return (CatalogMember) runs.get(name).program;
  }

  boolean leads(String name) {
    return runs.get(name) != null
        && runs.get(name).program instanceof CatalogMember member
        && member.isLeader();
  }

  String leaderAmong(Collection<String> names) {
    AtomicReference<String> leader = new AtomicReference<>();
    await(
        "one of " + names + " leads",
        () -> {
          names.stream().filter(this::leads).forEach(leader::set);
          return leader.get() != null;
        });
    return leader.get();
  }

  /** The voters, as the leader has them. */
  Set<String> voters() {
    return status(leaderAmong(runs.keySet())).orElseThrow().requireLog().voters().all().keySet();
  }

  Optional<MemberStatus> status(String name) {
    return new Peers(operator, operator.scheduler)
        .askAll(List.of(address(name)), MemberMethods.STATUS).values().stream().findFirst();
  }

  void awaitRunning(String name) {
    await(
        name + " runs Raft",
        () -> status(name).filter(status -> status.waitingFor() == null).isPresent());
  }

  void awaitWaitingFor(String name, String reason) {
    await(
        name + " waits for " + reason,
        () ->
            status(name)
                .map(MemberStatus::waitingFor)
                .filter(what -> what.contains(reason))
                .isPresent());
  }

  void await(String what, BooleanSupplier condition) {
    Deadline deadline = deadline();
    while (!condition.getAsBoolean()) {
      assertThat(deadline.hasPassed())
          .as(() -> "gave up waiting until " + what + "; halts " + halts() + admin().survey())
          .isFalse();
      operator.scheduler.sleep(Duration.ofMillis(10));
    }
  }

  private List<Throwable> halts() {
    return runs.values().stream().flatMap(run -> run.halts.stream()).toList();
  }

  /** Commits empty writes, each labelled with its delta, and gives the last delta. */
  long commit(Catalog catalog, int writes) {
    long delta = Futures.join(catalog.fresh(PATIENCE)).lastDelta();
    for (int i = 0; i < writes; i++) {
      Command.Claim claim = new Command.Claim(List.of(), null, "label-" + ++delta, false);
      long write = catalog.submit(new Command.Open("ada", claim), deadline()).index();
      assertThat(
              catalog
                  .submit(new Command.Commit(write, List.of(), List.of(), null), deadline())
                  .delta())
          .isEqualTo(delta);
    }
    return delta;
  }

  /**
   * The catalog has exactly the deltas that {@link #commit} acknowledged and one for each recovery,
   * and takes another.
   */
  void assertHolds(Catalog catalog, long deltas) {
    CatalogState state = Futures.join(catalog.fresh(PATIENCE));
    assertThat(state.gaps().countUpTo(state.lastDelta()))
        .isEqualTo(deltas + state.recoveries().size());
    assertThat(catalog.deltas(0, Integer.MAX_VALUE, deadline()))
        .filteredOn(delta -> !"recover".equals(delta.kind()))
        .extracting(DeltaRecord::label)
        .containsExactlyElementsOf(
            LongStream.rangeClosed(1, deltas).mapToObj(delta -> "label-" + delta).toList());
    commit(catalog, 1);
  }

  static List<String> without(List<String> names, String... gone) {
    return names.stream().filter(name -> !List.of(gone).contains(name)).toList();
  }

  @Override
  public void close() {
    stopAll(List.copyOf(runs.keySet()));
    ports.values().forEach(NettyNetwork::close);
    assertThat(unexpected).isEmpty();
    assertThat(operator.halts).isEmpty();
  }
}
