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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The main job before and after more engines are added to its table, to show what that costs. */
final class AddedEngines {
  static final int TRIES = 3;

  private static final Duration LOOK_INTERVAL = Duration.ofMillis(50);
  private static final Duration WARM_UP = Duration.ofSeconds(10);

  private final Bench options;
  private final Workload workload;
  private final ConnectionSettings settings;
  private final Path folder;
  private final Judge judge;

  AddedEngines(Bench options, Workload workload, ConnectionSettings settings, Path folder) {
    this.options = options;
    this.workload = workload;
    this.settings = settings;
    this.folder = folder;
    judge = new Judge(workload);
  }

  void run(List<String> engines, LongConsumer afterLastDelta) throws SQLException, IOException {
    try (ShipmentsTable table = new ShipmentsTable(settings, workload);
        Connection connection = settings.connect(0)) {
      try {
        Sql.run(connection, "SET max_wait = '30min'");
        measure(table, connection, engines);
        for (String engine : engines) {
          timeReports(connection, engine);
        }
        List<String> checksums = checksums(connection);
        if (Set.copyOf(checksums).size() != 1) {
          throw SqlState.DAMAGED.error("the engines' checksums differ: " + checksums);
        }
        System.out.printf(
            "%,d reads were right, and %d engines agree%n", judge.verdict(), checksums.size());
        afterLastDelta.accept(judge.deltas().getLast());
      } finally {
        table.purge();
      }
    }
  }

  private void measure(ShipmentsTable table, Connection connection, List<String> added)
      throws SQLException, IOException {
    List<Path> base = nextFiles();
    commit(base);
    base.forEach(TextFiles::delete);
    awaitApplied(connection);
    try (Readers readers =
        new Readers(settings, workload, judge, options.rate, options.connections)) {
      pause(WARM_UP);
      deltas(List.of(), Math.min(TRIES, options.deltas), table, connection, readers);
      long start = System.nanoTime();
      String engines = String.join(",", ShipmentsTable.ENGINES) + "," + String.join(",", added);
      Sql.run(
          connection,
          "ALTER TABLE %s SET (engines = %s)".formatted(ShipmentsTable.NAME, Sql.literal(engines)));
      awaitApplied(connection);
      System.out.printf("%s got the table and its history in %.1f s%n", added, secondsSince(start));
      deltas(added, options.deltas, table, connection, readers);
    }
  }

  private void deltas(
      List<String> added, int count, ShipmentsTable table, Connection connection, Readers readers)
      throws SQLException, IOException {
    System.out.println(
        "Seconds until acknowledged, and until built-in engines have it; read p99 in ms until then, and after"
            + added.stream()
                .map(it -> "; " + it + "'s seconds, and its lookups' p99/longest in ms")
                .collect(Collectors.joining()));
    long due = System.nanoTime();
    for (int i = 0; i < count; i++) {
      List<Path> files = nextFiles();
      pause(Duration.ofNanos(Math.max(0, due - System.nanoTime())));
      due = System.nanoTime() + Duration.ofSeconds(added.isEmpty() ? 0 : options.apart).toNanos();
      delta(files, added, table, readers);
      awaitApplied(connection);
      files.forEach(TextFiles::delete);
    }
  }

  private void delta(List<Path> files, List<String> added, ShipmentsTable table, Readers readers)
      throws SQLException, IOException {
    long last = judge.deltas().getLast();
    List<EngineLookups> lookups =
        added.stream()
            .map(it -> new EngineLookups(settings, it, last, workload.baseRows()))
            .toList();
    readers.beginWindow();
    long start = System.nanoTime();
    long delta = commit(files);
    double acknowledged = secondsSince(start);
    Map<String, Double> seconds = new HashMap<>();
    Predicate<ShipmentsTable.Progress> noting =
        progress -> {
          added.stream()
              .filter(progress::isApplied)
              .forEach(it -> seconds.putIfAbsent(it, secondsSince(start)));
          return true;
        };
    table.watch(delta, LOOK_INTERVAL, noting.and(ShipmentsTable.Progress::isAppliedEverywhere));
    double builtIn = secondsSince(start);
    Latencies busy = readers.endWindow();
    readers.beginWindow();
    table.watch(delta, LOOK_INTERVAL, noting.and(_ -> seconds.size() == added.size()));
    System.out.printf(
        "%.2f %.2f; %.1f %.1f",
        acknowledged, builtIn, busy.millisAt(99), readers.endWindow().millisAt(99));
    for (int i = 0; i < added.size(); i++) {
      Latencies held = lookups.get(i).end();
      System.out.printf(
          "; %.2f %.0f/%.0f", seconds.get(added.get(i)), held.millisAt(99), held.longestMillis());
    }
    System.out.println();
  }

  private static void timeReports(Connection connection, String engine) throws SQLException {
    Sql.run(connection, "SET engine = " + Sql.literal(engine));
    System.out.print(engine + " report, s:");
    for (int i = 0; i < TRIES; i++) {
      long start = System.nanoTime();
      Sql.run(
          connection,
          "SELECT origin, status, sum(charge), count(*) FROM %s GROUP BY origin, status"
              .formatted(ShipmentsTable.NAME));
      System.out.printf(" %.2f", secondsSince(start));
    }
    System.out.println();
    Sql.run(connection, "RESET engine");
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
    long delta = Loader.run(settings, workload, files);
    judge.acknowledged(delta);
    return delta;
  }

  private void awaitApplied(Connection connection) throws SQLException {
    Sql.run(connection, "SELECT await_applied(" + judge.deltas().getLast() + ")");
  }
}
