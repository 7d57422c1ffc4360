package io.isochron.catalog.raft;

import static io.isochron.catalog.raft.Members.FIVE;
import static io.isochron.catalog.raft.Members.without;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.Command;
import io.isochron.catalog.machine.Entry;
import io.isochron.catalog.machine.Request;
import io.isochron.catalog.raft.MemberMethods.RaiseTerm;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * The gate's way through with a member absent, on real members. {@link GateModel} has its races.
 */
@Timeout(180)
class FourOfFiveTest {
  @TempDir Path root;

  /**
   * The deltas are on three disks. One is absent and one is old, and the other two never had them.
   */
  @Test
  void fourStartWithTheDeltasThatOnlyOneOfThemStillHas() throws IOException {
    try (Members members = new Members(root, FIVE, 20).startingWithOneAbsent().form()) {
      Catalog catalog = members.join("gateway-1");
      members.commit(catalog, 5);
      String absent = members.leaderAmong(FIVE);
      List<String> four = without(FIVE, absent);
      String forgetful = four.getFirst();
      members.stop(forgetful);
      members.copyFolder(forgetful, "backup");
      members.start(forgetful);
      members.awaitRunning(forgetful);
      four.subList(2, 4).forEach(behind -> members.cut(behind, FIVE));
      long deltas = members.commit(catalog, 30);
      long termBefore = members.status(absent).orElseThrow().term();

      members.stopAll(FIVE);
      members.copyFolder("backup", forgetful);
      members.heal();
      four.forEach(members::start);
      four.forEach(members::awaitRunning);

      members.assertHolds(catalog, deltas);
      assertThat(members.status(forgetful).orElseThrow().term())
          .isGreaterThanOrEqualTo(termBefore + 2 * TermFence.GAP);
      members.start(absent);
      members.awaitRunning(absent);
      members.stopAll(four.subList(0, 2));
      members.assertHolds(catalog, deltas + 1);
    }
  }

  @Test
  void twoStartBesideTwoThatRunAndTheAbsentLeaderCommitsNothingMore() {
    try (Members members = new Members(root, FIVE, 20).startingWithOneAbsent().form()) {
      Catalog catalog = members.join("gateway-1");
      long deltas = members.commit(catalog, 5);
      String absent = members.leaderAmong(FIVE);
      List<String> four = without(FIVE, absent);
      members.stopAll(four.subList(0, 2));
      members.cut(absent, FIVE);
      members.cut("gateway-1", List.of(absent));
      members.wipe(four.getFirst());
      four.subList(0, 2).forEach(members::start);
      members.assertHolds(catalog, deltas);

      members.heal();
      members.await(
          "it follows",
          () -> members.member(absent).unfitness().isEmpty() && !members.leads(absent));
      members.assertHolds(catalog, deltas + 1);
    }
  }

  @Test
  void aTermThatAFenceGaveOutlastsARestart() {
    try (Members members = new Members(root, FIVE, 20).startingWithOneAbsent().form()) {
      UUID cluster = members.member("catalog-1").clusterId().join();
      members.stopAll(without(FIVE, "catalog-1"));
      for (long term : List.of(1000L, 2000L)) {
        members
            .call("catalog-1", MemberMethods.RAISE_TERM, new RaiseTerm(cluster, "catalog-2", term))
            .join();
        members.stop("catalog-1");
        members.start("catalog-1");
        assertThat(members.status("catalog-1").orElseThrow().term()).isEqualTo(term);
      }
    }
  }

  @Test
  void fourWaitForTheFifthIfTwoOfThemHaveLostTheirData() {
    try (Members members = new Members(root, FIVE, 20).startingWithOneAbsent().form()) {
      Catalog catalog = members.join("gateway-1");
      long deltas = members.commit(catalog, 5);
      members.stopAll(FIVE);
      FIVE.subList(0, 2).forEach(members::wipe);
      FIVE.subList(0, 4).forEach(members::start);
      requireStall(members, catalog);

      members.start("catalog-5");
      members.assertHolds(catalog, deltas);
    }
  }

  /**
   * The absent member may hold the recovered log, which would replace all that they went on to do.
   */
  @Test
  void fourWaitForTheFifthIfItHadBegunToRecoverTheCatalog() {
    try (Members members = new Members(root, FIVE, 20).startingWithOneAbsent().form()) {
      Catalog catalog = members.join("gateway-1");
      members.commit(catalog, 5);
      members.stopAll(FIVE);
      members.start("catalog-1");
      members.member("catalog-1").lifecycle().sendToGate();
      members.stop("catalog-1");
      FIVE.subList(0, 4).forEach(members::start);
      requireStall(members, catalog);
    }
  }

  private static void requireStall(Members members, Catalog catalog) {
    assertThatThrownBy(
            () -> catalog.submit(new Command.Tick(), members.within(Duration.ofSeconds(7))))
        .hasMessageContaining("not known yet");
    FIVE.subList(0, 4).forEach(name -> members.awaitWaitingFor(name, "to answer"));
  }

  @Test
  void twoStartBesideABusyLeaderThatHasLostItsMajority() {
    try (Members members = new Members(root, FIVE, 20).startingWithOneAbsent().form()) {
      Catalog catalog = members.join("gateway-1");
      long deltas = members.commit(catalog, 5);
      String leader = members.leaderAmong(FIVE);
      RatisLog log = members.member(leader).running();
      List<String> restarted = without(FIVE, leader).subList(0, 2);
      members.stopAll(without(FIVE, leader).subList(0, 3));

      restarted.forEach(members::start);
      members.await(
          "both run",
          () -> {
            var _ = log.append(Entry.untimed(new Request.Barrier()));
            members.rest(Duration.ofMillis(100));
            return restarted.stream()
                .allMatch(it -> members.member(it).lifecycle().log().isPresent());
          });
      members.assertHolds(catalog, deltas);
    }
  }
}
