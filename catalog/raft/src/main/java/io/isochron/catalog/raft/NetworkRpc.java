package io.isochron.catalog.raft;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.wire.Beacon;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Scheduler;
import io.isochron.rpc.Lane;
import io.isochron.rpc.Method;
import io.isochron.rpc.Network;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.thirdparty.com.google.protobuf.Parser;
import org.apache.ratis.util.IOUtils;
import org.apache.ratis.util.ProtoUtils;
import org.apache.ratis.util.function.CheckedFunction;
import org.jspecify.annotations.Nullable;

/**
 * Carries Ratis's messages over our {@link Network}, so a member has one port and one credential.
 */
final class NetworkRpc implements RaftServerRpc, ServerFactory {
  /** How Ratis finds this transport: it makes one of these from the class's name. */
  static final class Type implements RpcType {
    @Override
    public String name() {
      return Type.class.getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
      return parameters.getNonNull(name(), NetworkRpc.class);
    }
  }

  /** One of Ratis's calls, as the bytes of its protocol buffers. */
  private record Kind<Q, R>(
      Method<byte[], byte[]> method, Parser<Q> request, Parser<R> reply, Duration timeout) {
    Kind(String name, Lane lane, Parser<Q> request, Parser<R> reply, Duration timeout) {
      this(Method.of(name, lane, byte[].class, byte[].class), request, reply, timeout);
    }
  }

  /** A request for a vote that has not been answered. */
  private record Ballot(long term, CompletableFuture<byte[]> reply) {}

  private static final Duration SOON = Duration.ofSeconds(1);
  private static final Duration LEVEL_FOR = Duration.ofSeconds(5);
  private static final Duration INSTALL_RETRY = Duration.ofMillis(250);

  private static final Kind<RequestVoteRequestProto, RequestVoteReplyProto> VOTE =
      new Kind<>(
          "raft.vote",
          Lane.CONTROL,
          RequestVoteRequestProto.parser(),
          RequestVoteReplyProto.parser(),
          // Ratis gives up sooner, but a late answer shows how long the next election must wait.
          SOON.multipliedBy(30));
  private static final Kind<AppendEntriesRequestProto, AppendEntriesReplyProto> APPEND =
      new Kind<>(
          "raft.append",
          Lane.LOG,
          AppendEntriesRequestProto.parser(),
          AppendEntriesReplyProto.parser(),
          SOON.multipliedBy(2));
  private static final Kind<InstallSnapshotRequestProto, InstallSnapshotReplyProto> INSTALL =
      new Kind<>(
          "raft.install",
          Lane.BULK,
          InstallSnapshotRequestProto.parser(),
          InstallSnapshotReplyProto.parser(),
          SOON.multipliedBy(5));
  private static final Kind<StartLeaderElectionRequestProto, StartLeaderElectionReplyProto> STAND =
      new Kind<>(
          "raft.stand",
          Lane.CONTROL,
          StartLeaderElectionRequestProto.parser(),
          StartLeaderElectionReplyProto.parser(),
          SOON);

  private final Network network;
  private final Scheduler scheduler;
  private final RatisMachine machine;
  private final Installs installs;
  private final ElectionTimeouts pace;
  private final PatientVotes votes;
  private final Beacon beacon;
  private final RunMemory memory;
  private final AtomicLong lastChangeOfVoters = new AtomicLong();
  private final VoteCount voteCount;
  private final Map<RaftPeerId, String> addresses = new ConcurrentHashMap<>();
  private final Map<String, FollowerInfo> followers = new ConcurrentHashMap<>();
  private final List<Ballot> ballots = new CopyOnWriteArrayList<>();

  private final Appends appends;
  private final Inbox inbox;

  private volatile @Nullable RaftServer server;
  private volatile long appendedAt = System.nanoTime();
  private volatile long followedTerm = -1;
  private volatile @Nullable Deadline levelUntil;

