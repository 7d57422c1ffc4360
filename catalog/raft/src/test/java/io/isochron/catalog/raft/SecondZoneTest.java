package io.isochron.catalog.raft;

import static io.isochron.catalog.raft.Members.THREE;
import static io.isochron.catalog.raft.Members.without;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.Command;
import io.isochron.catalog.machine.Entry;
import io.isochron.catalog.machine.Request;
import io.isochron.catalog.machine.Result;
import io.isochron.catalog.machine.SecondZone;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.catalog.wire.Followed;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two members are in one zone, and the third in another. */
@Timeout(180)
class SecondZoneTest {
  private static final String OUTSIDE = "catalog-3";
  private static final List<String> INSIDE = without(THREE, OUTSIDE);

  @TempDir Path root;

  private Members lopsided(int snapshotEntries) {
    return new Members(root, THREE, snapshotEntries)
        .inZone("a", "catalog-1", "catalog-2")
        .inZone("b", OUTSIDE)
        .form();
  }

  /** A zone counts once its member has started as a node. Nothing here marks one as down. */
  private static Catalog join(Members members) {
    Catalog catalog = members.join("gateway-1");
    for (String name : THREE) {
      var start =
          new CatalogMethods.Proposal(
              catalog.state().clusterId(), new Request.Start(name, 0, 1, 0));
      members.await(
          name + " has started",
          () ->
              members
                  .call(members.leaderAmong(THREE), CatalogMethods.SUBMIT, start)
                  .handle((outcome, _) -> outcome != null)
                  .join());
    }
    return catalog;
  }

  private static void leadFromInside(Members members) {
    members.stop(OUTSIDE);
    members.leaderAmong(INSIDE);
    members.start(OUTSIDE);
    members.awaitRunning(OUTSIDE);
  }

  private static Command commitOf(Members members, Catalog catalog, String label) {
    Command open = new Command.Open("ada", new Command.Claim(List.of(), null, label, false));
    return new Command.Commit(
        catalog.submit(open, members.deadline()).index(), List.of(), List.of(), null);
  }

  @Test
  void nothingTellsOfACommitThatIsInOneZoneOnly() {
    try (Members members = lopsided(20)) {
      Catalog catalog = join(members);
      long deltas = members.commit(catalog, 30);
      String label = "label-" + (deltas + 1);
      Command commit = commitOf(members, catalog, label);
      members.stop(OUTSIDE);

      Throwable answer =
          catchThrowable(() -> catalog.submit(commit, members.within(Duration.ofSeconds(5))));

      assertThat(catalog.labelled(label, members.deadline())).isEmpty();
      assertThat(members.join("gateway-2").state().lastDelta()).isEqualTo(deltas);
      assertThat(catalog.fresh(Duration.ofMinutes(1)).join().lastDelta()).isEqualTo(deltas);
      // The outside member may have stored it, and a recovery from there would keep it.
      assertThat(answer).hasMessageContaining("not known yet");

      members.stopAll(INSIDE);
      THREE.forEach(members::start);
      THREE.forEach(members::awaitRunning);
      assertThat(catalog.labelled(label, members.deadline())).isEmpty();
      catalog.submit(commit, members.deadline());
      members.assertHolds(catalog, deltas + 1);
    }
  }

  @Test
  void aCommitThatMissedTheSecondZoneIsRefusedOnceThatZoneKnowsItAndNoRecoveryKeepsIt() {
    try (Members members = lopsided(10_000)) {
      Catalog catalog = join(members);
      leadFromInside(members);
      Command commit = commitOf(members, catalog, "refused");
      members.cut(OUTSIDE, THREE);
      var answer = CompletableFuture.supplyAsync(() -> catalog.submit(commit, members.deadline()));
      members.await(
          "it is logged", () -> INSIDE.stream().allMatch(it -> holds(members, it, commit)));
      members.join("gateway-2");

      members.heal();
      assertThatThrownBy(answer::join).hasMessageContaining("nothing was saved");
      catalog.submit(new Command.Abort(((Command.Commit) commit).write()), members.deadline());
      members.assertHolds(catalog, 0);

      members.stop("gateway-1");
      members.stop("gateway-2");
      members.stopAll(INSIDE);
      members.admin().recover(members.admin().planRecovery(), members.nodes(), members.deadline());
      members.assertHolds(members.join("gateway-1"), 1);
    }
  }

