package io.isochron.catalog.raft;

import static io.isochron.catalog.raft.Members.FIVE;
import static io.isochron.catalog.raft.Members.THREE;
import static io.isochron.catalog.raft.Members.without;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.Command;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(180)
class GateTest {
  @TempDir Path root;

  /** Without the gate, the forgetful member and the one behind would elect a leader. */
  @ParameterizedTest(name = "wiped: {0}")
  @ValueSource(booleans = {true, false})
  void aMemberThatForgotAnAcknowledgedDeltaWaitsForTheOnlyOneThatHasIt(boolean wiped)
      throws IOException {
    try (Members members = new Members(root, THREE, 20).form()) {
      Catalog catalog = members.join("gateway-1");
      members.commit(catalog, 5);
      String holder = members.leaderAmong(THREE);
      String forgetful = without(THREE, holder).getFirst();
      String behind = without(THREE, holder).getLast();
      members.stop(forgetful);
      members.copyFolder(forgetful, "backup");
      members.start(forgetful);
      members.awaitRunning(forgetful);
      members.cut(behind, THREE);
      long deltas = members.commit(catalog, 40);

      members.stop(holder);
      members.stop(forgetful);
      if (wiped) {
        members.wipe(forgetful);
      } else {
        members.copyFolder("backup", forgetful);
      }
      members.heal();
      members.start(forgetful);
      members.awaitWaitingFor(forgetful, holder);
      assertThatThrownBy(
              () -> catalog.submit(new Command.Tick(), members.within(Duration.ofMillis(1500))))
          .hasMessageContaining("not known yet");

      members.start(holder);
      members.awaitRunning(forgetful);
      members.awaitRunning(holder);
      members.stop(holder);
      members.assertHolds(catalog, deltas);
    }
  }

  @Test
  void aLeaderWithALiveMajorityLetsAMemberInWhileAnotherIsDead() {
    try (Members members = new Members(root, FIVE, 20).form()) {
      Catalog catalog = members.join("gateway-1");
      long deltas = members.commit(catalog, 30);
      String leader = members.leaderAmong(FIVE);
      List<String> others = without(FIVE, leader);
      members.stop(others.get(0));
      members.stop(others.get(1));
      members.wipe(others.get(1));
      members.start(others.get(1));
      members.awaitRunning(others.get(1));

      members.stop(leader);
      members.assertHolds(catalog, deltas);
    }
  }

  /** Ratis looks for its majority only once it has had nothing to do for a whole timeout. */
  @Test
  void membersStartBesideABusyLeaderThatCannotCommitWithoutThem() {
    try (Members members = new Members(root, THREE, 20).form();
        ScheduledExecutorService ticks = Executors.newScheduledThreadPool(1);
        ExecutorService callers = Executors.newVirtualThreadPerTaskExecutor()) {
      Catalog catalog = members.join("gateway-1");
      long deltas = members.commit(catalog, 5);
      List<String> followers = without(THREE, members.leaderAmong(THREE));
      Callable<?> tick =
          () -> catalog.submit(new Command.Tick(), members.within(Duration.ofMillis(100)));
      Future<?> ticking =
          ticks.scheduleAtFixedRate(
              () -> {
                var _ = callers.submit(tick);
              },
              0,
              100,
              MILLISECONDS);

      members.stopAll(followers);
      followers.forEach(members::start);
      followers.forEach(members::awaitRunning);

      ticking.cancel(false);
      members.assertHolds(catalog, deltas);
    }
  }

  @Test
  void aDiskFromBeforeAChangeOfMembersWaitsForTheNewOnes() throws IOException {
    try (Members members = new Members(root, THREE, 20).form()) {
      Catalog catalog = members.join("gateway-1");
      members.commit(catalog, 5);
      members.stop("catalog-1");
      members.copyFolder("catalog-1", "backup");
      members.start("catalog-1");
      members.start("catalog-4");
      members.admin().addMember(members.node("catalog-4"), members.deadline());
      members.admin().removeMember("catalog-3", members.deadline());
      members.awaitHalt("catalog-3");
      members.stop("catalog-2");
      long deltas = members.commit(catalog, 20);

      members.stop("catalog-4");
      members.stop("catalog-1");
      members.copyFolder("backup", "catalog-1");
      THREE.forEach(members::start);
      THREE.forEach(name -> members.awaitWaitingFor(name, "catalog-4"));

      members.start("catalog-4");
      members.assertHolds(catalog, deltas);
    }
  }

