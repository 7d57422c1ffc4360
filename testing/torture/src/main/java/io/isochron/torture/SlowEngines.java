package io.isochron.torture;

import static io.isochron.cli.kestrel.ShipmentsTable.ShardState.APPLIED;

import io.isochron.cli.kestrel.Latencies;
import io.isochron.cli.kestrel.Readers;
import io.isochron.cli.kestrel.ShipmentsTable;
import io.isochron.client.Sql;
import io.isochron.torture.clients.Broken;
import io.isochron.torture.clients.Patience;
import io.isochron.torture.faults.Rig;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/** The cases in which one engine's apply rate is capped, so that a delta can be caught part-way. */
final class SlowEngines {
  private static final int SHARDS = 64;
  private static final Duration LOOK_INTERVAL = Duration.ofMillis(50);

  /** How long the capped engine takes over a delta. */
  private static final int DRAIN_SECONDS = 20;

  private final Run run;
  private final Rig rig;

  SlowEngines(Run run) throws IOException {
    this.run = run;
    rig = run.start(Map.of(), false);
  }

  /** Loads the base, and then restarts an engine's node with a cap. */
  private void prepare(Freight freight, String engine) throws SQLException {
    freight.load();
    freight.awaitApplied();
    rig.restartCapped(engine + "-1", run.options.rows() / DRAIN_SECONDS);
    freight.awaitApplied();
  }

  /** Three engines have applied a delta, and the analytic one dies after half of its shards. */
  void halfApplied() throws SQLException {
    String slow = "analytic";
    try (Freight freight = new Freight(run, rig.settings(), run.options.rows())) {
      prepare(freight, slow);
      try (Readers readers = freight.readers("auto")) {
        Latencies reads = readers.beginWindow();
        long delta = freight.load();
        int applied =
            freight
                .table
                .watch(
                    delta,
                    LOOK_INTERVAL,
                    progress ->
                        progress.count(slow, APPLIED) >= SHARDS / 2
                            && ShipmentsTable.ENGINES.stream()
                                .allMatch(
                                    engine -> engine.equals(slow) || progress.isApplied(engine)))
                .count(slow, APPLIED);
        rig.kill(slow + "-1");
        run.note("it had applied %d of %d shards".formatted(applied, SHARDS));
        Broken.unless(applied < SHARDS, "the analytic engine had finished before it was killed");
        requireRefused(slow);
        rig.restartCapped(slow + "-1", 0);
        freight.awaitApplied();
        requireNoFailure(readers);
        run.note("%,d reads went on meanwhile".formatted(reads.reads()));
      }
      freight.verify();
    }
  }

  private void requireRefused(String engine) {
    try (Connection connection = rig.settings().connect(0)) {
      Sql.run(connection, "SET max_wait = '1s'; SET engine = " + Sql.literal(engine));
      throw new Broken(
          "a dead engine counted "
              + Sql.column(connection, "SELECT count(*) FROM " + ShipmentsTable.NAME));
    } catch (SQLException e) {
      Broken.unless(
          "55000".equals(e.getSQLState()),
          "a read of a dead engine failed with " + Sql.describe(e));
    }
  }

  /**
   * A stage drains slowly into the memory engine, which alone answers reads of the latest version.
   */
  void drain() throws SQLException {
    String slow = "memory";
    try (Freight freight = new Freight(run, rig.settings(), run.options.rows())) {
      prepare(freight, slow);
      try (Readers readers = freight.readers(slow)) {
        Patience.sleep(Duration.ofSeconds(3));
        long delta = freight.load();
        run.note("delta " + delta + " is acknowledged");
        Latencies reads = readers.beginWindow();
        AtomicLong early = new AtomicLong();
        freight.table.watch(
            delta,
            LOOK_INTERVAL,
            progress -> {
              if (progress.count(slow, APPLIED) < SHARDS / 2) {
                early.set(reads.reads());
              }
              return progress.isApplied(slow);
            });
        requireNoFailure(readers);
        run.note(
            "%,d reads while the stage drained, %,d of them before half had: p99 %.1f ms, p99.9 %.1f ms"
                .formatted(reads.reads(), early.get(), reads.millisAt(99), reads.millisAt(99.9)));
        Broken.unless(early.get() > 0, "no read was answered from the stage");
      }
      freight.verify();
    }
  }

  private static void requireNoFailure(Readers readers) {
    readers.endWindow();
    Broken.unless(readers.firstFailure() == null, "a read failed: " + readers.firstFailure());
  }
}
