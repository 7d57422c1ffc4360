package io.isochron.cli.demo;

import static io.isochron.cli.kestrel.ShipmentsTable.ENGINES;
import static java.util.Objects.requireNonNull;

import io.isochron.cli.cluster.LocalCluster;
import io.isochron.cli.kestrel.Judge;
import io.isochron.cli.kestrel.Key;
import io.isochron.cli.kestrel.Readers;
import io.isochron.cli.kestrel.Scratch;
import io.isochron.cli.kestrel.ShipmentsTable;
import io.isochron.cli.kestrel.ShipmentsTable.Progress;
import io.isochron.cli.kestrel.ShipmentsTable.ShardState;
import io.isochron.cli.kestrel.Workload;
import io.isochron.client.ConnectionSettings;
import io.isochron.config.ClusterConfig;
import io.isochron.config.ConfigFile;
import io.isochron.config.NodeConfig;
import io.isochron.config.Secrets;
import io.isochron.core.batch.Shards;
import io.isochron.core.error.SqlState;
import io.isochron.loader.load.Load;
import io.isochron.loader.load.Loader;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** What the demo does, in order. */
final class Story {
  private static final String ENGINE = "analytic";
  private static final String VICTIM = "analytic-1";

  /** The victim is slowed until a delta takes it this long, so that halfway is easy to hit. */
  private static final Duration SLOW_APPLY = Duration.ofSeconds(4);

  private static final Duration LOOK_INTERVAL = Duration.ofMillis(100);
  private static final int NODE_MEMORY_MB = 768;
  private static final int FILES = 4;
  private static final int CONNECTIONS = 32;

  private final Scratch scratch;
  private final Display display;
  private final int readsPerSecond;
  private final Workload workload;
  private final Judge judge;

