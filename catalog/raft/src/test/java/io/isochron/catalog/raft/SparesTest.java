package io.isochron.catalog.raft;

import static io.isochron.catalog.raft.Members.THREE;
import static io.isochron.catalog.raft.Members.without;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.LogZones;
import io.isochron.catalog.machine.Entry;
import io.isochron.catalog.machine.Request;
import io.isochron.catalog.state.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(180)
class SparesTest {
  private static final String SPARE = "catalog-4";
  private static final List<String> ALL = List.of("catalog-1", "catalog-2", "catalog-3", SPARE);

  private static final List<String> TWO_SPARES = List.of(SPARE, "catalog-5");

  @TempDir Path root;

  private static void addSpare(Members members) {
    members.admin().addMember(members.node(SPARE).asSpare(true), members.deadline());
    members.start(SPARE);
    members.awaitWaitingFor(SPARE, "as a spare");
  }

  private static void awaitSpare(Members members, Catalog catalog, String name) {
    members.await(
        name + " is the only spare",
        () ->
            catalog.state().nodes().values().stream()
                .filter(Node::spare)
                .map(Node::name)
                .toList()
                .equals(List.of(name)));
    assertThat(members.voters()).containsExactlyElementsOf(without(ALL, name));
  }

  @Test
  void aDeadLeaderIsReplacedAndTheOthersThenRestartInTurnWithoutIt() throws IOException {
    try (Members members = new Members(root, THREE, 20).form()) {
      Catalog catalog = members.join("gateway-1");
      addSpare(members);
      long deltas = members.commit(catalog, 40);
      assertThat(members.files(SPARE, "snapshot")).isEmpty();
      String dead = members.leaderAmong(THREE);
      members.stop(dead);
      awaitSpare(members, catalog, dead);

      for (String name : without(ALL, dead)) {
        members.stop(name);
        members.startBeside(name, ALL);
        members.awaitRunning(name);
      }
      members.assertHolds(catalog, deltas);

      members.start(dead);
      members.await(
          "it has dropped its log",
          () -> members.status(dead).filter(it -> it.log() == null).isPresent());
      members.stop(SPARE);
      awaitSpare(members, catalog, SPARE);
      members.stop(without(THREE, dead).getFirst());
      members.assertHolds(catalog, deltas + 1);
    }
  }

  @Test
  void aMemberThatWasOnlyCutOffBecomesTheSpare() {
    try (Members members = new Members(root, THREE, 20).form()) {
      Catalog catalog = members.join("gateway-1");
      addSpare(members);
      long deltas = members.commit(catalog, 5);
      String cut = members.leaderAmong(THREE);
      members.cut(cut, Stream.concat(ALL.stream(), Stream.of("gateway-1")).toList());
      members.await("the spare is called", () -> !catalog.state().nodes().get(SPARE).spare());

      members.heal();
      members.awaitWaitingFor(cut, "as a spare");
      awaitSpare(members, catalog, cut);
      members.assertHolds(catalog, deltas);
      assertThat(catalog.events(0, members.deadline()))
          .extracting(event -> event.action().kind())
          .containsSubsequence("demote_node", "promote_node");
    }
  }

  /** Leaves gateway-2 running, with the spares on its disk. */
  private static void noteSpares(Members members, Catalog catalog) {
    members.joinWithDisk("gateway-2", catalog.state().clusterId()).join();
    members.await(
        "it has noted them", () -> Files.exists(members.folder("gateway-2").resolve("spares")));
  }

  /** Leaves all stopped, and gives the last delta. */
  private static long hideTwoExchanges(Members members, int oldDisks) throws IOException {
    Catalog catalog = members.join("gateway-1");
    TWO_SPARES.forEach(
        it -> members.admin().addMember(members.node(it).asSpare(true), members.deadline()));
    members.commit(catalog, 1);
    for (String name : THREE) {
      members.stop(name);
      members.copyFolder(name, "old-" + name);
      members.start(name);
      members.awaitRunning(name);
    }
    members.commit(catalog, 1);
    // As a follower that is level, it has all that the first spare's snapshot will.
    members.stop("catalog-3");
    members.start("catalog-3");
    members.awaitRunning("catalog-3");
    for (int nth = 0; nth < TWO_SPARES.size(); nth++) {
      String spare = TWO_SPARES.get(nth);
      members.stop(THREE.reversed().get(nth));
      members.startBeside(spare, Members.FIVE);
      members.await(spare + " votes", () -> !catalog.state().nodes().get(spare).spare());
    }
    members.startBeside("catalog-2", Members.FIVE);
    members.await(
        "it has dropped its log",
        () -> members.status("catalog-2").filter(it -> it.log() == null).isPresent());
    long deltas = members.commit(catalog, 1);
    noteSpares(members, catalog);
    members.stop("gateway-2");
    members.stop("gateway-1");
    members.stopAll(Members.FIVE);
    for (String name : THREE.subList(0, oldDisks)) {
      members.copyFolder("old-" + name, name);
    }

    return deltas;
  }

