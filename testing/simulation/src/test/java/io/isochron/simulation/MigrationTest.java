package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.state.OpenWrite;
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
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Two clients race to run the same numbered migrations under every fault, while a third reads. Each
 * migration replaces a table and a view, and notes its number, in one transaction. Replay a failure
 * with {@code -Dmigration.first=SEED -Dmigration.seeds=1}.
 */
class MigrationTest {
  private static final long FIRST = Long.getLong("migration.first", 1);
  private static final long SEEDS = Long.getLong("migration.seeds", 8);
  private static final int MIGRATIONS = 6;
  private static final int ROWS = 12;
  private static final Duration CHAOS = Duration.ofSeconds(20);
  private static final Duration HEALING = Duration.ofMinutes(5);

  /** Any trace of a migration that failed would give a later try some other error. */
  private static final Set<SqlState> OF_FAULTS =
      Set.of(
          SqlState.NODE_UNREACHABLE,
          SqlState.UNAVAILABLE,
          SqlState.TABLE_BUSY,
          SqlState.ROLLED_BACK,
          SqlState.OUTCOME_UNKNOWN);

  @Test
  void eachMigrationTakesEffectOnceAndWholeWhateverFails() {
    int failures = LongStream.range(FIRST, FIRST + SEEDS).mapToInt(MigrationTest::run).sum();
    assertThat((long) failures).as("tries that faults ended").isGreaterThanOrEqualTo(SEEDS - 1);
  }

  private static int run(long seed) {
    SimWorld world = new SimWorld(seed);
    SimCluster cluster = new SimCluster(world, Plant.NONE);
    int[] failures = new int[1];
    try {
      world.run(Duration.ofHours(1), clock -> failures[0] = new Run(cluster, clock).script());
    } catch (AssertionError e) {
      throw new AssertionError("seed %d fails: %s".formatted(seed, e.getMessage()), e);
    }

    return failures[0];
  }

  private static final class Run {
    private final SimCluster cluster;
    private final Scheduler clock;
    private final SplittableRandom random;
    private final SqlClient sql;

    /** The latest migration that any client knows to have committed. */
    private int known;

    private int failures;
    private final Set<Integer> struck = new HashSet<>();

    Run(SimCluster cluster, Scheduler clock) {
      this.cluster = cluster;
      this.clock = clock;
      random = cluster.world.random();
      sql = new SqlClient(new Sessions(cluster, clock, new Ledger()));
    }

    int script() {
      cluster.nodes.forEach(cluster::start);
      Faults faults = new Faults(cluster, clock);
      sql.run(
          """
          SET max_wait = '1min';
          CREATE TABLE done (step INT PRIMARY KEY); INSERT INTO done VALUES (0);
          CREATE TABLE t0 (k INT PRIMARY KEY, n INT, d INT);
          INSERT INTO t0 SELECT g, g, 0 FROM generate_series(1, %d) g;
          CREATE VIEW latest AS TABLE t0"""
              .formatted(ROWS));
      Deadline deadline = clock.deadline(CHAOS.plus(HEALING));
      List<CompletableFuture<Done>> clients = new ArrayList<>();
      for (Runnable turn : List.<Runnable>of(this::migrate, this::migrate, this::read)) {
        clients.add(clock.spawn(() -> repeat(turn, deadline)));
      }
      faults.injectFor(CHAOS);
      faults.heal();
      clients.forEach(Futures::join);
      Simulation.eventually("the result can be checked", clock.deadline(HEALING), this::check);
      return failures;
    }

    private Done repeat(Runnable turn, Deadline deadline) {
      while (known < MIGRATIONS) {
        assertThat(deadline.hasPassed()).as("migration %d is stuck", known + 1).isFalse();
        try {
          turn.run();
        } catch (IsochronException e) {
          assertThat(e.state()).as(e.getMessage()).isIn(OF_FAULTS);
          failures += e.state() == SqlState.TABLE_BUSY ? 0 : 1;
        }
        clock.sleep(Duration.ofMillis(random.nextInt(1500)));
      }
      return Done.DONE;
    }