  NetworkRpc(
      Network network,
      Scheduler scheduler,
      RatisMachine machine,
      Installs installs,
      ElectionTimeouts pace,
      PatientVotes votes,
      Beacon beacon,
      RunMemory memory,
      VoteCount voteCount,
      BooleanSupplier isStopped) {
    this.network = network;
    this.scheduler = scheduler;
    this.machine = machine;
    this.installs = installs;
    this.pace = pace;
    this.votes = votes;
    this.beacon = beacon;
    this.memory = memory;
    this.voteCount = voteCount;
    appends = new Appends(machine);
    inbox = new Inbox(isStopped);
  }

  /**
   * The last entry that a member has told this one it holds, in this one's latest term as leader.
   */
  long matchIndex(String member) {
    FollowerInfo follower = followers.get(member);
    return follower == null ? 0 : follower.getMatchIndex();
  }

  /**
   * At a leader, whether a member's Raft has answered it within this time, or has not had that
   * long.
   */
  boolean hasHeard(String member, Duration within) {
    FollowerInfo follower = followers.get(member);
    return follower == null
        || follower.getLastRpcResponseTime().elapsedTimeMs() < within.toMillis();
  }

  /**
   * Whether this member has lately told a leader that it holds all which that one had committed.
   */
  boolean keepsUp() {
    Deadline until = levelUntil;
    return until != null && !until.hasPassed();
  }

  long lastChangeOfVoters() {
    return lastChangeOfVoters.get();
  }

  private void noteChangesOfVoters(AppendEntriesRequestProto request) {
    for (LogEntryProto entry : request.getEntriesList()) {
      if (entry.getConfigurationEntry().getOldPeersCount() > 0) {
        lastChangeOfVoters.accumulateAndGet(entry.getIndex(), Math::max);
      }
    }
  }

  /**
   * Before a follower sends its reply, and before a leader counts it. The leader's own log counts
   * only together with a follower's.
   */
  void noteHeld(AppendEntriesRequestProto request, AppendEntriesReplyProto reply) {
    if (reply.getResult() == AppendResult.SUCCESS && request.getEntriesCount() > 0) {
      LogEntryProto last = request.getEntriesList().getLast();
      memory.noteHeld(new Position(last.getTerm(), last.getIndex()));
    }
  }

  Parameters asParameters() {
    Parameters parameters = new Parameters();
    parameters.put(getRpcType().name(), this, NetworkRpc.class);
    return parameters;
  }

  @Override
  public RaftServerRpc newRaftServerRpc(RaftServer raftServer) {
    server = raftServer;
    return this;
  }

  @Override
  public LogAppender newLogAppender(
      RaftServer.Division division, LeaderState leader, FollowerInfo follower) {
    voteCount.require(
        leader, division.getInfo().getCurrentTerm(), Voters.of(division.getRaftConf()));
    followers.put(follower.getId().toString(), follower);
    return new Appender(this, machine, division, leader, follower);
  }

  @Override
  public void start() {
    RaftServer raft = requireNonNull(server);
    serve(VOTE, request -> takeVote(raft, request));
    network.serve(APPEND.method(), bytes -> takeAppend(raft, parse(APPEND.request(), bytes)));
    serve(STAND, raft::startLeaderElection);
    serve(
        INSTALL,
        request -> {
          lastChangeOfVoters.accumulateAndGet(
              request.getSnapshotChunk().getTermIndex().getIndex(), Math::max);
          return installs.take(raft, request);
        });
  }

  private RequestVoteReplyProto takeVote(RaftServer raft, RequestVoteRequestProto request)
      throws IOException {
    if (request.getPreVote()) {
      return raft.requestVote(request);
    }
    abandonBallotsBefore(request.getCandidateTerm());
    long began = System.nanoTime();
    RequestVoteReplyProto reply = raft.requestVote(request);
    // Ratis answers from the moment of its start, before the file of its vote can be watched.
    memory.noteTerm(reply.getTerm());
    machine.syncNames();
    pace.voted(began);
    if (reply.getServerReply().getSuccess() && !voteCount.giveAway(request.getCandidateTerm())) {
      throw new IOException("this member has led that term");
    }
    return reply;
  }

