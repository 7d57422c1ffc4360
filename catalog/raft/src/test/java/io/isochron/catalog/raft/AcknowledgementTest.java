package io.isochron.catalog.raft;

import static io.isochron.catalog.raft.Members.THREE;
import static io.isochron.catalog.raft.Members.without;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.machine.Entry;
import io.isochron.catalog.machine.Request;
import io.isochron.core.run.Futures;
import io.isochron.rpc.Lane;
import io.isochron.rpc.Method;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.FileChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.MD5FileUtil;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A member acknowledges only what is on its disk. The test plays the leader of one that is cut off.
 */
@Timeout(180)
class AcknowledgementTest {
  private static final Method<byte[], byte[]> APPEND =
      Method.of("raft.append", Lane.LOG, byte[].class, byte[].class);

  private static final Method<byte[], byte[]> INSTALL =
      Method.of("raft.install", Lane.BULK, byte[].class, byte[].class);

  @TempDir Path root;

  /** A member, and the end of its log when it was cut off. */
  private record Follower(Members members, String name, Position last) {
    static Follower cutOff(Members members) {
      members.commit(members.join("gateway-1"), 1);
      String name = without(THREE, members.leaderAmong(THREE)).getFirst();
      members.cut(name, THREE);
      RatisLog log = members.member(name).running();
      long term = log.term() + 100;
      // Appends that were on their way are done, or of an old term, once this one is answered.
      Follower follower = new Follower(members, name, log.status().requireLog().last());
      Futures.join(follower.send(term, List.of()));
      return new Follower(members, name, log.status().requireLog().last());
    }

    RatisLog log() {
      return members.member(name).running();
    }

    LogEntryProto entry(long term, int after) {
      return log().voters().toEntry(term).toBuilder().setIndex(last.index() + after).build();
    }

    private UUID cluster() {
      return Futures.join(members.member(name).clusterId());
    }

    private RaftRpcRequestProto.Builder fromTheLeader() {
      return RaftRpcRequestProto.newBuilder()
          .setRequestorId(RaftPeerId.valueOf(without(THREE, name).getFirst()).toByteString())
          .setReplyId(RaftPeerId.valueOf(name).toByteString())
          .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(RaftGroupId.valueOf(cluster())));
    }

    /** Its own state as the snapshot of a later entry, by way of a scratch folder. */
    byte[] snapshot(Position at, Path scratch) throws IOException {
      Snapshot own = log().image().snapshot();
      SnapshotFolder folder = new SnapshotFolder(scratch, cluster());
      folder.save(new Snapshot(at, own.voters(), false, own.replica()));
      Path file = folder.getLatestSnapshot().getFiles().getFirst().getPath();
      FileChunkProto.Builder whole =
          FileChunkProto.newBuilder()
              .setFilename(scratch.relativize(file).toString())
              .setFileDigest(
                  ByteString.copyFrom(MD5FileUtil.computeMd5ForFile(file.toFile()).getDigest()))
              .setData(ByteString.copyFrom(Files.readAllBytes(file)))
              .setDone(true);
      InstallSnapshotRequestProto.Builder request =
          InstallSnapshotRequestProto.newBuilder()
              .setServerRequest(fromTheLeader())
              .setLeaderTerm(at.term());
      request
          .getSnapshotChunkBuilder()
          .setRequestId(UUID.randomUUID().toString())
          .setTermIndex(at.toTermIndex().toProto())
          .addFileChunks(whole)
          .setDone(true);
      return request.build().toByteArray();
    }

    void assertTakesSnapshot(byte[] request) throws IOException {
      // It refuses if it has just stood for election, and a leader then tries again.
      AtomicReference<byte[]> reply = new AtomicReference<>();
      members.await(
          "it answers",
          () ->
              reply.updateAndGet(
                      _ -> members.call(name, INSTALL, request).exceptionally(_ -> null).join())
                  != null);
      assertThat(InstallSnapshotReplyProto.parseFrom(reply.get()).getServerReply().getSuccess())
          .isTrue();
    }

