package io.isochron.catalog.raft;

import io.isochron.core.disk.Disk;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.IOUtils;
import org.apache.ratis.util.ProtoUtils;
import org.apache.ratis.util.TimeDuration;
import org.jspecify.annotations.Nullable;

/**
 * Hands Ratis the pieces of a snapshot that this member is sent.
 *
 * <p>With each piece Ratis drops the voters and then sets the leader's, outside its own lock. An
 * election in between would count an older list, or find this member in none and shut it down.
 */
final class Installs {
  private static final TimeDuration CUT_PATIENCE = TimeDuration.ONE_SECOND.multiply(4);

  private final RatisMachine machine;
  private final SteadyVoters steady = new SteadyVoters();

  /** Where Ratis gathers each snapshot's pieces. It leaves those of one that is cut short. */
  private final Disk gathered;

  /** The last transfer, until what it may have left is discarded. */
  private volatile @Nullable String lastTransfer;

  /** The last cut of the log that a snapshot called for. */
  private volatile CompletableFuture<?> cut = CompletableFuture.completedFuture(null);

  Installs(RatisMachine machine, Disk gathered) {
    this.machine = machine;
    this.gathered = gathered;
  }

  boolean mayHaveLeftovers() {
    return lastTransfer != null;
  }

  /** They take room, and may hold rows of a table that is purged later. */
  void discardLeftovers() {
    if (lastTransfer != null) {
      lastTransfer = null;
      gathered.list().forEach(gathered::delete);
    }
  }

  /** One thread at a time. */
  InstallSnapshotReplyProto take(RaftServer raft, InstallSnapshotRequestProto piece)
      throws IOException {
    // Ratis would miss a second snapshot.
    if (machine.isReloading()) {
      throw new IOException("still loading the last snapshot");
    }
    RaftServer.Division division =
        raft.getDivision(ProtoUtils.toRaftGroupId(piece.getServerRequest().getRaftGroupId()));
    if (!follows(division, piece)) {
      // Stepping down waits for threads that need the lock, so an empty piece does that first.
      InstallSnapshotReplyProto reply = raft.installSnapshot(emptied(piece));
      if (reply.getResult() == InstallSnapshotResult.NOT_LEADER) {
        return reply;
      }
    }
    String transfer = piece.getSnapshotChunk().getRequestId();
    if (!transfer.equals(lastTransfer)) {
      discardLeftovers();
    }
    lastTransfer = transfer;
    cutOverruled(division, piece);
    requireWritten(division.getRaftLog());
    InstallSnapshotReplyProto reply =
        withoutElections(
            raft, division, hasEntries(division.getRaftLog(), piece) ? emptied(piece) : piece);
    machine.syncReceivedSnapshot();
    return reply;
  }

  /**
   * If the log has another entry at a snapshot's end, that and all after it never committed. Ratis
   * would keep the part up to there, and trust it over the snapshot. A shorter log it discards
   * whole.
   */
  private void cutOverruled(RaftServer.Division division, InstallSnapshotRequestProto piece)
      throws IOException {
    TermIndex last = lastOf(piece);
    synchronized (division) {
      RaftLog log = division.getRaftLog();
      TermIndex held = log.getTermIndex(last.getIndex());
      if (held != null && !held.equals(last)) {
        requireFollowing(division, piece);
        cut = log.truncate(last.getIndex()).thenRun(() -> afterCut(log, last.getIndex()));
      }
    }
    // An install drops whatever the log has yet to write, so it waits for an earlier try's cut too.
    IOUtils.getFromFuture(cut, () -> "cutting the log", CUT_PATIENCE);
  }

  /** Ratis reports a cut as done even if the disk refused it. */
  private void afterCut(RaftLog log, long index) {
    machine.forgetNames();
    if (log.getFlushIndex() >= index) {
      IllegalStateException failure =
          new IllegalStateException("the log could not be cut at entry " + index);
      machine.installFailed(failure);
      throw failure;
    }
  }

  private static TermIndex lastOf(InstallSnapshotRequestProto piece) {
    return TermIndex.valueOf(piece.getSnapshotChunk().getTermIndex());
  }

  private static void requireFollowing(
      RaftServer.Division division, InstallSnapshotRequestProto piece) throws IOException {
    if (!follows(division, piece)) {
      throw new IOException("no longer following in that term");
    }
  }

  /** A piece that Ratis confirms, and that installs nothing. */
  private static InstallSnapshotRequestProto emptied(InstallSnapshotRequestProto piece) {
    InstallSnapshotRequestProto.Builder empty =
        piece.toBuilder().clearLastRaftConfigurationLogEntryProto();
    empty.getSnapshotChunkBuilder().clearFileChunks().setDone(false);
    return empty.build();
  }

  /**
   * Whether the log has all that a snapshot covers. Ratis would keep the entries after that, take
   * them for unwritten, and never write them again.
   */
  private static boolean hasEntries(RaftLog log, InstallSnapshotRequestProto piece) {
    TermIndex last = lastOf(piece);
    return last.equals(log.getTermIndex(last.getIndex()));
  }

  /**
   * A deposed leader may have writes queued. An install would drop them, and then fail for a file
   * that they were to begin.
   */
  private static void requireWritten(RaftLog log) throws IOException {
    TermIndex last = log.getLastEntryTermIndex();
    if (last != null && log.getFlushIndex() < last.getIndex()) {
      throw new IOException("entry %d is not yet on the disk".formatted(last.getIndex()));
    }
  }

  private static boolean follows(RaftServer.Division division, InstallSnapshotRequestProto piece) {
    DivisionInfo info = division.getInfo();
    return info.isFollower() && info.getCurrentTerm() == piece.getLeaderTerm();
  }

  /** A follower becomes a candidate only under the division's monitor. */
  private InstallSnapshotReplyProto withoutElections(
      RaftServer raft, RaftServer.Division division, InstallSnapshotRequestProto piece)
      throws IOException {
    synchronized (division) {
      requireFollowing(division, piece);
      steady.beginChange(voters(division));
      try {
        return raft.installSnapshot(piece);
      } catch (IOException | RuntimeException e) {
        if (machine.isReloading() || RatisLog.isLackOfSpace(e)) {
          machine.installFailed(e);
        }
        throw e;
      } finally {
        steady.endChange();
      }
    }
  }

  /** The voters, never as they are halfway through a piece. Does not block. */
  Voters voters(RaftServer.Division division) {
    return steady.read(() -> Voters.of(division.getRaftConf()));
  }
}
