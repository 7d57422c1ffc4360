package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.state.Node;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.testkit.sim.SimDisk;
import io.isochron.testkit.sim.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One seeded run of random SQL: writes, schema changes, restores, tags, archiving and truncation,
 * between restarts and, for every second seed, under all the other faults. The past must not
 * change.
 */
final class AuditRun {
  private static final int STEPS = 60;
  private static final Duration CHAOS = Duration.ofSeconds(20);
  private static final Duration HEALING = Duration.ofMinutes(5);

  /** What faults can cause, and what a statement chosen blindly can run into. */
  private static final Set<SqlState> EXPECTED =
      Set.of(
          SqlState.NODE_UNREACHABLE,
          SqlState.UNAVAILABLE,
          SqlState.TABLE_BUSY,
          SqlState.ROLLED_BACK,
          SqlState.OUTCOME_UNKNOWN,
          SqlState.IO_ERROR,
          SqlState.HISTORY_GONE,
          SqlState.DEPENDED_ON,
          SqlState.DUPLICATE_COLUMN,
          SqlState.UNDEFINED_COLUMN,
          SqlState.DUPLICATE_OBJECT,
          SqlState.NOT_SUPPORTED);

  private final SimCluster cluster;
  private final Scheduler clock;
  private final SplittableRandom random;
  private final Sessions sessions;
  private final SqlClient sql;
  private final Auditor auditor;

  private AuditRun(SimCluster cluster, Scheduler clock) {
    this.cluster = cluster;
    this.clock = clock;
    random = cluster.world.random();
    sessions = new Sessions(cluster, clock, new Ledger());
    sql = new SqlClient(sessions);
    auditor = new Auditor(sql, sessions);
  }

  static Auditor run(long seed, Plant plant) {
    SimWorld world = new SimWorld(seed);
    SimCluster cluster = new SimCluster(world, plant);
    AtomicReference<Auditor> auditor = new AtomicReference<>();
    try {
      world.run(
          Duration.ofHours(1),
          clock -> auditor.set(new AuditRun(cluster, clock).script(seed % 2 == 0)));
    } catch (AssertionError e) {
      throw new AssertionError("seed %d fails: %s".formatted(seed, e.getMessage()), e);
    }
    return auditor.get();
  }

  private Auditor script(boolean chaos) {
    cluster.nodes.forEach(cluster::start);
    Faults faults = new Faults(cluster, clock);
    sql.run(
        "SET max_wait = '1min'; CREATE TABLE t (k TEXT PRIMARY KEY, n BIGINT) WITH ("
            + anyEngines()
            + ")");
    auditor.noteLatest();
    CompletableFuture<Done> breaking =
        clock.spawn(Futures.asSupplier(() -> faults.injectFor(chaos ? CHAOS : Duration.ZERO)));
    Futures.always(breaking, faults::heal);
    for (int step = 0; step < STEPS; step++) {
      try {
        doSomething();
        auditor.noteLatest();
        if (random.nextInt(4) == 0) {
          auditor.check(sessions.any(auditor.deltas()), anyKey());
        }
      } catch (IsochronException e) {
        assertThat(e.state()).as(e.getMessage()).isIn(EXPECTED);
      }
      // Time for checkpoints, merges, policies and repairs.
      clock.sleep(Duration.ofMillis(random.nextInt(600)));
    }
    Futures.join(breaking);
    Deadline deadline = clock.deadline(HEALING);
    for (long delta : auditor.deltas()) {
      Simulation.eventually(
          "delta " + delta + " can be checked", deadline, () -> auditor.check(delta, anyKey()));
    }
    return auditor;
  }

  private void doSomething() {
    long delta = sessions.any(auditor.deltas());
    switch (random.nextInt(20)) {
      case 0, 1 -> addColumn();
      case 2 ->
          sql.run(
              "ALTER TABLE t "
                  + sessions.any(
                      List.of(
                          "DROP " + anyExtra(),
                          "RENAME %s TO %s".formatted(anyExtra(), anyExtra()))));
      case 3 -> sql.run("ALTER TABLE t SET (" + anyEngines() + ")");
      case 4, 5 -> sql.run("ALTER TABLE t ARCHIVE HISTORY BEFORE DELTA " + delta);
      case 6 -> sql.run("ALTER TABLE t TRUNCATE HISTORY BEFORE DELTA " + delta / 2);
      case 7 ->
          sql.run(
              random.nextBoolean()
                  ? "CREATE TAG kept AS OF DELTA " + delta
                  : "DROP TAG IF EXISTS kept");
      case 8 ->
          sql.run(
              "ALTER TABLE t SET (hot_history = '%d deltas', retain_history = '%d deltas')"
                  .formatted(random.nextInt(9), random.nextInt(15, 40)));
      case 9 -> auditor.requireSameRows(commit("RESTORE TABLE t TO DELTA " + delta), delta);
      case 10 -> revert();
      case 11 -> sessions.any(cluster.withRole(Node::isEngine)).crash(SimDisk.Crash.POWER_LOSS);
      case 12 -> sql.run("DELETE FROM t WHERE n % 3 = " + random.nextInt(3));
      case 13, 14, 15 ->
          sql.run(
              "UPDATE t SET %s = n + 1 WHERE n %% 2 = %d".formatted(anyExtra(), random.nextInt(2)));
      default -> sql.run(anyUpsert());
    }
  }

  private void addColumn() {
    String type = sessions.any(List.of("BIGINT", "TEXT", "DECIMAL(30,0)"));
    String value = random.nextInt(3) == 0 ? null : "" + random.nextInt(1000);
    String rules =
        value == null ? "" : (random.nextBoolean() ? "NOT NULL " : "") + "DEFAULT '" + value + "'";
    long before = auditor.noteLatest();
    long added = commit("ALTER TABLE t ADD %s %s %s".formatted(anyExtra(), type, rules));
    if (added == before + 1) {
      auditor.requireNewColumn(added, value == null ? "\\N" : value);
    }
  }

  private void revert() {
    long before = auditor.noteLatest();
    long written = commit(anyUpsert());
    long reverted = commit("REVERT DELTA " + written);
    // A write of unknown outcome may have come in between.
    if (reverted == before + 2) {
      auditor.requireSameRows(reverted, before);
    }
  }

  /** Runs a write, and has the auditor see its delta. */
  private long commit(String write) {
    long delta = Long.parseLong(sql.run(write + "; COMMIT; SELECT last_commit_delta()").getFirst());
    auditor.note(delta);
    return delta;
  }

  private String anyUpsert() {
    return Stream.generate(() -> "('%s', %d)".formatted(anyKey(), random.nextInt(1000)))
        .limit(random.nextInt(1, 30))
        .collect(Collectors.joining(", ", "UPSERT INTO t (k, n) VALUES ", ""));
  }

  private String anyEngines() {
    return "engines = '" + String.join(",", Designer.anyEngines(random)) + "'";
  }

  private String anyKey() {
    return sessions.any(Rows.KEYS);
  }

  private String anyExtra() {
    return "extra" + random.nextInt(2);
  }
}
