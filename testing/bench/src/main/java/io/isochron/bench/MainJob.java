package io.isochron.bench;

import static io.isochron.bench.Clock.pause;
import static io.isochron.bench.Clock.secondsSince;
import static io.isochron.cli.kestrel.ShipmentsTable.ENGINES;
import static java.util.Objects.requireNonNull;

import io.isochron.cli.kestrel.Judge;
import io.isochron.cli.kestrel.Readers;
import io.isochron.cli.kestrel.ShipmentsTable;
import io.isochron.cli.kestrel.Workload;
import io.isochron.client.ConnectionSettings;
import io.isochron.config.TextFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Loads the base, times each delta under the readers, and checks every version afterwards. */
final class MainJob {
  /** The resolution of each engine's time. Looking more often would disturb what we measure. */
  private static final Duration LOOK_INTERVAL = Duration.ofMillis(20);

  private static final Duration WARM_UP = Duration.ofSeconds(10);
  private static final Duration IDLE = Duration.ofSeconds(3);
  private static final Duration OUTAGE = Duration.ofSeconds(5);
  private static final Duration LATER = Duration.ofSeconds(15);
  private static final List<String> SCANNERS = List.of("column", "analytic");
  private static final int TOTALS_TRIES = 3;
  private static final int THROTTLING = 10;

  private final Bench options;
  private final Workload workload;
  private final ConnectionSettings settings;
  private final @Nullable Mishaps mishaps;
  private final Path folder;
  private final List<String> loaderEntry;
  private final Judge judge;
  private final Report report = new Report(System.out);
  private final Map<Integer, List<Path>> written = new HashMap<>();

  MainJob(
      Bench options,
      Workload workload,
      ConnectionSettings settings,
      @Nullable Mishaps mishaps,
      Path folder,
      List<String> loaderEntry) {
    this.loaderEntry = loaderEntry;
    this.mishaps = mishaps;
    this.options = options;
    this.workload = workload;
    this.settings = settings;
    this.folder = folder;
    judge = new Judge(workload);
  }

  void run() throws SQLException, IOException {
    report.begin(workload, options);
    try (ShipmentsTable table = new ShipmentsTable(settings, workload)) {
      try {
        measure(table);
      } finally {
        if (options.usesRunningCluster()) {
          table.purge();
        }
      }
    }
  }

  private void measure(ShipmentsTable table) throws SQLException, IOException {
    Timing base = load(table, files(0), ENGINES);
    report.base(base);
    files(0).forEach(TextFiles::delete);
    List<String> awaited = ENGINES.stream().filter(e -> !e.equals(options.throttled)).toList();
    throttle(base);
    for (int version = 1; options.ahead && version <= options.deltas; version++) {
      files(version);
    }
    // Otherwise the first totals that count would also time the compiler.
    fastestTotals(table, awaited, TOTALS_TRIES);
    try (Readers readers =
        new Readers(settings, workload, judge, options.rate, options.connections)) {
      pause(WARM_UP);
      readers.beginWindow();
      pause(IDLE);
      report.idle(readers.endWindow());
      for (int version = 1; version <= options.deltas; version++) {
        List<Path> files = files(version);
        readers.beginWindow();
        Timing timing = load(table, files, awaited);
        report.delta(timing, readers.endWindow());
        judge.verdict();
        if (version == options.deltas) {
          Map<String, Double> atOnce = fastestTotals(table, awaited, 1);
          pause(LATER);
          report.totals(atOnce, fastestTotals(table, awaited, TOTALS_TRIES));
        }
        if (!options.ahead) {
          files.forEach(TextFiles::delete);
        }
      }
      if (options.throttled != null) {
        requireNonNull(mishaps).cap(options.throttled, 0);
        awaitApplied(table);
      }
      if (options.stalls) {
        for (Mishaps.Outage outage : Mishaps.Outage.values()) {
          strike(table, readers, outage);
        }
      }
      report.failure(readers.firstFailure());
    }
    List<Long> deltas = judge.deltas();
    for (int version = 0; version < deltas.size(); version++) {
      table.checkTotals(version, deltas.get(version));
    }
    report.end(judge.verdict());
  }

  /** An engine's speed is taken to be the one at which it took the base. */
  private void throttle(Timing base) {
    String engine = options.throttled;
    if (engine != null) {
      long cap =
          (long) (workload.baseRows() / requireNonNull(base.engines().get(engine))) / THROTTLING;
      requireNonNull(mishaps).cap(engine, Math.max(1, cap));
      report.throttled(engine, cap);
    }
  }

  /** The seconds that each scanning engine takes for the latest totals. */
  private Map<String, Double> fastestTotals(ShipmentsTable table, List<String> engines, int tries)
      throws SQLException {
    Map<String, Double> seconds = new LinkedHashMap<>();
    for (String engine : SCANNERS.stream().filter(engines::contains).toList()) {
      for (int i = 0; i < tries; i++) {
        long start = System.nanoTime();
        table.askTotals(judge.deltas().getLast(), engine);
        seconds.merge(engine, secondsSince(start), Math::min);
      }
    }
    return seconds;
  }

  /** Takes a memory node away just as a delta commits, when every engine is busiest. */
  private void strike(ShipmentsTable table, Readers readers, Mishaps.Outage outage)
      throws SQLException, IOException {
    Mishaps nodes = requireNonNull(mishaps);
    List<Path> files = files(judge.deltas().size());
    commit(files);
    readers.beginWindow();
    nodes.begin(outage);
    pause(OUTAGE);
    report.outage(outage.name(), readers.endWindow());
    readers.beginWindow();
    nodes.end(outage);
    awaitApplied(table);
    report.outage("BACK", readers.endWindow());
    files.forEach(TextFiles::delete);
  }

  private void awaitApplied(ShipmentsTable table) throws SQLException {
    table.watch(
        judge.deltas().getLast(), LOOK_INTERVAL, ShipmentsTable.Progress::isAppliedEverywhere);
  }

  private List<Path> files(int version) {
    return written.computeIfAbsent(version, _ -> workload.write(version, options.files, folder));
  }

  private long commit(List<Path> files) throws IOException {
    judge.loading();
    long delta = Loader.run(loaderEntry, settings, workload, files);
    judge.acknowledged(delta);
    return delta;
  }

  /** The clock starts before the loader's process does. */
  private Timing load(ShipmentsTable table, List<Path> files, List<String> awaited)
      throws SQLException, IOException {
    long bytes = files.stream().mapToLong(file -> file.toFile().length()).sum();
    long start = System.nanoTime();
    long delta = commit(files);
    double acknowledged = secondsSince(start);
    Map<String, Double> engines = new HashMap<>();
    table.watch(
        delta,
        LOOK_INTERVAL,
        progress -> {
          awaited.stream()
              .filter(progress::isApplied)
              .forEach(engine -> engines.putIfAbsent(engine, secondsSince(start)));
          return engines.size() == awaited.size();
        });
    if (awaited.equals(ENGINES)) {
      table.awaitApplied(delta);
    }
    return new Timing(delta, bytes, acknowledged, engines, secondsSince(start));
  }
}
