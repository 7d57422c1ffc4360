package io.isochron.catalog.raft;

import static io.isochron.catalog.raft.Members.THREE;
import static io.isochron.catalog.raft.Members.without;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Catalog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;

/** A member that restarts while another is dead, and goes by the memory of its machine. */
@EnabledOnOs(OS.LINUX)
class RestartBesideDeadTest {
  static final class InMemory implements TempDirFactory {
    @Override
    public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext test)
        throws IOException {
      return Files.createTempDirectory(BootPage.USUAL_PLACE, "isochron-test");
    }
  }

  @TempDir Path root;

  @TempDir(factory = InMemory.class)
  Path machine;

  @TempDir(factory = InMemory.class)
  Path otherMachine;

  private Members members;
  private Catalog gateway;
  private String leader;
  private String follower;
  private String third;

  @BeforeEach
  void form() {
    members = new Members(root, THREE, 100);
    THREE.forEach(name -> members.giveMemory(name, machine));
    gateway = members.form().join("gateway-1");
    members.commit(gateway, 3);
    leader = members.leaderAmong(THREE);
    follower = without(THREE, leader).getFirst();
    third = without(THREE, leader).getLast();
    for (String name : THREE) {
      members.await(
          name + " vouches for the others",
          () -> members.status(name).filter(it -> it.lastRuns().size() == 2).isPresent());
    }
  }

  @AfterEach
  void close() {
    members.close();
  }

  private void restart(String name) {
    members.stop(name);
    members.start(name);
  }

  private void assertWaits(String name, String absent) {
    members.awaitWaitingFor(name, absent);
    members.rest(Duration.ofSeconds(1));
    assertThat(members.status(name).orElseThrow().waitingFor()).isNotNull();
  }

  @Test
  void theTwoThatAreLeftRestartInTurnAndLoseNothing() {
    members.stop(third);
    long deltas = members.commit(gateway, 3);
    for (String name : List.of(follower, follower, leader)) {
      restart(name);
      members.awaitRunning(name);
      members.assertHolds(gateway, deltas++);
      members.await(
          name + " vouches again", () -> !members.status(name).orElseThrow().lastRuns().isEmpty());
    }
  }

  @Test
  void afterARebootItWaitsForTheDeadOne() {
    members.stop(third);
    members.giveMemory(follower, otherMachine);
    restart(follower);
    assertWaits(follower, third);
  }

  /** Leaves deltas that the third member lacks, and the one with the old disk stopped. */
  private long commitWithoutTheThird(String victim) throws IOException {
    members.cut(third, THREE);
    long deltas = members.commit(gateway, 3);
    members.stopAll(List.of(leader, follower));
    members.copyFolder("old", victim);
    members.heal();
    return deltas;
  }

  private void assertAnOldDiskWaits(String victim, String holder) throws IOException {
    members.copyFolder(victim, "old");
    long deltas = commitWithoutTheThird(victim);
    members.start(victim);
    assertWaits(victim, holder);
    members.start(holder);
    members.assertHolds(gateway, deltas);
  }

  @Test
  void aFollowersOldDiskWaitsForTheOneThatHasItsDeltas() throws IOException {
    assertAnOldDiskWaits(follower, leader);
  }

  @Test
  void soDoesALeaders() throws IOException {
    assertAnOldDiskWaits(leader, follower);
  }

  @Test
  void anEmptiedDiskIsFilledFromTheSurvivorIfThatHasAll() {
    members.stop(third);
    long deltas = members.commit(gateway, 3);
    members.stop(follower);
    members.wipe(follower);
    members.start(follower);
    members.assertHolds(gateway, deltas);
  }

  /** The folder and the memory agree. The third hears of the run elsewhere only through another. */
  @Test
  void aMachineThatItHasLeftCannotBringBackAnEarlierRun() throws IOException {
    members.cut(follower, List.of(third));
    members.stop(follower);
    members.copyFolder(follower, "old");
    members.giveMemory(follower, otherMachine);
    members.start(follower);
    members.awaitRunning(follower);
    members.cut(third, THREE);
    long deltas = members.commit(gateway, 3);
    members.stopAll(List.of(leader, follower));
    members.copyFolder("old", follower);
    members.giveMemory(follower, machine);
    members.heal();

    members.start(follower);
    assertWaits(follower, leader);
    members.start(leader);
    members.assertHolds(gateway, deltas);
  }

  @Test
  void aCleanStopThatTheSurvivorRecordedOutlastsAReboot() {
    members.stop(third);
    long deltas = members.commit(gateway, 3);
    members.member(leader).part();
    members.giveMemory(leader, otherMachine);
    restart(leader);
    members.assertHolds(gateway, deltas);
  }

  /** The third still vouches for the run that stopped. */
  @Test
  void aMarkThatWasLeftWithOneMemberIsNotUsedAgainWithAnother() throws IOException {
    members.cut(third, THREE);
    members.member(follower).part();
    members.stop(follower);
    members.copyFolder(follower, "old");
    members.giveMemory(follower, otherMachine);
    members.start(follower);
    long deltas = members.commit(gateway, 3);
    members.stopAll(List.of(leader, follower));
    members.copyFolder("old", follower);
    members.giveMemory(follower, machine);
    members.heal();

    members.start(follower);
    assertWaits(follower, leader);
    members.start(leader);
    members.assertHolds(gateway, deltas);
  }

  /** They may have been given up by a recovery. */
  @Test
  void twoThatWereBothStoppedWaitForTheThird() {
    members.stopAll(THREE);
    members.start(leader);
    members.start(follower);
    assertWaits(follower, third);
  }
}
