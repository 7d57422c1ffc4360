package io.isochron.bench;

import static io.isochron.bench.Clock.pause;
import static io.isochron.bench.Clock.secondsSince;

import io.isochron.cli.kestrel.Judge;
import io.isochron.cli.kestrel.Latencies;
import io.isochron.cli.kestrel.Readers;
import io.isochron.cli.kestrel.ShipmentsTable;
import io.isochron.cli.kestrel.Workload;
import io.isochron.client.ConnectionSettings;
import io.isochron.client.Sql;
import io.isochron.config.TextFiles;
import io.isochron.core.error.SqlState;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** The main job before and after a fifth engine is added to its table, to show what that costs. */
final class AddedEngine {
  private static final Duration WARM_UP = Duration.ofSeconds(10);

  private final Bench options;
  private final Workload workload;
  private final ConnectionSettings settings;
  private final Path folder;
  private final Judge judge;

  AddedEngine(Bench options, Workload workload, ConnectionSettings settings, Path folder) {
    this.options = options;
    this.workload = workload;
    this.settings = settings;
    this.folder = folder;
    judge = new Judge(workload);
  }

  void run(String engine) throws SQLException, IOException {
    try (ShipmentsTable table = new ShipmentsTable(settings, workload);
        Connection connection = settings.connect(0)) {
      try {
        Sql.run(connection, "SET max_wait = '30min'");
        measure(table, connection, engine);
        List<String> checksums = checksums(connection);
        if (Set.copyOf(checksums).size() != 1) {
          throw SqlState.DAMAGED.error("the engines' checksums differ: " + checksums);
        }
        System.out.printf(
            "%,d reads were right, and %d engines agree%n", judge.verdict(), checksums.size());
      } finally {
        table.purge();
      }
    }
  }

  private void measure(ShipmentsTable table, Connection connection, String engine)
      throws SQLException, IOException {
    List<Path> base = nextFiles();
    commit(base);
    base.forEach(TextFiles::delete);
    awaitApplied(connection);
    System.out.printf(
        "%-18s %8s %10s %9s %12s %14s%n",
        "", "ack, s", "built-in", "all", "p99, ms", "p99 to the end");
    try (Readers readers =
        new Readers(settings, workload, judge, options.rate, options.connections)) {
      pause(WARM_UP);
      deltas("without " + engine, table, connection, readers);
      long start = System.nanoTime();
      String engines = String.join(",", ShipmentsTable.ENGINES) + "," + engine;
      Sql.run(
          connection,
          "ALTER TABLE %s SET (engines = %s)".formatted(ShipmentsTable.NAME, Sql.literal(engines)));
      awaitApplied(connection);
      System.out.printf(
          "%s got the table and its history in %.1f s%n", engine, secondsSince(start));
      deltas("with " + engine, table, connection, readers);
    }
  }

  /**
   * The first p99 is of the time until the built-in engines have the delta, the second of the rest.
   */
  private void deltas(String name, ShipmentsTable table, Connection connection, Readers readers)
      throws SQLException, IOException {
    for (int i = 0; i < options.deltas; i++) {
      List<Path> files = nextFiles();
      readers.beginWindow();
      long start = System.nanoTime();
      long delta = commit(files);
      double acknowledged = secondsSince(start);
      table.watch(delta, Duration.ofMillis(50), ShipmentsTable.Progress::isAppliedEverywhere);
      double builtIn = secondsSince(start);
      Latencies busy = readers.endWindow();
      readers.beginWindow();
      awaitApplied(connection);
      double all = secondsSince(start);
      System.out.printf(
          "%-18s %8.2f %10.2f %9.2f %12.2f %14.2f%n",
          name, acknowledged, builtIn, all, busy.millisAt(99), readers.endWindow().millisAt(99));
      files.forEach(TextFiles::delete);
    }
  }

  private static List<String> checksums(Connection connection) throws SQLException {
    List<String> checksums = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet engines = statement.executeQuery("CHECK TABLE " + ShipmentsTable.NAME)) {
      while (engines.next()) {
        checksums.add(engines.getString("checksum"));
      }
    }
    return checksums;
  }

  private List<Path> nextFiles() {
    return workload.write(judge.deltas().size(), options.files, folder);
  }

  private long commit(List<Path> files) throws IOException {
    judge.loading();
    long delta = Loader.run(settings, files);
    judge.acknowledged(delta);
    return delta;
  }

  private void awaitApplied(Connection connection) throws SQLException {
    Sql.run(connection, "SELECT await_applied(" + judge.deltas().getLast() + ")");
  }
}
