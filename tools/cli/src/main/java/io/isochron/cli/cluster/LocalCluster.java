package io.isochron.cli.cluster;

import io.isochron.backup.Formation;
import io.isochron.catalog.raft.CatalogAdmin;
import io.isochron.catalog.raft.Recovery;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Site;
import io.isochron.client.ConnectionSettings;
import io.isochron.client.Operator;
import io.isochron.client.OperatorMethods;
import io.isochron.client.Roster;
import io.isochron.config.ClusterConfig;
import io.isochron.config.ColdConfig;
import io.isochron.config.ConfigFile;
import io.isochron.config.FormerNamespaces;
import io.isochron.config.NodeConfig;
import io.isochron.config.TextFiles;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Cores;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.node.Sizing;
import io.isochron.rpc.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A cluster on this machine, one process a node. All its state is in its folder, so any number of
 * these, in any process, may stand for the same cluster. Thread-safe.
 */
public final class LocalCluster {
  private static final Logger LOG = LoggerFactory.getLogger(LocalCluster.class);
  private static final Duration START_PATIENCE = Duration.ofMinutes(5);
  private static final Duration DRAIN_GRACE = Duration.ofSeconds(45);
  private static final Duration STOP_GRACE = Duration.ofSeconds(3);
  private static final Duration LISTEN_PATIENCE = Duration.ofMinutes(1);
  private static final int REPLANS = 2;
  private static final Duration BETWEEN_ROLL_CALLS = Duration.ofSeconds(10);

  private final Path folder;
  private final ConfigFile file;
  private volatile Consumer<String> listener = _ -> {};
  private volatile List<String> jvmOptions = List.of();

  private LocalCluster(Path folder) {
    try {
      this.folder = folder.toRealPath();
    } catch (IOException e) {
      throw TextFiles.failure("open", folder, e);
    }
    file = ConfigFile.in(this.folder);
  }

  public static boolean existsIn(Path folder) {
    return Files.exists(ConfigFile.in(folder).path());
  }

  public static LocalCluster open(Path folder) {
    if (!existsIn(folder)) {
      throw SqlState.BAD_CONFIGURATION.error(
          folder + " holds no cluster; `isochron cluster up` makes one");
    }
    return new LocalCluster(folder);
  }

  /** Lays out a new cluster, such as {@link ClusterConfig#local} gives, and starts nothing. */
  public static LocalCluster create(Path folder, ClusterConfig config) {
    config.check();
    try (var _ = ConfigFile.in(folder).lock()) {
      if (existsIn(folder)) {
        throw SqlState.BAD_CONFIGURATION.error(folder + " already holds a cluster");
      }
      LocalCluster cluster = new LocalCluster(folder);
      cluster.file.secrets().generate();
      TextFiles.write(cluster.unformed(), "This cluster has yet to be bootstrapped.\n");
      if (config.cold() instanceof ColdConfig.Folder cold) {
        TextFiles.createFolder(cold.beside(cluster.file));
      }
      cluster.file.write(config);
      return cluster;
    }
  }

  /** The cluster in a folder. If it is yet to be formed, only a restore can form it from now on. */
  public static LocalCluster reserve(Path folder, ClusterConfig config) {
    TextFiles.createFolder(folder);
    LocalCluster cluster = new LocalCluster(folder);
    if (!existsIn(folder) || !cluster.isFormed()) {
      cluster.markRestoring();
    }
    return existsIn(folder) ? cluster : create(folder, config);
  }

  /** A new cluster for a restore, or the one that an earlier try left, now with these nodes. */
  public static LocalCluster forRestore(Path folder, ClusterConfig config) {
    LocalCluster cluster = existsIn(folder) ? open(folder) : reserve(folder, config);
    if (!cluster.config().equals(config)) {
      cluster.requireRestorable();
      if (!Files.exists(cluster.restoring()) || new Formation(cluster.file).hasBegun()) {
        throw SqlState.BAD_CONFIGURATION.error(
            folder
                + " may hold a cluster of another shape; leave out --port and --nodes, or stop it and delete the folder");
      }
      cluster.down();
      try (var _ = cluster.file.lock()) {
        cluster.file.write(config);
      }
    }
    return cluster;
  }

  /** Only this file allows a bootstrap, so that lost disks never quietly become a new cluster. */
  private Path unformed() {
    return folder.resolve("unformed");
  }

