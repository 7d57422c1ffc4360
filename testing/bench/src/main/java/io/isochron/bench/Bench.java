package io.isochron.bench;

import io.isochron.bench.fleet.Fleet;
import io.isochron.bench.machines.Enclosure;
import io.isochron.bench.machines.Machines;
import io.isochron.bench.servers.Servers;
import io.isochron.bench.tpch.TpchJob;
import io.isochron.cli.cluster.LocalCluster;
import io.isochron.cli.kestrel.Key;
import io.isochron.cli.kestrel.Scratch;
import io.isochron.cli.kestrel.ScratchCommand;
import io.isochron.cli.kestrel.Shape;
import io.isochron.cli.kestrel.ShipmentsTable;
import io.isochron.cli.kestrel.Width;
import io.isochron.cli.kestrel.Workload;
import io.isochron.client.ConnectionSettings;
import io.isochron.config.ClusterConfig;
import io.isochron.config.NodeConfig;
import io.isochron.core.error.SqlState;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command and its options. */
@Command(
    name = "isochron bench",
    showDefaultValues = true,
    sortOptions = false,
    subcommands = Fleet.class,
    description =
        "Times the main job: deltas loaded into all four engines under point reads. Exits with 1"
            + " if any answer is wrong or stale.")
public final class Bench extends ScratchCommand {
  @Option(
      names = "--rows",
      paramLabel = "N",
      description =
          "Rows in the table at the start. Default: 50 million; with --history, 22 million; with --day, 5 million.")
  @Nullable Long rows;

  @Option(
      names = "--delta-rows",
      paramLabel = "N",
      description = "Default: a fifth of --rows; with --history, half.")
  @Nullable Long deltaRows;

  @Option(names = "--deltas", paramLabel = "N", description = "How many deltas to time.")
  int deltas = 10;

  @Option(
      names = "--history",
      description = "Times instead a move of all history to cold, and reads after many deltas.")
  boolean history;

  @Option(
      names = "--reports",
      description = "Times instead a GROUP BY of all rows, and reads beside it.")
  boolean reports;

  @Option(names = "--tpch", description = "Checks and times instead the queries of TPC-H.")
  boolean tpch;

  @Option(names = "--scale", paramLabel = "SF", description = "The scale factor, with --tpch.")
  double scale = 1;

  @Option(names = "--small-deltas", paramLabel = "N", description = "How many, with --history.")
  int smallDeltas = 1000;

  @Option(
      names = "--key",
      paramLabel = "KEY",
      description = "bigint, text, or uuid for (UUID, INTEGER).")
  Key key = Key.BIGINT;

  @Option(
      names = "--width",
      paramLabel = "WIDTH",
      description = "usual (10 columns), narrow (3) or sparse (150).")
  Width width = Width.USUAL;

  @Option(names = "--even", description = "Spreads updates evenly over the table.")
  boolean even;

  @Option(
      names = "--throttle",
      paramLabel = "ENGINE",
      description = "Caps this engine at a tenth of its speed, and does not wait for it.")
  @Nullable String throttled;

  @Option(
      names = "--stalls",
      description = "Adds two deltas, in which a memory node is paused, and killed.")
  boolean stalls;

  @Option(
      names = "--add-engine",
      paramLabel = "ENGINE[=N]",
      split = ",",
      mapFallbackValue = "1",
      description =
          "Times three deltas without these engines, and --deltas with them. Without --dir, it"
              + " starts N servers of each: postgres, clickhouse or tarantool.")
  @Nullable Map<String, Integer> added;

  @Option(
      names = "--apart",
      paramLabel = "SECONDS",
      description = "From one delta's start to the next, with --add-engine.")
  int apart;

  @CommandLine.Mixin Machines.Options machines = new Machines.Options();

  @CommandLine.Mixin Commits.Options commits = new Commits.Options();

  @CommandLine.Mixin WriteSweep.Options sweep = new WriteSweep.Options();

  @CommandLine.Mixin HistoryOptions longRuns = new HistoryOptions();

  @Option(names = "--seed", paramLabel = "N", description = "Decides the data and the reads.")
  long seed = 1;

  @Option(names = "--files", paramLabel = "N", description = "CSV files for each delta.")
  int files = 8;

  @Option(
      names = "--ahead",
      description = "Writes every delta's files first, so that the deltas run back to back.")
  boolean ahead;

