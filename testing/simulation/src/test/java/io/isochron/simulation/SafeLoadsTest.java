package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.state.Node;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.RetryingTask;
import io.isochron.core.run.Scheduler;
import io.isochron.testkit.feeding.Feeder;
import io.isochron.testkit.sim.SimDisk;
import io.isochron.testkit.sim.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Clients check their loads and send late rows under faults. Replay a failure with {@code
 * -Dfeeds.first=SEED -Dfeeds.seeds=1}.
 */
class SafeLoadsTest {
  private static final int COMMITS = 8;
  private static final Duration CHAOS = Duration.ofSeconds(10);

  static LongStream seeds() {
    long first = Long.getLong("feeds.first", 1);
    return LongStream.range(first, first + Long.getLong("feeds.seeds", 4));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aPreparedWriteShowsWhatItSavesAndNoLateRowIsSaved(long seed) {
    SimWorld world = new SimWorld(seed);
    SimCluster cluster = new SimCluster(world, Plant.NONE);
    world.run(Duration.ofHours(1), clock -> play(cluster, clock));
  }

  private static void play(SimCluster cluster, Scheduler clock) {
    cluster.nodes.forEach(cluster::start);
    Faults faults = new Faults(cluster, clock);
    Sessions sessions = new Sessions(cluster, clock, new Ledger());
    CompletableFuture<Done> breaking =
        clock.spawn(Futures.asSupplier(() -> faults.injectFor(CHAOS)));
    Futures.always(breaking, faults::heal);
    List<Feeder> clients =
        IntStream.range(0, 3)
            .mapToObj(i -> new Feeder(_ -> new SimLink(sessions, clock), cluster.world.random(), i))
            .toList();
    Deadline deadline = clock.deadline(Duration.ofMinutes(5));
    Futures.inParallel(
        clock,
        clients,
        clients.size(),
        client -> {
          while (!breaking.isDone() || client.commits() < COMMITS) {
            assertThat(deadline.hasPassed()).as("a client is stuck").isFalse();
            client.turn();
            clock.sleep(Duration.ofMillis(cluster.world.random().nextInt(1000)));
          }
        });
    clients.forEach(client -> ReshapingTest.eventually(sessions, clock, client::auditEngines));
  }

  @ParameterizedTest(name = "crashed: {0}")
  @ValueSource(booleans = {false, true})
  void tablesAreListedSoonThoughNoEngineAnswers(boolean crashes) {
    SimWorld world = new SimWorld(1);
    SimCluster cluster = new SimCluster(world, Plant.NONE);
    world.run(
        Duration.ofHours(1),
        clock -> {
          cluster.nodes.forEach(cluster::start);
          RetryingTask.repeat(clock, "heartbeats", Duration.ofMillis(200), cluster.log::tick);
          SqlClient sql = new SqlClient(new Sessions(cluster, clock, new Ledger()));
          int tables = 40;
          for (int i = 0; i < tables; i++) {
            sql.run(
                "SET max_wait = '1min'; CREATE TABLE t"
                    + i
                    + " (k INTEGER PRIMARY KEY) WITH (shards = 2)");
            sql.run(
                "SET max_wait = '1min'; UPSERT INTO t" + i + " SELECT generate_series(1, 2000)");
          }
          clock.sleep(Duration.ofSeconds(5));
          for (SimNode node : cluster.withRole(Node::isEngine)) {
            if (crashes) {
              node.crash(SimDisk.Crash.PROCESS);
            } else {
              node.process.pause();
            }
          }
          long began = clock.nanoTime();
          assertThat(
                  sql.run(
                      "SELECT count(*) - count(row_count) FROM (SELECT * FROM sys.tables) t WHERE coalesce(hot_bytes, 0) >= 0"))
              .containsExactly(Integer.toString(tables));
          assertThat(Duration.ofNanos(clock.nanoTime() - began)).isLessThan(Duration.ofSeconds(10));
        });
  }
}
