package io.isochron.bench;

import static io.isochron.bench.Clock.pause;
import static io.isochron.bench.Clock.secondsSince;
import static io.isochron.bench.Report.number;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.isochron.cli.cluster.LocalCluster;
import io.isochron.cli.kestrel.Judge;
import io.isochron.cli.kestrel.Latencies;
import io.isochron.cli.kestrel.Readers;
import io.isochron.cli.kestrel.ShipmentsTable;
import io.isochron.cli.kestrel.Source;
import io.isochron.cli.kestrel.Workload;
import io.isochron.client.ConnectionSettings;
import io.isochron.client.Sql;
import io.isochron.config.TextFiles;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.stream.Stream;

/** Builds a long history, and times its move to the cold store under checked reads. */
final class ColdMove {
  private static final Duration WINDOW = Duration.ofSeconds(10);
  private static final int OLD_LOOKUPS_A_SECOND = 200;
  private static final String ROW = "%-22s %8s %7s %7s | %6s %7s %7s | %5s%n";

  private final Bench options;
  private final Workload workload;
  private final LocalCluster cluster;
  private final ConnectionSettings settings;
  private final Path folder;
  private final Judge judge;

  ColdMove(Bench options, Workload workload, LocalCluster cluster, Path folder) {
    this.options = options;
    this.workload = workload;
    this.cluster = cluster;
    this.folder = folder;
    settings = cluster.connection();
    judge = new Judge(workload);
  }

  void run() throws SQLException, IOException {
    System.out.printf(
        Locale.ROOT,
        "%,d rows, %d deltas of %,d; %,d latest reads/s; %d cores%n",
        workload.baseRows(),
        options.deltas,
        workload.deltaRows(),
        options.rate,
        Runtime.getRuntime().availableProcessors());
    try (ShipmentsTable table = new ShipmentsTable(settings, workload)) {
      build(table);
      measure(table);
      for (int version : new int[] {0, options.deltas - 1, options.deltas}) {
        table.checkTotals(version, judge.deltas().get(version));
      }
      System.out.printf(Locale.ROOT, "%,d lookups and every scan were right%n", judge.verdict());
      table.purge();
    }
  }

  private void build(ShipmentsTable table) throws SQLException, IOException {
    for (int version = 0; version <= options.deltas; version++) {
      List<Path> files = workload.write(version, options.files, folder);
      judge.acknowledged(Loader.run(settings, workload, files));
      files.forEach(TextFiles::delete);
      table.awaitApplied(judge.deltas().getLast());
      table.totals(version);
    }
  }

  private void measure(ShipmentsTable table) throws SQLException {
    List<Long> old = judge.deltas().subList(0, options.deltas);
    List<Source> sources = old.stream().map(it -> new Source(Source.ANY_ENGINE, it)).toList();
    try (Readers latest =
            new Readers(settings, workload, judge, options.rate, options.connections);
        Readers past = new Readers(settings, workload, judge, OLD_LOOKUPS_A_SECOND, sources)) {
      DiskUse before = DiskUse.settled(cluster);
      System.out.printf(ROW, "ms", "latest", "p50", "p99", "old", "p50", "p99", "scans");
      Windows windows = new Windows(latest, past);
      windows.rest("idle", () -> 0);
      double seconds;
      DiskUse after;
      try (OldScans scans = new OldScans(table, old)) {
        windows.rest("with old scans", scans::finished);
        CompletableFuture<Double> move =
            CompletableFuture.supplyAsync(
                this::archive, task -> Thread.ofPlatform().daemon().start(task));
        windows.until("moving, first 10 s", move.copy().completeOnTimeout(0.0, 10, SECONDS), scans);
        if (!move.isDone()) {
          windows.until("moving, the rest", move, scans);
        }
        seconds = Futures.join(move);
        windows.begin(scans::finished);
        after = DiskUse.settled(cluster);
        windows.end("freeing the disks", scans::finished);
      }
      windows.rest("cold, with no scans", () -> 0);
      Stream.of(latest, past).map(Readers::firstFailure).forEach(new Report(System.out)::failure);

      long rows = table.statistic("cold_rows");
      System.out.printf(
          Locale.ROOT,
          "moved %,d rows in %s s: %,.0f rows/s, into %s GB%n",
          rows,
          number(seconds),
          rows / seconds,
          DiskUse.gigabytes(table.statistic("cold_bytes")));
      System.out.println("disk before: " + before.describe());
      System.out.println("disk after " + Math.round(after.seconds()) + " s: " + after.describe());
    }
  }

  /** Moves all the history, and returns the seconds that took. */
  private double archive() {
    try (Connection connection = settings.connect(0)) {
      long start = System.nanoTime();
      if (options.longRuns.byPolicy) {
        Sql.run(
            connection,
            "ALTER TABLE %s SET (hot_history = '0 deltas')".formatted(ShipmentsTable.NAME));
        while (!Sql.column(
                connection, "SELECT 1 FROM sys.tables WHERE oldest_hot_delta < last_delta")
            .isEmpty()) {
          pause(Duration.ofMillis(200));
        }
        return secondsSince(start);
      }
      Sql.run(
          connection,
          "ALTER TABLE %s ARCHIVE HISTORY BEFORE DELTA %d"
              .formatted(ShipmentsTable.NAME, judge.deltas().getLast()));
      return secondsSince(start);
    } catch (SQLException e) {
      throw SqlState.UNAVAILABLE.error("the move failed: " + Sql.describe(e), e);
    }
  }

  /** Prints a row of the reads' figures for each stretch of time. */
  private static final class Windows {
    private final Readers latest;
    private final Readers past;
    private int scansBefore;

    Windows(Readers latest, Readers past) {
      this.latest = latest;
      this.past = past;
    }

    void rest(String name, IntSupplier scans) {
      begin(scans);
      pause(WINDOW);
      end(name, scans);
    }

    void until(String name, CompletableFuture<?> over, OldScans scans) {
      begin(scans::finished);
      Futures.join(over);
      end(name, scans::finished);
    }

    void begin(IntSupplier scans) {
      scansBefore = scans.getAsInt();
      latest.beginWindow();
      past.beginWindow();
    }

    void end(String name, IntSupplier scans) {
      int scanned = scans.getAsInt() - scansBefore;
      Latencies now = latest.endWindow();
      Latencies old = past.endWindow();
      System.out.printf(
          ROW,
          name,
          now.reads(),
          number(now.millisAt(50)),
          number(now.millisAt(99)),
          old.reads(),
          number(old.millisAt(50)),
          number(old.millisAt(99)),
          scanned);
    }
  }
}
