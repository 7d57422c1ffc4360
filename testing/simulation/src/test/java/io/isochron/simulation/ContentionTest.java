package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.core.run.Deadline;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.testkit.contention.Contender;
import io.isochron.testkit.contention.Contest;
import io.isochron.testkit.sim.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Many connections compete for a few keys, unique values and parents under faults. Replay a failure
 * with {@code -Dcontention.first=SEED -Dcontention.seeds=1}.
 */
class ContentionTest {
  private static final int CLIENTS = 12;
  private static final int BYSTANDERS = 20;
  private static final int SAVED = 400;
  private static final Duration CHAOS = Duration.ofSeconds(6);

  static LongStream seeds() {
    long first = Long.getLong("contention.first", 1);
    return LongStream.range(first, first + Long.getLong("contention.seeds", 4));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void noUpdateIsLostAndNoConstraintBroken(long seed) {
    run(seed, Plant.NONE);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void norAsZonesAreLostOrGatewaysReadSharedMemory(long seed) {
    SimWorld world = new SimWorld(seed);
    SimCluster cluster =
        seed % 2 == 0
            ? new SimCluster(world, Plant.NONE, 3)
            : new SimCluster(world, Plant.NONE, 0, new SimMachines(world));
    world.run(Duration.ofHours(1), clock -> play(cluster, clock));
  }

  @ParameterizedTest
  @CsvSource({
    "FORGOTTEN_READS, a lost update",
    "FORGOTTEN_VALUES, a code twice",
    "FORGOTTEN_PARENTS, an orphan"
  })
  void aPlantedBugIsCaught(Plant plant, String sign) {
    assertThatThrownBy(() -> LongStream.rangeClosed(1, 20).forEach(seed -> run(seed, plant)))
        .hasMessageContaining(sign);
  }

  private static void run(long seed, Plant plant) {
    SimWorld world = new SimWorld(seed);
    SimCluster cluster = new SimCluster(world, plant);
    world.run(Duration.ofHours(1), clock -> play(cluster, clock));
  }

  private static SqlClient sendingLoneStatements(Sessions sessions) {
    SqlClient client = new SqlClient(sessions);
    client.syncsNext = true;
    return client;
  }

  private static void play(SimCluster cluster, Scheduler clock) {
    cluster.nodes.forEach(cluster::start);
    Faults faults = new Faults(cluster, clock);
    Sessions sessions = new Sessions(cluster, clock, new Ledger());
    ReshapingTest.eventually(sessions, clock, Contest::prepare);
    CompletableFuture<Done> breaking =
        clock.spawn(Futures.asSupplier(() -> faults.injectFor(CHAOS)));
    Futures.always(breaking, faults::heal);
    Contest contest = new Contest();
    List<Contender> clients =
        IntStream.range(0, CLIENTS + BYSTANDERS)
            .mapToObj(_ -> new SimLink(sessions, clock, sendingLoneStatements(sessions)))
            .map(link -> new Contender(contest, link, cluster.world.random()))
            .toList();
    Deadline deadline = clock.deadline(Duration.ofMinutes(5));
    Futures.inParallel(
        clock,
        clients,
        clients.size(),
        client -> {
          while (!breaking.isDone() || contest.savedChanges() < SAVED) {
            assertThat(deadline.hasPassed()).as("the clients are stuck").isFalse();
            if (clients.indexOf(client) < CLIENTS) {
              IntStream.range(0, 5).forEach(_ -> client.turn());
            } else {
              client.addNote();
            }
            // All go on at the same moment, and so meet.
            long period = Duration.ofMillis(500).toNanos();
            clock.sleep(Duration.ofNanos(period - Math.floorMod(clock.nanoTime(), period)));
          }
        });
    ReshapingTest.eventually(sessions, clock, contest::audit);
    ReshapingTest.eventually(
        sessions, clock, link -> assertThat(Contest.sharedEntries(link)).isPositive());
  }
}