  /**
   * Grows to five while catalog-3 is down, and stops all. Then catalog-1 has a disk from before,
   * and catalog-2 none.
   */
  private static long growAndSpoilTwoDisks(Members members) throws IOException {
    Catalog catalog = members.join("gateway-1");
    members.commit(catalog, 5);
    members.stop("catalog-1");
    members.copyFolder("catalog-1", "backup");
    members.start("catalog-1");
    members.awaitRunning("catalog-1");
    members.stop("catalog-3");
    for (String name : List.of("catalog-4", "catalog-5")) {
      members.startBeside(name, FIVE);
      members.admin().addMember(members.node(name), members.deadline());
    }
    long deltas = members.commit(catalog, 5);
    members.joinWithDisk("gateway-2", catalog.state().clusterId()).join();
    members.await(
        "it has noted them", () -> Files.exists(members.folder("gateway-2").resolve("members")));
    members.stop("gateway-2");
    members.stop("gateway-1");
    members.stopAll(FIVE);
    members.copyFolder("backup", "catalog-1");
    members.wipe("catalog-2");
    return deltas;
  }

  /** It is enough that one member's configuration lists the newcomers. */
  @Test
  void twoBadDisksOfFiveWaitForTheMembersThatTheirLogsDoNotName() throws IOException {
    try (Members members = new Members(root, THREE, 20).form()) {
      long deltas = growAndSpoilTwoDisks(members);
      members.startBeside("catalog-2", FIVE);
      members.start("catalog-1");
      members.start("catalog-3");
      THREE.forEach(name -> members.awaitWaitingFor(name, "[catalog-4, catalog-5] to answer"));

      members.startBeside("catalog-4", FIVE);
      members.startBeside("catalog-5", FIVE);
      FIVE.forEach(members::awaitRunning);
      members.assertHolds(members.join("gateway-1"), deltas);
    }
  }

  @Test
  void newcomersAtTheirGatesMakeThemselvesKnown() throws IOException {
    try (Members members = new Members(root, THREE, 20).form()) {
      long deltas = growAndSpoilTwoDisks(members);
      members.startBeside("catalog-4", FIVE);
      members.start("catalog-1");
      members.awaitWaitingFor("catalog-1", "catalog-5");
      members.start("catalog-2");
      members.start("catalog-3");
      members.startBeside("catalog-5", FIVE);
      FIVE.forEach(members::awaitRunning);

      members.assertHolds(members.join("gateway-1"), deltas);
    }
  }

  @Test
  void aNodeThatStartsTellsTheFirstThreeOfTheNewcomers() throws IOException {
    try (Members members = new Members(root, THREE, 20).form()) {
      UUID cluster = members.member("catalog-1").clusterId().join();
      long deltas = growAndSpoilTwoDisks(members);
      CompletableFuture<Catalog> gateway = members.joinWithDisk("gateway-2", cluster);
      members.start("catalog-1");
      members.awaitWaitingFor("catalog-1", "catalog-5");
      members.start("catalog-2");
      members.start("catalog-3");
      THREE.forEach(name -> members.awaitWaitingFor(name, "[catalog-4, catalog-5] to answer"));

      members.startBeside("catalog-4", FIVE);
      members.startBeside("catalog-5", FIVE);
      members.assertHolds(gateway.join(), deltas);
    }
  }

  @Test
  void aNodeDoesNotServeACatalogThatHasForgottenMembersUntilItIsRecovered() throws IOException {
    try (Members members = new Members(root, THREE, 20).form()) {
      UUID cluster = members.member("catalog-1").clusterId().join();
      long deltas = growAndSpoilTwoDisks(members);
      THREE.forEach(members::start);
      members.leaderAmong(THREE);
      assertThatThrownBy(members.joinWithDisk("gateway-2", cluster)::join)
          .hasMessageContaining("never had the members [catalog-4, catalog-5]");

      members.stop("gateway-2");
      members.stopAll(THREE);
      THREE.forEach(members::wipe);
      FIVE.forEach(name -> members.startBeside(name, FIVE));
      FIVE.forEach(name -> members.awaitWaitingFor(name, "have lost their data"));
      members.admin().recover(members.admin().planRecovery(), members.nodes(), members.deadline());
      members.assertHolds(members.joinWithDisk("gateway-2", cluster).join(), deltas);
    }
  }

