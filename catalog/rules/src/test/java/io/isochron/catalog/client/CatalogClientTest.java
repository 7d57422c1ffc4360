package io.isochron.catalog.client;

import static io.isochron.catalog.client.SimCatalog.MEMBERS;
import static io.isochron.catalog.client.SimCatalog.PATIENCE;
import static io.isochron.catalog.client.SimCatalog.commit;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.Command;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.testkit.sim.SimDisk;
import io.isochron.testkit.sim.SimProcess;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CatalogClientTest {
  private static final Duration LIMIT = Duration.ofHours(1);

  @Test
  void commandsRunOnceAndReadsAreFreshWhileMessagesAndLeadersAreLost() {
    for (long seed = 0; seed < 40; seed++) {
      assertThat(runWithFaults(seed)).as("seed %d replays", seed).isEqualTo(runWithFaults(seed));
    }
  }

  private static long runWithFaults(long seed) {
    SimCatalog sim = new SimCatalog(seed);
    sim.network.faultRate(0.03);
    sim.world.run(
        LIMIT,
        scheduler -> {
          List<Catalog> nodes = List.of(sim.join("gateway-1"), sim.join("gateway-2"));
          NavigableMap<Long, String> acknowledged = new TreeMap<>();
          List<CompletableFuture<Done>> writers =
              IntStream.range(0, 6)
                  .mapToObj(
                      writer ->
                          scheduler.spawn(
                              Futures.asSupplier(
                                  () -> {
                                    for (int i = 0; i < 15; i++) {
                                      String label = writer + "-" + i;
                                      assertThat(
                                              acknowledged.put(
                                                  commit(nodes.get(writer % 2), scheduler, label),
                                                  label))
                                          .isNull();
                                      long latest = acknowledged.lastKey();
                                      assertThat(
                                              Futures.join(
                                                      nodes.get(1 - writer % 2).fresh(PATIENCE))
                                                  .lastDelta())
                                          .as("seed %d", seed)
                                          .isGreaterThanOrEqualTo(latest);
                                      if (scheduler.random().nextInt(10) == 0) {
                                        sim.elect(MEMBERS.get(scheduler.random().nextInt(3)));
                                      }
                                    }
                                  })))
                  .toList();
          writers.forEach(Futures::join);

          assertThat(Futures.join(nodes.getFirst().fresh(PATIENCE)).writes()).isEmpty();
          assertThat(nodes.getFirst().deltas(0, 1000, scheduler.deadline(PATIENCE)))
              .extracting(DeltaRecord::label)
              .hasSize(90)
              .containsExactlyElementsOf(acknowledged.values());
        });
    return sim.world.fingerprint();
  }

  @Test
  void aPausedLeaderHoldsANodeUpForLessThanASimulatedSecond() {
    SimCatalog sim = new SimCatalog(1);
    sim.world.run(
        LIMIT,
        scheduler -> {
          Catalog catalog = sim.join("gateway-1");
          sim.processes.get("catalog-1").pause();
          sim.elect("catalog-3");
          assertThat(Futures.join(catalog.fresh(Duration.ofMillis(900))).lastDelta()).isZero();
          assertThat(catalog.leader()).contains("catalog-3");
        });
  }

  @Test
  void withNoCatalogAReadIsRefusedAndACommandIsUnknown() {
    SimCatalog sim = new SimCatalog(2);
    sim.world.run(
        LIMIT,
        scheduler -> {
          Catalog catalog = sim.join("gateway-1");
          MEMBERS.forEach(member -> sim.processes.get(member).pause());
          assertThatThrownBy(() -> Futures.join(catalog.fresh(Duration.ofSeconds(5))))
              .hasFieldOrPropertyWithValue("state", SqlState.UNAVAILABLE);
          assertThatThrownBy(
                  () ->
                      catalog.submit(new Command.Tick(), scheduler.deadline(Duration.ofSeconds(5))))
              .hasFieldOrPropertyWithValue("state", SqlState.OUTCOME_UNKNOWN);
          MEMBERS.forEach(member -> sim.processes.get(member).resume());
          assertThat(commit(catalog, scheduler, "after")).isEqualTo(1);
        });
  }

  @Test
  void aNodeThatMissedMoreThanTheFeedKeepsCatchesUpAndFindsOldDeltas() {
    SimCatalog sim = new SimCatalog(3);
    sim.world.run(
        LIMIT,
        scheduler -> {
          Catalog busy = sim.join("gateway-1");
          Catalog away = sim.join("gateway-2");
          MEMBERS.forEach(member -> sim.network.cut("gateway-2", member));
          for (int i = 1; i <= 4200; i++) {
            commit(busy, scheduler, "x".repeat(1000) + i);
          }
          sim.network.heal();

          Deadline deadline = scheduler.deadline(PATIENCE);
          assertThat(Futures.join(away.fresh(PATIENCE))).isEqualTo(busy.state());
          assertThat(away.deltas(10, 5000, deadline)).hasSize(4190);
          DeltaRecord seventh = away.labelled("x".repeat(1000) + 7, deadline).orElseThrow();
          assertThat(away.deltaAt(seventh.committedAt(), deadline)).isEqualTo(7);
          assertThat(away.deltaAt(seventh.committedAt().minusNanos(1), deadline)).isEqualTo(6);
          assertThat(away.deltaAt(Instant.MIN, deadline)).isZero();
          assertThat(commit(away, scheduler, "next")).isEqualTo(4201);
        });
  }

  @Test
  void aNodeHaltsWhenItIsReplacedOrRemoved() {
    SimCatalog sim = new SimCatalog(4);
    sim.world.run(
        LIMIT,
        scheduler -> {
          sim.join("gateway-1");
          sim.join("gateway-2");
          sim.processes
              .get("gateway-1")
              .expectHalts(cause -> cause.getMessage().contains("a later start"));
          sim.processes
              .get("gateway-2")
              .expectHalts(cause -> cause.getMessage().contains("removed"));
          sim.join("gateway-1", "elsewhere", SimDisk.CLUSTER)
              .submit(new Command.RemoveNode("gateway-2"), scheduler.deadline(PATIENCE));
          scheduler.sleep(Duration.ofSeconds(1));
          assertThat(sim.processes.get("gateway-1").isAlive()).isFalse();
          assertThat(sim.processes.get("gateway-2").isAlive()).isFalse();
        });
  }

  @Test
  void aNodeHaltsRatherThanFollowACatalogThatLostWhatItHasSeen() {
    for (boolean overwritten : new boolean[] {false, true}) {
      SimCatalog sim = new SimCatalog(7);
      sim.world.run(
          LIMIT,
          scheduler -> {
            Catalog witness = sim.join("gateway-1");
            SimProcess process = sim.processes.get("gateway-1");
            process.expectHalts(cause -> cause.getMessage().contains("lost entries"));
            commit(witness, scheduler, "lost");
            process.pause();
            sim.forgetAllBut((int) witness.boot().index(), "catalog-2");
            scheduler.sleep(Duration.ofSeconds(2));
            if (overwritten) {
              commit(sim.join("gateway-2"), scheduler, "other");
              process.resume();
            } else {
              process.resume();
              assertThat(scheduler.awaitDone(witness.fresh(PATIENCE), Duration.ofSeconds(5)))
                  .isFalse();
            }
            scheduler.sleep(Duration.ofSeconds(5));
            assertThat(process.isAlive()).isFalse();
          });
    }
  }

  @Test
  void aStrangerAndANodeOfAnotherClusterCannotJoin() {
    SimCatalog sim = new SimCatalog(5);
    sim.world.run(
        LIMIT,
        _ -> {
          assertThatThrownBy(() -> sim.join("row-7")).hasMessageContaining("not a member");
          assertThatThrownBy(() -> sim.join("gateway-1", "gateway-1", new UUID(9, 9)))
              .hasMessageContaining("belongs to cluster");
        });
  }

  @Test
  void aReadAtATimeIsRefusedWhileTheNextDeltaIsStampedInTheFuture() {
    SimCatalog sim = new SimCatalog(1);
    sim.world.run(
        LIMIT,
        scheduler -> {
          Catalog catalog = sim.join("gateway-1");
          long first = commit(catalog, scheduler, "first");
          Instant between = scheduler.now();
          commit(catalog, scheduler, "second");
          sim.processes.get("catalog-1").stepClock(Duration.ofHours(1));
          commit(catalog, scheduler, "ahead");
          sim.processes.get("catalog-1").stepClock(Duration.ofHours(-1));
          scheduler.sleep(Duration.ofSeconds(10));

          Deadline deadline = scheduler.deadline(SimCatalog.PATIENCE);
          assertThat(catalog.deltaAt(between, deadline)).isEqualTo(first);
          assertThatThrownBy(() -> catalog.deltaAt(scheduler.now().minusSeconds(1), deadline))
              .hasMessageContaining("clocks of most catalog members were ahead");
        });
  }
}