  /** The outside member gets the commit's entry, and none after it. */
  @Test
  void theSecondZoneAloneRecoversEveryAcknowledgedCommit() {
    try (Members members = lopsided(10_000)) {
      Catalog catalog = join(members);
      long deltas = members.commit(catalog, 3);
      leadFromInside(members);
      Command commit = commitOf(members, catalog, "label-" + (deltas + 1));
      members.spare((_, _) -> !holds(members, OUTSIDE, commit));
      members.cut(OUTSIDE, THREE);
      catalog.submit(commit, members.deadline());

      members.spare((_, _) -> false);
      members.stop("gateway-1");
      members.stopAll(INSIDE);
      members.heal();
      members.admin().recover(members.admin().planRecovery(), members.nodes(), members.deadline());
      members.assertHolds(members.join("gateway-1"), deltas + 1);
    }
  }

  @Test
  void aRecoveryLeavesOutACommitThatANodeShowsToHaveMissedTheSecondZone() {
    try (Members members = lopsided(10_000)) {
      Catalog catalog = join(members);
      long deltas = members.commit(catalog, 3);
      catalog.submit(new Command.AddNode(members.node("row-1")), members.deadline());
      leadFromInside(members);
      Command commit = commitOf(members, catalog, "refused");
      storeUnanswered(members, catalog, commit);
      // This keeps the write's stages until every member has the verdict.
      CatalogState state = members.join("gateway-2").state();
      assertThat(state.lastDelta()).isEqualTo(deltas);
      assertThat(state.lineage().termBeganAt()).isGreaterThan(((Command.Commit) commit).write());

      members.stopAll(List.of("gateway-1", "gateway-2"));
      members.stopAll(INSIDE);
      members.heal();
      members.startHaving("row-1", Followed.NOTHING.upTo(state));
      members.admin().recover(members.admin().planRecovery(), members.nodes(), members.deadline());
      members.assertHolds(members.join("gateway-1"), deltas);
    }
  }

  /** The outside member stores a commit, but the leader does not hear so, and then loses it. */
  private static void storeUnanswered(Members members, Catalog catalog, Command commit) {
    members.await(
        "it is level",
        () ->
            members.member(OUTSIDE).running().synced()
                >= members.member(members.leaderAmong(INSIDE)).running().synced());
    CompletableFuture<?> sync = LogFaults.holdSyncs(members.member(OUTSIDE));
    var _ =
        members
            .scheduler()
            .spawn(
                () ->
                    catchThrowable(
                        () -> catalog.submit(commit, members.within(Duration.ofSeconds(5)))));
    members.await("it is logged there", () -> holds(members, OUTSIDE, commit));
    members.cut(OUTSIDE, THREE);
    members.join("gateway-2");
    sync.complete(null);
  }

  @Test
  void aCommitHasReachedTheSecondZoneOnlyWithTheVerdictsThatRefusedEarlierOnes() {
    HeldEntries held = new HeldEntries();
    List<SecondZone> log =
        List.of(
            new SecondZone.Awaited(), new SecondZone.Awaited(), new SecondZone.Verdict(1, false));
    for (int index = 1; index <= log.size(); index++) {
      byte[] entry = Entry.untimed(new Request.Barrier()).with(log.get(index - 1)).encode();
      var _ =
          held.add(
              LogEntryProto.newBuilder()
                  .setIndex(index)
                  .setStateMachineLogEntry(
                      StateMachineLogEntryProto.newBuilder().setLogData(ByteString.copyFrom(entry)))
                  .build());
    }

    assertThat(held.undecided()).containsExactly(2L);
    assertThat(held.restsOn(2)).isEqualTo(3);
  }

  private static boolean holds(Members members, String name, Command commit) {
    return members
        .member(name)
        .running()
        .image()
        .decodedEntries()
        .filter(entry -> entry.hasStateMachineLogEntry())
        .map(entry -> Entry.decode(entry.getStateMachineLogEntry().getLogData().toByteArray()))
        .anyMatch(
            entry ->
                entry.request() instanceof Result it
                    && it.records().deltas().stream()
                        .anyMatch(delta -> delta.write() == ((Command.Commit) commit).write()));
  }
}
