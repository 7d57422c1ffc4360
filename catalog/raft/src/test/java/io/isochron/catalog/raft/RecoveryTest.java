package io.isochron.catalog.raft;

import static io.isochron.catalog.raft.Members.FIVE;
import static io.isochron.catalog.raft.Members.THREE;
import static io.isochron.catalog.raft.Members.without;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.Command;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.View;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class RecoveryTest {
  @TempDir Path root;

  @Test
  void aRestartThatWaitsForADeadMemberIsRecoveredWithNothingLost() {
    try (Members members = new Members(root, THREE, 20).form()) {
      long deltas = members.commit(members.join("gateway-1"), 30);
      assertThatThrownBy(() -> members.admin().planRecovery())
          .hasMessageContaining("needs no recovery");
      members.stopAll(THREE);
      without(THREE, "catalog-3").forEach(members::start);
      members.awaitWaitingFor("catalog-1", "cluster recover");

      Recovery plan = members.admin().planRecovery();
      assertThat(plan.lastDelta()).isEqualTo(deltas);
      assertThat(plan.describe()).contains("No acknowledged delta will be lost");
      members.admin().recover(plan, members.nodes(), members.deadline());

      assertThat(members.awaitHalt("gateway-1")).hasMessageContaining("recovery");
      members.start("catalog-3");
      members.admin().addMember(members.node("catalog-3"), members.deadline());
      members.stop("catalog-1");
      members.assertHolds(members.join("gateway-1"), deltas);
    }
  }

  /** The one member that keeps its disk has 20 deltas, and misses what is then done. */
  private static Recovery loseTheMajority(Members members, Catalog catalog, Runnable missed) {
    members.commit(catalog, 20);
    String survivor = without(THREE, members.leaderAmong(THREE)).getFirst();
    members.await(
        "it has caught up",
        () ->
            members
                .status(survivor)
                .filter(it -> it.log().last().index() >= catalog.state().index())
                .isPresent());
    members.cut(survivor, THREE);
    missed.run();
    List<String> lost = without(THREE, survivor);
    members.stopAll(lost);
    lost.forEach(members::wipe);
    members.heal();
    lost.forEach(members::start);
    lost.forEach(name -> members.awaitWaitingFor(name, "have lost their data"));

    return members.admin().planRecovery();
  }

  @Test
  void whatARunningNodeStillHoldsIsNotLostWithTheMajority() {
    try (Members members = new Members(root, THREE, 20).form()) {
      Catalog catalog = members.join("gateway-1");
      Recovery plan = loseTheMajority(members, catalog, () -> members.commit(catalog, 3));
      assertThat(plan.lastDelta()).isEqualTo(23);
      assertThat(plan.seenLater()).isEmpty();

      members.admin().recover(plan, members.nodes(), members.deadline());
      members.awaitHalt("gateway-1");
      members.assertHolds(members.join("gateway-1"), 23);
    }
  }

  @Test
  void aPlanIsRefusedOnceTheNodeThatItCountedOnHasStopped() {
    try (Members members = new Members(root, THREE, 20).form()) {
      Catalog catalog = members.join("gateway-1");
      Recovery plan = loseTheMajority(members, catalog, () -> members.commit(catalog, 3));
      members.stop("gateway-1");

      assertThatThrownBy(() -> members.admin().recover(plan, members.nodes(), members.deadline()))
          .hasMessageContaining("look at it again");
    }
  }

  @Test
  void aNodeThatOnlyLostEntriesAddedIsLetInAgain() {
    try (Members members = new Members(root, THREE, 20).form()) {
      Catalog catalog = members.join("gateway-1");
      Node added = members.node("gateway-3");
      Recovery plan =
          loseTheMajority(
              members,
              catalog,
              () -> {
                catalog.submit(new Command.AddNode(added), members.deadline());
                members.stop("gateway-1");
              });

      members.admin().recover(plan, List.of(added), members.deadline());
      members.assertHolds(members.join("gateway-3"), 20);
    }
  }

  @Test
  void aLostMajorityIsLeftToTheOperatorWhoIsToldWhatIsLost() {
    try (Members members = new Members(root, THREE, 20).form()) {
      Catalog catalog = members.join("gateway-1");

      Recovery plan =
          loseTheMajority(
              members,
              catalog,
              () -> {
                members.commit(catalog, 3);
                // More than a node keeps of the latest entries.
                View large =
                    new View(
                        0,
                        "v",
                        "x".repeat(2 << 20),
                        List.of(),
                        0,
                        Map.of(),
                        Map.of(),
                        Map.of(),
                        List.of(),
                        "UTC",
                        Map.of());
                catalog.submit(new Command.CreateView(large, false), members.deadline());
              });
      assertThat(plan.lastDelta()).isEqualTo(20);
      assertThat(plan.seenLater()).isEqualTo(Map.of("gateway-1", 23L));
      assertThat(plan.describe()).contains("WILL be lost");
      members.admin().recover(plan, members.nodes(), members.deadline());

      members.awaitHalt("gateway-1");
      members.assertHolds(members.join("gateway-1"), 20);
      assertThatThrownBy(() -> members.admin().recover(plan, members.nodes(), members.deadline()))
          .hasMessageContaining("needs no recovery");
    }
  }

  @Test
  void aRunningMinorityBecomesTheWholeCatalog() {
    try (Members members = new Members(root, FIVE, 20).form()) {
      Catalog catalog = members.join("gateway-1");
      members.stop("catalog-5");
      members.stop("catalog-4");
      long deltas = members.commit(catalog, 20);
      members.stop("catalog-3");
      members.await("nobody leads", () -> FIVE.stream().noneMatch(members::leads));

      Recovery plan = members.admin().planRecovery();
      assertThat(plan.voters()).containsOnlyKeys("catalog-1", "catalog-2");
      assertThat(plan.describe()).contains("Any delta after 20");
      members.admin().recover(plan, members.nodes(), members.deadline());

      members.awaitHalt("gateway-1");
      members.assertHolds(members.join("gateway-1"), deltas);
    }
  }
}
