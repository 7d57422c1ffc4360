package io.isochron.bench;

import static io.isochron.bench.Report.number;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.cli.cluster.LocalCluster;
import io.isochron.cli.kestrel.Judge;
import io.isochron.cli.kestrel.Latencies;
import io.isochron.cli.kestrel.Readers;
import io.isochron.cli.kestrel.ShipmentsTable;
import io.isochron.cli.kestrel.Workload;
import io.isochron.client.ConnectionSettings;
import io.isochron.client.Sql;
import io.isochron.config.TextFiles;
import io.isochron.core.disk.LocalDisk;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Loads a day's deltas in a row, under checked reads, while history goes cold and is truncated. */
final class SteadyDay {
  private static final int HOT_DELTAS = 30;
  private static final int RETAINED_DELTAS = 180;
  private static final int DELTAS_A_ROW = 60;
  private static final int COMPARED = 50;
  private static final String ROW = "%6s %8s %8s %9s %8s %8s %8s %8s %6s %8s%n";

  private final Bench options;
  private final Workload workload;
  private final LocalCluster cluster;
  private final Path folder;
  private final Judge judge;

  /** For each delta, until all engines had applied it. */
  private final List<Double> seconds = new ArrayList<>();

  SteadyDay(Bench options, Workload workload, LocalCluster cluster, Path folder) {
    this.options = options;
    this.workload = workload;
    this.cluster = cluster;
    this.folder = folder;
    judge = new Judge(workload);
  }

  void run(int deltas) throws SQLException, IOException {
    System.out.printf(
        Locale.ROOT,
        "%,d rows, %d deltas of %,d, %d hot and %d retained; %,d reads/s; %d cores%n",
        workload.baseRows(),
        deltas,
        workload.deltaRows(),
        HOT_DELTAS,
        RETAINED_DELTAS,
        options.rate,
        Runtime.getRuntime().availableProcessors());
    ConnectionSettings settings = cluster.connection();
    try (ShipmentsTable table = new ShipmentsTable(settings, workload);
        Connection connection = settings.connect(0)) {
      Sql.run(
          connection,
          "ALTER TABLE %s SET (hot_history = '%d deltas', retain_history = '%d deltas')"
              .formatted(ShipmentsTable.NAME, HOT_DELTAS, RETAINED_DELTAS));
      load(table, 0);
      System.out.printf(
          ROW,
          "deltas",
          "mean s",
          "read p99",
          "still hot",
          "heaps GB",
          "nodes GB",
          "cold GB",
          "store GB",
          "files",
          "periods");
      try (Readers readers =
          new Readers(settings, workload, judge, options.rate, options.connections)) {
        readers.beginWindow();
        for (int version = 1; version <= deltas; version++) {
          judge.loading();
          seconds.add(load(table, version));
          if (version % DELTAS_A_ROW == 0) {
            printRow(table, version, readers.endWindow());
            readers.beginWindow();
          }
        }
        new Report(System.out).failure(readers.firstFailure());
      }
      double first = mean(0, COMPARED);
      double last = mean(deltas - COMPARED, deltas);
      System.out.printf(
          Locale.ROOT,
          "the first %d took %.3f s each, and the last %.3f s: %.2f times%n%,d lookups and every scan were right%n",
          COMPARED,
          first,
          last,
          last / first,
          judge.verdict());
    }
  }

  private double load(ShipmentsTable table, int version) throws SQLException, IOException {
    List<Path> files = workload.write(version, options.files, folder);
    long start = System.nanoTime();
    judge.acknowledged(
        files.size() == 1
            ? table.copyIn(files.getFirst())
            : Loader.run(cluster.connection(), workload, files));
    table.awaitApplied(judge.deltas().getLast());
    double took = Clock.secondsSince(start);
    files.forEach(TextFiles::delete);
    return took;
  }

  private double mean(int from, int to) {
    return seconds.subList(Math.max(0, from), Math.min(seconds.size(), to)).stream()
        .mapToDouble(it -> it)
        .average()
        .orElseThrow();
  }

  private void printRow(ShipmentsTable table, int version, Latencies reads)
      throws SQLException, IOException {
    for (int checked : new int[] {version, Math.max(0, version - RETAINED_DELTAS * 9 / 10)}) {
      table.checkTotals(checked, judge.deltas().get(checked));
    }
    long nodeBytes =
        cluster.config().names().stream()
            .mapToLong(node -> LocalDisk.usedBytes(cluster.dataFolder(node)))
            .sum();
    System.out.printf(
        ROW,
        version,
        number(mean(version - DELTAS_A_ROW, version)),
        number(reads.millisAt(99)),
        table.statistic("last_delta - oldest_hot_delta"),
        DiskUse.gigabytes(liveHeapBytes()),
        DiskUse.gigabytes(nodeBytes),
        DiskUse.gigabytes(table.statistic("cold_bytes")),
        DiskUse.gigabytes(LocalDisk.usedBytes(cluster.folder().resolve("cold"))),
        table.statistic("cold_files"),
        table.statistic("cold_periods"));
  }

  /** Of all the nodes, each after a full collection. */
  private long liveHeapBytes() throws IOException {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    long bytes = 0;
    for (long pid : cluster.pids().values()) {
      try (BufferedReader lines =
          new ProcessBuilder(jcmd, Long.toString(pid), "GC.class_histogram")
              .start()
              .inputReader(UTF_8)) {
        bytes +=
            lines
                .lines()
                .filter(it -> it.startsWith("Total"))
                .mapToLong(it -> Long.parseLong(it.substring(it.lastIndexOf(' ') + 1)))
                .sum();
      }
    }
    return bytes;
  }
}