  /** Has long waits tell how they are going. Returns this cluster. */
  public LocalCluster telling(Consumer<String> progress) {
    listener = progress;
    return this;
  }

  public Path folder() {
    return folder;
  }

  public ClusterConfig config() {
    return file.read();
  }

  /** Changes a node's entry in {@code cluster.yaml}, which it reads at its next start. */
  public void configure(String node, UnaryOperator<NodeConfig> change) {
    try (var _ = file.lock()) {
      ClusterConfig config = config();
      file.write(config.with(change.apply(config.node(node))));
    }
  }

  public ConnectionSettings connection() {
    return ConnectionSettings.of(config(), file.secrets());
  }

  private String sparedCores() {
    ClusterConfig config = config();
    int count = Sizing.of(config, config.nodes().getFirst()).sparedCores();
    return count == 0 ? "" : Cores.sparing(count, false).sparedList();
  }

  public Path dataFolder(String node) {
    return process(node).data();
  }

  public Path logFile(String node) {
    return process(node).log();
  }

  /** The process of each node that is running or paused. */
  public Map<String, Long> pids() {
    Map<String, Long> pids = new LinkedHashMap<>();
    for (String node : config().names()) {
      process(node).process().ifPresent(process -> pids.put(node, process.pid()));
    }
    return pids;
  }

  /**
   * Starts the nodes that are down, forms the cluster if it is new, and waits until all serve.
   * Returns how many do, which leaves out any that has yet to be let in.
   */
  public long up() {
    settleRestore();
    if (isBeingRestored()) {
      throw SqlState.BAD_CONFIGURATION.error(
          standbyWatcher()
              .primary()
              .map(
                  it ->
                      "the standby in %s was starting from a snapshot; run `isochron standby --from %s --dir %1$s`"
                          .formatted(folder, it))
              .orElse(
                  "the restore into "
                      + folder
                      + " did not finish; run it again, or `isochron standby` if that began it, or delete the folder"));
    }
    long serving = serve();
    if (new Formation(file).hasBegun()) {
      endFormationUnlessReplaying();
    }
    standbyWatcher().start();
    return serving;
  }

  /**
   * Starts only the catalog's members, so that no client gets in yet, and waits until they serve.
   */
  public void startCatalog() {
    start(members());
    try (Operator operator = new Operator(file, listener)) {
      awaitServing(
          operator,
          members().stream().filter(Predicate.not(new Roster(operator)::isBeingAdded)).toList());
    }
  }

  private void endFormationUnlessReplaying() {
    try (Operator operator = new Operator(file, listener)) {
      Site.Upstream upstream = operator.ask(OperatorMethods.SITE, Done.DONE).site().upstream();
      if (upstream != null && upstream.link().length == 0) {
        listener.accept(
            "the restore into this cluster did not finish; it takes no writes until you run that again");
      } else {
        new Formation(file).end();
      }
    }
  }

  public StandbyWatcher standbyWatcher() {
    return new StandbyWatcher(folder);
  }

  private long serve() {
    try (var _ = file.lock()) {
      connection().with(ConnectionSettings.SPARED_CORES, sparedCores()).write(folder);
    }
    ClusterConfig config = config();
    if (config.cold() instanceof ColdConfig.Folder cold && !Path.of(cold.path()).isAbsolute()) {
      TextFiles.restrict(cold.beside(file));
    }
    List<String> members = members();
    start(members);
    // With few cores, nodes that wait for the catalog only slow it down.
    boolean allAtOnce = Runtime.getRuntime().availableProcessors() >= config.nodes().size();
    if (allAtOnce) {
      start(config.names());
    }
    try (Operator operator = new Operator(file, listener)) {
      if (Files.exists(unformed())) {
        form(operator, members);
      }
      Predicate<String> added = Predicate.not(new Roster(operator)::isBeingAdded);
      awaitServing(operator, members.stream().filter(added).toList());
      if (!allAtOnce) {
        start(config().names());
      }
      awaitServing(operator, config().names().stream().filter(added).toList());
      return config().nodes().stream()
          .filter(it -> added.test(it.name()) || awaitHalfAdded(operator, it))
          .count();
    }
  }

