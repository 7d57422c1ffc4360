package io.isochron.torture.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.isochron.catalog.raft.Recovery;
import io.isochron.cli.cluster.LocalCluster;
import io.isochron.client.ConnectionSettings;
import io.isochron.client.Sql;
import io.isochron.config.ClusterConfig;
import io.isochron.config.ConfigFile;
import io.isochron.config.NodeConfig;
import io.isochron.core.error.IsochronException;
import io.isochron.rpc.Address;
import io.isochron.testkit.tools.LogTails;
import io.isochron.torture.clients.Broken;
import io.isochron.torture.clients.Patience;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** A throw-away cluster and the means to hurt it. It knows what it has done, so it can undo it. */
public final class Rig implements AutoCloseable {
  public static final String CATALOG = "catalog";
  public static final String GATEWAY = "gateway";

  private static final int FEW_PORTS = 40;

  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final LocalCluster cluster;
  private final Consumer<String> notes;

  /** A node's proxy takes the port this far above its own. */
  private final int proxyOffset;

  private final Switchboard switchboard = new Switchboard();
  private final Set<String> killed = ConcurrentHashMap.newKeySet();
  private final Set<String> paused = ConcurrentHashMap.newKeySet();
  private final Thread onExit = new Thread(this::end);

  /** Guarded by this. The test's threads run on while the process exits. */
  private boolean ended;

  /** Lays out a cluster, and starts nothing. Only with proxies can its network be cut. */
  public Rig(Path folder, ClusterConfig config, boolean proxies, Consumer<String> notes) {
    this.notes = notes;
    int ports = (int) config.nodes().stream().flatMap(NodeConfig::ports).count();
    proxyOffset = ports <= FEW_PORTS ? 50 : Math.max(500, ports + 50);
    List<NodeConfig> nodes =
        config.nodes().stream().map(node -> proxies ? behindProxy(node) : node).toList();
    cluster = LocalCluster.create(folder, config.withNodes(nodes));
    Runtime.getRuntime().addShutdownHook(onExit);
  }

  private NodeConfig behindProxy(NodeConfig node) {
    Address listen = node.rpc().listen();
    Address proxy = new Address(listen.host(), listen.port() + proxyOffset);
    switchboard.front(node.name(), proxy.port(), listen);
    return node.withPorts(node.rpc().behind(proxy), node.sql());
  }

  /** For the nodes that start from now on. */
  public void reconfigure(UnaryOperator<ClusterConfig> change) {
    ConfigFile.in(cluster.folder()).write(change.apply(cluster.config()));
  }

  /** The nodes that start from now on read no beacon and no copy in place. */
  public void shareNoMemory() {
    cluster.useJvmOptions(List.of("-Disochron.sharingNodes=none"));
  }

  public void up() {
    cluster.up();
  }

  public Switchboard switchboard() {
    return switchboard;
  }

  /** Holds all traffic between two nodes, which both still reach every other. */
  public Switchboard.Rule cutLink(String one, String other) {
    note("cut the link between " + one + " and " + other);
    return switchboard.cut(Flow.between(List.of(one), List.of(other)));
  }

  public ConnectionSettings settings() {
    return cluster.connection();
  }

  /** The folder that is the cluster's cold store. */
  public Path coldStore() {
    return cluster.folder().resolve("cold");
  }

  /** Gives up on a wait as soon as a node has stopped by itself. */
  public Patience patience() {
    return new Patience(PATIENCE, this::requireNoneStopped);
  }

  public void note(String text) {
    notes.accept(text);
  }

  public List<String> nodes() {
    return cluster.config().names();
  }

  public List<String> nodes(String role) {
    return cluster.config().withRole(role).stream().map(NodeConfig::name).toList();
  }

  /** The nodes that share this one's zone, with itself. */
  public List<String> zoneOf(String node) {
    ClusterConfig config = cluster.config();
    return config.nodes().stream()
        .filter(other -> other.zone().equals(config.node(node).zone()))
        .map(NodeConfig::name)
        .toList();
  }

  public List<String> engineNodes() {
    return except(except(nodes(), nodes(CATALOG)), nodes(GATEWAY));
  }

  public static List<String> except(List<String> nodes, Collection<String> others) {
    return nodes.stream().filter(node -> !others.contains(node)).toList();
  }

  /** The nodes that are neither killed nor paused. */
  public List<String> running() {
    return except(except(nodes(), killed), paused);
  }

  /** The first column of a query's rows, through the first gateway that runs. */
  public List<String> ask(String query) {
    return ask(runningGateway(), query);
  }