  @Option(names = "--rate", paramLabel = "N", description = "Point reads a second.")
  int rate = 20_000;

  @Option(names = "--connections", paramLabel = "N", description = "The readers' connections.")
  int connections = 64;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "Uses the running cluster of this folder, and not a throw-away one.")
  @Nullable Path folder;

  @Option(names = "--env", description = "Uses the running cluster that the PG variables name.")
  boolean environment;

  @Option(names = "--nodes", paramLabel = "ROLE=N", description = "The throw-away cluster's shape.")
  @Nullable Map<String, Integer> nodes;

  @Option(
      names = "--memory-mb",
      paramLabel = "N",
      description = "The size of each of its nodes; 0 is a share of the machine.")
  long memoryMb;

  private final List<String> arguments;

  private Bench(List<String> arguments) {
    this.arguments = arguments;
  }

  public static void main(String[] args) {
    System.exit(new Bench(List.of(args)).parser().execute(args));
  }

  @Override
  public Integer call() throws IOException {
    Scratch scratch = new Scratch(Enclosure.current().map(Enclosure::folder).orElse(work));
    return scratch.run(
        () -> {
          if (IntStream.of(deltas, smallDeltas, files, rate, connections)
              .anyMatch(count -> count < 1)) {
            throw SqlState.INVALID_PARAMETER.error(
                "--deltas, --small-deltas, --files, --rate and --connections must be at least 1");
          }
          if (machines.count != 0) {
            checkMachines();
          }
          if (commits.wanted) {
            runCommits(scratch);
          } else if (sweep.wanted) {
            new WriteSweep(sweep, connection(scratch), seed).run();
          } else if (history) {
            runHistory(scratch);
          } else if (longRuns.scrub) {
            ScrubSpeed.run(scratch.folder(), seed);
          } else if (longRuns.day) {
            requireOwnCluster("--day");
            long base = Objects.requireNonNullElse(rows, 5_000_000L);
            Workload workload =
                new Workload(seed, base, Objects.requireNonNullElse(deltaRows, base / 5), shape(0));
            new SteadyDay(this, workload, start(scratch), scratch.folder()).run(longRuns.dayDeltas);
          } else if (longRuns.years) {
            requireOwnCluster("--years");
            LocalCluster cluster = start(scratch);
            try (Connection connection = cluster.connection().connect(0)) {
              new SevenYears(cluster, connection, longRuns.weekDeltas, seed).run(longRuns.weeks);
            }
          } else if (tpch) {
            requireOwnCluster("--tpch");
            new TpchJob(scale, scratch.folder()).run(() -> start(scratch).connection().connect(0));
          } else {
            long base = Objects.requireNonNullElse(rows, 50_000_000L);
            Workload workload =
                new Workload(
                    seed,
                    base,
                    Objects.requireNonNullElse(deltaRows, base / 5),
                    shape(Shape.USUAL_NEW_PERCENT));
            if (reports) {
              requireOwnCluster("--reports");
              new ReportJob(this, workload, start(scratch).connection()).run(scratch.folder());
            } else {
              runMainJob(workload, scratch);
            }
          }
        });
  }

  /** Its deltas add no shipments, so that nearly every change makes a history row. */
  private void runHistory(Scratch scratch) throws SQLException, IOException {
    requireOwnCluster("--history");
    long base = Objects.requireNonNullElse(rows, 22_000_000L);
    Workload large =
        new Workload(seed, base, Objects.requireNonNullElse(deltaRows, base / 2), shape(0));
    Workload small =
        new Workload(seed, Math.max(100, base / 10), Math.max(100, base / 4000), shape(0));
    LocalCluster cluster = start(scratch);
    new ColdMove(this, large, cluster, scratch.folder()).run();
    new Ageing(small, smallDeltas, cluster.connection(), scratch.folder()).run();
  }

  private void requireOwnCluster(String option) {
    if (usesRunningCluster()) {
      throw SqlState.INVALID_PARAMETER.error(
          option + " needs a cluster of its own; leave out --dir and --env");
    }
  }

  private void runCommits(Scratch scratch) throws SQLException, IOException {
    if (environment) {
      new Commits(commits, ConnectionSettings.of(System.getenv()), null, seed).run();
    } else {
      LocalCluster cluster = folder == null ? start(scratch) : LocalCluster.open(folder);
      new Commits(commits, cluster.connection(), cluster, seed).run();
    }
  }

  private ConnectionSettings connection(Scratch scratch) throws IOException {
    if (!usesRunningCluster()) {
      return start(scratch).connection();
    }
    return folder != null
        ? ConnectionSettings.read(folder)
        : ConnectionSettings.of(System.getenv());
  }

  boolean usesRunningCluster() {
    return folder != null || environment;
  }

  private Shape shape(int newPercent) {
    return new Shape(key, width, newPercent, even);
  }

  private void runMainJob(Workload workload, Scratch scratch) throws SQLException, IOException {
    if (throttled != null && !ShipmentsTable.ENGINES.contains(throttled)) {
      throw SqlState.INVALID_PARAMETER.error("--throttle takes one of " + ShipmentsTable.ENGINES);
    }
    if (machines.count != 0) {
      runOnMachines(workload, scratch);
    } else if (added != null) {
      runAdded(added, workload, scratch);
    } else if (!usesRunningCluster()) {
      LocalCluster cluster = start(scratch);
      new MainJob(
              this,
              workload,
              cluster.connection(),
              new Mishaps(cluster, scratch),
              scratch.folder(),
              List.of())
          .run();
    } else if (stalls || throttled != null) {
      throw SqlState.INVALID_PARAMETER.error(
          "--stalls and --throttle stop nodes of their own cluster; leave out --dir and --env");
    } else {
      new MainJob(this, workload, connection(scratch), null, scratch.folder(), List.of()).run();
    }
  }

  private void runOnMachines(Workload workload, Scratch scratch) throws SQLException, IOException {
    Optional<Enclosure> enclosure = Enclosure.current();
    if (enclosure.isEmpty()) {
      Enclosure.run(scratch, machines.count, Bench.class, arguments);
    } else {
      Machines layout = new Machines(enclosure.get(), machines, Loader.LAUNCHER);
      ConnectionSettings settings = layout.start(port, memoryMb);
      new MainJob(this, workload, settings, null, scratch.folder(), layout.loaderEntry()).run();
    }
  }

  private void checkMachines() {
    if (machines.count < 2 || machines.count > Machines.MOST || !(machines.gbit >= 0)) {
      throw SqlState.INVALID_PARAMETER.error(
          "--machines takes 2 to %d, and --gbit no less than 0".formatted(Machines.MOST));
    }
    boolean isOtherJob =
        commits.wanted
            || sweep.wanted
            || history
            || longRuns.scrub
            || longRuns.day
            || longRuns.years
            || tpch
            || reports;
    if (isOtherJob
        || usesRunningCluster()
        || nodes != null
        || added != null
        || stalls
        || throttled != null) {
      throw SqlState.INVALID_PARAMETER.error(
          "--machines runs only the plain main job, on a cluster of its own; leave out other jobs,"
              + " --dir, --env, --nodes, --add-engine, --stalls and --throttle");
    }
  }

  private void runAdded(Map<String, Integer> counts, Workload workload, Scratch scratch)
      throws SQLException, IOException {
    if (key != Key.BIGINT || width != Width.USUAL) {
      throw SqlState.INVALID_PARAMETER.error("--add-engine takes neither --key nor --width");
    }
    List<String> engines = List.copyOf(counts.keySet());
    if (usesRunningCluster()) {
      new AddedEngines(this, workload, connection(scratch), scratch.folder()).run(engines, _ -> {});
      return;
    }
    LocalCluster cluster = start(scratch);
    try (Servers servers = new Servers(cluster, workload.deltaRows())) {
      for (var engine : counts.entrySet()) {
        for (int i = 0; i < engine.getValue(); i++) {
          servers.add(engine.getKey(), memoryMb);
        }
      }
      new AddedEngines(this, workload, cluster.connection(), scratch.folder())
          .run(engines, delta -> servers.timeBare(delta, AddedEngines.TRIES));
    }
  }

  private LocalCluster start(Scratch scratch) throws IOException {
    ClusterConfig config = Scratch.config(port, nodes == null ? Map.of() : nodes);
    for (NodeConfig node : config.nodes()) {
      config = config.with(node.withMemoryMb(memoryMb));
    }
    return scratch.start(config);
  }
}