  /** False, at once, if the node cannot serve until its addition is run again. */
  private boolean awaitHalfAdded(Operator operator, NodeConfig node) {
    listener.accept(
        "the addition of %s has not finished; run `cluster add %s` again, or `cluster remove %1$s`"
            .formatted(node.name(), node.spare() ? "spare" : node.role()));
    boolean admitted = new Roster(operator).isAdmitted(node);
    if (admitted) {
      awaitServing(operator, List.of(node.name()));
    }
    return admitted;
  }

  private List<String> members() {
    return config().withRole(Node.CATALOG).stream().map(NodeConfig::name).toList();
  }

  /** Starts a new cluster's nodes, has it formed from a backup, and waits until all serve. */
  public void restore(Consumer<Operator> formation) {
    requireRestorable();
    boolean isUnformed = Files.exists(unformed());
    if (isUnformed) {
      markRestoring();
    }
    start(config().names());
    try (Operator operator = new Operator(file, listener)) {
      awaitListening(operator, config().names());
      formation.accept(operator);
    } catch (IsochronException e) {
      if (isUnformed) {
        down();
      }
      throw e;
    }
    markRestored();
    serve();
  }

  public boolean isFormed() {
    return !Files.exists(unformed());
  }

  public boolean isBeingRestored() {
    return Files.exists(restoring()) && Files.exists(unformed());
  }

  /** Stops the cluster and deletes its data. From the first step on, only a restore can form it. */
  public void clearForRestore() {
    new Formation(file).end();
    markRestoring();
    TextFiles.write(unformed(), "This cluster has yet to be bootstrapped.\n");
    down();
    for (NodeConfig node : config().nodes()) {
      new FormerNamespaces(file).note(node, dataFolder(node.name()).resolve("engine"));
      TextFiles.deleteContents(dataFolder(node.name()));
    }
  }

  private void requireRestorable() {
    if (!Files.exists(unformed()) && !new Formation(file).hasBegun()) {
      throw SqlState.BAD_CONFIGURATION.error(
          folder + " already holds a cluster; restore into a new folder");
    }
  }

  private void markRestoring() {
    TextFiles.write(restoring(), "A restore into this cluster has yet to finish.\n");
  }

  /**
   * Counts the cluster as formed if an interrupted restore got so far. It may start the catalog.
   */
  public void settleRestore() {
    if (isBeingRestored() && wasFormedByRestore()) {
      markRestored();
    }
  }

  /** From now on its data are a cluster's, which no restore may clear. */
  public void markRestored() {
    TextFiles.delete(unformed());
    TextFiles.delete(restoring());
  }

  /** Whether a restore that was interrupted got further than it knew. */
  private boolean wasFormedByRestore() {
    if (!new Formation(file).hasBegun()) {
      return false;
    }
    start(members());
    try (Operator operator = new Operator(file, listener)) {
      CatalogAdmin admin = operator.admin();
      await(operator, members(), _ -> admin.survey().size() >= members().size());
      return admin.survey().values().stream().anyMatch(status -> status.clusterId() != null);
    }
  }

  private Path restoring() {
    return folder.resolve("restoring");
  }

  private void form(Operator operator, List<String> members) {
    try {
      long deadline = System.nanoTime() + START_PATIENCE.toNanos();
      while (!tryToForm(operator, deadline)) {
        requireRunning(members);
      }
      TextFiles.delete(unformed());
    } catch (IsochronException e) {
      down();
      throw e;
    }
  }

  private static boolean tryToForm(Operator operator, long deadline) {
    try {
      operator.bootstrap(Duration.ofSeconds(1));
      return true;
    } catch (IsochronException e) {
      if (e.state() == SqlState.DUPLICATE_OBJECT) {
        return true; // An earlier try got further than it knew.
      }
      if (e.state() != SqlState.NODE_UNREACHABLE || System.nanoTime() - deadline > 0) {
        throw e;
      }
      return false;
    }
  }

  /** Further options for the nodes that this object starts from now on. */
  public void useJvmOptions(List<String> options) {
    jvmOptions = List.copyOf(options);
  }

  /** Starts a node unless it is running, and returns at once. */
  public void start(String node) {
    start(List.of(node));
  }

  private void start(List<String> nodes) {
    try (var _ = file.lock()) {
      requireOwnNodes();
      ClusterConfig config = config();
      for (String node : nodes) {
        Sizing size = Sizing.of(config, config.node(node));
        if (process(node).process().isEmpty()) {
          process(node)
              .startNode(Stream.concat(size.jvmOptions().stream(), jvmOptions.stream()).toList());
        }
      }
    }
  }

