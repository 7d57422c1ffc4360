package io.isochron.catalog.raft;

import io.isochron.core.run.Futures;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Comparator;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;

/**
 * Sends a leader's log to one follower, with one request in flight.
 *
 * <p>While the follower keeps up, whichever thread logs an entry or takes a reply sends the next
 * request itself, so a commit waits for no thread to wake. Everything else is left to this
 * appender's own thread: heartbeats, retries, refusals, snapshots, and entries that have to be read
 * from the disk.
 */
final class Appender extends LogAppenderBase {
  /** The last so many entries are all but sure to be in memory. */
  private static final int MOST_BEHIND = 1024;

  private static final int FAILURES_A_WARNING = 10;

  private final NetworkRpc rpc;
  private final RatisMachine machine;

  /** Held from making a request until its reply has been dealt with. */
  private final Semaphore turn = new Semaphore(1);

  /** Wakes its own thread. Ratis's signal would be lost on one that is about to wait. */
  private final Semaphore due = new Semaphore(0);

  private volatile boolean lastSucceeded;

  // Guarded by the turn.
  private @Nullable AppendEntriesRequestProto unanswered;
  private int failures;

  Appender(
      NetworkRpc rpc,
      RatisMachine machine,
      RaftServer.Division division,
      LeaderState leader,
      FollowerInfo follower) {
    super(division, leader, follower);
    this.rpc = rpc;
    this.machine = machine;
  }

  @Override
  public void notifyLogAppender() {
    if (needsOwnThread()) {
      due.release();
    } else if (hasAppendEntries() && turn.tryAcquire()) {
      sendFromHere();
    }
  }

  private boolean needsOwnThread() {
    return !lastSucceeded
        || !isRunning()
        || getHeartbeatWaitTimeMs() <= 0
        || getRaftLog().getNextIndex() - getFollower().getNextIndex() > MOST_BEHIND;
  }

  private void sendFromHere() {
    AppendEntriesRequestProto request;
    try {
      request = lastSucceeded ? nextRequest() : null;
    } catch (IOException | RuntimeException e) {
      LOG.debug("{} leaves a request to its own thread", this, e);
      leaveToOwnThread(null);
      return;
    }
    if (request == null) {
      leaveToOwnThread(null);
      return;
    }
    AppendEntriesRequestProto sent = request;
    Futures.when(rpc.append(sent), reply -> takeHere(sent, reply), _ -> leaveToOwnThread(sent));
  }

  private void takeHere(AppendEntriesRequestProto request, AppendEntriesReplyProto reply) {
    if (reply.getResult() != AppendResult.SUCCESS) {
      leaveToOwnThread(request);
      return;
    }
    try {
      take(request, reply);
      turn.release();
    } catch (RuntimeException e) {
      LOG.debug("{} leaves a reply to its own thread", this, e);
      leaveToOwnThread(request);
      return;
    }
    notifyLogAppender();
  }

  /** That thread tries again, and deals with whatever it then meets. */
  private void leaveToOwnThread(@Nullable AppendEntriesRequestProto request) {
    if (request != null) {
      keepForRetry(request);
    }
    lastSucceeded = false;
    turn.release();
    due.release();
  }

  /** A disk too slow for the timeout would never answer in time if each try had new entries. */
  private void keepForRetry(AppendEntriesRequestProto request) {
    unanswered = request.getEntriesCount() > 0 ? request : null;
  }

  @Override
  public void run() throws InterruptedException, IOException {
    while (isRunning()) {
      if (needsOwnThread()) {
        turn.acquire();
        try {
          sendWhatIsDue();
        } catch (RaftLogIOException e) {
          // Ratis reports no failed read. It would start this appender again, without end.
          lastSucceeded = false;
          if (isRunning()) {
            machine.discardThrough(getRaftLog(), getFollower().getNextIndex(), e);
          }
        } finally {
          turn.release();
        }
      }
      if (hasAppendEntries()) {
        notifyLogAppender();
      }
      var _ = due.tryAcquire(getHeartbeatWaitTimeMs(), TimeUnit.MILLISECONDS);
      due.drainPermits();
    }
  }

