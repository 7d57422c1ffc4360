package io.isochron.catalog.raft;

import static io.isochron.catalog.raft.Members.THREE;
import static io.isochron.catalog.raft.Members.without;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Catalog;
import io.isochron.core.run.BootFolder;
import io.isochron.core.run.Futures;
import io.isochron.rpc.Lane;
import io.isochron.rpc.Method;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A member that restarts while another is dead, and goes by the memory of its machine. */
@EnabledOnOs(OS.LINUX)
class RestartBesideDeadTest {
  static final class InMemory implements TempDirFactory {
    @Override
    public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext test)
        throws IOException {
      return Files.createTempDirectory(BootFolder.USUAL_PLACE, "isochron-test");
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

  /** The third may hold the recovered log, which would replace whatever the two went on to add. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMemberThatARecoveryCountsOnDoesNotTakeBackTheMarkThatItLeft(boolean isEmptied) {
    members.stop(third);
    members.member(follower).part();
    members.stop(follower);
    if (isEmptied) {
      members.wipe(follower);
    }
    members.cut(follower, THREE);
    members.start(follower);
    MemberLifecycle enlisted = members.member(follower).lifecycle();
    enlisted.exclusively(enlisted::sendToGate);
    members.heal();

    assertWaits(follower, "[" + third + "] to answer");
    members.start(third);
    members.assertHolds(gateway, 3);
  }

  @Test
  void aVoteInTheFirstInstantOfARunIsRememberedToo() throws IOException {
    members.stop(third);
    members.stop(follower);
    members.copyFolder(follower, "old");
    long term = members.status(leader).orElseThrow().term() + 1000;
    CompletableFuture<byte[]> vote = new CompletableFuture<>();
    members.whenServing(
        method -> {
          if (method.name().equals("raft.vote")) {
            members.cut(follower, THREE);
            vote.complete(askForVote(term));
          }
        });
    members.start(follower);
    assertThat(RequestVoteReplyProto.parseFrom(vote.join()).getServerReply().getSuccess()).isTrue();
    members.whenServing(_ -> {});
    members.awaitRunning(follower);
    members.stop(follower);
    members.copyFolder("old", follower);
    members.heal();
    members.start(follower);
    members.awaitRunning(follower);

    assertThat(members.status(follower).orElseThrow().term()).isGreaterThanOrEqualTo(term);
  }

  /** As the third would, with a log that is ahead of the follower's. */
  private byte[] askForVote(long term) {
    RaftGroupId group = RaftGroupId.valueOf(gateway.state().clusterId());
    RequestVoteRequestProto request =
        RequestVoteRequestProto.newBuilder()
            .setServerRequest(
                RaftRpcRequestProto.newBuilder()
                    .setRequestorId(RaftPeerId.valueOf(third).toByteString())
                    .setReplyId(RaftPeerId.valueOf(follower).toByteString())
                    .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(group)))
            .setCandidateTerm(term)
            .setCandidateLastEntry(new Position(term - 1, 1000).toTermIndex().toProto())
            .build();
    var method = Method.of("raft.vote", Lane.CONTROL, byte[].class, byte[].class);
    return Futures.join(members.call(follower, method, request.toByteArray()));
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
