package io.isochron.bench;

import io.isochron.cli.cluster.LocalCluster;
import io.isochron.cli.kestrel.Latencies;
import io.isochron.client.ConnectionSettings;
import io.isochron.client.Sql;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Times one-row autocommit writes, from one connection for each of many tables. */
final class Commits {
  /** Its part of the command line. */
  static final class Options {
    @Option(names = "--commits", description = "Times instead one-row writes to many tables.")
    boolean wanted;

    @Option(names = "--tables", paramLabel = "N", description = "How many, with --commits.")
    int tables = 60;

    @Option(
        names = "--commit-rates",
        paramLabel = "N",
        split = ",",
        description = "Commits a second to offer, in turn; 0 is as many as it takes.")
    List<Integer> rates = List.of(100, 1000, 5000, 0);

    @Option(names = "--commit-seconds", paramLabel = "N", description = "For each rate.")
    int seconds = 20;
  }

  private static final String FORMAT = "%8s %8s %7s %7s %7s  %s%n";

  private final Options options;
  private final ConnectionSettings settings;
  private final @Nullable LocalCluster cluster;
  private final long seed;
  private final List<CommitWriter> writers = new ArrayList<>();

  /** The cluster, if it is on this machine, is there to have its costs measured. */
  Commits(Options options, ConnectionSettings settings, @Nullable LocalCluster cluster, long seed) {
    this.options = options;
    this.settings = settings;
    this.cluster = cluster;
    this.seed = seed;
  }

  void run() throws SQLException {
    if (options.tables < 1
        || options.seconds < 1
        || options.rates.stream().anyMatch(it -> it < 0)) {
      throw SqlState.INVALID_PARAMETER.error(
          "--tables and --commit-seconds must be at least 1, and no rate may be negative");
    }
    try (Connection control = settings.connect(0)) {
      try {
        Sql.run(control, "SET max_wait = '10min'");
        SplittableRandom random = new SplittableRandom(seed);
        for (int table = 0; table < options.tables; table++) {
          Connection own = settings.connect(table % settings.gateways().size());
          writers.add(new CommitWriter(own, "commits_" + table, random.split()));
        }
        measure(control);
      } finally {
        for (CommitWriter writer : writers) {
          writer.close();
        }
      }
    }
  }

  private void measure(Connection control) throws SQLException {
    // The first pass opens the copies, and the second warms the compilers up.
    offer(control, 0, 2);
    offer(control, 0, options.seconds);
    System.out.printf(FORMAT, "offered", "done/s", "p50 ms", "p99", "p99.9", "costs");
    String leader = Sql.column(control, "SELECT name FROM sys.nodes WHERE is_leader").getFirst();
    for (int rate : options.rates) {
      CommitCosts before = cluster == null ? null : CommitCosts.sample(cluster, leader);
      Round round = offer(control, rate, options.seconds);
      long commits = round.latencies.reads();
      System.out.printf(
          FORMAT,
          rate == 0 ? "all" : rate,
          Math.round(commits / round.seconds),
          "%.1f".formatted(round.latencies.millisAt(50)),
          "%.1f".formatted(round.latencies.millisAt(99)),
          "%.1f".formatted(round.latencies.millisAt(99.9)),
          "applied %.2f s later".formatted(round.lagSeconds)
              + (before == null ? "" : "; " + before.describeSince(commits)));
    }
    long versions = 0;
    for (CommitWriter writer : writers) {
      versions += writer.check();
    }
    System.out.printf("Every engine has the right %,d versions.%n", versions);
  }

  private record Round(Latencies latencies, double seconds, double lagSeconds) {}

  private Round offer(Connection control, int rate, int seconds) throws SQLException {
    Latencies latencies = new Latencies();
    long start = System.nanoTime();
    long end = start + TimeUnit.SECONDS.toNanos(seconds);
    double meanGapNanos = rate == 0 ? 0 : 1e9 * writers.size() / rate;
    writers.stream()
        .map(
            writer ->
                CompletableFuture.runAsync(
                    () -> writer.writeUntil(end, meanGapNanos, latencies),
                    task -> new Thread(task).start()))
        .toList()
        .forEach(Futures::join);
    double took = Clock.secondsSince(start);
    Sql.run(control, "SELECT await_applied(read_delta())");
    return new Round(latencies, took, Clock.secondsSince(start) - took);
  }
}