  private void sendWhatIsDue() throws InterruptedException, IOException {
    if (!shouldSendAppendEntries()) {
      return;
    }
    SnapshotInfo snapshot = failures == 0 ? shouldInstallSnapshot() : null;
    if (snapshot != null) {
      unanswered = null;
      install(snapshot);
      return;
    }
    AppendEntriesRequestProto request = unanswered != null ? unanswered : nextRequest();
    if (request == null || !isRunning()) {
      return;
    }
    AppendEntriesReplyProto reply;
    try {
      reply = rpc.appendEntries(request);
    } catch (InterruptedIOException e) {
      throw e;
    } catch (IOException e) {
      if (failures++ % FAILURES_A_WARNING == 0) {
        LOG.warn("{} has had no answer {} times: {}", this, failures, e.getMessage());
      }
      lastSucceeded = false;
      keepForRetry(request);
      getServer().properties().rpcSleepTime().sleep();
      return;
    }
    take(request, reply);
  }

  private @Nullable AppendEntriesRequestProto nextRequest() throws IOException {
    AppendEntriesRequestProto request = newAppendEntriesRequest(CallId.getAndIncrement(), false);
    if (request != null) {
      resetHeartbeatTrigger();
      getFollower().updateLastRpcSendTime(request.getEntriesCount() == 0);
    }
    return request;
  }

  /** Ratis's lease and its own reads are not used, so it is told nothing for them. */
  private void take(AppendEntriesRequestProto request, AppendEntriesReplyProto reply) {
    FollowerInfo follower = getFollower();
    int count = request.getEntriesCount();
    long first = count > 0 ? request.getEntries(0).getIndex() : RaftLog.INVALID_LOG_INDEX;
    unanswered = null;
    failures = 0;
    follower.updateLastRpcResponseTime();
    rpc.noteHeld(request, reply);
    switch (reply.getResult()) {
      case SUCCESS -> {
        if (count > 0) {
          follower.updateMatchIndex(first + count - 1);
          follower.increaseNextIndex(first + count);
          getLeaderState().onFollowerSuccessAppendEntries(follower);
        }
      }
      case INCONSISTENCY ->
          follower.setNextIndex(getNextIndexForInconsistency(first, reply.getNextIndex()));
      case NOT_LEADER -> onFollowerTerm(reply.getTerm());
      case UNRECOGNIZED -> LOG.warn("{} does not understand a reply", this);
    }
    lastSucceeded = reply.getResult() == AppendResult.SUCCESS;
    getLeaderState().onFollowerCommitIndex(follower, reply.getFollowerCommit());
  }

  /** If it fails, the follower still needs a snapshot at the next turn. */
  private void install(SnapshotInfo snapshot) throws InterruptedIOException {
    FollowerInfo follower = getFollower();
    LOG.info("{} sends {} to a member that is at {}", this, snapshot, follower.getNextIndex());
    lastSucceeded = false;
    if (!machine.isIntact(snapshot)) {
      return;
    }
    boolean whole = true;
    InstallSnapshotReplyProto reply = null;
    try {
      for (InstallSnapshotRequestProto piece :
          newInstallSnapshotRequests(UUID.randomUUID().toString(), snapshot)) {
        follower.updateLastRpcSendTime(false);
        reply = rpc.installSnapshot(piece);
        follower.updateLastRpcResponseTime();
        whole = reply.getServerReply().getSuccess();
        if (!whole) {
          break;
        }
      }
    } catch (InterruptedIOException e) {
      throw e;
    } catch (IOException | RuntimeException e) {
      // Ratis throws the latter for a snapshot that a newer one has just replaced.
      LOG.warn("{} could not send {}", this, snapshot, e);
      return;
    }
    if (reply == null) {
      return;
    }
    if (whole) {
      follower.setSnapshotIndex(snapshot.getIndex());
    }
    switch (reply.getResult()) {
      case NOT_LEADER -> onFollowerTerm(reply.getTerm());
      case SUCCESS, SNAPSHOT_UNAVAILABLE, ALREADY_INSTALLED, SNAPSHOT_EXPIRED ->
          follower.setAttemptedToInstallSnapshot();
      default -> {}
    }
  }

  /**
   * Says that it has ended as soon as it is told to, which spares a freeze of five seconds. A
   * leader that steps down holds the server's monitor while it waits for its appenders to end, and
   * an appender that has just learned of a later term waits for that monitor.
   *
   * <p>Not waiting is safe: Ratis checks that the term is still the leader's after it has read a
   * request's entries, and a log is only ever cut back in a later term.
   */
  @Override
  public CompletableFuture<LifeCycle.State> stopAsync() {
    var _ = super.stopAsync();
    return CompletableFuture.completedFuture(LifeCycle.State.CLOSING);
  }

  @Override
  public long getCallId() {
    return CallId.get();
  }

  @Override
  public Comparator<Long> getCallIdComparator() {
    return CallId.getComparator();
  }
}
