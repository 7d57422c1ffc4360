package io.isochron.catalog.raft;

import io.isochron.core.disk.Disk;
import java.io.IOException;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;

/**
 * Hands Ratis the pieces of a snapshot that this member is sent.
 *
 * <p>With each piece Ratis drops the voters and then sets the leader's, outside its own lock. An
 * election in between would count an older list, or find this member in none and shut it down.
 */
final class Installs {
  private final RatisMachine machine;
  private final SteadyVoters steady = new SteadyVoters();

  /** Where Ratis gathers each snapshot's pieces. It leaves those of one that is cut short. */
  private final Disk gathered;

  /** The last transfer, until what it may have left is discarded. */
  private volatile @Nullable String lastTransfer;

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
      InstallSnapshotRequestProto.Builder empty =
          piece.toBuilder().clearLastRaftConfigurationLogEntryProto();
      empty.getSnapshotChunkBuilder().clearFileChunks().setDone(false);
      InstallSnapshotReplyProto reply = raft.installSnapshot(empty.build());
      if (reply.getResult() == InstallSnapshotResult.NOT_LEADER) {
        return reply;
      }
    }
    String transfer = piece.getSnapshotChunk().getRequestId();
    if (!transfer.equals(lastTransfer)) {
      discardLeftovers();
    }
    lastTransfer = transfer;
    InstallSnapshotReplyProto reply = withoutElections(raft, division, piece);
    machine.syncReceivedSnapshot();
    return reply;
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
      if (!follows(division, piece)) {
        throw new IOException("no longer following in that term");
      }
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