  /**
   * Refuses if a copy of this cluster, or its original, answers on its ports. Having the same
   * secret, that one would obey this folder's commands and let its nodes in.
   */
  public void requireOwnNodes() {
    List<NodeConfig> suspects =
        config().nodes().stream()
            .filter(node -> Files.isDirectory(dataFolder(node.name())))
            .filter(node -> process(node.name()).process().isEmpty())
            .filter(node -> OwnGateways.isTaken(node.rpc().listen()))
            .toList();
    if (suspects.isEmpty()) {
      return;
    }
    try (Operator operator = new Operator(file)) {
      for (NodeConfig node : suspects) {
        Address address = node.rpc().listen();
        var stranger = operator.occupantOf(address).filter(it -> !process(node.name()).is(it));
        if (stranger.isPresent()) {
          throw SqlState.BAD_CONFIGURATION.error(
              "%s, the port of %s, is taken by process %s, which runs another copy of this cluster; stop that copy first"
                  .formatted(address, node.name(), stranger.get().pid()));
        }
      }
    }
  }

  /** Waits until a started node serves. Fails, with the end of its log, if it stops instead. */
  public void awaitServing(String node) {
    try (Operator operator = new Operator(file, listener)) {
      awaitServing(operator, List.of(node));
    }
  }

  private void awaitServing(Operator operator, List<String> nodes) {
    await(
        operator,
        nodes,
        node -> operator.isServing(node.rpc().listen(), node.name()) && listens(operator, node));
  }

  private void awaitListening(Operator operator, List<String> nodes) {
    await(operator, nodes, node -> listens(operator, node));
  }

  private boolean listens(Operator operator, NodeConfig node) {
    return operator.occupantOf(node.rpc().listen()).filter(process(node.name())::is).isPresent();
  }

  /** Waits for each of some nodes, but for those that turn out to have left the cluster. */
  private void await(Operator operator, List<String> wanted, Predicate<NodeConfig> isReady) {
    ClusterConfig config = config();
    List<String> nodes = new ArrayList<>(wanted);
    long deadline = System.nanoTime() + START_PATIENCE.toNanos();
    Deadline rollCall = operator.scheduler().deadline(BETWEEN_ROLL_CALLS);
    for (String node : wanted) {
      while (nodes.contains(node) && !isReady.test(config.node(node))) {
        List<String> stopped =
            nodes.stream().filter(it -> process(it).process().isEmpty()).toList();
        if (!stopped.isEmpty() || rollCall.hasPassed()) {
          forgetDeparted(operator);
          nodes.retainAll(config().names());
          requireRunning(stopped.stream().filter(nodes::contains).toList());
          rollCall = operator.scheduler().deadline(BETWEEN_ROLL_CALLS);
        }
        if (System.nanoTime() - deadline > 0) {
          throw process(node).failure("still does not serve");
        }
        operator
            .progress()
            .offer(
                () ->
                    "waiting for %s (%d of %d): %s"
                        .formatted(
                            node,
                            wanted.indexOf(node) + 1,
                            wanted.size(),
                            operator.troubleAt(config.node(node).rpc().listen())));
        Operator.pause();
      }
    }
  }

  /** A node goes on leaving if {@code cluster remove} is interrupted, and can never start again. */
  private void forgetDeparted(Operator operator) {
    try {
      for (String node : new Roster(operator).strikeDeparted()) {
        process(node).reap(System.nanoTime());
        listener.accept(node + " has left the cluster, and is struck from cluster.yaml");
      }
    } catch (IsochronException e) {
      LOG.debug("It is not known yet whether any node has left: {}", e.getMessage());
    }
  }

  private void requireRunning(List<String> nodes) {
    for (String node : nodes) {
      if (process(node).process().isEmpty()) {
        throw process(node).failure("has stopped");
      }
    }
  }

  /** Ends a node as a crash would, and returns once its folder and its ports are free. */
  public void kill(String node) {
    process(config().node(node).name()).reap(System.nanoTime());
  }

  /** Tells a node to stop, and waits for that. A gateway first lets its transactions finish. */
  public void stop(String node) {
    NodeProcess process = process(config().node(node).name());
    process.process().ifPresent(ProcessHandle::destroy);
    process.reap(System.nanoTime() + DRAIN_GRACE.toNanos());
  }

