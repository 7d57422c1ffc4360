package io.isochron.catalog.raft;

import static io.isochron.catalog.raft.Members.THREE;
import static io.isochron.catalog.raft.Members.without;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.state.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One of three members stays away, and there is no spare. Every start is as after a reboot. */
class TwoVotersTest {
  @TempDir Path root;

  private Members members;
  private Catalog gateway;
  private String absent;
  private List<String> two;

  @BeforeEach
  void form() {
    members = new Members(root, THREE, 100).demotingAtOnce().form();
    gateway = members.join("gateway-1");
    members.commit(gateway, 3);
    absent = without(THREE, members.leaderAmong(THREE)).getFirst();
    two = without(THREE, absent);
  }

  @AfterEach
  void close() {
    members.close();
  }

  private void awaitVoters(List<String> names) {
    members.await(names + " are the voters", () -> members.voters().equals(Set.copyOf(names)));
  }

  @Test
  void eitherOfTheTwoRestartsOnAnOldOrEmptyDiskAndTheThirdVotesAgain() throws IOException {
    members.stop(absent);
    awaitVoters(two);
    long deltas = members.commit(gateway, 3);
    members.stop(two.getFirst());
    members.wipe(two.getFirst());
    members.start(two.getFirst());
    members.assertHolds(gateway, deltas++);
    members.stop(two.getLast());
    members.copyFolder(two.getLast(), "old");
    members.start(two.getLast());
    members.assertHolds(gateway, deltas++);
    members.stop(two.getLast());
    members.copyFolder("old", two.getLast());
    members.start(two.getLast());
    members.assertHolds(gateway, deltas++);

    members.start(absent);
    awaitVoters(THREE);
    members.commit(gateway, 1);
    members.stop(two.getFirst());
    members.assertHolds(gateway, deltas + 1);
  }

  /** The spare may hold the recovered log. */
  @Test
  void oneThatARecoveryCountsOnWaitsForTheSpare() {
    members.stop(absent);
    awaitVoters(two);
    long deltas = members.commit(gateway, 3);
    MemberLifecycle enlisted = members.member(two.getFirst()).lifecycle();
    enlisted.exclusively(enlisted::sendToGate);

    members.awaitWaitingFor(two.getFirst(), "[" + absent + "] to answer");
    members.start(absent);
    members.assertHolds(gateway, deltas);
  }

  @Test
  void deletionsNoLongerWaitForIt() {
    members.stop(absent);
    members.commit(gateway, 3);
    long index = gateway.state().index();
    members.await(
        "every voter has the last entry",
        () -> members.member(members.leaderAmong(two)).running().replicated().index() >= index);
  }

  @Test
  void oneThatWasOnlyCutOffVotesAgain() {
    members.cut(absent, THREE);
    awaitVoters(two);
    long deltas = members.commit(gateway, 3);
    members.heal();
    awaitVoters(THREE);
    members.assertHolds(gateway, deltas);
  }

  /** The leader answers its candidacy by dismissing it, and is then not there to say why. */
  @Test
  void oneThatIsDismissedAndCannotAskWhyVotesAgain() {
    members.cut(absent, THREE);
    awaitVoters(two);
    long deltas = members.commit(gateway, 3);
    RatisLog dismissed = members.member(absent).running();
    members.spare((method, _) -> method.name().equals("raft.vote"));
    members.await(absent + " is dismissed", dismissed::isStopped);
    members.rest(Peers.QUESTION.multipliedBy(2));
    members.heal();

    awaitVoters(THREE);
    members.assertHolds(gateway, deltas);
  }

  @Test
  void twoOldDisksDoNotHideThatTheThirdHasVotedSince() throws IOException {
    members.stop(absent);
    awaitVoters(two);
    for (String name : two) {
      members.commit(gateway, 1);
      members.stop(name);
      members.copyFolder(name, "old-" + name);
      members.start(name);
      members.awaitRunning(name);
    }
    members.start(absent);
    awaitVoters(THREE);
    long deltas = members.commit(gateway, 3);
    long last =
        members.status(members.leaderAmong(THREE)).orElseThrow().requireLog().last().index();
    members.await(
        absent + " has them all",
        () ->
            members
                .status(absent)
                .filter(it -> it.requireLog().last().index() >= last)
                .isPresent());
    members.stopAll(THREE);
    for (String name : two) {
      members.copyFolder("old-" + name, name);
      members.start(name);
    }

    two.forEach(name -> members.awaitWaitingFor(name, absent));
    members.start(absent);
    members.assertHolds(gateway, deltas);
  }

  @Test
  void theOnlyMemberOfASecondZoneKeepsItsVote() {
    List<Node> voters =
        THREE.stream()
            .map(name -> members.node(name).inZone(name.equals(absent) ? "b" : "a"))
            .toList();

    assertThat(Spares.canDoWithout(voters, absent)).isFalse();
    assertThat(Spares.canDoWithout(voters, two.getFirst())).isTrue();
  }
}
