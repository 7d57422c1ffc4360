package io.isochron.catalog.raft;

import static io.isochron.catalog.raft.Members.THREE;
import static io.isochron.catalog.raft.Members.without;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchIOException;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import io.isochron.catalog.Catalog;
import io.isochron.catalog.Command;
import io.isochron.catalog.state.View;
import io.isochron.core.disk.LocalDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;

/** One member's disk fails it while it runs. No member may halt, and each must take part again. */
@Timeout(180)
class BadDiskTest {
  @TempDir Path root;

  private static String follower(Members members) {
    return without(THREE, members.leaderAmong(THREE)).getFirst();
  }

  /** Shows it by stopping a third member, so that the catalog needs this one. */
  private static void assertTakesPart(
      Members members, String member, Catalog catalog, long deltas) {
    members.await(
        member + " has caught up",
        () ->
            members
                .status(member)
                .filter(
                    it ->
                        it.waitingFor() == null
                            && it.requireLog().last().index() >= catalog.state().index())
                .isPresent());
    THREE.forEach(members::awaitRunning);
    members.stop(without(THREE, member, members.leaderAmong(THREE)).getFirst());
    members.assertHolds(catalog, deltas);
  }

  @Test
  void aThreadOfRatisThatFailsOnASoundDiskHaltsTheMember() throws InterruptedException {
    try (Members members = new Members(root, THREE, 1000).form()) {
      LogFaults.failAThread(members.member("catalog-1"));
      assertThat(members.awaitHalt("catalog-1")).hasMessageContaining("CLOSED");
    }
  }

  private static void spoil(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
  }

  /** Entries that fill files of the log much sooner than they bring on a snapshot. */
  private static void logLargeEntries(Members members, Catalog catalog, int count) {
    View view =
        new View(
            0,
            "v",
            "x".repeat(5000),
            List.of(),
            0,
            Map.of(),
            Map.of(),
            Map.of(),
            List.of(),
            "UTC",
            Map.of());
    for (int i = 0; i < count; i++) {
      catalog.submit(new Command.CreateView(view, true), members.deadline());
    }
  }

  @Test
  void aFollowerCatchesUpThoughTheLeadersLogIsDamaged() throws IOException {
    try (Members members = new Members(root, THREE, 200).form()) {
      Catalog catalog = members.join("gateway-1");
      String leader = members.leaderAmong(THREE);
      String behind = follower(members);
      members.cut(behind, THREE);
      logLargeEntries(members, catalog, 150);
      for (Path file : members.files(leader, "log_")) {
        if (!file.getFileName().toString().contains("inprogress")) {
          spoil(file);
        }
      }

      members.heal();
      assertTakesPart(members, behind, catalog, 0);
    }
  }

  @Test
  void aLeaderReplacesItsDamagedSnapshotBeforeItSendsIt() throws IOException {
    try (Members members = new Members(root, THREE, 100).form()) {
      Catalog catalog = members.join("gateway-1");
      String leader = members.leaderAmong(THREE);
      String behind = follower(members);
      Path first = members.files(leader, "log_").getFirst().getParent();
      members.cut(behind, THREE);
      logLargeEntries(members, catalog, 160);
      members.await(
          "the log is purged",
          () -> Stream.of(first.toFile().list()).noneMatch(name -> name.startsWith("log_2-")));
      List<Path> before = members.files(behind, "raft-meta");
      for (Path file : members.files(leader, "snapshot.")) {
        spoil(file);
      }

      members.heal();
      assertTakesPart(members, behind, catalog, 0);
      assertThat(members.files(behind, "raft-meta"))
          .as("it never went back to its gate")
          .containsAll(before);
    }
  }

  /** Ratis receives a snapshot in its folder tmp, and cannot move that to another file system. */
  @Test
  void aFollowerTakesPartAgainAfterASnapshotCouldNotBePutInPlace() throws IOException {
    Path elsewhere = Files.createTempDirectory(Path.of("/dev/shm"), "isochron");
    try (Members members = new Members(root, THREE, 20).form()) {
      assumeFalse(Files.getFileStore(elsewhere).equals(Files.getFileStore(root)));
      Catalog catalog = members.join("gateway-1");
      String behind = follower(members);
      members.cut(behind, THREE);
      long deltas = members.commit(catalog, 100);
      Path tmp = members.files(behind, "raft-meta").getFirst().getParent().resolveSibling("tmp");
      Files.deleteIfExists(tmp);
      Files.createSymbolicLink(tmp, elsewhere);

      members.heal();
      assertTakesPart(members, behind, catalog, deltas);
    } finally {
      new LocalDisk(elsewhere.getParent(), UUID.randomUUID())
          .delete(elsewhere.getFileName().toString());
    }
  }

  @Test
  void aMemberWhoseLogFindsNoRoomStartsRaftAgain() {
    try (Members members = new Members(root, THREE, 20).form()) {
      Catalog catalog = members.join("gateway-1");
      String full = follower(members);
      long deltas = members.commit(catalog, 5);
      RatisLog log = members.member(full).running();
      IOException noRoom = catchIOException(() -> Files.write(Path.of("/dev/full"), new byte[1]));

      log.fail(new RaftLogIOException("as Ratis reports a write of its log", noRoom));
      members.await("it runs Raft anew", () -> members.member(full).unfitness().isEmpty());
      assertTakesPart(members, full, catalog, deltas);
    }
  }

  @Test
  void aMemberThatOnlyRanOutOfRoomDoesNotWaitForADeadOne() {
    try (Members members = new Members(root, THREE, 200).form()) {
      Catalog catalog = members.join("gateway-1");
      String full = follower(members);
      members.stop(without(THREE, full, members.leaderAmong(THREE)).getFirst());
      long deltas = members.commit(catalog, 5);

      runOutOfRoom(members, full);
      members.assertHolds(catalog, deltas);
    }
  }

