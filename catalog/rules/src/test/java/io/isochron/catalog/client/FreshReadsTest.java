package io.isochron.catalog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.client.Freshness.Proof;
import io.isochron.catalog.state.CatalogState;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.testkit.sim.SimNetwork;
import io.isochron.testkit.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** On a simulated clock, with checks that the test answers. */
class FreshReadsTest {
  private static final Duration LIMIT = Duration.ofSeconds(5);
  private static final Duration MOMENT = Duration.ofMillis(2);

  private final List<CompletableFuture<Proof>> checks = new ArrayList<>();

  private void run(BiConsumer<FreshReads, Scheduler> script) {
    Freshness recorded =
        () -> {
          checks.add(new CompletableFuture<>());
          return checks.getLast();
        };
    SimWorld world = new SimWorld(1);
    world.run(
        Duration.ofMinutes(1),
        clock ->
            script.accept(
                new FreshReads(
                    recorded,
                    new CatalogMirror(clock),
                    new SimNetwork(world).attach(world.newProcess("node"), "node"),
                    clock),
                clock));
  }

  @Test
  void aReadIsNeverServedByACheckThatBeganBeforeIt() {
    run(
        (reads, clock) -> {
          CompletableFuture<CatalogState> first = reads.fresh(LIMIT);
          clock.sleep(MOMENT);
          CompletableFuture<CatalogState> second = reads.fresh(LIMIT);
          checks.getFirst().complete(new Proof(0, 0));
          assertThat(first).isCompleted();
          clock.sleep(MOMENT);
          assertThat(second).isNotDone();
          checks.getLast().complete(new Proof(0, 0));
          assertThat(second).isCompleted();
        });
  }

  @Test
  void aReadWhoseCheckIsLostIsServedByALaterOneAndTimesOutByItsOwnLimit() {
    run(
        (reads, clock) -> {
          CompletableFuture<CatalogState> patient = reads.fresh(LIMIT);
          assertThatThrownBy(() -> Futures.join(reads.fresh(Duration.ofMillis(100))))
              .hasFieldOrPropertyWithValue("state", SqlState.UNAVAILABLE);
          assertThat(patient).isNotDone();
          assertThat(checks).hasSizeGreaterThan(1);
          checks.getLast().complete(new Proof(0, 0));
          assertThat(patient).isCompleted();
        });
  }

  @Test
  void aReadWaitsUntilTheNodeHasTheFreshState() {
    run(
        (reads, clock) -> {
          CompletableFuture<CatalogState> read = reads.fresh(LIMIT);
          clock.sleep(MOMENT);
          checks.getFirst().complete(new Proof(7, 7));
          clock.sleep(MOMENT);
          assertThat(read).isNotDone();
        });
  }

  @Test
  void aReadOfATableWaitsOnlyForEntriesThatCanChangeIt() {
    run(
        (reads, clock) -> {
          CompletableFuture<CatalogState> all = reads.fresh(LIMIT);
          CompletableFuture<CatalogState> first = reads.freshForReads(LIMIT);
          clock.sleep(MOMENT);
          checks.getLast().complete(new Proof(7, 0));
          assertThat(first).isCompleted();

          CompletableFuture<CatalogState> second = reads.freshForReads(LIMIT);
          clock.sleep(MOMENT);
          checks.getLast().complete(new Proof(8, 8));
          clock.sleep(MOMENT);
          assertThat(List.of(all, second)).noneMatch(CompletableFuture::isDone);
        });
  }

  @Test
  void aCheckBeginsWithItsReadOrAsTheLastOneEnds() {
    run(
        (reads, clock) -> {
          Duration instant = Duration.ofNanos(1);
          CompletableFuture<CatalogState> first = reads.fresh(LIMIT);
          clock.sleep(instant);
          CompletableFuture<CatalogState> second = reads.fresh(LIMIT);
          clock.sleep(instant);
          assertThat(checks).hasSize(1);

          checks.getLast().complete(new Proof(0, 0));
          clock.sleep(instant);
          assertThat(checks).hasSize(2);
          checks.getLast().complete(new Proof(0, 0));
          assertThat(List.of(first, second)).allMatch(CompletableFuture::isDone);

          assertThat(reads.fresh(LIMIT)).isNotDone();
          clock.sleep(instant);
          assertThat(checks).hasSize(3);
        });
  }

  @Test
  void aSlowCatalogIsAskedLessOftenAndChecksEndWithTheReads() {
    run(
        (reads, clock) -> {
          List<CompletableFuture<CatalogState>> all = new ArrayList<>();
          long began = clock.nanoTime();
          for (int answered = 0; all.size() < 10_000 || answered < checks.size(); ) {
            for (; answered < checks.size(); answered++) {
              CompletableFuture<Proof> check = checks.get(answered);
              clock.after(MOMENT, () -> check.complete(new Proof(0, 0)));
            }
            if (all.size() < 10_000) {
              all.add(reads.fresh(LIMIT));
            }
            clock.sleep(all.size() < 10_000 ? Duration.ofNanos(20_000) : MOMENT.multipliedBy(2));
          }
          assertThat(all).allMatch(CompletableFuture::isDone);
          int made = checks.size();
          assertThat((long) made).isLessThan(4 * (clock.nanoTime() - began) / MOMENT.toNanos());

          clock.sleep(LIMIT);
          assertThat(checks).hasSize(made);
        });
  }
}
