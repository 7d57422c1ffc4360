package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.machine.Integrity;
import io.isochron.core.error.IsochronException;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.testkit.reshaping.Link;
import io.isochron.testkit.reshaping.Logbook;
import io.isochron.testkit.reshaping.Reshaper;
import io.isochron.testkit.sim.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Four connections reshape the same tables, for every second seed under faults. Replay a failure
 * with {@code -Dreshaping.first=SEED -Dreshaping.seeds=1}.
 */
class ReshapingTest {
  private static final List<Integer> CLIENTS = List.of(0, 1, 2, 3);
  private static final int COMMITS = 40;
  private static final Duration CHAOS = Duration.ofSeconds(15);
  private static final Duration HEALING = Duration.ofMinutes(5);

  static LongStream seeds() {
    long first = Long.getLong("reshaping.first", 1);
    return LongStream.range(first, first + Long.getLong("reshaping.seeds", 8));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void everyDeltaIsTheModelsAndEveryStateOfTheCatalogIsSound(long seed) {
    SimWorld world = new SimWorld(seed);
    SimCluster cluster = new SimCluster(world, Plant.NONE);
    cluster.referee.alsoRequire(state -> assertThat(Integrity.flaws(state)).isEmpty());
    world.run(Duration.ofHours(1), clock -> play(cluster, clock, seed % 2 == 0));
  }

  private static void play(SimCluster cluster, Scheduler clock, boolean chaos) {
    cluster.nodes.forEach(cluster::start);
    Faults faults = new Faults(cluster, clock);
    Sessions sessions = new Sessions(cluster, clock, new Ledger());
    Logbook book = new Logbook();
    eventually(sessions, clock, Logbook::prepare);
    CompletableFuture<Done> breaking =
        clock.spawn(Futures.asSupplier(() -> faults.injectFor(chaos ? CHAOS : Duration.ZERO)));
    Futures.always(breaking, faults::heal);
    Futures.inParallel(
        clock,
        CLIENTS,
        CLIENTS.size(),
        number -> {
          Reshaper client =
              new Reshaper(book, new SimLink(sessions, clock), cluster.world.random(), number);
          while (book.commits() < COMMITS) {
            client.turn();
          }
        });
    Futures.join(breaking);
    clock.sleep(Duration.ofSeconds(10)); // Time for the policies.
    eventually(sessions, clock, book::audit);
  }

  static void eventually(Sessions sessions, Scheduler clock, Consumer<Link> work) {
    Simulation.eventually(
        "the cluster answers",
        clock.deadline(HEALING),
        () -> {
          try {
            work.accept(new SimLink(sessions, clock));
          } catch (Link.Refused e) {
            throw (IsochronException) e.getCause();
          }
        });
  }
}
