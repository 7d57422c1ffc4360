package io.isochron.catalog.client;

import static io.isochron.catalog.client.SimCatalog.PATIENCE;
import static io.isochron.catalog.client.SimCatalog.commit;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Catalog;
import io.isochron.core.run.Futures;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What nodes may know of an entry that has committed, before the leader has published it. */
class PreviewTest {
  private static final Duration LIMIT = Duration.ofHours(1);
  private static final Duration HELD = Duration.ofMillis(150);

  @Test
  void readsGoOnAtTheOldDeltaWhileACommitIsPreviewedAndASilentNodeIsAwaitedOnlyOnce() {
    SimCatalog sim = new SimCatalog(1).previewing(HELD);
    sim.world.run(
        LIMIT,
        clock -> {
          Catalog catalog = sim.join("gateway-1");
          sim.join("gateway-2");
          sim.processes.get("gateway-2").pause();

          CompletableFuture<Long> first = clock.spawn(() -> commit(catalog, clock, "first"));
          clock.sleep(HELD.dividedBy(2));
          assertThat(Futures.join(catalog.freshForReads(PATIENCE)).lastDelta()).isZero();
          assertThat(Futures.join(catalog.fresh(PATIENCE)).lastDelta()).isZero();
          assertThat(catalog.deltas(0, 1, clock.deadline(PATIENCE))).isEmpty();
          assertThat(first).isNotDone();

          assertThat(Futures.join(first)).isOne();
          assertThat(Futures.join(catalog.freshForReads(PATIENCE)).lastDelta()).isOne();

          CompletableFuture<Long> second = clock.spawn(() -> commit(catalog, clock, "second"));
          clock.sleep(HELD.dividedBy(2));
          assertThat(second).isCompletedWithValue(2L);
        });
  }

  @Test
  void aNodeThatIsAskedForAPreviewedDeltaHasItWithoutTheFeed() {
    SimCatalog sim = new SimCatalog(2).previewing(HELD);
    sim.world.run(
        LIMIT,
        clock -> {
          Catalog catalog = sim.join("gateway-1");
          sim.join("gateway-2");
          sim.processes.get("gateway-2").pause();
          CompletableFuture<Long> first = clock.spawn(() -> commit(catalog, clock, "first"));
          clock.sleep(HELD.dividedBy(2));
          sim.processes.get("catalog-1").pause();

          assertThat(catalog.stateKnowing(0).lastDelta()).isZero();
          assertThat(catalog.stateKnowing(1).lastDelta()).isOne();

          sim.processes.get("catalog-1").resume();
          assertThat(Futures.join(first)).isOne();
          assertThat(commit(catalog, clock, "second")).isEqualTo(2);
        });
  }

  @Test
  void aDeposedLeaderTellsNobodyOfWhatItAppliesAsAFollower() {
    SimCatalog sim = new SimCatalog(3);
    sim.world.run(
        LIMIT,
        clock -> {
          Catalog catalog = sim.join("gateway-1");
          clock.sleep(Duration.ofMillis(20));
          long known = catalog.state().index();

          sim.elect("catalog-2");
          sim.commitUnappliedByTheLeader("catalog-1");
          clock.sleep(Duration.ofSeconds(1));

          assertThat(catalog.state().index()).isEqualTo(known);
        });
  }
}