  private static void outgrowTheSparesTerm(Members members) {
    long term = new RaftFolder(members.folder(SPARE), SPARE).read().term();
    while (members.member(members.leaderAmong(THREE)).running().term() <= term) {
      String leader = members.leaderAmong(THREE);
      members.stop(leader);
      members.start(leader);
      members.awaitRunning(leader);
    }
  }

  @ParameterizedTest(name = "{0} old disks")
  @ValueSource(ints = {1, 2, 3})
  void oldDisksThatHideTwoExchangesCostNoDelta(int oldDisks) throws IOException {
    try (Members members = new Members(root, THREE, 10_000).form()) {
      long deltas = hideTwoExchanges(members, oldDisks);
      THREE.forEach(members::start);
      THREE.forEach(
          name -> members.awaitWaitingFor(name, TWO_SPARES + " to answer, since even a spare"));
      members.startBeside(SPARE, Members.FIVE);
      members.awaitWaitingFor(SPARE, "[catalog-5] to answer");

      members.startBeside("catalog-5", Members.FIVE);
      members.assertHolds(members.join("gateway-1"), deltas);
    }
  }

  @Test
  void aRecoveryWithoutTheSparesWarnsOfThemAndUsesNoNumberAgain() throws IOException {
    try (Members members = new Members(root, THREE, 10_000).form()) {
      long deltas = hideTwoExchanges(members, 2);
      THREE.forEach(members::start);
      THREE.forEach(name -> members.awaitWaitingFor(name, "run `cluster recover`"));

      Recovery plan = members.admin().planRecovery();
      assertThat(plan.describe()).contains(TWO_SPARES + " committed without the others");
      members.admin().recover(plan, members.nodes(), members.deadline());
      assertThat(members.commit(members.join("gateway-1"), 1)).isGreaterThan(deltas + 1);
    }
  }

  /** Has the first three go on from their old disks, as they do if the spares' are lost too. */
  private static void startBesideEmptySpares(Members members) throws IOException {
    for (String spare : TWO_SPARES) {
      members.copyFolder(spare, "true-" + spare);
      members.wipe(spare);
    }
    Members.FIVE.forEach(name -> members.startBeside(name, Members.FIVE));
    THREE.forEach(members::awaitRunning);
    members.stopAll(TWO_SPARES);
    for (String spare : TWO_SPARES) {
      members.copyFolder("true-" + spare, spare);
    }
  }

  @Test
  void anOldCatalogIsRefusedByANodeThatSawTheExchangesAndTakesNoSparesLog() throws IOException {
    try (Members members = new Members(root, THREE, 10_000).form()) {
      UUID cluster = members.member("catalog-1").clusterId().join();
      long deltas = hideTwoExchanges(members, 2);
      startBesideEmptySpares(members);
      // It uses the true catalog's term again, and gets further in it.
      Catalog unaware = members.join("gateway-1");
      RaftImage kept = new RaftFolder(members.folder(SPARE), SPARE).read().image();
      while (unaware.state().index() <= kept.last().index()) {
        members.commit(unaware, 1);
      }
      assertThatThrownBy(members.joinWithDisk("gateway-2", cluster)::join)
          .hasMessageContaining("saw the spares [catalog-2, catalog-3]");
      outgrowTheSparesTerm(members);
      TWO_SPARES.forEach(name -> members.startBeside(name, Members.FIVE));
      TWO_SPARES.forEach(
          name -> members.awaitWaitingFor(name, "has committed entries that the others lack"));

      members.stopAll(List.of("gateway-1", "gateway-2"));
      members.stopAll(Members.FIVE);
      THREE.forEach(members::wipe);
      Members.FIVE.forEach(name -> members.startBeside(name, Members.FIVE));
      members.leaderAmong(Members.FIVE);
      members.assertHolds(members.joinWithDisk("gateway-2", cluster).join(), deltas);
    }
  }

  @ParameterizedTest(name = "the switch is on: {0}")
  @ValueSource(booleans = {false, true})
  void aRestartOfThreeVotersWaitsForTheSpare(boolean startsWithOneAbsent) {
    try (Members members = new Members(root, THREE, 20)) {
      (startsWithOneAbsent ? members.startingWithOneAbsent() : members).form();
      Catalog catalog = members.join("gateway-1");
      addSpare(members);
      long deltas = members.commit(catalog, 3);
      members.stopAll(ALL);
      THREE.forEach(members::start);
      members.rest(Duration.ofSeconds(5)); // Longer than a fence waits.
      THREE.forEach(name -> members.awaitWaitingFor(name, "[catalog-4] to answer"));

      members.start(SPARE);
      members.assertHolds(catalog, deltas);
    }
  }