  /** Nothing tells the first three of the others, so they go on alone until their log is longer. */
  @Test
  void aLogIsNotOverwrittenByACatalogThatNeverHeardOfItsVoters() throws IOException {
    try (Members members = new Members(root, THREE, 20).form()) {
      long deltas = growAndSpoilTwoDisks(members);
      THREE.forEach(members::start);
      members.commit(members.join("gateway-1"), 40);
      members.stop("gateway-1");
      for (int election = 0; election < 3; election++) {
        members.stopAll(THREE);
        THREE.forEach(members::start);
        members.leaderAmong(THREE);
      }

      members.startBeside("catalog-4", FIVE);
      members.awaitWaitingFor("catalog-4", "has never had");
      members.stopAll(THREE);
      members.startBeside("catalog-5", FIVE);
      THREE.forEach(name -> members.startBeside(name, FIVE));
      FIVE.forEach(name -> members.awaitWaitingFor(name, "has never had"));
      assertThatThrownBy(() -> members.admin().planRecovery())
          .hasMessageContaining("has never had");

      members.stopAll(THREE);
      assertThat(members.adminThrough("catalog-4").planRecovery().lastDelta()).isEqualTo(deltas);
    }
  }

  @Test
  void aMemberThatWasRemovedIsNotWaitedForThoughTheConfigurationListsIt() {
    try (Members members = new Members(root, THREE, 10_000).form()) {
      long deltas = members.commit(members.join("gateway-1"), 3);
      members.stop("catalog-3");
      members.admin().removeMember("catalog-3", members.deadline());
      List<String> left = without(THREE, "catalog-3");
      members.stopAll(left);

      left.forEach(members::start);
      members.assertHolds(members.join("gateway-1"), deltas);
    }
  }

  @Test
  void aFlippedBitInAnyFileIsHealedFromTheOtherMembers() throws IOException {
    long seed = 20270105;
    Random random = new Random(seed);
    try (Members members = new Members(root, THREE, 40).form()) {
      Catalog catalog = members.join("gateway-1");
      long deltas = members.commit(catalog, 50);
      // A member writes these when it likes, and a file that only one has cannot be healed.
      for (String name : THREE) {
        members.await(
            name + " has two files of history",
            () -> Files.exists(members.folder(name).resolve("history/deltas-1")));
      }
      members.stopAll(THREE);
      for (Path file : members.files("catalog-1", "raft-meta")) {
        flipBit(file, random);
      }
      flipBit(members.files("catalog-1", "log_").getLast(), random);
      flipBit(members.files("catalog-1", "deltas-").getFirst(), random);
      flipBit(members.files("catalog-2", "snapshot").getFirst(), random);
      flipBit(members.files("catalog-3", "deltas-").get(1), random);

      THREE.forEach(members::start);
      THREE.forEach(members::awaitRunning);
      members.stop("catalog-3");
      members.assertHolds(catalog, deltas);
    }
  }

  /** Spares the zeros that pad a log, where a flip would cost nothing. */
  private static void flipBit(Path file, Random random) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    int used = bytes.length;
    while (bytes[used - 1] == 0) {
      used--;
    }
    bytes[random.nextInt(used)] ^= (byte) (1 << random.nextInt(8));
    Files.write(file, bytes);
  }

  @Test
  void aFolderOfAnotherClusterStopsItsMember() throws IOException {
    try (Members strangers = new Members(root, List.of("catalog-9"), 20).form()) {
      strangers.stop("catalog-9");
    }
    try (Members members = new Members(root, THREE, 20).form()) {
      members.stop("catalog-1");
      members.copyFolder("catalog-9", "catalog-1");
      members.start("catalog-1");
      assertThat(members.awaitHalt("catalog-1"))
          .hasMessageContaining("give it its own data folder");
    }
  }
}
