package io.isochron.catalog.raft;

import static io.isochron.catalog.raft.Members.THREE;
import static io.isochron.catalog.raft.Members.without;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.core.run.Futures;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class ReplicationTest {
  @TempDir Path root;

  @Test
  void aClusterFormsOnlyOnRequestAndOnlyOnce() {
    try (Members members = new Members(root, THREE, 1000)) {
      members.start("catalog-1");
      members.start("catalog-2");
      members.awaitWaitingFor("catalog-1", "bootstrap");
      assertThatThrownBy(
              () -> members.admin().bootstrap(members.nodes(), members.within(Duration.ZERO)))
          .hasMessageContaining("catalog-3 does not answer");

      members.start("catalog-3");
      UUID id = members.admin().bootstrap(members.nodes(), members.deadline());
      assertThat(members.join("gateway-1").state().clusterId()).isEqualTo(id);

      members.stop("catalog-1");
      members.wipe("catalog-1");
      members.start("catalog-1");
      assertThatThrownBy(() -> members.admin().bootstrap(members.nodes(), members.deadline()))
          .hasMessageContaining("already belongs to cluster " + id);
    }
  }

  @Test
  void deltasSurviveARestartOfEveryMemberWhileTheLogIsPurged() throws IOException {
    try (Members members = new Members(root, THREE, 20).form()) {
      Catalog catalog = members.join("gateway-1");
      long deltas = members.commit(catalog, 100);
      members.stopAll(THREE);
      assertThat(members.files("catalog-1", "log_")).hasSizeLessThan(5);
      assertThat(members.files("catalog-1", "deltas-")).hasSizeGreaterThan(3);

      THREE.forEach(members::start);
      members.assertHolds(catalog, deltas);
    }
  }

  @Test
  void aMemberThatFellBehindThePurgedLogIsSentASnapshotAndCanLead() {
    try (Members members = new Members(root, THREE, 20).form()) {
      Catalog catalog = members.join("gateway-1");
      String behind = without(THREE, members.leaderAmong(THREE)).getFirst();
      members.cut(behind, THREE);
      long deltas = members.commit(catalog, 100);
      members.heal();
      members.await(
          "it has caught up",
          () ->
              members
                  .status(behind)
                  .filter(it -> it.log().last().index() >= catalog.state().index())
                  .isPresent());

      for (String other : without(THREE, behind)) {
        members.admin().removeMember(other, members.deadline());
        members.awaitHalt(other);
      }
      members.assertHolds(catalog, deltas);
    }
  }

  @Test
  void aDeposedLeaderAnswersNoQueuedReadWithItsOldDelta() {
    try (Members members = new Members(root, THREE, 1000).form()) {
      Catalog stranded = members.join("gateway-1");
      Catalog moving = members.join("gateway-2");
      members.commit(stranded, 3);
      String deposed = members.leaderAmong(THREE);
      members.cut(deposed, List.of("catalog-1", "catalog-2", "catalog-3", "gateway-2"));
      members.cut("gateway-1", without(THREE, deposed));

      CompletableFuture<CatalogState> early = stranded.fresh(Duration.ofMinutes(1));
      long deltas = members.commit(moving, 3);
      CompletableFuture<CatalogState> late = stranded.fresh(Duration.ofMinutes(1));
      assertThatThrownBy(() -> Futures.join(stranded.fresh(Duration.ofMillis(300))))
          .hasMessageContaining("did not confirm");
      assertThat(early).isNotDone();
      assertThat(late).isNotDone();

      members.heal();
      assertThat(Futures.join(late).lastDelta()).isEqualTo(deltas);
    }
  }

  @Test
  void everyMemberCanBeReplacedUnderARunningNode() {
    try (Members members = new Members(root, THREE, 20).form()) {
      Catalog catalog = members.join("gateway-1");
      members.commit(catalog, 40);
      members.stop("catalog-1");
      assertThatThrownBy(() -> members.admin().removeMember("catalog-2", members.deadline()))
          .hasMessageContaining("a majority of the catalog would not be running");

      List<String> added = List.of("catalog-4", "catalog-5");
      for (String name : added) {
        members.start(name);
        members.admin().addMember(members.node(name), members.deadline());
        members.commit(catalog, 5);
      }
      CatalogAdmin admin = members.adminThrough("catalog-4");
      admin.removeMember("catalog-1", members.deadline());
      for (String name : without(THREE, "catalog-1")) {
        admin.removeMember(name, members.deadline());
        assertThat(members.awaitHalt(name)).hasMessageContaining("removed");
      }
      members.stopAll(added);
      added.forEach(members::start);

      members.assertHolds(catalog, 50);
      assertThat(catalog.state().nodes().keySet())
          .containsExactly("catalog-4", "catalog-5", "gateway-1", "gateway-2");
    }
  }

  @Test
  void aMemberCanBeAddedAndRemovedAnyNumberOfTimesUnderOneName() {
    try (Members members = new Members(root, THREE, 1000).form()) {
      Catalog catalog = members.join("gateway-1");
      for (int round = 0; round < 3; round++) {
        members.start("catalog-4");
        members
            .admin()
            .addMember(members.node("catalog-4"), members.within(Duration.ofSeconds(20)));
        assertThat(members.voters()).contains("catalog-4");
        members.commit(catalog, 2);
        members.stop("catalog-4");
        members.admin().removeMember("catalog-4", members.deadline());
        assertThat(members.voters()).containsExactlyElementsOf(THREE);
        members.wipe("catalog-4");
      }
      members.assertHolds(catalog, 6);
    }
  }

  @Test
  void aNodeThatCannotReachTheLeaderIsServedThroughAnotherMember() {
    try (Members members = new Members(root, THREE, 1000).form()) {
      Catalog cut = members.join("gateway-1");
      Catalog other = members.join("gateway-2");
      members.commit(cut, 2);
      members.cut("gateway-1", List.of(members.leaderAmong(THREE)));

      members.commit(other, 2);
      members.assertHolds(cut, 4);
      members.assertHolds(members.join("gateway-1"), 5);
    }
  }

  @Test
  void aNodeAtAnotherAddressCannotEndTheRunOfItsNamesake() {
    try (Members members = new Members(root, THREE, 1000).form()) {
      Catalog catalog = members.join("gateway-1");
      Node namesake = Node.of("gateway-1", Node.GATEWAY, members.address("old"), "old");

      assertThatThrownBy(() -> members.joinAs("old", namesake)).hasMessageContaining("cannot move");
      members.assertHolds(catalog, 0);
    }
  }

  @Test
  void aMemberIsFitOnlyWhileTheCatalogCanCountOnIt() {
    try (Members members = new Members(root, THREE, 1000).form()) {
      String follower = without(THREE, members.leaderAmong(THREE)).getFirst();
      BooleanSupplier isFit = () -> members.member(follower).unfitness().isEmpty();
      members.await("it is fit", isFit);
      members.cut(follower, THREE);
      members.await("it is unfit", () -> !isFit.getAsBoolean());

      members.stop(follower);
      members.start(follower);
      assertThat(members.member(follower).unfitness()).get().asString().contains("it waits for");
      members.heal();
      members.await("it is fit again", isFit);
    }
  }
}