  @Test
  void fiveVotersThatMayStartWithAMemberAbsentNeedNoSpare() {
    try (Members members = new Members(root, Members.FIVE, 20).startingWithOneAbsent().form()) {
      Catalog catalog = members.join("gateway-1");
      members.admin().addMember(members.node("catalog-6").asSpare(true), members.deadline());
      long deltas = members.commit(catalog, 3);
      members.stopAll(Members.FIVE);
      Members.FIVE.subList(0, 4).forEach(members::start);
      members.assertHolds(catalog, deltas);
    }
  }

  @Test
  void aCommitWaitsForASecondZoneWhileItsMemberThereChangesPlaces() {
    Node leaving = in("b", "b1").asSpare(true);
    LogZones marked =
        new LogZones(
            List.of(in("a", "a1"), in("a", "a2")), List.of(leaving, in("b", "b2").asSpare(true)));
    LogZones voting = marked.withSparesThat(leaving::equals);
    assertThat(voting.areEnough(holder -> holder.zone().equals("a"))).isFalse();
    assertThat(voting.areEnough(holder -> !holder.name().equals("a2"))).isTrue();
    assertThat(marked.withSparesThat(_ -> false).areEnough(holder -> holder.zone().equals("a")))
        .isTrue();
  }

  @Test
  void soItDoesBesideASpareThatHasNoZone() {
    Node leaving = in("b", "b1").asSpare(true);
    LogZones marked =
        new LogZones(
            List.of(in("a", "a1"), in("a", "a2")), List.of(in("", "a0").asSpare(true), leaving));

    assertThat(
            marked.withSparesThat(leaving::equals).areEnough(holder -> holder.zone().equals("a")))
        .isFalse();
  }

  private static Node in(String zone, String name) {
    return Node.of(name, Node.CATALOG, name, name).inZone(zone);
  }

  @Test
  void aSpareNeverGivesItsZoneOrMachineAMajority() {
    List<Node> voters =
        List.of(in("a", "a1"), in("a", "a2"), in("b", "b1"), in("b", "b2"), in("c", "c1"));
    List<Node> spares = List.of(in("b", "b3"), in("c", "c2"), in("d", "d1"));
    assertThat(Spares.best(spares, voters, "a1").map(Node::name)).contains("d1");
    assertThat(Spares.best(spares.subList(0, 2), voters, "a1").map(Node::name)).contains("c2");
    assertThat(Spares.best(spares.subList(0, 1), voters, "a1")).isEqualTo(Optional.empty());
    assertThat(Spares.best(spares.subList(0, 1), voters, "b1").map(Node::name)).contains("b3");

    List<Node> lopsided = List.of(in("a", "a1"), in("a", "a2"), in("b", "b1"));
    assertThat(Spares.best(List.of(in("a", "a3")), lopsided, "b1")).isEmpty();
    assertThat(Spares.best(List.of(in("a", "a3")), lopsided, "a1")).isPresent();

    List<Node> three = List.of(in("", "x"), in("", "y"), in("", "z"));
    List<Node> besideX = List.of(Node.of("x2", Node.CATALOG, "x2", "x"));
    assertThat(Spares.best(besideX, three, "y")).isEmpty();
    assertThat(Spares.best(besideX, three, "x")).isPresent();
  }

  @Test
  void aSpareThatIsTakingAVoteIsNotRemoved() {
    try (Members members = new Members(root, THREE, 20).form()) {
      Catalog catalog = members.join("gateway-1");
      addSpare(members);
      String dead = without(THREE, members.leaderAmong(THREE)).getFirst();
      // The exchange begins, and cannot end until the spare hears from Raft.
      members.spare((method, _) -> !method.name().startsWith("raft."));
      members.cut(SPARE, THREE);
      members.stop(dead);
      members.await("the exchange has begun", () -> catalog.state().nodes().get(dead).spare());

      assertThatThrownBy(() -> members.admin().removeMember(SPARE, members.deadline()))
          .hasMessageContaining("is changing places");
      members.heal();
      awaitSpare(members, catalog, dead);
    }
  }

  @Test
  void aVoterThatTheCatalogDoesNotListLosesItsVoteToASpare() {
    try (Members members = new Members(root, THREE, 20).form()) {
      addSpare(members);
      String leader = members.leaderAmong(THREE);
      String unlisted = without(THREE, leader).getFirst();
      members.member(leader).running().append(Entry.untimed(new Request.Unseat(unlisted))).join();
      members.stop(unlisted);

      members.await(
          "the spare has its vote",
          () -> members.voters().equals(Set.copyOf(without(ALL, unlisted))));
    }
  }
}
