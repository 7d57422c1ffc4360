package io.isochron.cli;

import io.isochron.backup.StoppedSequences;
import io.isochron.catalog.Command.Upgrade;
import io.isochron.catalog.raft.Recovery;
import io.isochron.catalog.wire.UpgradeOutlook;
import io.isochron.cli.cluster.Deployment;
import io.isochron.cli.cluster.LocalCluster;
import io.isochron.client.ConnectionSettings;
import io.isochron.client.Operator;
import io.isochron.client.OperatorMethods;
import io.isochron.client.Roster;
import io.isochron.config.ClusterConfig;
import io.isochron.config.ConfigFile;
import io.isochron.config.NodeConfig;
import io.isochron.core.bytes.Format;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Done;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(description = "Makes, starts, stops and changes a cluster.")
final class ClusterCommand {
  /** Long enough for someone to go and start the nodes that a command waits for. */
  private static final Duration PATIENCE = Duration.ofMinutes(10);

  static final class Folder {
    @Option(
        names = "--dir",
        required = true,
        paramLabel = "DIR",
        description = "The cluster's folder.")
    Path path = Path.of("");

    LocalCluster open() {
      return LocalCluster.open(path);
    }
  }

  static final class Shape {
    @Option(
        names = "--port",
        paramLabel = "P",
        description = "A new cluster's first port (default: ${DEFAULT-VALUE}).")
    int port = ConnectionSettings.DEFAULT_PORT;

    @Option(
        names = "--nodes",
        paramLabel = "ROLE=N",
        split = ",",
        description =
            "How many nodes of a role a new cluster has (default: 3 of catalog, or 5 on five machines or more; 0 of spare; 2 of the others).")
    Map<String, Integer> counts = new LinkedHashMap<>();
  }

  /** A local cluster, or one of real machines. */
  static final class Place {
    @Option(
        names = "--dir",
        required = true,
        paramLabel = "DIR",
        description = "A local cluster's folder.")
    @Nullable Path folder;

    @Option(
        names = "--config",
        required = true,
        paramLabel = "FILE",
        description = "The cluster.yaml that `cluster init` wrote.")
    Path config = Path.of("");

    ConfigFile file() {
      return folder != null ? ConfigFile.in(folder) : new ConfigFile(config);
    }

    void requireOwnNodes() {
      if (folder != null) {
        LocalCluster.open(folder).requireOwnNodes();
      }
    }
  }

  @Command(
      description =
          "Starts a local cluster, or those of its nodes that are down, and waits until it serves.")
  void up(@Mixin Folder folder, @Mixin Shape shape) {
    LocalCluster cluster =
        LocalCluster.existsIn(folder.path)
            ? folder.open()
            : LocalCluster.create(folder.path, ClusterConfig.local(shape.port, shape.counts));
    long serving = cluster.telling(ClusterCommand::tell).up();
    System.out.printf(
        "%d nodes serve. To connect: source %s && psql%n",
        serving, cluster.folder().resolve("env"));
    if (Format.written() < Format.CURRENT) {
      tellOfUpgrade(ConfigFile.in(cluster.folder()));
    }
  }

  private static void tellOfUpgrade(ConfigFile file) {
    try (Operator operator = new Operator(file)) {
      UpgradeOutlook outlook = operator.ask(OperatorMethods.UPGRADE, Done.DONE);
      if (outlook.version() < outlook.release()) {
        tell(
            "the cluster is at version %d, and its upgrade to %d is due; %s"
                .formatted(outlook.version(), outlook.release(), outlook.detail()));
      }
    } catch (IsochronException e) {
      // A member of the older release has no such method.
      tell(
          "an upgrade of the cluster's version may be due; see `isochron status`: "
              + e.getMessage());
    }
  }

  @Command(description = "Starts one stopped node of a local cluster, and returns at once.")
  void start(@Parameters(paramLabel = "NODE") String node, @Mixin Folder folder) {
    folder.open().start(node);
  }

  @Command(
      description = "Stops one node of a local cluster. A gateway lets its transactions finish.")
  void stop(@Parameters(paramLabel = "NODE") String node, @Mixin Folder folder) {
    folder.open().stop(node);
  }

  @Command(description = "Stops a local cluster. Its data stays.")
  void down(@Mixin Folder folder) {
    folder.open().down();
  }

  @Command(
      description = "Writes the configuration, secrets and certificates for a cluster of machines.")
  void init(
      @Parameters(
              arity = "1..*",
              paramLabel = "HOST[@ZONE][=ROLE,...]",
              description =
                  "Each machine's name or address. Without roles, the nodes are dealt out over the machines.")
          List<String> machines,
      @Mixin Folder folder,
      @Mixin Shape shape) {
    Deployment deployment =
        Deployment.create(folder.path, ClusterConfig.spread(machines, shape.port, shape.counts));
    deployment.file().read().nodes().forEach(node -> explainStart(deployment, node));
    System.out.println(
        "Then, once: isochron cluster bootstrap --config " + deployment.file().path());
  }

  @Command(
      description =
          "Brings the machines' folders up to date with an edited cluster.yaml or new secrets.")
  void refresh(
      @Option(
              names = "--config",
              required = true,
              paramLabel = "FILE",
              description = "The cluster.yaml that `cluster init` wrote.")
          Path config) {
    new Deployment(new ConfigFile(config)).refresh();
  }

  private static void explainStart(Deployment deployment, NodeConfig node) {
    System.out.printf(
        "In a copy of %s on %s: isochron node --config cluster.yaml --name %s --data data/%3$s%n",
        deployment.machineFolder(node), node.rpc().address().host(), node.name());
  }

