package io.isochron.catalog.raft;

import static io.isochron.catalog.raft.Members.FIVE;
import static io.isochron.catalog.raft.Members.THREE;
import static io.isochron.catalog.raft.Members.without;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.Command;
import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.ColdFile;
import io.isochron.catalog.state.ColdRange;
import io.isochron.catalog.state.Lineage;
import io.isochron.catalog.state.Manifest;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Staged;
import io.isochron.catalog.state.TableHistory;
import io.isochron.catalog.state.View;
import io.isochron.catalog.wire.Followed;
import io.isochron.catalog.wire.Replicated;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class RecoveryTest {
  private static final ColdFile FILE =
      new ColdFile(
          "f", 0, 1, 1, 0, new ColdFile.Extent(0, 0, 0), new byte[0], new byte[0], 1, false);

  private static final List<String> SEALERS = List.of("row-1", "row-2");

  @TempDir Path root;

  @Test
  void aRestartThatWaitsForADeadMemberIsRecoveredWithNothingLost() {
    try (Members members = new Members(root, THREE, 20).form()) {
      long deltas = members.commit(members.join("gateway-1"), 30);
      assertThatThrownBy(() -> members.admin().planRecovery())
          .hasMessageContaining("needs no recovery");
      members.stopAll(THREE);
      assertThatThrownBy(() -> members.admin().planRecovery())
          .hasMessageContaining("finishes a recovery that was interrupted");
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
  void aNodeThatTookTheAddressOfOneWhoseRemovalIsLostIsLetInAgain() {
    try (Members members = new Members(root, THREE, 20).form()) {
      Catalog catalog = members.join("gateway-1");
      Node successor = Node.of("gateway-3", Node.GATEWAY, members.address("gateway-2"), "here");
      Recovery plan = loseTheMajority(members, catalog, () -> members.stop("gateway-1"));

      members.admin().recover(plan, List.of(successor), members.deadline());
      Map<String, Node> nodes = members.joinAs("gateway-3", successor).state().nodes();
      assertThat(nodes.get("gateway-3").address()).isEqualTo(successor.address());
      assertThat(nodes.get("gateway-2").address()).isEmpty();
    }
  }

  private static void outgrowWhatNodesKeep(Members members, Catalog catalog) {
    View large =
        new View(
            0,
            "v",
            new Random(1)
                .ints(2 << 20, '!', '~')
                .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
                .toString(),
            List.of(),
            0,
            Map.of(),
            Map.of(),
            Map.of(),
            List.of(),
            "UTC",
            Map.of());
    catalog.submit(new Command.CreateView(large, false), members.deadline());
  }

  private static int createTable(Members members, Catalog catalog) {
    for (String name : SEALERS) {
      catalog.submit(new Command.AddNode(members.node(name)), members.deadline());
    }
    Column key = new Column(ColumnIds.of(0, false), "id", DataType.BIGINT, true, null);
    Schema schema = new Schema(List.of(key), List.of(key.id()));
    catalog.submit(
        new Command.CreateTable("t", schema, List.of("row"), "ada", null), members.deadline());
    return catalog.state().table("t", 1).orElseThrow().id();
  }

  private static CatalogState recover(Members members, Recovery plan) {
    members.admin().recover(plan, members.nodes(), members.deadline());
    return members.join("gateway-2").state();
  }

  private static long awaitReplicated(Members members, Catalog catalog) {
    long index = catalog.state().index();
    members.await(
        "every voter has it", () -> catalog.replicated(members.deadline()).index() >= index);
    return index;
  }

  @Test
  void anEntryCountsAsReplicatedOnlyOnceAnAbsentVoterHasReturnedOrBeenRemoved() {
    try (Members members = new Members(root, THREE, 20).form()) {
      Catalog catalog = members.join("gateway-1");
      String absent = without(THREE, members.leaderAmong(THREE)).getFirst();
      for (boolean returns : List.of(true, false)) {
        members.stop(absent);
        long before = catalog.state().index();
        members.commit(catalog, 30);
        Replicated held = catalog.replicated(members.deadline());
        assertThat(held.index()).isLessThan(before + 10);
        assertThat(held.slowest()).isEqualTo(absent);

        if (returns) {
          members.start(absent);
        } else {
          members.admin().removeMember(absent, members.deadline());
        }
        awaitReplicated(members, catalog);
      }
    }
  }

  /**
   * Delta 1 creates a table and 21 is the last that is kept. Returns the last state, which is lost.
   */
  private static CatalogState loseAMove(Members members) {
    Catalog catalog = members.join("gateway-1");
    int table = createTable(members, catalog);
    loseTheMajority(
        members,
        catalog,
        () -> {
          members.commit(catalog, 3);
          Stream.of(
                  new Command.ClaimColdStore(7, 0, 7),
                  new Command.Archive(table, 0, new ColdRange(0, 23, List.of(FILE))),
                  new Command.RaiseFloor(table, 5, null))
              .forEach(command -> catalog.submit(command, members.deadline()));
          members.stop("gateway-1");
        });
    return catalog.state();
  }

  private static void startEnginesAt(Members members, Followed followed) {
    SEALERS.forEach(name -> members.startHaving(name, followed));
  }

  @Test
  void whatLostEntriesDidToHistoryIsUndoneButForTheirClaimOnTheColdStore() {
    try (Members members = new Members(root, THREE, 20).form()) {
      CatalogState lost = loseAMove(members);
      assertThat(members.admin().planRecovery().describe()).contains("Start [row-1, row-2]");

      startEnginesAt(members, Followed.NOTHING.upTo(lost));
      Recovery plan = planAsking(members, members.admin());
      assertThat(plan.seenLater()).isEqualTo(Map.of("row-1", 24L, "row-2", 24L));
      assertThat(plan.describe()).contains("WILL be lost").doesNotContain("No node that answered");

      CatalogState state = recover(members, plan);
      assertThat(state.table("t", 21).orElseThrow().history())
          .isEqualTo(TableHistory.whole(null, null).inEpoch(state.lastDelta()));
    }
  }

  @Test
  void aFolderThatIsOlderThanWhatAnEngineNodeDeletedByIsRefused() {
    try (Members members = new Members(root, THREE, 20).form()) {
      CatalogState lost = loseAMove(members);
      Recovery blind = members.admin().planRecovery();

      startEnginesAt(members, Followed.NOTHING.upTo(lost).havingDeletedBy(blind.keptIndex()));
      assertThat(planAsking(members, members.admin()).lastDelta()).isEqualTo(21);

      members.startHaving("row-2", Followed.NOTHING.upTo(lost).havingDeletedBy(lost.index()));
      assertThatThrownBy(() -> planAsking(members, members.admin()))
          .hasMessageContainingAll("too old", "[row-2]", "restore a backup");
      assertThatThrownBy(() -> recover(members, blind)).hasMessageContaining("too old");
    }
  }

  private static void assertRefused(CatalogState state, long delta, String why) {
    assertThatThrownBy(() -> state.requireCommitted(delta)).hasMessageContaining(why);
  }

  /** Recovers a stopped cluster from one member's folder. */
  private static Catalog recoverFrom(Members members, String survivor) {
    members.start(survivor);
    members.awaitWaitingFor(survivor, "cluster recover");
    CatalogAdmin admin = members.adminThrough(survivor);
    admin.recover(admin.planRecovery(), members.nodes(), members.deadline());
    return members.join("gateway-1");
  }

  @Test
  void nodesCanTellASecondRecoveryFromAFolderThatWasCopiedBeforeTheFirst() throws IOException {
    try (Members members = new Members(root, THREE, 20).form()) {
      members.stopAll(THREE);
      members.copyFolder("catalog-1", "copy");
      Catalog first = recoverFrom(members, "catalog-1");
      long given = members.commit(first, 1);
      members.stop("gateway-1");
      members.stop("catalog-1");
      members.copyFolder("copy", "catalog-1");

      CatalogState second = recoverFrom(members, "catalog-1").state();
      assertThat(second.lineage().recoveries())
          .hasSize(1)
          .doesNotContainAnyElementsOf(first.state().lineage().recoveries());
      assertThat(List.of(Lineage.NONE.era(), first.state().lineage().era(), second.lineage().era()))
          .doesNotHaveDuplicates();
      assertThat(second.lineage().lastSharedDelta(first.state().lineage())).isZero();
      assertThat(second.lastDelta()).as("though no node has a trace of it").isGreaterThan(given);
      assertRefused(second, given, "was skipped");
    }
  }

  @Test
  void aNodeThatKnewLaterMembersServesASecondRecoveryFromAnOlderFolder() throws IOException {
    try (Members members = new Members(root, THREE, 20).form()) {
      members.stopAll(THREE);
      members.copyFolder("catalog-1", "copy");
      UUID cluster = recoverFrom(members, "catalog-1").state().clusterId();
      members.start("catalog-4");
      members.admin().addMember(members.node("catalog-4"), members.deadline());
      members.joinWithDisk("gateway-2", cluster).join();
      members.await(
          "it has noted them", () -> Files.exists(members.folder("gateway-2").resolve("members")));
      members.stopAll(List.of("gateway-1", "gateway-2", "catalog-4", "catalog-1"));
      members.copyFolder("copy", "catalog-1");

      recoverFrom(members, "catalog-1");
      members.assertHolds(members.joinWithDisk("gateway-2", cluster).join(), 0);
    }
  }

  /** Stops the leader with a delta 1 in its log alone, and returns its name. */
  private static String loseALeaderWithADelta(Members members) {
    Catalog catalog = members.join("gateway-1");
    Command.Claim claim = new Command.Claim(List.of(), null, "never committed", false);
    long write = catalog.submit(new Command.Open("ada", claim), members.deadline()).index();
    return loseALeaderWith(members, catalog, new Command.Commit(write, List.of(), List.of(), null));
  }

  private static String loseALeaderWith(Members members, Catalog catalog, Command commit) {
    String old = members.leaderAmong(THREE);
    List<String> others = without(THREE, old);
    members.cut("gateway-1", others);
    members.cut(old, others);
    assertThatThrownBy(() -> catalog.submit(commit, members.within(Duration.ofSeconds(2))));
    members.stop("gateway-1");
    members.stop(old);
    members.heal();
    return old;
  }

  @Test
  void aRecoveryDoesNotVouchForADeltaWhoseNumberAnotherWriteTook() {
    try (Members members = new Members(root, THREE, 200).form()) {
      String old = loseALeaderWithADelta(members);
      Catalog catalog = members.join("gateway-1");
      long taken = members.commit(catalog, 1);
      members.stop("gateway-1");
      members.stopAll(without(THREE, old));

      CatalogState state = recoverFrom(members, old).state();
      assertRefused(state, taken, "kept its changes");
      assertThat(state.lastDeltaSharedWith(catalog.state().lineage())).isEqualTo(taken - 1);
      // So nodes may not go by this alone: RedoLogTest has a log that is cut below it.
      assertThat(state.recoveries()).containsExactly(taken);
    }
  }

  @Test
  void aDeltaThatARunningNodeKnowsNeverCommittedIsNotKept() {
    try (Members members = new Members(root, THREE, 200).form()) {
      String old = loseALeaderWithADelta(members);
      Catalog catalog = members.join("gateway-2");
      outgrowWhatNodesKeep(members, catalog);
      members.stopAll(without(THREE, old));

      members.assertHolds(recoverFrom(members, old), 0);
      members.awaitHalt("gateway-2");
    }
  }

  /** Opens a write to a new table, which becomes delta 2 by the command that is returned. */
  private static Command stage(Members members, Catalog catalog) {
    int table = createTable(members, catalog);
    List<Boot> sealers = SEALERS.stream().map(name -> members.join(name).boot()).toList();
    members.stopAll(SEALERS);
    Command.Claim claim = new Command.Claim(List.of(table), null, null, false);
    long write = catalog.submit(new Command.Open("ada", claim), members.deadline()).index();
    Staged staged = new Staged(table, 0, new Manifest(1, 1, 1, 1));
    return new Command.Commit(
        write, List.of(staged), List.of(new Command.Seal(staged, sealers)), null);
  }

  /** Has the other members go on without one, stops all, and gives how far a node followed them. */
  private static Followed goOnWithout(Members members, String old) {
    Followed later = Followed.NOTHING.upTo(members.join("gateway-1").state());
    members.stop("gateway-1");
    members.stopAll(without(THREE, old));
    members.start(old);
    members.awaitWaitingFor(old, "cluster recover");
    return later;
  }

  @Test
  void aWriteThatALaterLeaderRolledBackIsNotKept() {
    try (Members members = new Members(root, THREE, 200).form()) {
      Catalog catalog = members.join("gateway-1");
      String old = loseALeaderWith(members, catalog, stage(members, catalog));
      Followed later = goOnWithout(members, old);
      CatalogAdmin admin = members.adminThrough(old);

      startEnginesAt(members, Followed.NOTHING.upTo(catalog.state()));
      Recovery unsure = planAsking(members, admin);
      assertThat(List.of(unsure.confirmedDelta(), unsure.lastDelta())).containsExactly(1L, 2L);
      assertThat(unsure.describe()).contains("the deltas after 1 commit");

      members.startHaving("row-1", later);
      admin.recover(planAsking(members, admin), members.nodes(), members.deadline());
      CatalogState state = members.join("gateway-1").state();
      assertThat(state.lastRecovery()).isEqualTo(1);
      assertThat(state.stages()).isEmpty();
    }
  }

  /** The sealers still have that stage, since the old leader never had the later term. */
  @Test
  void theStageOfAWriteThatIsKeptUnheardCouldNotHaveBeenDeleted() {
    try (Members members = new Members(root, THREE, 200).form()) {
      Catalog catalog = members.join("gateway-1");
      String old = loseALeaderWith(members, catalog, stage(members, catalog));
      Catalog later = members.join("gateway-1");
      assertThat(later.replicated(members.deadline()).index())
          .isLessThan(later.state().lineage().termBeganAt());
      goOnWithout(members, old);
      CatalogAdmin admin = members.adminThrough(old);
      admin.recover(admin.planRecovery(), members.nodes(), members.deadline());

      CatalogState state = members.join("gateway-1").state();
      assertThat(state.stages()).hasSize(1);
      assertRefused(state, 2, "kept its changes");
    }
  }

  @Test
  void aStagedWriteThatCommittedIsKeptUnderItsNumber() {
    try (Members members = new Members(root, THREE, 200).form()) {
      Catalog catalog = members.join("gateway-1");
      catalog.submit(stage(members, catalog), members.deadline());
      String old = members.leaderAmong(THREE);
      members.stopAll(List.of("gateway-1", old));
      startEnginesAt(members, goOnWithout(members, old));

      Recovery plan = planAsking(members, members.adminThrough(old));
      assertThat(List.of(plan.confirmedDelta(), plan.lastDelta())).containsExactly(2L, 2L);
    }
  }

  /** A plan for which the engine nodes that it needs have answered in time. */
  private static Recovery planAsking(Members members, CatalogAdmin admin) {
    AtomicReference<Recovery> plan = new AtomicReference<>();
    members.await(
        "the engine nodes answer",
        () -> plan.updateAndGet(_ -> admin.planRecovery()).nodesToAsk().isEmpty());
    return plan.get();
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
                outgrowWhatNodesKeep(members, catalog);
              });
      assertThat(plan.lastDelta()).isEqualTo(20);
      assertThat(plan.seenLater()).isEqualTo(Map.of("gateway-1", 23L));
      assertThat(plan.describe()).contains("WILL be lost");
      members.admin().recover(plan, members.nodes(), members.deadline());

      members.awaitHalt("gateway-1");
      Catalog again = members.join("gateway-1");
      members.assertHolds(again, 20);
      again.state().requireCommitted(20);
      assertRefused(again.state(), 23, "was skipped");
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
