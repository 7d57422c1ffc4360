package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.machine.Integrity;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.testkit.reshaping.Notary;
import io.isochron.testkit.sim.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Three connections seal and verify tags, for every second seed under faults. Replay a failure with
 * {@code -Dreceipts.first=SEED -Dreceipts.seeds=1}.
 */
class ReceiptsTest {
  private static final int CLIENTS = 3;
  private static final int TURNS = 70;
  private static final Duration CHAOS = Duration.ofSeconds(15);

  static LongStream seeds() {
    long first = Long.getLong("receipts.first", 1);
    return LongStream.range(first, first + Long.getLong("receipts.seeds", 6));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void everyReceiptVerifiesWhateverBecomesOfItsTable(long seed) {
    SimWorld world = new SimWorld(seed);
    SimCluster cluster = new SimCluster(world, Plant.NONE);
    cluster.referee.alsoRequire(state -> assertThat(Integrity.flaws(state)).isEmpty());
    world.run(Duration.ofHours(1), clock -> play(cluster, clock, seed % 2 == 0));
  }

  private static void play(SimCluster cluster, Scheduler clock, boolean chaos) {
    cluster.nodes.forEach(cluster::start);
    Faults faults = new Faults(cluster, clock);
    Sessions sessions = new Sessions(cluster, clock, new Ledger());
    List<Notary> notaries =
        IntStream.range(0, CLIENTS)
            .mapToObj(it -> new Notary(new SimLink(sessions, clock), cluster.world.random(), it))
            .toList();
    CompletableFuture<Done> breaking =
        clock.spawn(Futures.asSupplier(() -> faults.injectFor(chaos ? CHAOS : Duration.ZERO)));
    Futures.always(breaking, faults::heal);
    Futures.inParallel(
        clock,
        notaries,
        CLIENTS,
        notary -> {
          for (int turn = 0; turn < TURNS || notary.receipts() < 2; turn++) {
            notary.turn();
          }
        });
    Futures.join(breaking);
    clock.sleep(Duration.ofSeconds(10)); // Time for the policies.
    notaries.forEach(notary -> ReshapingTest.eventually(sessions, clock, notary::audit));
  }
}