  @Command(
      description = "Forms a new cluster, once all its catalog members run with empty folders.")
  void bootstrap(@ArgGroup(multiplicity = "1") Place place) {
    try (Operator operator = new Operator(place.file())) {
      System.out.println("formed cluster " + operator.bootstrap(Duration.ofMinutes(1)));
    }
  }

  @Command(
      description =
          "Restarts a catalog that cannot safely restart by itself. It says first what could be lost.")
  void recover(
      @ArgGroup(multiplicity = "1") Place place,
      @Option(names = "--yes", description = "Goes ahead. Without it, nothing changes.")
          boolean agreed) {
    place.requireOwnNodes();
    try (Operator operator = new Operator(place.file())) {
      Recovery plan =
          place.folder != null
              ? LocalCluster.open(place.folder).telling(ClusterCommand::tell).planRecovery()
              : operator.planRecovery();
      System.out.println(plan.describe());
      ReviewedPlan reviewed = ReviewedPlan.beside(place.file());
      reviewed.requireAgreed(plan.describe(), agreed);
      if (place.folder != null) {
        LocalCluster.open(place.folder).telling(ClusterCommand::tell).recover(plan);
      } else {
        operator.recover(plan, PATIENCE);
        new Deployment(place.file()).writeMachinesIfAny();
      }
      reviewed.forget();
    }
    System.out.println("recovered");
    try (Operator operator = new Operator(place.file())) {

      StoppedSequences.warnings(operator).forEach(ClusterCommand::tell);
    }
  }

  @Command(description = "Makes a standby take writes. It says first what could be lost.")
  void promote(
      @ArgGroup(multiplicity = "1") Place place,
      @Option(names = "--yes", description = "Goes ahead. Without it, nothing changes.")
          boolean agreed) {
    place.requireOwnNodes();
    StandbyCommand.promote(place.file(), agreed);
  }

  @Command(
      description =
          "Adds a node to a running cluster. The role spare is a catalog member that stands by.")
  void add(
      @Parameters(paramLabel = "ROLE") String role,
      @ArgGroup(multiplicity = "1") Place place,
      @Option(
              names = "--machine",
              paramLabel = "HOST",
              description = "Where it is to run, with --config.")
          @Nullable String machine,
      @Option(
              names = "--zone",
              paramLabel = "ZONE",
              description = "Its machine's zone, if that is a new machine.")
          @Nullable String zone,
      @Option(
              names = "--url",
              paramLabel = "URL",
              description =
                  "The server of a node that keeps its copies in one. With -, it is read from standard input.")
          @Nullable String given) {
    String url = "-".equals(given) ? IO.readln() : given;
    UnaryOperator<NodeConfig> zoned = node -> zone == null ? node : node.inZone(zone);
    if ((place.folder == null) == (machine == null)) {
      throw SqlState.INVALID_PARAMETER.error("give either --dir, or --config with --machine");
    }
    if (place.folder != null) {
      System.out.println("added " + LocalCluster.open(place.folder).add(role, url, zoned));
      return;
    }
    Deployment deployment = new Deployment(place.file());
    place.file().secrets().requirePrivate();
    try (Operator operator = new Operator(place.file())) {
      NodeConfig node =
          new Roster(operator)
              .add(
                  (config, used) -> zoned.apply(config.next(role, machine, used)),
                  url,
                  added -> {
                    deployment.writeMachines();
                    explainStart(deployment, added);
                  },
                  _ -> {},
                  PATIENCE);
      System.out.println("added " + node.name());
    }
  }

  @Command(
      description = "Moves a node's copies to the others, and takes it out of a running cluster.")
  void remove(
      @Parameters(paramLabel = "NODE") String node,
      @ArgGroup(multiplicity = "1") Place place,
      @Option(
              names = "--wait",
              paramLabel = "TIME",
              defaultValue = "1h",
              description = "How long the copies may take to move (default: ${DEFAULT-VALUE}).")
          String wait) {
    Duration patience = TimeSpan.parse(wait);
    if (place.folder != null) {
      LocalCluster.open(place.folder).telling(ClusterCommand::tell).remove(node, patience);
    } else {
      try (Operator operator = new Operator(place.file(), ClusterCommand::tell)) {
        new Roster(operator).remove(node, patience);
      }
      new Deployment(place.file()).writeMachinesIfAny();
    }
    System.out.println("removed " + node);
  }

  @Command(
      description =
          "Raises the cluster's version to this release's, once every node runs it. No node can go back afterwards.")
  void upgrade(@ArgGroup(multiplicity = "1") Place place) {
    place.requireOwnNodes();
    try (Operator operator = new Operator(place.file())) {
      operator.ask(OperatorMethods.SUBMIT, new Upgrade(Format.CURRENT));
      Deadline deadline = operator.scheduler().deadline(OperatorMethods.PATIENCE);
      UpgradeOutlook outlook = operator.ask(OperatorMethods.UPGRADE, Done.DONE);
      while (outlook.stage() != UpgradeOutlook.Stage.CURRENT) {
        if (deadline.hasPassed()) {
          tell(outlook.detail());
          break;
        }
        Operator.pause();
        outlook = operator.ask(OperatorMethods.UPGRADE, Done.DONE);
      }
    }
    System.out.println("the cluster is at version " + Format.CURRENT);
  }

  /** Progress goes to standard error, so that a script reads only the result. */
  static void tell(String progress) {
    System.err.println(progress);
  }
}
