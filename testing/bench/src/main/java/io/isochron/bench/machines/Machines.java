package io.isochron.bench.machines;

import static io.isochron.bench.machines.Programs.with;
import static java.util.Objects.requireNonNull;

import com.sun.management.OperatingSystemMXBean;
import io.isochron.catalog.state.Node;
import io.isochron.cli.cluster.Deployment;
import io.isochron.client.ConnectionSettings;
import io.isochron.config.ClusterConfig;
import io.isochron.config.ConfigFile;
import io.isochron.config.NodeConfig;
import io.isochron.core.error.SqlState;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.Option;

/**
 * A cluster that is set up as on real machines, with TLS. Each has a gateway and all four engines,
 * and the first three have a catalog member. The loader has a machine too.
 */
public final class Machines {
  /** The options of {@code bench} that lay out machines. */
  public static final class Options {
    @Option(
        names = "--machines",
        paramLabel = "N",
        description =
            "Runs the main job on N machines made of namespaces, with their own cores, TLS and"
                + " capped links. Needs iproute2, and root or user namespaces.")
    public int count;

    @Option(names = "--gbit", paramLabel = "G", description = "Each link's speed; 0 is no cap.")
    public double gbit = 10;
  }

  public static final int MOST = 64;

  private static final int MEMBERS = 3;
  private static final Duration PATIENCE = Duration.ofMinutes(5);
  private static final Duration LOOK_INTERVAL = Duration.ofMillis(250);

  private static final int USABLE_PERCENT = 70;
  private static final long LEAST_NODE_MB = 300;
  private static final long MOST_CATALOG_MB = 1024;

  /** What a JVM takes beyond its node's size. */
  private static final long OVERHEAD_MB = 250;

  private final String launcher;
  private final Path logs;
  private final ConfigFile file;
  private final Map<String, Network.Machine> servers = new LinkedHashMap<>();
  private final Map<String, Process> nodes = new LinkedHashMap<>();
  private final Network.Machine loader;

  /** Lays out the network, and starts no node. */
  public Machines(Enclosure enclosure, Options options, String launcher) throws IOException {
    this.launcher = launcher;
    logs = enclosure.logs();
    file = ConfigFile.in(enclosure.folder().resolve("cluster"));
    CoreShares cores = CoreShares.of(enclosure.cores(), options.count);
    Network network = new Network(options.gbit);
    for (int i = 0; i < options.count; i++) {
      Network.Machine machine = network.addMachine(cores.ofMachine(i));
      servers.put(machine.address(), machine);
    }
    loader = network.addMachine(cores.ofClients());
    network.join();
    System.out.printf(
        "%d machines of %d cores, with TLS and %s. The clients have cores %s.%n",
        options.count,
        cores.each(),
        options.gbit > 0 ? "links of %s Gbit/s".formatted(options.gbit) : "uncapped links",
        cores.ofClients());
  }

  /** What goes before a command that is to run on the loader's machine. */
  public List<String> loaderEntry() {
    return loader.entry();
  }

  /**
   * Starts the cluster, and returns once every gateway sees every node.
   *
   * @param port the first on each machine, or 0 for the usual one
   * @param nodeMb the size of each node, or 0 to share out the host's memory
   */
  public ConnectionSettings start(int port, long nodeMb) throws IOException {
    ClusterConfig config = configure(port == 0 ? ConnectionSettings.DEFAULT_PORT : port, nodeMb);
    Files.createDirectories(logs);
    for (NodeConfig member : config.withRole(Node.CATALOG)) {
      start(member);
    }
    List<String> bootstrap = List.of(launcher, "cluster", "bootstrap", "--config=" + file.path());
    Programs.run(bootstrap, "cannot form the cluster");
    for (NodeConfig node : config.nodes()) {
      if (!nodes.containsKey(node.name())) {
        start(node);
      }
    }
    ConnectionSettings settings = ConnectionSettings.read(file.folder());
    for (int gateway = 0; gateway < servers.size(); gateway++) {
      awaitAllUp(settings, gateway);
    }
    return settings;
  }

  private ClusterConfig configure(int port, long nodeMb) throws IOException {
    List<String> init =
        new ArrayList<>(
            List.of(launcher, "cluster", "init", "--dir=" + file.folder(), "--port=" + port));
    int members = servers.size() < MEMBERS ? 1 : MEMBERS;
    for (String address : servers.keySet()) {
      init.add(
          address + (members-- > 0 ? "=catalog," : "=") + "gateway,row,column,memory,analytic");
    }
    Programs.run(init, "cannot configure the cluster");
    ClusterConfig config = file.read();
    // Each machine sees all of the host's memory, so its nodes must be told their shares.
    long partMb = nodeMb != 0 ? 0 : partMb(config.nodes());
    for (NodeConfig node : config.nodes()) {
      long share = partMb * parts(node);
      share = node.role().equals(Node.CATALOG) ? Math.min(share, MOST_CATALOG_MB) : share;
      config = config.with(node.withMemoryMb(nodeMb != 0 ? nodeMb : share));
    }
    file.write(config);
    new Deployment(file).refresh();
    return config;
  }

  private static int parts(NodeConfig node) {
    return node.role().equals("memory") ? 3 : 1;
  }

  private static long partMb(List<NodeConfig> all) {
    long hostMb =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    long usableMb = hostMb * USABLE_PERCENT / 100 - OVERHEAD_MB * all.size();
    long partMb = usableMb / all.stream().mapToInt(Machines::parts).sum();
    if (partMb < LEAST_NODE_MB) {
      throw SqlState.INVALID_PARAMETER.error(
          "%d MB of memory are too few for %d nodes; lower --machines"
              .formatted(hostMb, all.size()));
    }
    return partMb;
  }

  private void start(NodeConfig node) throws IOException {
    Network.Machine machine = requireNonNull(servers.get(node.rpc().address().host()));
    List<String> command =
        with(
            machine.entry(),
            launcher,
            "node",
            "--name=" + node.name(),
            "--config=" + ConfigFile.in(new Deployment(file).machineFolder(node)).path(),
            "--data=" + file.folder().resolve("data").resolve(node.name()));
    nodes.put(
        node.name(),
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(logs.resolve(node.name() + ".log").toFile())
            .start());
  }

  private void awaitAllUp(ConnectionSettings settings, int gateway) {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (true) {
      String trouble;
      try (Connection connection = settings.connect(gateway);
          Statement statement = connection.createStatement();
          ResultSet up =
              statement.executeQuery("SELECT count(*) FROM sys.nodes WHERE state = 'up'")) {
        if (up.next() && up.getInt(1) == nodes.size()) {
          return;
        }
        trouble = "some nodes are down";
      } catch (SQLException e) {
        trouble = e.getMessage();
      }
      nodes.forEach(
          (name, process) -> {
            if (!process.isAlive()) {
              throw SqlState.UNAVAILABLE.error(name + " has stopped");
            }
          });
      if (System.nanoTime() - deadline > 0) {
        throw SqlState.UNAVAILABLE.error("the cluster did not start: " + trouble);
      }
      LockSupport.parkNanos(LOOK_INTERVAL.toNanos());
    }
  }
}
