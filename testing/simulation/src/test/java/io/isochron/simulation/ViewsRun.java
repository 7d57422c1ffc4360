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
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/**
 * One seeded run of writes, moves between engines and archiving under every kind of fault, in which
 * a materialized view must give the rows of its query at each delta that is read.
 */
final class ViewsRun {
  private static final int STEPS = 50;
  private static final Duration CHAOS = Duration.ofSeconds(20);
  private static final Duration HEALING = Duration.ofMinutes(5);

  private static final String QUERY =
      "SELECT n % 3 AS g, count(*), sum(n), avg(n / 4.0), min(n), max(k::text) FROM t WHERE n > 50 GROUP BY 1";

  private static final Set<SqlState> EXPECTED =
      Set.of(
          SqlState.NODE_UNREACHABLE,
          SqlState.UNAVAILABLE,
          SqlState.TABLE_BUSY,
          SqlState.ROLLED_BACK,
          SqlState.OUTCOME_UNKNOWN,
          SqlState.IO_ERROR);

  private final SimCluster cluster;
  private final Scheduler clock;
  private final SplittableRandom random;
  private final Sessions sessions;
  private final SqlClient sql;
  private final List<Long> deltas = new ArrayList<>();

  private ViewsRun(SimCluster cluster, Scheduler clock) {
    this.cluster = cluster;
    this.clock = clock;
    random = cluster.world.random();
    sessions = new Sessions(cluster, clock, new Ledger());
    sql = new SqlClient(sessions);
  }

  static void run(long seed) {
    SimWorld world = new SimWorld(seed);
    SimCluster cluster = new SimCluster(world, Plant.NONE);
    world.run(Duration.ofHours(1), clock -> new ViewsRun(cluster, clock).script());
  }

  private void script() {
    cluster.nodes.forEach(cluster::start);
    Faults faults = new Faults(cluster, clock);
    commit(
        "SET max_wait = '1min'; CREATE TABLE t (p INT, k INT, n BIGINT, PRIMARY KEY (p, k)) WITH (shard_by = 'p'); CREATE MATERIALIZED VIEW v AS "
            + QUERY);
    CompletableFuture<Done> breaking =
        clock.spawn(Futures.asSupplier(() -> faults.injectFor(CHAOS)));
    Futures.always(breaking, faults::heal);
    for (int step = 0; step < STEPS; step++) {
      attempt(this::change);
      List<Long> read = List.of(deltas.getLast(), deltas.getLast(), sessions.any(deltas));
      Futures.inParallel(
          clock, read, read.size(), delta -> attempt(() -> compare(delta, anyEngine())));
      clock.sleep(Duration.ofMillis(random.nextInt(600)));
    }
    Futures.join(breaking);
    Deadline deadline = clock.deadline(HEALING);
    for (long delta : deltas) {
      Simulation.eventually(
          "delta " + delta + " can be read", deadline, () -> compare(delta, "auto"));
    }
    Simulation.eventually("the view is kept again", deadline, this::requireKept);
  }

  private static void attempt(Runnable step) {
    try {
      step.run();
    } catch (IsochronException e) {
      assertThat(e.state()).as(e.getMessage()).isIn(EXPECTED);
    }
  }

  private void change() {
    int from = random.nextInt(600);
    switch (random.nextInt(12)) {
      case 0 ->
          sql.run(
              "ALTER TABLE t SET (engines = '%s')"
                  .formatted(String.join(",", Designer.anyEngines(random))));
      case 1 -> sql.run("ALTER TABLE t ARCHIVE HISTORY BEFORE DELTA " + sessions.any(deltas));
      case 2 -> commit("RESTORE TABLE t TO DELTA " + sessions.any(deltas));
      case 3 -> sessions.any(cluster.withRole(Node::isEngine)).crash(SimDisk.Crash.POWER_LOSS);
      case 4, 5 -> commit("DELETE FROM t WHERE n < " + from);
      case 6 -> commit("UPDATE t SET n = n + 1 WHERE k > " + from);
      default ->
          commit(
              "UPSERT INTO t SELECT i %% 5, i, i * %d %% 1000 FROM generate_series(%d, %d) i"
                  .formatted(
                      random.nextInt(1000),
                      from,
                      from + random.nextInt(random.nextBoolean() ? 3 : 600)));
    }
  }

  private void commit(String write) {
    deltas.add(Long.parseLong(sql.run(write + "; COMMIT; SELECT read_delta()").getFirst()));
  }

  private void compare(long delta, String engine) {
    List<String> kept =
        sql.run(
            "SET engine = '%s'; SELECT * FROM v FOR SYSTEM_TIME AS OF DELTA %d"
                .formatted(engine, delta));
    assertThat(kept)
        .as("the view at delta %d from %s", delta, engine)
        .isEqualTo(sql.run("SET delta = " + delta + "; " + QUERY));
  }

  private void requireKept() {
    if (sql.run("EXPLAIN ANALYZE TABLE v").stream().anyMatch(it -> it.startsWith("Shard scans"))) {
      throw SqlState.UNAVAILABLE.error("some shards are still scanned");
    }
    assertThat(sql.run("CHECK TABLE t")).allMatch(it -> it.endsWith("\tt"));
  }

  private String anyEngine() {
    return random.nextInt(3) > 0 ? "auto" : sessions.any(SimCluster.ENGINES);
  }
}