  /** Runs a statement that is safe to repeat there, until it succeeds. */
  public void run(String statement) {
    patience()
        .until(
            statement + " succeeds",
            () -> {
              try (Connection connection = settings().connect(runningGateway())) {
                connection.setNetworkTimeout(Runnable::run, (int) PATIENCE.toMillis());
                Sql.run(connection, statement);
                return true;
              }
            });
  }

  private int runningGateway() {
    List<String> gateways = nodes(GATEWAY);
    return gateways.indexOf(except(except(gateways, killed), paused).getFirst());
  }

  /** The same through a given gateway, counted from 0. It tries until it gets an answer. */
  public List<String> ask(int gateway, String query) {
    List<String> answer = new ArrayList<>();
    patience().until("a gateway answers " + query, () -> tryToAsk(gateway, query, answer));
    return answer;
  }

  private boolean tryToAsk(int gateway, String query, List<String> answer) throws SQLException {
    try (Connection connection = settings().connect(gateway)) {
      connection.setNetworkTimeout(Runnable::run, (int) PATIENCE.toMillis());
      answer.addAll(Sql.column(connection, query));
      return true;
    }
  }

  /** The catalog's leader, once there is one. */
  public String leader() {
    List<String> leaders = new ArrayList<>();
    patience()
        .until(
            "there is a leader",
            () -> leaders.addAll(ask("SELECT name FROM sys.nodes WHERE is_leader")));
    return leaders.getFirst();
  }

  /** Waits until sys.nodes shows a node as down, or as anything else. */
  public void awaitSeen(String node, boolean down) {
    String query = "SELECT state FROM sys.nodes WHERE name = " + Sql.literal(node);
    patience()
        .until(
            node + " is seen to be " + (down ? "down" : "back"),
            () -> ask(query).contains("down") == down);
  }

  /** A node may stop only when it is killed. */
  public void requireNoneStopped() {
    for (String node : except(except(nodes(), killed), cluster.pids().keySet())) {
      throw new Broken(node + " stopped by itself; see " + cluster.logFile(node));
    }
  }

  public void kill(String node) {
    requireNoneStopped();
    note("kill " + node);
    killed.add(node);
    paused.remove(node);
    cluster.kill(node);
  }

  /** Asks a node to stop, as a service manager would, and waits for that. */
  public void stop(String node) {
    long pid = pid(node);
    note("stop " + node);
    killed.add(node);
    shell("kill -TERM " + pid);
    patience().until(node + " has ended", () -> !cluster.pids().containsKey(node));
    cluster.kill(node);
  }

  /** Ends every node in the same instant, as nearly as may be. */
  public void killAll() {
    killed.addAll(nodes());
    paused.clear();
    cluster
        .pids()
        .values()
        .forEach(pid -> ProcessHandle.of(pid).ifPresent(ProcessHandle::destroyForcibly));
    nodes().forEach(cluster::kill);
  }

  private synchronized void end() {
    ended = true;
    killAll();
  }

  public void start(String node) {
    note("start " + node);
    synchronized (this) {
      Broken.unless(!ended, "the test is over");
      cluster.start(node);
    }
    // Its command line, by which it is known, changes while it starts.
    new Patience(PATIENCE, () -> {}).until(node + " runs", () -> cluster.pids().containsKey(node));
    killed.remove(node);
  }

  public void awaitServing(String node) {
    cluster.awaitServing(node);
  }

  /** Starts the members of a stopped cluster, recovers the catalog, and waits until all serve. */
  public Recovery recover() {
    nodes(CATALOG).forEach(this::start);
    AtomicReference<Recovery> plan = new AtomicReference<>();
    patience()
        .until(
            "every member answers the plan of a recovery",
            () -> {
              try {
                plan.set(cluster.planRecovery());
              } catch (IsochronException e) {
                throw new SQLException(e.getMessage(), "55000", e);
              }
              return requireNonNull(plan.get()).voters().size() == nodes(CATALOG).size();
            });
    Recovery agreed = requireNonNull(plan.get());
    note(agreed.describe());
    cluster.recover(agreed);
    killed.clear();
    return agreed;
  }

  /** Restarts nodes with a cap on how fast they apply changes; 0 is no cap. */
  public void restartCapped(List<String> nodes, long rowsPerSecond) {
    nodes.forEach(this::kill);
    for (String node : nodes) {
      awaitSeen(node, true);
      cluster.configure(node, old -> old.withApplyRowsPerSecond(rowsPerSecond));
    }
    nodes.forEach(this::start);
    nodes.forEach(node -> awaitSeen(node, false));
  }