    private void migrate() {
      int step = known + 1;
      boolean commits = random.nextInt(4) > 0;
      if (step % 3 == 0 && struck.add(step)) {
        clock.start(this::crashTheGatewayOfAMigration);
      }
      try {
        sql.runPausing(
            """
            BEGIN; SET LOCAL label = 'step %1$d';
            CREATE TABLE t%1$d (k INT PRIMARY KEY, n INT, old INT) WITH (engines = '%3$s');
            INSERT INTO t%1$d SELECT k, n, d FROM t%2$d;
            ALTER TABLE t%1$d ADD d INT NOT NULL DEFAULT %1$d;
            SAVEPOINT s; DROP TABLE done; DELETE FROM t%1$d; ALTER TABLE t%1$d DROP n; ROLLBACK TO s;
            UPDATE t%1$d SET n = n + d WHERE k = 1;
            ALTER TABLE t%1$d DROP old;
            CREATE INDEX ON t%1$d (n);
            DROP TABLE t%2$d CASCADE %4$s;
            CREATE VIEW latest AS TABLE t%1$d;
            INSERT INTO done VALUES (%1$d);
            %5$s"""
                .formatted(
                    step,
                    step - 1,
                    String.join(",", Designer.anyEngines(random)),
                    random.nextBoolean() ? "PURGE" : "",
                    commits ? "COMMIT" : "ROLLBACK"),
            Duration.ofMillis(random.nextInt(400)));
        known = commits ? Math.max(known, step) : known;
      } catch (IsochronException e) {
        if (!"label".equals(e.fields().get(IsochronException.Field.CONSTRAINT))) {
          throw e;
        }
        known = Math.max(known, step);
      }
    }

    /** Random faults seldom meet a migration that has begun to define things. */
    private void crashTheGatewayOfAMigration() {
      while (known < MIGRATIONS) {
        for (OpenWrite write : cluster.referee.state().writes().values()) {
          if (!write.definitions().created().isEmpty()) {
            cluster
                .withRole(it -> it.name().equals(write.gateway().node()))
                .forEach(it -> it.crash(SimDisk.Crash.PROCESS));
            return;
          }
        }
        clock.sleep(Duration.ofMillis(random.nextInt(1, 500)));
      }
    }

    /** The view, its table and the list of steps are all of one migration. */
    private void read() {
      int least = known;
      List<String> row;
      try {
        row =
            sql.run(
                "SELECT (SELECT max(step) FROM done), min(d), max(d), count(d), sum(n) FROM latest");
      } catch (IsochronException e) {
        if (e.state() == SqlState.UNDEFINED_TABLE && e.getMessage().contains("purged")) {
          return;
        }
        throw e;
      }
      int step = Integer.parseInt(row.getFirst().substring(0, row.getFirst().indexOf('\t')));
      assertThat(step).isGreaterThanOrEqualTo(least);
      int sum = (ROWS * (ROWS + 1) + step * (step + 1)) / 2;
      assertThat(row).containsExactly("%d\t%1$d\t%1$d\t%d\t%d".formatted(step, ROWS, sum));
    }

    private void check() {
      read();
      assertThat(sql.run("SELECT count(*), count(label) FROM sys.deltas"))
          .containsExactly((MIGRATIONS + 1) + "\t" + MIGRATIONS);
      assertThat(sql.run("SELECT table_name FROM sys.tables ORDER BY 1"))
          .containsExactly("done", "t" + MIGRATIONS);
      assertThat(sql.run("SELECT count(*) FROM sys.events WHERE kind = 'create_index'"))
          .containsExactly("" + MIGRATIONS);
      assertThat(sql.run("CHECK TABLE t" + MIGRATIONS))
          .hasSizeGreaterThan(1)
          .allMatch(engine -> engine.contains("\t" + ROWS + "\t") && engine.endsWith("\tt"));
    }
  }
}