  /** Stops every node. The data stays. */
  public void down() {
    standbyWatcher().stop(); // First, since it may be starting nodes.
    // By folder, so that a mistake in cluster.yaml cannot keep nodes alive.
    try (Stream<Path> entries = Files.list(folder)) {
      List<NodeProcess> nodes =
          entries
              .filter(Files::isDirectory)
              .map(entry -> process(entry.getFileName().toString()))
              .filter(it -> !it.name().equals(StandbyWatcher.NAME))
              .toList();
      nodes.forEach(node -> node.process().ifPresent(ProcessHandle::destroy));
      long graceEnds = System.nanoTime() + STOP_GRACE.toNanos();
      nodes.forEach(node -> node.reap(graceEnds));
    } catch (IOException e) {
      throw TextFiles.failure("list", folder, e);
    }
  }

  /** Adds a node to the running cluster, and returns its name once it serves. */
  public String add(String role) {
    return add(role, UnaryOperator.identity());
  }

  /** The same, with a change to the entry that the node would get. */
  public String add(String role, UnaryOperator<NodeConfig> change) {
    return add(role, null, change);
  }

  /** The same, with the URL of the node's server if its role has one. */
  public String add(String role, @Nullable String url, UnaryOperator<NodeConfig> change) {
    requireOwnNodes();
    try (Operator operator = new Operator(file, listener)) {
      return new Roster(operator)
          .add(
              (config, used) ->
                  change.apply(
                      config.next(
                          role, null, used.or(name -> Files.exists(process(name).folder())))),
              url,
              added -> start(added.name()),
              added -> awaitServing(operator, List.of(added.name())),
              START_PATIENCE)
          .name();
    }
  }

  /** Takes a node out of the running cluster once its copies have moved. Its folder stays. */
  public void remove(String node, Duration patience) {
    requireOwnNodes();
    try (Operator operator = new Operator(file, listener)) {
      new Roster(operator).remove(node, patience);
    }
    process(node).reap(System.nanoTime());
  }

  /** Works out a recovery, and starts the engine nodes that it has to ask. No data changes. */
  public Recovery planRecovery() {
    try (Operator operator = new Operator(file, listener)) {
      Recovery plan = operator.planRecovery();
      // A node that has just started may be slow to answer.
      for (int again = 0; again < REPLANS && startToAsk(operator, plan.nodesToAsk()); again++) {
        plan = operator.planRecovery();
      }
      return plan;
    }
  }

  /** Returns whether any of them then listens. One that cannot start must not bar a recovery. */
  private boolean startToAsk(Operator operator, Set<String> wanted) {
    List<String> nodes = config().names().stream().filter(wanted::contains).toList();
    if (nodes.isEmpty()) {
      return false;
    }
    listener.accept(
        "asking %s about the last writes and moves, and starting those that are down"
            .formatted(nodes));
    start(nodes);
    boolean any = false;
    for (String node : nodes) {
      NodeConfig entry = config().node(node);
      Deadline deadline = operator.scheduler().deadline(LISTEN_PATIENCE);
      while (!listens(operator, entry)
          && process(node).process().isPresent()
          && !deadline.hasPassed()) {
        Operator.pause();
      }
      any |= listens(operator, entry);
    }
    return any;
  }

  /** Carries out a recovery of the catalog, and starts the other nodes afresh. */
  public void recover(Recovery plan) {
    try (Operator operator = new Operator(file, listener)) {
      CompletableFuture<List<String>> lost =
          CompletableFuture.supplyAsync(
              () -> operator.recover(plan, START_PATIENCE), Thread::startVirtualThread);
      // A recovery ends every run of every node, and so stops the very members that it waits for.
      while (!lost.isDone()) {
        start(List.copyOf(plan.voters().keySet()));
        Operator.pause();
      }
      Futures.join(lost).forEach(member -> process(member).reap(System.nanoTime()));
    }
    down();
    try {
      up();
    } catch (IsochronException e) {
      throw e.state()
          .error(
              "the catalog is recovered, but not every node has started; see to that, and run `cluster up`: "
                  + e.getMessage(),
              e);
    }
  }

  private NodeProcess process(String node) {
    return new NodeProcess(folder, node);
  }
}
