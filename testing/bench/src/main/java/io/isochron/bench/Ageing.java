package io.isochron.bench;

import static io.isochron.bench.Clock.pause;
import static io.isochron.bench.Clock.secondsSince;
import static io.isochron.bench.Report.number;
import static io.isochron.cli.kestrel.ShipmentsTable.ENGINES;

import io.isochron.cli.kestrel.Judge;
import io.isochron.cli.kestrel.Latencies;
import io.isochron.cli.kestrel.Readers;
import io.isochron.cli.kestrel.ShipmentsTable;
import io.isochron.cli.kestrel.Source;
import io.isochron.cli.kestrel.Workload;
import io.isochron.client.ConnectionSettings;
import io.isochron.config.TextFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;

/** Times each engine's latest reads after many small deltas, and on the same rows loaded once. */
final class Ageing {
  private static final Duration WARM_UP = Duration.ofSeconds(1);
  private static final Duration WINDOW = Duration.ofSeconds(2);
  private static final int LOOKUPS_A_SECOND = 2000;
  private static final int CONNECTIONS = 8;
  private static final int SCANS = 21;
  private static final String ROW = "%-22s %8s %7s %7s | %6s %7s %7s%n";

  /** Medians, in milliseconds. */
  private record Speed(double lookup, double scan) {}

  private final Workload workload;
  private final int deltas;
  private final ConnectionSettings settings;
  private final Path folder;
  private final Judge judge;

  Ageing(Workload workload, int deltas, ConnectionSettings settings, Path folder) {
    this.workload = workload;
    this.deltas = deltas;
    this.settings = settings;
    this.folder = folder;
    judge = new Judge(workload);
  }

  void run() throws SQLException, IOException {
    System.out.printf(
        Locale.ROOT,
        "%n%,d rows after %,d deltas of %,d, and loaded once%n",
        workload.baseRows(),
        deltas,
        workload.deltaRows());
    try (ShipmentsTable table = new ShipmentsTable(settings, workload)) {
      for (int version = 0; version <= deltas; version++) {
        Path file = workload.write(version, 1, folder).getFirst();
        judge.acknowledged(table.copyIn(file));
        TextFiles.delete(file);
      }
      table.totals(deltas);
      List<Speed> aged = measure(table, judge.deltas().getLast());
      // The judge holds any later delta to the last version, which is what the new table has.
      List<Speed> once = measure(table, table.reload(folder.resolve("latest.csv")));
      judge.verdict();
      System.out.printf(ROW, "median ms", "lookup", "once", "ratio", "scan", "once", "ratio");
      for (int i = 0; i < ENGINES.size(); i++) {
        print(ENGINES.get(i), aged.get(i), once.get(i));
      }
    }
  }

  private List<Speed> measure(ShipmentsTable table, long delta) throws SQLException {
    table.awaitApplied(delta);
    List<Speed> speeds = new ArrayList<>();
    for (String engine : ENGINES) {
      speeds.add(new Speed(lookUp(engine), scan(table, delta, engine)));
    }
    return speeds;
  }

  private double lookUp(String engine) throws SQLException {
    List<Source> sources = Collections.nCopies(CONNECTIONS, new Source(engine, null));
    try (Readers readers = new Readers(settings, workload, judge, LOOKUPS_A_SECOND, sources)) {
      pause(WARM_UP);
      readers.beginWindow();
      pause(WINDOW);
      Latencies reads = readers.endWindow();
      new Report(System.out).failure(readers.firstFailure());
      return reads.millisAt(50);
    }
  }

  private double scan(ShipmentsTable table, long delta, String engine) throws SQLException {
    // The aged table comes first, and would otherwise pay for compiling the scan's code.
    for (int i = 0; i < SCANS; i++) {
      table.checkTotals(deltas, delta, engine);
    }
    double[] millis = new double[SCANS];
    for (int i = 0; i < SCANS; i++) {
      long start = System.nanoTime();
      table.checkTotals(deltas, delta, engine);
      millis[i] = secondsSince(start) * 1000;
    }
    Arrays.sort(millis);
    return millis[SCANS / 2];
  }

  private static void print(String engine, Speed aged, Speed once) {
    System.out.printf(
        ROW,
        engine,
        number(aged.lookup),
        number(once.lookup),
        number(aged.lookup / once.lookup),
        number(aged.scan),
        number(once.scan),
        number(aged.scan / once.scan));
  }
}