  Story(Scratch scratch, Display display) {
    this.scratch = scratch;
    this.display = display;
    int scale = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8);
    readsPerSecond = 100 * scale;
    workload = new Workload(1, 100_000L * scale, 50_000L * scale, Key.BIGINT);
    judge = new Judge(workload);
  }

  void tell(int port, boolean pause) throws SQLException, IOException {
    Map<String, Integer> shape = new HashMap<>(Map.of("gateway", 1));
    ENGINES.forEach(engine -> shape.put(engine, 1));
    ClusterConfig config = Scratch.config(port, shape);
    for (NodeConfig node : config.nodes()) {
      config = config.with(node.withMemoryMb(NODE_MEMORY_MB));
    }
    long cap = workload.deltaRows() / SLOW_APPLY.toSeconds();
    display.step("Starting 3 catalog nodes, a gateway, and a node for each of the four engines.");
    display.note(
        "%s is held to %,d rows a second, so that we can catch it mid-delta.", VICTIM, cap);
    LocalCluster cluster =
        scratch.start(config.with(config.node(VICTIM).withApplyRowsPerSecond(cap)));
    ConnectionSettings settings = cluster.connection();
    display.step(
        "The web console is at %s, for the user %s.",
        config.consoleAddress().orElseThrow(), Secrets.ADMIN);
    display.note("Its password: cat %s", ConfigFile.in(cluster.folder()).secrets().passwordFile());
    if (pause) {
      display.awaitEnter("Press Enter to begin.");
    } else {
      display.note("With --pause, the demo waits for you to sign in.");
    }

    try (ShipmentsTable table = new ShipmentsTable(settings, workload)) {
      display.step("Loading %,d shipments of Kestrel Freight.", workload.baseRows());
      watch(table, load(settings), Progress::isAppliedEverywhere);

      try (Readers readers = new Readers(settings, workload, judge, readsPerSecond, CONNECTIONS)) {
        display.step("Readers begin: %,d lookups a second, each checked.", readsPerSecond);
        display.follow(readers.beginWindow());
        changeAndCrash(cluster, table);
        long failures = readers.endWindow().failures();
        if (failures > 0) {
          throw SqlState.UNAVAILABLE.error(
              failures + " reads failed; the first: " + readers.firstFailure());
        }
      }
      long reads = judge.verdict();
      compareEngines(table);
      display.step("All four engines agree at every delta, with each other and with the model.");
      display.note("%,d reads ran through it all: none failed, was wrong or was stale.", reads);
    }
    if (pause) {
      display.awaitEnter("Press Enter to stop the cluster and delete it.");
    }
  }

  private void changeAndCrash(LocalCluster cluster, ShipmentsTable table) throws SQLException {
    ConnectionSettings settings = cluster.connection();
    display.step("Loading %,d inserts, updates and deletes as one write.", workload.deltaRows());
    watch(table, load(settings), Progress::isAppliedEverywhere);

    display.step("Loading another delta. %s will not live to finish it.", VICTIM);
    crashHalfway(cluster, table, load(settings));

    display.step("Loading a delta with %s dead. Writes and reads go on.", VICTIM);
    long missed = load(settings);
    watch(
        table, missed, now -> ENGINES.stream().allMatch(e -> e.equals(ENGINE) || now.isApplied(e)));

    display.step("Restarting %s at full speed. It catches up by itself.", VICTIM);
    cluster.configure(VICTIM, node -> node.withApplyRowsPerSecond(0));
    scratch.restart(VICTIM);
    watch(table, missed, Progress::isAppliedEverywhere);

    display.step("Loading a last delta into the healed cluster.");
    watch(table, load(settings), Progress::isAppliedEverywhere);
  }

  private void crashHalfway(LocalCluster cluster, ShipmentsTable table, long delta)
      throws SQLException {
    ProcessHandle victim =
        ProcessHandle.of(requireNonNull(cluster.pids().get(VICTIM))).orElseThrow();
    Progress last =
        watch(table, delta, now -> now.count(ENGINE, ShardState.APPLIED) >= Shards.DEFAULT / 2 - 1);
    victim.destroyForcibly();
    cluster.kill(VICTIM);
    int applied = last.count(ENGINE, ShardState.APPLIED);
    if (applied > Shards.DEFAULT * 3 / 4) {
      throw SqlState.UNAVAILABLE.error(
          "the moment was missed: %s had applied %d shards; try again on a less busy machine"
              .formatted(VICTIM, applied));
    }
    display.step(
        "kill -9 %d: %s dies with delta %d in %d of its %d shards.",
        victim.pid(), VICTIM, delta, applied, Shards.DEFAULT);
  }

  private long load(ConnectionSettings settings) throws SQLException {
    List<Path> files = workload.write(judge.deltas().size(), FILES, scratch.folder());
    judge.loading();
    long start = System.nanoTime();
    long delta =
        Loader.load(
            settings,
            Load.of(ShipmentsTable.NAME, workload.shape().columns(), files),
            this::noteRetry);
    judge.acknowledged(delta);
    display.note("Committed as delta %d in %.2f s.", delta, (System.nanoTime() - start) / 1e9);
    return delta;
  }

  private void noteRetry(String why) {
    scratch.requireOpen();
    display.note("%s", why);
  }

  private Progress watch(ShipmentsTable table, long delta, Predicate<Progress> enough)
      throws SQLException {
    return table.watch(
        delta,
        LOOK_INTERVAL,
        now -> {
          boolean last = enough.test(now);
          display.progress(now, last);
          return last;
        });
  }

  private void compareEngines(ShipmentsTable table) throws SQLException {
    display.step("Each engine's checksum of the whole table, as of every delta:");
    display.checksums("delta", "rows", ENGINES);
    List<Long> deltas = judge.deltas();
    for (int version = 0; version < deltas.size(); version++) {
      long delta = deltas.get(version);
      List<String> checksums = table.checksums(delta);
      long rows = table.checkTotals(version, delta).rows();
      display.checksums(Long.toString(delta), String.format(Locale.ROOT, "%,d", rows), checksums);
      if (Set.copyOf(checksums).size() != 1) {
        throw SqlState.INTERNAL.error("the engines disagree at delta " + delta + ": " + checksums);
      }
    }
  }
}