  /** Asks this member to vote for a candidate that cannot win, which only raises its term. */
  CompletableFuture<?> standWithoutLog(RaftGroupMemberId candidate, long term) {
    RaftServer raft = requireNonNull(server);
    RequestVoteRequestProto request =
        RequestVoteRequestProto.newBuilder()
            .setServerRequest(from(candidate))
            .setCandidateTerm(term)
            .build();
    return inbox.handle(false, () -> CompletableFuture.completedFuture(takeVote(raft, request)));
  }

  /** Gives Ratis the message with which that leader would have handed over. */
  CompletableFuture<?> standInPlaceOf(RaftGroupMemberId leader, Position last) {
    RaftServer raft = requireNonNull(server);
    StartLeaderElectionRequestProto request =
        StartLeaderElectionRequestProto.newBuilder()
            .setServerRequest(from(leader))
            .setLeaderLastEntry(last.toTermIndex().toProto())
            .build();
    return inbox.handle(
        false, () -> CompletableFuture.completedFuture(raft.startLeaderElection(request)));
  }

  private RaftRpcRequestProto.Builder from(RaftGroupMemberId sender) {
    return RaftRpcRequestProto.newBuilder()
        .setRequestorId(sender.getPeerId().toByteString())
        .setReplyId(requireNonNull(server).getId().toByteString())
        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(sender.getGroupId()));
  }

  long appendedAt() {
    return appendedAt;
  }

  /** In a term that this member already follows, Ratis only queues the entries for its disk. */
  private CompletableFuture<byte[]> takeAppend(RaftServer raft, AppendEntriesRequestProto request) {
    long term = request.getLeaderTerm();
    request.getEntriesList().forEach(entry -> beacon.showLogged(entry.getIndex()));
    if (term >= followedTerm) {
      appendedAt = System.nanoTime();
    }
    return inbox.handle(
        term == followedTerm && !votes.isWaiting() && !installs.mayHaveLeftovers(),
        () -> {
          abandonBallotsBefore(term + 1);
          installs.discardLeftovers(); // A leader sends no append during a transfer.
          noteChangesOfVoters(request);
          long began = System.nanoTime();
          return appends
              .take(raft, request)
              .thenApply(
                  reply -> {
                    noteHeld(request, reply);
                    pace.appended(began);
                    followedTerm = reply.getTerm();
                    if (reply.getResult() == AppendResult.SUCCESS
                        && reply.getNextIndex() > request.getLeaderCommit()) {
                      levelUntil = scheduler.deadline(LEVEL_FOR);
                    }
                    return reply.toByteArray();
                  });
        });
  }

  /**
   * An overtaken candidate answers the winner only once its own election has ended, which would
   * wait out its timeout for the vote of a paused member.
   */
  private void abandonBallotsBefore(long term) {
    for (Ballot ballot : ballots) {
      if (ballot.term() < term) {
        ballot
            .reply()
            .completeExceptionally(SqlState.NODE_UNREACHABLE.error("the election is over"));
      }
    }
  }

  private <Q, R extends MessageLite> void serve(
      Kind<Q, R> kind, CheckedFunction<Q, R, IOException> handler) {
    network.serve(
        kind.method(),
        bytes ->
            inbox.handle(
                false,
                () ->
                    CompletableFuture.completedFuture(
                        handler.apply(parse(kind.request(), bytes)).toByteArray())));
  }

  private static <M> M parse(Parser<M> parser, byte[] message) {
    try {
      return parser.parseFrom(message);
    } catch (IOException e) {
      throw SqlState.NODE_UNREACHABLE.error("a message of Raft's is malformed: " + e, e);
    }
  }

  private CompletableFuture<byte[]> send(
      Kind<?, ?> kind, RaftRpcRequestProto header, MessageLite request) {
    RaftPeerId peer = RaftPeerId.valueOf(header.getReplyId());
    String address = addresses.get(peer);
    return address == null
        ? CompletableFuture.failedFuture(
            SqlState.NODE_UNREACHABLE.error("the address of " + peer + " is not known"))
        : network.call(
            address, kind.method(), request.toByteArray(), kind.timeout().plus(pace.slack()));
  }

  private static <R> R await(Kind<?, R> kind, CompletableFuture<byte[]> reply) throws IOException {
    try {
      return kind.reply().parseFrom(reply.get());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw IOUtils.toInterruptedIOException(kind.method().name(), e);
    } catch (ExecutionException e) {
      throw new Unanswered(String.valueOf(e.getCause()));
    }
  }

  /** Ratis logs every few failures, and a dead member's would fill the log with the same trace. */
  private static final class Unanswered extends IOException {
    private static final long serialVersionUID = 1;

    Unanswered(String message) {
      super(message);
      setStackTrace(new StackTraceElement[0]);
    }
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    long began = System.nanoTime();
    if (!request.getPreVote()) {
      machine.syncNames();
    }
    CompletableFuture<byte[]> reply = send(VOTE, request.getServerRequest(), request);
    Ballot ballot =
        new Ballot(
            request.getCandidateTerm(),
            timed(reply, !request.getPreVote(), () -> pace.voted(began)));
    ballots.add(ballot);
    try {
      RequestVoteReplyProto answer = await(VOTE, ballot.reply());
      if (!request.getPreVote() && answer.getServerReply().getSuccess()) {
        voteCount.granted(
            ballot.term(), RaftPeerId.valueOf(request.getServerRequest().getReplyId()).toString());
      }
      return answer;
    } finally {
      ballots.remove(ballot);
    }
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    return await(APPEND, sendAppend(request));
  }

  /** The same without waiting. The reply comes on a network thread. */
  CompletableFuture<AppendEntriesReplyProto> append(AppendEntriesRequestProto request) {
    return sendAppend(request).thenApply(bytes -> parse(APPEND.reply(), bytes));
  }

  private CompletableFuture<byte[]> sendAppend(AppendEntriesRequestProto request) {
    noteChangesOfVoters(request);
    for (LogEntryProto entry : request.getEntriesList()) {
      beacon.showLogged(entry.getIndex());
      if (entry.hasConfigurationEntry()) {
        beacon.showVoters(entry.getIndex());
      }
    }
    long began = System.nanoTime();
    CompletableFuture<byte[]> reply = send(APPEND, request.getServerRequest(), request);
    return timed(reply, request.getEntriesCount() > 0, () -> pace.appended(began));
  }

  /** A copy of a reply. Its time is noted if it needed a disk, even once nobody waits for it. */
  private static CompletableFuture<byte[]> timed(
      CompletableFuture<byte[]> reply, boolean synced, Runnable note) {
    return reply
        .thenApply(
            bytes -> {
              if (synced) {
                note.run();
              }
              return bytes;
            })
        .copy();
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    // Ratis sends a snapshot again the moment that it fails, so a failure is held back.
    Executor later =
        CompletableFuture.delayedExecutor(INSTALL_RETRY.toMillis(), TimeUnit.MILLISECONDS);
    return await(
        INSTALL,
        send(INSTALL, request.getServerRequest(), request)
            .exceptionallyComposeAsync(CompletableFuture::failedFuture, later));
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    return await(STAND, send(STAND, request.getServerRequest(), request));
  }

  @Override
  public void addRaftPeers(Collection<RaftPeer> peers) {
    peers.forEach(peer -> addresses.put(peer.getId(), peer.getAddress()));
  }

  /** The network reconnects by itself. */
  @Override
  public void handleException(RaftPeerId peer, Exception failure, boolean reconnect) {}

  /** Ratis has no port of its own. */
  @Override
  public @Nullable InetSocketAddress getInetSocketAddress() {
    return null;
  }

  @Override
  public RpcType getRpcType() {
    return new Type();
  }

  @Override
  public void close() {
    inbox.close();
  }
}