  private static void runOutOfRoom(Members members, String member) {
    members
        .member(member)
        .running()
        .fail(catchIOException(() -> Files.write(Path.of("/dev/full"), new byte[1])));
  }

  @Test
  void aMemberThatRanOutOfRoomAndHasLostEntriesWaitsForTheDeadOne() throws IOException {
    try (Members members = new Members(root, THREE, 200).form()) {
      Catalog catalog = members.join("gateway-1");
      String full = follower(members);
      String dead = members.leaderAmong(THREE);
      members.cut(without(THREE, full, dead).getFirst(), THREE);
      long deltas = members.commit(catalog, 5);
      members.stop(dead);
      for (Path file : members.files(full, "log_")) {
        Files.delete(file);
      }

      runOutOfRoom(members, full);
      members.awaitWaitingFor(full, "");
      members.heal();
      members.awaitWaitingFor(full, "[" + dead + "] to answer");
      members.start(dead);
      members.assertHolds(catalog, deltas);
    }
  }

  @ParameterizedTest(name = "they ran out of room: {0}")
  @ValueSource(booleans = {true, false})
  void membersDoNotGoOnWithTheLogThatARecoveryReplaces(boolean full) {
    try (Members members = new Members(root, THREE, 200).form()) {
      long deltas = members.commit(members.join("gateway-1"), 5);
      members.stop("gateway-1");
      THREE.forEach(name -> members.cut(name, THREE));
      members.await("nobody leads", () -> THREE.stream().noneMatch(members::leads));
      Recovery plan = members.admin().planRecovery();
      List<String> others = without(THREE, plan.source());
      if (full) {
        others.forEach(name -> runOutOfRoom(members, name));
        others.forEach(
            name -> members.await("it answers again", () -> members.status(name).isPresent()));
      }
      members.spare((method, _) -> method.equals(MemberMethods.ENLIST));
      assertThatThrownBy(
          () -> members.admin().recover(plan, members.nodes(), members.within(Duration.ZERO)));
      assertThat(members.status(plan.source()).orElseThrow().term())
          .isGreaterThan(Integer.MAX_VALUE);
      members.stop(plan.source());

      others.forEach(name -> members.awaitWaitingFor(name, "to answer"));
      members.heal();
      others.forEach(name -> members.awaitWaitingFor(name, "[" + plan.source() + "] to answer"));

      members.start(plan.source());
      members.assertHolds(members.join("gateway-1"), deltas);
    }
  }

  @Test
  void aRecoveryIsRefusedWhileAMemberThatItCountsOnCouldGoOnWithTheOldLog() {
    try (Members members = new Members(root, THREE, 200).form()) {
      long deltas = members.commit(members.join("gateway-1"), 5);
      members.stop("gateway-1");
      THREE.forEach(name -> members.cut(name, THREE));
      members.await("nobody leads", () -> THREE.stream().noneMatch(members::leads));
      Recovery plan = members.admin().planRecovery();

      assertThatThrownBy(
              () -> members.admin().recover(plan, members.nodes(), members.within(Duration.ZERO)))
          .hasMessageContaining("nothing was recovered");
      members.heal();
      Catalog catalog = members.join("gateway-1");
      members.assertHolds(catalog, deltas);
      assertThat(catalog.state().recoveries()).isEmpty();
    }
  }

  /** Ratis writes a vote under this name first, and takes the link away when that fails. */
  @Test
  void theMemberWithTheLongestLogIsElectedThoughItsVoteFirstFoundNoRoom() throws IOException {
    try (Members members = new Members(root, THREE, 20).form()) {
      Catalog catalog = members.join("gateway-1");
      String leader = members.leaderAmong(THREE);
      String full = without(THREE, leader).getFirst();
      members.cut(without(THREE, leader).getLast(), THREE);
      long deltas = members.commit(catalog, 5);
      Path vote = members.files(full, "raft-meta").getFirst();
      Files.createSymbolicLink(vote.resolveSibling("raft-meta.tmp"), Path.of("/dev/full"));
      members.stop(leader);
      members.heal();

      members.assertHolds(catalog, deltas);
    }
  }

  /** Ratis logs this line between dropping the voters and setting them again. */
  @Test
  void aFollowerThatIsSlowToTakeASnapshotIsNotShutDown() {
    AtomicBoolean heldUp = new AtomicBoolean();
    TurboFilter holdUp =
        new TurboFilter() {
          @Override
          public FilterReply decide(
              Marker marker,
              Logger logger,
              Level level,
              String format,
              Object[] arguments,
              Throwable thrown) {
            if (format != null && format.endsWith("from snapshot") && !heldUp.getAndSet(true)) {
              LockSupport.parkNanos(Duration.ofSeconds(3).toNanos());
            }
            return FilterReply.NEUTRAL;
          }
        };
    LoggerContext logs = (LoggerContext) LoggerFactory.getILoggerFactory();
    logs.addTurboFilter(holdUp);
    try (Members members = new Members(root, THREE, 20).form()) {
      Catalog catalog = members.join("gateway-1");
      String behind = follower(members);
      members.stop(behind);
      members.start(behind);
      members.awaitRunning(behind);
      members.cut(behind, THREE);
      long deltas = members.commit(catalog, 100);

      members.heal();
      assertTakesPart(members, behind, catalog, deltas);
      assertThat(heldUp).isTrue();
    } finally {
      logs.getTurboFilterList().remove(holdUp);
    }
  }
}
