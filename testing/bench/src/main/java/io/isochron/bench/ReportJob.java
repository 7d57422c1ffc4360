package io.isochron.bench;

import static io.isochron.bench.Clock.pause;
import static io.isochron.bench.Clock.secondsSince;

import io.isochron.cli.kestrel.Judge;
import io.isochron.cli.kestrel.Latencies;
import io.isochron.cli.kestrel.Readers;
import io.isochron.cli.kestrel.ShipmentsTable;
import io.isochron.cli.kestrel.Totals;
import io.isochron.cli.kestrel.Workload;
import io.isochron.client.ConnectionSettings;
import io.isochron.client.Sql;
import io.isochron.config.TextFiles;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Times a GROUP BY over all shipments, and then point reads beside that report run flat out. */
final class ReportJob {
  private static final int DELTAS = 3;
  private static final int TRIES = 9;
  private static final Duration SETTLING = Duration.ofSeconds(10);
  private static final Duration WINDOW = Duration.ofSeconds(8);

  private final Bench options;
  private final Workload workload;
  private final ConnectionSettings settings;
  private final Judge judge;

  ReportJob(Bench options, Workload workload, ConnectionSettings settings) {
    this.options = options;
    this.workload = workload;
    this.settings = settings;
    judge = new Judge(workload);
  }

  void run(Path folder) throws SQLException, IOException {
    try (ShipmentsTable table = new ShipmentsTable(settings, workload);
        Connection connection = settings.connect(0)) {
      for (int version = 0; version <= DELTAS; version++) {
        List<Path> files = workload.write(version, options.files, folder);
        judge.loading();
        judge.acknowledged(Loader.run(settings, workload, files));
        files.forEach(TextFiles::delete);
      }
      table.awaitApplied(judge.deltas().getLast());
      Totals latest = table.totals(DELTAS);
      pause(SETTLING);
      for (String engine : List.of("auto", "analytic")) {
        Sql.run(connection, "SET engine = " + Sql.literal(engine));
        time(connection, engine, DELTAS, latest);
        time(connection, engine, 1, table.totals(1));
      }
      try (Readers readers =
          new Readers(settings, workload, judge, options.rate, options.connections)) {
        pause(SETTLING);
        for (int reporters : List.of(0, 1, 4)) {
          readBeside(reporters, readers, latest);
        }
      }
      judge.verdict();
    }
  }

  private void time(Connection connection, String engine, int version, Totals expected)
      throws SQLException {
    double[] seconds = new double[TRIES];
    for (int i = 0; i < TRIES; i++) {
      long start = System.nanoTime();
      report(connection, version, expected);
      seconds[i] = secondsSince(start);
    }
    double first = seconds[0];
    Arrays.sort(seconds);
    System.out.printf(
        Locale.ROOT,
        "report of %,d rows at version %d of %d, engine %s: first %.3f s, median %.3f, best %.3f%n",
        expected.rows(),
        version + 1,
        DELTAS + 1,
        engine,
        first,
        seconds[TRIES / 2],
        seconds[0]);
  }

  private void readBeside(int reporters, Readers readers, Totals expected) {
    readers.beginWindow();
    List<CompletableFuture<Integer>> running =
        Stream.generate(
                () ->
                    CompletableFuture.supplyAsync(
                        () -> flatOut(expected), Thread::startVirtualThread))
            .limit(reporters)
            .toList();
    pause(WINDOW);
    Latencies reads = readers.endWindow();
    System.out.printf(
        Locale.ROOT,
        "%d reporting (%d reports in %d s): %,d reads, p50 %s ms, p99 %s, p99.9 %s, %d errors%n",
        reporters,
        running.stream().mapToInt(Futures::join).sum(),
        WINDOW.toSeconds(),
        reads.reads(),
        Report.number(reads.millisAt(50)),
        Report.number(reads.millisAt(99)),
        Report.number(reads.millisAt(99.9)),
        reads.failures());
  }

  /** Runs one report after another for a window, and returns how many. */
  private int flatOut(Totals expected) {
    try (Connection connection = settings.connect(0)) {
      int reports = 0;
      for (long start = System.nanoTime(); secondsSince(start) < WINDOW.toSeconds(); reports++) {
        report(connection, DELTAS, expected);
      }
      return reports;
    } catch (SQLException e) {
      throw SqlState.UNAVAILABLE.error("a report failed: " + Sql.describe(e), e);
    }
  }

  /** Throws unless the groups add up to the workload's totals. */
  private void report(Connection connection, int version, Totals expected) throws SQLException {
    String query =
        "SELECT origin, status, sum(charge), count(*) FROM %s FOR SYSTEM_TIME AS OF DELTA %d GROUP BY origin, status"
            .formatted(ShipmentsTable.NAME, judge.deltas().get(version));
    long cents = 0;
    long rows = 0;
    try (Statement statement = connection.createStatement();
        ResultSet groups = statement.executeQuery(query)) {
      while (groups.next()) {
        cents += groups.getBigDecimal(3).movePointRight(2).longValueExact();
        rows += groups.getLong(4);
      }
    }
    if (rows != expected.rows() || cents != expected.cents()) {
      throw SqlState.INTERNAL.error(
          "a report has %d rows and %d cents, but should have %s".formatted(rows, cents, expected));
    }
  }
}
