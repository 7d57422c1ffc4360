package io.isochron.catalog.raft;

import static io.isochron.catalog.raft.Members.THREE;
import static io.isochron.catalog.raft.Members.without;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.Command;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.wire.ProbeReply;
import io.isochron.core.error.IsochronException;
import io.isochron.core.run.Futures;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The probe against real members. A member that is cut off goes on believing that it leads. */
@Timeout(180)
class FreshnessTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  @TempDir Path root;

  private static void assertCannotTell(Catalog catalog) {
    assertThatThrownBy(() -> Futures.join(catalog.fresh(Duration.ofMillis(300))))
        .hasMessageContaining("did not confirm");
  }

  /** Makes a node learn of a place in the log that all of these members have reached. */
  private static void settle(Members members, Catalog catalog, List<String> names) {
    members.await(
        "the logs are level",
        () -> {
          ProbeReply.Lead lead = members.probe(members.leaderAmong(names), 0).lead();
          Futures.join(catalog.fresh(PATIENCE));
          return lead != null
              && names.stream().allMatch(it -> members.probe(it, lead.committed()).quiet());
        });
  }

  @Test
  void aDeposedLeaderThatWakesAnswersNoQueuedReadWithItsOldDelta() {
    try (Members members = new Members(root, THREE, 1000).form()) {
      Catalog stranded = members.join("gateway-1");
      Catalog moving = members.join("gateway-2");
      members.commit(stranded, 3);
      settle(members, stranded, THREE);
      String deposed = members.leaderAmong(THREE);
      members.freeze(deposed);
      members.cut(deposed, List.of("catalog-1", "catalog-2", "catalog-3", "gateway-2"));
      members.cut("gateway-1", THREE);

      long deltas = members.commit(moving, 3);
      members.mend("gateway-1", deposed);
      CompletableFuture<CatalogState> queued = stranded.fresh(PATIENCE);
      assertCannotTell(stranded);
      assertThat(members.probe(deposed, 0).lead()).as("its claim to lead").isNotNull();
      assertThat(queued).isNotDone();

      // A follower that reached the new leader would be a detour to the right answer.
      String leader = members.leaderAmong(without(THREE, deposed));
      String follower = without(THREE, deposed, leader).getFirst();
      members.cut(follower, List.of(leader));
      members.mend("gateway-1", follower);
      assertCannotTell(stranded);
      members.heal();
      assertThat(Futures.join(queued).lastDelta()).isEqualTo(deltas);
    }
  }

  @Test
  void norDoesItOnceTheMembersThatItKnewHaveBeenReplaced() {
    try (Members members = new Members(root, THREE, 1000).form()) {
      Catalog stranded = members.join("gateway-1");
      Catalog moving = members.join("gateway-2");
      members.commit(stranded, 3);
      settle(members, stranded, THREE);
      String deposed = members.leaderAmong(THREE);
      List<String> others = without(THREE, deposed);
      members.freeze(deposed);
      members.cut(deposed, Members.FIVE);
      members.cut(deposed, List.of("gateway-2", "operator"));
      members.cut("gateway-1", Members.FIVE);

      CatalogAdmin admin = members.adminThrough(others.getFirst());
      for (String added : List.of("catalog-4", "catalog-5")) {
        members.startBeside(added, others);
        admin.addMember(members.node(added), members.deadline());
      }
      admin.removeMember(deposed, members.deadline());
      // This one never hears that it was removed, nor of the deltas that follow.
      String forgotten =
          without(others, members.leaderAmong(without(Members.FIVE, deposed))).getLast();
      members.cut(forgotten, Members.FIVE);
      members.cut(forgotten, List.of("gateway-2", "operator"));
      members.adminThrough("catalog-4").removeMember(forgotten, members.deadline());
      long deltas = members.commit(moving, 3);

      members.mend("gateway-1", deposed);
      members.mend("gateway-1", forgotten);
      CompletableFuture<CatalogState> queued = stranded.fresh(PATIENCE);
      assertCannotTell(stranded);
      assertThat(queued).isNotDone();

      Members.FIVE.forEach(member -> members.mend("gateway-1", member));
      assertThat(Futures.join(queued).lastDelta()).isEqualTo(deltas);
    }
  }

  @Test
  void readsGoOnWithNoLeaderUnlessACommandMayHaveCommitted() {
    try (Members members = new Members(root, THREE, 1000).form()) {
      Catalog reader = members.join("gateway-1");
      Catalog writer = members.join("gateway-2");
      long deltas = members.commit(writer, 3);
      settle(members, reader, THREE);

      members.cut("gateway-1", THREE);
      THREE.forEach(member -> members.cut(member, THREE));
      members.await("nobody leads", () -> THREE.stream().noneMatch(members::leads));
      without(THREE, "catalog-1").forEach(member -> members.mend("gateway-1", member));
      assertThat(Futures.join(reader.fresh(PATIENCE)).lastDelta()).isEqualTo(deltas);

      members.heal();
      members.cut("gateway-1", THREE);
      deltas = members.commit(writer, 1);
      THREE.forEach(member -> members.cut(member, THREE));
      members.await("nobody leads", () -> THREE.stream().noneMatch(members::leads));
      THREE.forEach(member -> members.mend("gateway-1", member));
      assertCannotTell(reader);

      members.heal();
      assertThat(Futures.join(reader.fresh(PATIENCE)).lastDelta()).isEqualTo(deltas);
    }
  }

  @Test
  void readsGoOnWithNoLeaderAfterAnEntryThatIsNoCommit() {
    try (Members members = new Members(root, THREE, 1000).form()) {
      Catalog reader = members.join("gateway-1");
      Catalog writer = members.join("gateway-2");
      long deltas = members.commit(writer, 1);
      settle(members, reader, THREE);
      loseLeaderAfterUnheard(members, () -> writer.submit(new Command.Tick(), members.deadline()));

      assertThat(Futures.join(reader.freshForReads(PATIENCE)).lastDelta()).isEqualTo(deltas);
      assertThat(Futures.join(reader.freshForTable(1, PATIENCE)).delta()).isEqualTo(deltas);
      Catalog.Proven proven = Futures.join(reader.provenForTables(PATIENCE));
      assertThat(proven.state().lastDelta()).isEqualTo(deltas);
      assertThat(proven.scope()).isEqualTo(Catalog.Scope.TABLES);
      assertCannotTell(reader);
    }
  }

  @Test
  @ExpectedToFail(
      value = "only a leader can say whether that entry has committed, and sys.writes shows it",
      withExceptions = IsochronException.class)
  void soDoReadsOfSystemViewsAndSequences() {
    try (Members members = new Members(root, THREE, 1000).form()) {
      Catalog reader = members.join("gateway-1");
      Catalog writer = members.join("gateway-2");
      settle(members, reader, THREE);
      var open = new Command.Open("ada", new Command.Claim(List.of(), null, "label", false));
      loseLeaderAfterUnheard(members, () -> writer.submit(open, members.deadline()));

      assertThat(Futures.join(reader.fresh(Duration.ofSeconds(1))).writes()).hasSize(1);
    }
  }

  @Test
  void aCommitAmongSuchEntriesIsNotOverlooked() {
    try (Members members = new Members(root, THREE, 1000).form()) {
      Catalog reader = members.join("gateway-1");
      Catalog writer = members.join("gateway-2");
      members.commit(writer, 1);
      settle(members, reader, THREE);
      loseLeaderAfterUnheard(
          members,
          () -> {
            members.cut(without(THREE, members.leaderAmong(THREE)).getFirst(), THREE);
            writer.submit(new Command.Tick(), members.deadline());
            members.commit(writer, 1);
            writer.submit(new Command.Tick(), members.deadline());
          });

      Duration limit = Duration.ofSeconds(1);
      for (var read : List.of(reader.freshForReads(limit), reader.provenForTables(limit))) {
        assertThatThrownBy(() -> Futures.join(read)).hasMessageContaining("did not confirm");
      }
    }
  }

  @Test
  void aGatewayThatHasNeverProbedReadsWithNoLeader() {
    try (Members members = new Members(root, THREE, 1000).form()) {
      Catalog reader = members.join("gateway-1");
      Catalog writer = members.join("gateway-2");
      long deltas = members.commit(writer, 3);
      settle(members, writer, THREE);
      members.await("the feed has arrived", () -> reader.state().lastDelta() == deltas);
      loseLeaderAfterUnheard(members, () -> {});

      assertThat(Futures.join(reader.freshForReads(PATIENCE)).lastDelta()).isEqualTo(deltas);
    }
  }

  /** The first gateway hears nothing of what is logged, and then reaches every member again. */
  private static void loseLeaderAfterUnheard(Members members, Runnable logging) {
    members.cut("gateway-1", THREE);
    logging.run();
    THREE.forEach(member -> members.cut(member, THREE));
    members.await("nobody leads", () -> THREE.stream().noneMatch(members::leads));
    THREE.forEach(member -> members.mend("gateway-1", member));
  }

  @Test
  void aMemberAtItsGateAnswersNoProbe() {
    try (Members members = new Members(root, THREE, 1000).form()) {
      Catalog reader = members.join("gateway-1");
      members.commit(reader, 3);
      settle(members, reader, THREE);
      members.stopAll(List.of("catalog-2", "catalog-3"));
      members.await("nobody leads", () -> !members.leads("catalog-1"));
      members.start("catalog-2");
      members.awaitWaitingFor("catalog-2", "catalog-3");
      assertCannotTell(reader);

      members.start("catalog-3");
      members.assertHolds(reader, 3);
    }
  }
}