    CompletableFuture<byte[]> send(long term, List<LogEntryProto> entries) {
      return members.call(
          name,
          APPEND,
          AppendEntriesRequestProto.newBuilder()
              .setServerRequest(fromTheLeader())
              .setLeaderTerm(term)
              .setPreviousLog(last.toTermIndex().toProto())
              .addAllEntries(entries)
              .build()
              .toByteArray());
    }

    void assertTakes(long term, LogEntryProto... entries) throws IOException {
      byte[] reply = Futures.join(send(term, List.of(entries)));
      assertThat(AppendEntriesReplyProto.parseFrom(reply).getResult())
          .isEqualTo(AppendResult.SUCCESS);
    }

    void assertRefuses(long term, LogEntryProto... entries) {
      assertThatThrownBy(() -> Futures.join(send(term, List.of(entries))))
          .hasMessageContaining("Raft");
    }
  }

  @Test
  void anEntryThatFoundNoRoomIsNotAcknowledgedWhenItIsSentAgain() throws Exception {
    try (Members members = new Members(root, THREE, 1000).form()) {
      Follower full = Follower.cutOff(members);
      long term = full.log().term();
      full.assertTakes(term, full.entry(term, 1));
      Lock onItsWayToTheGate = LogFaults.lockOf(members.member(full.name()));
      onItsWayToTheGate.lock();
      try {
        LogFaults.fill(members.member(full.name()));
        LogEntryProto[] entries = {full.entry(term, 1), full.entry(term, 2)};
        full.assertRefuses(term, entries);
        full.assertRefuses(term, entries);
        // Ratis would take the cut and this entry as done, since it has written that index before.
        full.assertRefuses(term + 1, full.entry(term + 1, 1));
        LogFaults.failAThread(members.member(full.name())); // It must not halt for that.
      } finally {
        onItsWayToTheGate.unlock();
      }
    }
  }

  @Test
  void anAppendThatIsSentAgainWaitsForTheSyncOfTheFirst() {
    try (Members members = new Members(root, THREE, 1000).form()) {
      Follower slow = Follower.cutOff(members);
      long term = slow.log().term();
      RatisLog log = slow.log();
      CompletableFuture<?> sync = LogFaults.holdSyncs(members.member(slow.name()));
      List<CompletableFuture<Long>> syncedAtReply = new CopyOnWriteArrayList<>();
      try {
        for (int i = 0; i < 3; i++) {
          syncedAtReply.add(
              slow.send(term, List.of(slow.entry(term, 1))).thenApply(_ -> log.synced()));
        }
        members.commit(members.join("gateway-1"), 20);
        assertThat(syncedAtReply).noneMatch(CompletableFuture::isDone);
      } finally {
        sync.complete(null);
      }
      assertThat(syncedAtReply).map(Futures::join).containsOnly(slow.last().index() + 1);
    }
  }

  @Test
  void aDeposedLeaderDoesNotAcknowledgeAnEntryOfItsOwnThatItIsStillSyncing() throws IOException {
    try (Members members = new Members(root, THREE, 1000).form()) {
      members.commit(members.join("gateway-1"), 1);
      members.stop("gateway-1");
      String name = members.leaderAmong(THREE);
      RatisLog log = members.member(name).running();
      Entry barrier = Entry.untimed(new Request.Barrier());
      Futures.join(log.append(barrier));
      Follower deposed = new Follower(members, name, log.status().requireLog().last());
      long term = log.term() + 100;
      CompletableFuture<?> sync = LogFaults.holdSyncs(members.member(name));
      LogEntryProto own;
      try {
        var _ = log.append(barrier);
        members.cut(name, THREE);
        own = log.image().decodedEntries().findFirst().orElseThrow();
        deposed.assertRefuses(term, own);
      } finally {
        sync.complete(null);
      }
      members.await("it is synced", () -> log.synced() >= own.getIndex());
      deposed.assertTakes(term, own);
    }
  }

  @Test
  void aDeposedLeaderWhoseWritesAreStillQueuedGoesOnAfterASnapshot() throws IOException {
    try (Members members = new Members(root, THREE, 20).form()) {
      String name = members.leaderAmong(THREE);
      RatisLog log = members.member(name).running();
      Entry barrier = Entry.untimed(new Request.Barrier());
      Futures.join(log.append(barrier));
      Follower deposed = new Follower(members, name, log.status().requireLog().last());
      Position at = new Position(log.term() + 100, deposed.last().index() + 1000);
      byte[] snapshot = deposed.snapshot(at, root.resolve("scratch"));
      CompletableFuture<?> sync = LogFaults.holdSyncs(members.member(name));
      try {
        for (int i = 0; i < 300; i++) { // They fill several files of the log.
          var _ = log.append(barrier);
        }
        members.cut(name, THREE);
        var _ = members.call(name, INSTALL, snapshot).exceptionally(_ -> null).join();
      } finally {
        sync.complete(null);
      }
      deposed.assertTakesSnapshot(snapshot);

      Follower after = new Follower(members, name, at);
      after.assertTakes(at.term(), after.entry(at.term(), 1));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aMemberTakesTheEntriesAfterASnapshotThatItsLogGoesBeyond(boolean matches)
      throws IOException {
    try (Members members = new Members(root, THREE, 1000).form()) {
      Follower before = Follower.cutOff(members);
      long old = before.log().term();
      before.assertTakes(old, before.entry(old, 1), before.entry(old, 2), before.entry(old, 3));
      long term = matches ? old : old + 1;
      Position at = new Position(term, before.last().index() + 1);
      before.assertTakesSnapshot(before.snapshot(at, root.resolve("scratch")));

      Follower after = new Follower(members, before.name(), at);
      after.assertTakes(term, after.entry(term, 1), after.entry(term, 2));
      after.assertTakes(term, after.entry(term, 1), after.entry(term, 2), after.entry(term, 3));
      RaftImage stored = new RaftFolder(members.folder(after.name()), after.name()).read().image();
      assertThat(stored.last()).isEqualTo(new Position(term, at.index() + 3));

      // An overruled entry that it still held, it would also offer to others as their leader.
      byte[] reply =
          Futures.join(
              new Follower(members, after.name(), new Position(old, at.index()))
                  .send(term, List.of()));
      assertThat(AppendEntriesReplyProto.parseFrom(reply).getResult())
          .isEqualTo(matches ? AppendResult.SUCCESS : AppendResult.INCONSISTENCY);
    }
  }

  @Test
  void aMemberDoesNotLeadATermInWhichItWasNotElected() {
    try (Members members = new Members(root, THREE, 1000).form()) {
      Follower usurper = Follower.cutOff(members);
      assertThatThrownBy(() -> LogFaults.winAnOldElection(members.member(usurper.name())))
          .rootCause()
          .hasMessageContaining("without its votes");

      members.awaitWaitingFor(usurper.name(), "to answer");
      assertThat(
              new RaftFolder(members.folder(usurper.name()), usurper.name()).read().image().last())
          .isEqualTo(usurper.last());
    }
  }

  @Test
  void aFileOfTheLogThatIsCutOffAndMadeAgainHasItsNameSynced() throws IOException {
    try (Members members = new Members(root, THREE, 1000).form()) {
      Follower follower = Follower.cutOff(members);
      long term = follower.log().term();
      follower.assertTakes(term, follower.entry(term, 1));
      List<String> calls = new CopyOnWriteArrayList<>();
      LogFaults.beforeEachUseOfItsFolder(members.member(follower.name()), calls::add);

      follower.assertTakes(term + 1, follower.entry(term + 1, 1));
      assertThat(calls).contains("sync");
    }
  }
}
