package io.isochron.cli.cluster;

import io.isochron.catalog.raft.Recovery;
import io.isochron.catalog.state.Node;
import io.isochron.client.ConnectionSettings;
import io.isochron.client.Operator;
import io.isochron.config.ClusterConfig;
import io.isochron.config.ColdConfig;
import io.isochron.config.ConfigFile;
import io.isochron.config.NodeConfig;
import io.isochron.config.Servers;
import io.isochron.config.TextFiles;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Cores;
import io.isochron.core.run.Futures;
import io.isochron.node.FolderLock;
import io.isochron.node.Sizing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster on this machine, one process a node. All its state is in its folder, so any number of
 * these, in any process, may stand for the same cluster. Thread-safe.
 */
public final class LocalCluster {
  private static final Duration START_PATIENCE = Duration.ofMinutes(5);
  private static final Duration DRAIN_GRACE = Duration.ofSeconds(45);
  private static final Duration STOP_GRACE = Duration.ofSeconds(3);

  private final Path folder;
  private final ConfigFile file;
  private volatile Consumer<String> listener = _ -> {};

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
    try (var _ = FolderLock.take(folder, START_PATIENCE)) {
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
    try (var _ = FolderLock.take(folder, START_PATIENCE)) {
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

  /** Starts the nodes that are down, forms the cluster if it is new, and waits until all serve. */
  public void up() {
    if (Files.exists(restoring()) && Files.exists(unformed())) {
      throw SqlState.BAD_CONFIGURATION.error(
          "the restore into " + folder + " did not finish; run it again, or delete the folder");
    }
    ClusterConfig config = config();
    connection().with(ConnectionSettings.SPARED_CORES, sparedCores()).write(folder);
    if (config.cold() instanceof ColdConfig.Folder cold && !Path.of(cold.path()).isAbsolute()) {
      TextFiles.restrict(cold.beside(file));
    }
    List<String> members = config.withRole(Node.CATALOG).stream().map(NodeConfig::name).toList();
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
      if (!allAtOnce) {
        awaitServing(operator, members);
        start(config.names());
      }

      awaitServing(operator, config.names());
    }
  }

  /** Starts a new cluster's nodes, has it formed from a backup, and waits until all serve. */
  public void restore(Consumer<Operator> formation) {
    if (!Files.exists(unformed())) {
      throw SqlState.BAD_CONFIGURATION.error(
          folder + " already holds a cluster; restore into a new folder");
    }
    TextFiles.write(restoring(), "A restore into this cluster has yet to finish.\n");
    start(config().names());
    try (Operator operator = new Operator(file, listener)) {
      formation.accept(operator);
    } catch (IsochronException e) {
      down();
      throw e;
    }
    TextFiles.delete(unformed());
    TextFiles.delete(restoring());
    up();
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

  /** Starts a node unless it is running, and returns at once. */
  public void start(String node) {
    start(List.of(node));
  }

  private void start(List<String> nodes) {
    try (var _ = FolderLock.take(folder, START_PATIENCE)) {
      ClusterConfig config = config();
      for (String node : nodes) {
        Sizing size = Sizing.of(config, config.node(node));
        if (process(node).process().isEmpty()) {
          process(node).start(size);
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
    ClusterConfig config = config();
    long deadline = System.nanoTime() + START_PATIENCE.toNanos();
    for (String node : nodes) {
      while (!operator.isServing(config.node(node).rpc().listen(), node)) {
        requireRunning(nodes);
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
                            nodes.indexOf(node) + 1,
                            nodes.size(),
                            operator.troubleAt(config.node(node).rpc().listen())));
        Operator.pause();
      }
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
    // By folder, so that a mistake in cluster.yaml cannot keep nodes alive.
    try (Stream<Path> entries = Files.list(folder)) {
      List<NodeProcess> nodes =
          entries
              .filter(Files::isDirectory)
              .map(entry -> process(entry.getFileName().toString()))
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
    try (Operator operator = new Operator(file, listener)) {
      List<String> former = operator.formerNodes();
      Predicate<String> used =
          name -> former.contains(name) || Files.exists(process(name).folder());
      NodeConfig node = change.apply(config().next(role, null, used));
      new Servers(file.secrets()).admit(node, url);
      operator.add(node, () -> start(node.name()), START_PATIENCE);
      awaitServing(operator, List.of(node.name()));
      return node.name();
    }
  }

  /** Takes a node out of the running cluster once its copies have moved. Its folder stays. */
  public void remove(String node, Duration patience) {
    try (Operator operator = new Operator(file, listener)) {
      operator.remove(node, patience);
    }
    process(node).reap(System.nanoTime());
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
    up();
  }

  private NodeProcess process(String node) {
    return new NodeProcess(folder, node);
  }
}