  public void restartCapped(String node, long rowsPerSecond) {
    restartCapped(List.of(node), rowsPerSecond);
  }

  /** Adds a node behind a proxy, and returns its name once it serves. */
  public String add(String role) {
    String node =
        cluster.add(
            role,
            planned ->
                behindProxy(planned.withMemoryMb(cluster.config().nodes().getFirst().memoryMb())));
    note("added " + node);
    return node;
  }

  /** Adds a node of the same role, and removes this one for good. */
  void replace(String node) {
    add(cluster.config().node(node).role());
    remove(node);
  }

  /** Returns once the node's copies have moved, and it has stopped. */
  public void remove(String node) {
    // It stops by itself, once it hears that it is no member.
    killed.add(node);
    cluster.remove(node, PATIENCE);
    killed.remove(node);
    note("removed " + node);
  }

  /** Returns once the system shows the process as stopped. */
  public void pause(String node) {
    note("pause " + node);
    paused.add(node);
    shell("kill -STOP " + pid(node));
    patience()
        .until(node + " has stopped", () -> shell("ps -o stat= -p " + pid(node)).contains("T"));
  }

  /** Freezes some nodes in one instant, as when their machines lose power: no socket closes. */
  public void pauseTogether(List<String> nodes) {
    note("pause " + nodes);
    paused.addAll(nodes);
    shell(
        "kill -STOP "
            + nodes.stream().map(node -> "" + pid(node)).collect(Collectors.joining(" ")));
  }

  public void resume(String node) {
    note("resume " + node);
    shell("kill -CONT " + pid(node));
    paused.remove(node);
  }

  /** Lets a paused node run for a while, in which it may also stop by itself. */
  void resumeThenKill(String node, Duration time) {
    resume(node);
    killed.add(node);
    Patience.sleep(time);
    kill(node);
  }

  long pid(String node) {
    requireNoneStopped();
    return requireNonNull(cluster.pids().get(node));
  }

  static String shell(String command) {
    try {
      Process process = new ProcessBuilder("sh", "-c", command).redirectErrorStream(true).start();
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      Broken.unless(process.onExit().join().exitValue() == 0, command + " failed: " + output);
      return output;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Kills a node and empties its disk. */
  public void wipe(String node) {
    kill(node);
    long bytes = Folders.delete(cluster.dataFolder(node));
    Broken.unless(bytes > 0, node + " had nothing to lose");
    note("wiped %,d bytes of %s".formatted(bytes, node));
  }

  Path dataFolder(String node) {
    return cluster.dataFolder(node);
  }

  private Path savedDisk(String node) {
    return cluster.dataFolder(node).resolveSibling("earlier-data");
  }

  boolean hasSavedDisk(String node) {
    return Files.exists(savedDisk(node));
  }

  /** Copies a node's disk as of one instant, as a snapshot of its volume would. */
  void saveDisk(String node) {
    pause(node);
    Folders.copy(cluster.dataFolder(node), savedDisk(node));
    resume(node);
  }

  /** Kills a node and gives it back the disk that was saved. */
  void rollBackDisk(String node) {
    kill(node);
    Folders.copy(savedDisk(node), cluster.dataFolder(node));
    note("rolled back the disk of " + node);
  }

  /** Damages the files of a node that is killed or paused, and says whether it had any. */
  boolean flipBits(String node, int count, SplittableRandom random) {
    List<String> flipped = Folders.flipBits(cluster.dataFolder(node), count, random);
    note("flipped bits of " + node + " in " + flipped);
    return !flipped.isEmpty();
  }

  /** Restores the network, and wakes or starts every node. */
  public void mend() {
    switchboard.liftAll();
    List.copyOf(paused).forEach(this::resume);
    nodes().stream().filter(killed::contains).forEach(this::start);
  }

  public String logTails() {
    return LogTails.of(nodes(), cluster::logFile);
  }

  /** Has each node that still runs write its threads to its log, as evidence of a hang. */
  public void dumpThreads() {
    cluster
        .pids()
        .forEach(
            (node, pid) -> {
              if (!paused.contains(node)) {
                Path jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd");
                Path dump = cluster.logFile(node).resolveSibling("threads.txt");
                shell(
                    "'%s' %d Thread.dump_to_file -overwrite '%s' || true"
                        .formatted(jcmd, pid, dump));
              }
            });
  }

  @Override
  public void close() throws IOException {
    killAll();
    switchboard.close();
    Runtime.getRuntime().removeShutdownHook(onExit);
  }
}
