package io.isochron.catalog.raft;

import static io.isochron.core.error.Invariants.invariant;

import io.isochron.catalog.history.History;
import io.isochron.catalog.machine.Entry;
import io.isochron.catalog.machine.Outcome;
import io.isochron.catalog.member.Decider;
import io.isochron.catalog.member.LeaseBook;
import io.isochron.catalog.member.Replica;
import io.isochron.catalog.member.ReplicatedLog;
import io.isochron.catalog.wire.Beacon;
import io.isochron.catalog.wire.ProbeReply;
import io.isochron.catalog.wire.Replicated;
import io.isochron.core.disk.LocalDisk;
import io.isochron.core.disk.SystemErrors;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.rpc.Network;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.Daemon;
import org.apache.ratis.util.function.CheckedSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run of a Ratis server. Thread-safe. */
final class RatisLog implements ReplicatedLog, AutoCloseable {
  /** How many elections in a row a quiet log may show. It bounds the work of a probe. */
  private static final int MOST_NO_OPS = 8;

  /** The same bound for entries of any kind. A node that follows the feed lacks far fewer. */
  private static final int LONGEST_TAIL = 256;

  private static final Duration LONGEST_ALONE = Duration.ofSeconds(3);
  private static final Duration HANDOVER = Duration.ofSeconds(2);
  private static final Duration BETWEEN_FETCHES = Duration.ofMillis(500);
  private static final Duration CLOSING = Duration.ofSeconds(20);
  private static final Logger LOG = LoggerFactory.getLogger(RatisLog.class);

  private final Scheduler scheduler;
  private final Map<String, String> listed;
  private final Replica replica;
  private final Beacon beacon = Beacon.create();
  private final RatisMachine machine;
  private final Installs installs;
  private final ZoneVerdicts verdicts;
  private final Decider decider;
  private final NetworkRpc rpc;
  private final ElectionTimeouts pace;
  private final Consumer<Throwable> onBadDisk;
  private final BiConsumer<RatisLog, Throwable> onDismissal;
  private final RaftServer server;
  private final RaftServer.Division division;
  private final ClientId client = ClientId.randomId();
  private final Lock changeOfMembers = new ReentrantLock();
  private final AtomicLong calls = new AtomicLong();
  private final AtomicBoolean stopped = new AtomicBoolean();

  /**
   * Starts on a folder that holds {@code start}, to which the replica has been restored.
   *
   * @param onBadDisk is told, and must not block, if this run has ended on a full or damaged disk
   * @param onDismissal is told if Ratis has closed itself, as it does on hearing that it has no
   *     vote
   */
  RatisLog(
      MemberSettings settings,
      Path storage,
      Snapshot start,
      Replica replica,
      History.Source history,
      RunMemory memory,
      Network network,
      Scheduler scheduler,
      Consumer<Throwable> onBadDisk,
      BiConsumer<RatisLog, Throwable> onDismissal) {
    this.scheduler = scheduler;
    this.onBadDisk = onBadDisk;
    this.onDismissal = onDismissal;
    this.replica = replica;
    listed = settings.listed();
    replica.showOn(beacon);
    UUID clusterId = replica.clusterId();
    RaftGroupId group = RaftGroupId.valueOf(clusterId);
    Path folder = storage.resolve(clusterId.toString());
    machine =
        new RatisMachine(
            replica,
            new SnapshotFolder(folder, clusterId),
            new RatisFolder(
                new LocalDisk(folder.resolve(RaftStorageDirectory.CURRENT_DIR_NAME), clusterId)),
            start,
            RatisSettings.keptEntries(settings.snapshotEntries()),
            (file, from) -> fetchPatiently(history, file, from),
            this::fail);
    RaftProperties properties = RatisSettings.of(storage, settings.snapshotEntries());
    pace = new ElectionTimeouts(properties);
    installs =
        new Installs(
            machine, new LocalDisk(folder.resolve(RaftStorageDirectory.TMP_DIR_NAME), clusterId));
    PatientVotes votes =
        new PatientVotes(
            scheduler,
            term -> {
              beacon.showTerm(term);
              memory.noteTerm(term);
            },
            stopped::get,
            this::fail);
    rpc =
        new NetworkRpc(
            network,
            scheduler,
            machine,
            installs,
            pace,
            votes,
            beacon,
            memory,
            new VoteCount(settings.name(), this::fail),
            stopped::get);
    try {
      server =
          RaftServer.newBuilder()
              .setServerId(RaftPeerId.valueOf(settings.name()))
              .setGroup(RaftGroup.valueOf(group))
              .setOption(RaftStorage.StartupOption.RECOVER)
              .setStateMachine(machine)
              .setThreadGroup(ratisThreads())
              .setProperties(properties)
              .setParameters(rpc.asParameters())
              .build();
    } catch (IOException e) {
      beacon.close();
      throw fatalUnlessFull(e);
    }
    try {
      server.start();
      division = server.getDivision(group);
    } catch (IOException | CompletionException e) {
      close();
      throw fatalUnlessFull(e);
    }
    RatisInternals.setVoteFile(division, votes::around);
    beacon.showTerm(division.getInfo().getCurrentTerm());
    memory.noteTerm(division.getInfo().getCurrentTerm());
    beacon.showLogged(lastIndex(division.getRaftLog()));
    pace.govern(division);
    RatisInternals.answerFromTheLog(division, machine::isLogThread);
    machine.follow(division.getRaftLog());
    decider = new Decider(replica, new Entries(), scheduler);
    verdicts = new ZoneVerdicts(this, machine.held(), pace, scheduler);
    machine.whenHeld(verdicts::wake);
    int segmentBytes = RatisSettings.segmentBytes(settings.snapshotEntries());
    Erasure erasure = new Erasure(this, division.getRaftLog(), machine, scheduler, segmentBytes);
    scheduler.start(() -> eraseUntilStopped(erasure));
    scheduler.start(this::stepDownWheneverAlone);
  }

  /** Ratis looks for its majority only once it has had nothing to do for a whole timeout. */
  private void stepDownWheneverAlone() {
    for (; !stopped.get(); scheduler.sleep(LONGEST_ALONE.dividedBy(10))) {
      if (isLeader() && !hearsMajority()) {
        LOG.warn("{} steps down, since no majority of the members answers it", name());
        scheduler.awaitDone(transfer(null), HANDOVER);
      }
    }
  }

  private boolean hearsMajority() {
    Duration lately = LONGEST_ALONE.plus(pace.slack());
    return voters().names().carries(voter -> voter.equals(name()) || rpc.hasHeard(voter, lately));
  }

  /** Ratis closes its log after a failed write, and its own threads then throw. */
  private ThreadGroup ratisThreads() {
    return new ThreadGroup("raft") {
      @Override
      public void uncaughtException(Thread thread, Throwable cause) {
        if (!(thread instanceof Daemon)) {
          super.uncaughtException(thread, cause);
        } else if (stopped.get()) {
          LOG.warn("{} failed as Raft was stopping: {}", thread.getName(), cause.toString());
        } else {
          fail(cause);
        }
      }
    };
  }

  private void eraseUntilStopped(Erasure erasure) {
    for (scheduler.sleep(Erasure.PAUSE); !stopped.get(); scheduler.sleep(Erasure.PAUSE)) {
      try {
        whileOpen(Futures.asSupplier(erasure::step)::get);
      } catch (IsochronException e) {
        LOG.warn("Purged tables are not yet erased from the log: {}", e.getMessage());
      }
    }
  }

  /** Ratis has already installed the snapshot that needs this file, so there is no way back. */
  private byte[] fetchPatiently(History.Source history, History.File file, int from) {
    while (true) {
      CompletableFuture<byte[]> fetch = scheduler.spawn(() -> history.fetch(file, from));
      // Closing waits for this thread, so it must not sit out the timeouts of silent members.
      for (boolean done = false; !done; done = scheduler.awaitDone(fetch, BETWEEN_FETCHES)) {
        if (stopped.get()) {
          throw unsettled();
        }
      }
      try {
        return Futures.join(fetch);
      } catch (IsochronException e) {
        LOG.warn("Still waiting to load a snapshot: {}", e.getMessage());
        scheduler.sleep(BETWEEN_FETCHES);
      }
    }
  }

  void fail(Throwable cause) {
    if (!stopped.compareAndSet(false, true)) {
      return;
    }
    if (isLackOfSpace(cause)
        || cause instanceof IsochronException e && e.state() == SqlState.DAMAGED) {
      onBadDisk.accept(cause);
    } else if (cause instanceof IsochronException e && e.state() == SqlState.BAD_CONFIGURATION) {
      scheduler.start(() -> onDismissal.accept(this, cause));
    } else {
      scheduler.halt(cause);
    }
  }

  /** What to throw for a failure of Ratis's own files. */
  static RuntimeException fatalUnlessFull(Exception failure) {
    return isLackOfSpace(failure)
        ? SqlState.DISK_FULL.error("no room for the catalog's log; free some disk space", failure)
        : new IllegalStateException("cannot use the catalog's log: " + failure, failure);
  }

  /** Ratis wraps what the disk said. */
  static boolean isLackOfSpace(@Nullable Throwable failure) {
    return failure != null
        && (failure instanceof IOException io && SystemErrors.isLackOfSpace(io)
            || isLackOfSpace(failure.getCause()));
  }

  String name() {
    return server.getId().toString();
  }

  /** Held while this leader changes the voters or the catalog's list of members. */
  Lock changeOfMembers() {
    return changeOfMembers;
  }

  Replica replica() {
    return replica;
  }

  @Override
  public boolean isLeader() {
    return division.getInfo().isLeaderReady() && !stopped.get();
  }

  @Override
  public CompletableFuture<Outcome> append(Entry entry) {
    return decider.append(entry, null);
  }

  @Override
  public CompletableFuture<Outcome> append(Entry entry, LongFunction<CompletableFuture<?>> proof) {
    return decider.append(entry, proof);
  }

  @Override
  public LeaseBook leases() {
    return decider.leases();
  }

  /** This log as its decider sees it. */
  private final class Entries implements Decider.Log {
    @Override
    public long term() {
      return RatisLog.this.term();
    }

    @Override
    public boolean leadsIn(long term) {
      return machine.ledTerm() == term && isLeader();
    }

    @Override
    public long nextIndex() {
      return whileOpen(() -> division.getRaftLog().getNextIndex());
    }

    @Override
    public Entry mark(Entry entry) {
      return verdicts.mark(entry);
    }

    @Override
    public CompletableFuture<Outcome> write(Entry entry) {
      return submit(entry).thenCompose(RatisMachine.Answer::outcome);
    }

    @Override
    public void fail(Throwable cause) {
      RatisLog.this.fail(cause);
    }
  }

  /** Logs an entry as it is. Completes once it has committed, which may be before it runs. */
  CompletableFuture<RatisMachine.Answer> commit(Entry entry) {
    return decider.betweenResults(() -> submit(entry));
  }

  private CompletableFuture<RatisMachine.Answer> submit(Entry entry) {
    byte[] bytes = Decider.encoded(entry);
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(client)
            .setServerId(server.getId())
            .setGroupId(group())
            .setCallId(calls.incrementAndGet())
            .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(bytes)))
            .setType(RaftClientRequest.writeRequestType())
            .build();
    // The division takes the request on this thread, where the server would hand it to another.
    return askHere(
            () -> ((RaftClientAsynchronousProtocol) division).submitClientRequestAsync(request))
        .thenApply(reply -> (RatisMachine.Answer) reply.getMessage());
  }

  /**
   * Changes the voters if they are still the expected ones. A new one first catches up without a
   * vote.
   */
  CompletableFuture<?> changeVoters(Map<String, String> expected, Map<String, String> wanted) {
    SetConfigurationRequest.Arguments change =
        SetConfigurationRequest.Arguments.newBuilder()
            .setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET)
            .setServersInCurrentConf(Voters.peers(expected))
            .setListenersInCurrentConf(List.of())
            .setServersInNewConf(Voters.peers(wanted))
            .build();
    return ask(
        () ->
            server.setConfigurationAsync(
                new SetConfigurationRequest(
                    client, server.getId(), group(), calls.incrementAndGet(), change)));
  }

  /** Returns once this member has stored the term or a later one, unless it refuses the sender. */
  void raiseTerm(String sender, long term) {
    Futures.join(
        rpc.standWithoutLog(RaftGroupMemberId.valueOf(RaftPeerId.valueOf(sender), group()), term));
  }

  /** Begins an election without the usual trial, unless this member has left that leader's term. */
  CompletableFuture<?> standInPlaceOf(String leader) {
    return rpc.standInPlaceOf(
        RaftGroupMemberId.valueOf(RaftPeerId.valueOf(leader), group()), lastPosition());
  }

  /** The member that this one follows, or itself from the moment of its election. */
  @Nullable String leader() {
    RaftPeerId leader = division.getInfo().getLeaderId();
    return leader == null ? null : leader.toString();
  }

  /** When a leader's append last arrived, by {@link System#nanoTime}. */
  long appendedAt() {
    return rpc.appendedAt();
  }

  Position lastPosition() {
    return whileOpen(this::last);
  }

  /** Whether the catalog could count on this member for its majority now. */
  boolean takesPart() {
    return isLeader() || rpc.keepsUp() && !stopped.get() && !machine.isReloading();
  }

  boolean isStopped() {
    return stopped.get();
  }

  /** The last entry that is on this member's disk. */
  long synced() {
    return division.getRaftLog().getFlushIndex();
  }

  /**
   * Once this run is closed: what its folder holds, if that is all which it has acknowledged. Its
   * vote may be lost, so it counts as spent in the last term that it saw.
   */
  @Nullable RaftImage ifComplete(@Nullable RaftImage stored) {
    long acknowledged = Math.max(synced(), division.getRaftLog().getLastCommittedIndex());
    return stored == null || stored.last().index() < acknowledged
        ? null
        : stored.inTermAtLeast(division.getInfo().getCurrentTerm());
  }

  @Override
  public boolean isOnDiskOf(String member, long index) {
    return (member.equals(name()) ? synced() : rpc.matchIndex(member)) >= index;
  }

  /** At a leader, the last entry that is on each other voter's disk. */
  Map<String, Long> followers() {
    Map<String, Long> held = new TreeMap<>();
    voters().current().keySet().forEach(member -> held.put(member, rpc.matchIndex(member)));
    held.remove(name());
    return held;
  }

  @Override
  public Replicated replicated() {
    long term = term();
    ProbeReply.Lead lead = lead(term);
    Replicated least = new Replicated(lead == null ? 0 : lead.committed(), name());
    for (String voter : voters().all().keySet()) {
      long held = voter.equals(name()) ? synced() : heldBy(voter);
      least = held < least.index() ? new Replicated(held, voter) : least;
    }
    // What a follower held in another term may have been replaced since.
    return term() == term ? least : new Replicated(0, name());
  }

  /**
   * A follower that copied the log at its gate has acknowledged no entry, but has committed them.
   */
  private long heldBy(String follower) {
    return division.getCommitInfos().stream()
        .filter(info -> info.getServer().getId().toStringUtf8().equals(follower))
        .mapToLong(info -> info.getCommitIndex())
        .reduce(rpc.matchIndex(follower), Math::max);
  }

  CompletableFuture<?> handOverTo(String member) {
    return transfer(RaftPeerId.valueOf(member));
  }

  /** With no successor, this member only steps down. */
  private CompletableFuture<?> transfer(@Nullable RaftPeerId successor) {
    return ask(
        () ->
            server.transferLeadershipAsync(
                new TransferLeadershipRequest(
                    client,
                    server.getId(),
                    group(),
                    calls.incrementAndGet(),
                    successor,
                    HANDOVER.toMillis())));
  }

  /** Ratis may block before it returns a future. */
  private CompletableFuture<RaftClientReply> ask(
      CheckedSupplier<CompletableFuture<RaftClientReply>, IOException> request) {
    return scheduler.spawn(() -> Futures.join(askHere(request)));
  }

  /** Ratis refuses in three ways, which become one. */
  private CompletableFuture<RaftClientReply> askHere(
      CheckedSupplier<CompletableFuture<RaftClientReply>, IOException> request) {
    CompletableFuture<RaftClientReply> result = new CompletableFuture<>();
    Consumer<Throwable> refused =
        cause ->
            result.completeExceptionally(
                SqlState.NODE_UNREACHABLE.error(name() + " could not commit: " + cause, cause));
    try {
      Futures.when(
          request.get(),
          reply -> {
            if (reply.isSuccess()) {
              result.complete(reply);
            } else {
              refused.accept(reply.getException());
            }
          },
          refused);
    } catch (IOException | RejectedExecutionException e) {
      refused.accept(e);
    }
    return result;
  }

  private RaftGroupId group() {
    return division.getMemberId().getGroupId();
  }

  /** Rises before this member's voters change, and perhaps at other times. */
  long lastChangeOfVoters() {
    return rpc.lastChangeOfVoters();
  }

  Voters voters() {
    return installs.voters(division);
  }

  @Override
  public long term() {
    if (stopped.get()) {
      throw unsettled();
    }
    return division.getInfo().getCurrentTerm();
  }

  /**
   * Ratis raises its term before it steps down, so its role alone might be that of an older term.
   */
  @Override
  public ProbeReply.@Nullable Lead lead(long term) {
    if (machine.ledTerm() != term || !isLeader()) {
      return null;
    }
    long committed = division.getRaftLog().getLastCommittedIndex();
    return new ProbeReply.Lead(committed, voters().names());
  }

  @Override
  public boolean isQuietAfter(long index) {
    return endsIn(index, MOST_NO_OPS, RatisLog::isNoOp);
  }

  @Override
  public Set<String> votersIfOnlyAfter(long index, Predicate<Entry> isAllowed) {
    ProbeReply.Electorate voters = voters().names();
    Predicate<LogEntryProto> passes =
        entry ->
            entry.hasStateMachineLogEntry()
                ? isAllowed.test(
                    Entry.decode(entry.getStateMachineLogEntry().getLogData().toByteArray()))
                : isNoOp(entry);
    return voters.former().isEmpty() && endsIn(index, LONGEST_TAIL, passes)
        ? voters.current()
        : Set.of();
  }

  /** Whether the log reaches an index, and has at most so many entries after it, which all pass. */
  private boolean endsIn(long index, int most, Predicate<LogEntryProto> passes) {
    return whileOpen(
        () -> {
          RaftLog log = division.getRaftLog();
          long last = lastIndex(log);
          boolean quiet = index <= last && last - index <= most;
          for (long next = index + 1; quiet && next <= last; next++) {
            LogEntryProto entry = log.get(next);
            quiet = entry != null && passes.test(entry);
          }
          return quiet;
        });
  }

  private static long lastIndex(RaftLog log) {
    TermIndex logged = log.getLastEntryTermIndex();
    // Read second, since installing a snapshot raises it before it empties the log.
    return Math.max(logged == null ? 0 : logged.getIndex(), log.getLastCommittedIndex());
  }

  /** A term begins with its voters logged again. A change of voters begins with both halves. */
  private static boolean isNoOp(LogEntryProto entry) {
    return entry.hasConfigurationEntry() && entry.getConfigurationEntry().getOldPeersCount() == 0;
  }

  private Position last() {
    if (!division.getRaftLog().isOpened() || machine.isReloading()) {
      throw unsettled();
    }
    TermIndex logged = division.getRaftLog().getLastEntryTermIndex();
    Position applied = Position.of(machine.getLastAppliedTermIndex());
    return logged == null || logged.getIndex() <= applied.index() ? applied : Position.of(logged);
  }

  /** May wait for Ratis's locks. The term is read last, so it is never behind the log. */
  MemberStatus status() {
    Position last = lastPosition();
    return new MemberStatus(
        name(),
        replica.clusterId(),
        term(),
        new MemberStatus.Log(last, voters(), machine.isSeed(last)),
        isLeader() && hearsMajority(),
        null,
        listed,
        null,
        null,
        Map.of());
  }

  /** This member's Raft state at one moment. May wait for the disk. */
  RaftImage image() {
    return whileOpen(
        () -> {
          long term = term();
          Snapshot snapshot = machine.picture();
          Position last = last();
          List<byte[]> entries = new ArrayList<>();
          for (long index = snapshot.position().index() + 1; index <= last.index(); index++) {
            LogEntryProto entry = division.getRaftLog().get(index);
            if (entry == null) {
              throw unsettled();
            }
            entries.add(entry.toByteArray());
          }
          // Within one term a log is cut back at most once, and that would have taken its last
          // entry.
          if ((!entries.isEmpty() && !division.getRaftLog().contains(last.toTermIndex()))
              || term() != term) {
            throw unsettled();
          }
          return new RaftImage(term, snapshot, entries);
        });
  }

  private <T> T whileOpen(CheckedSupplier<T, IOException> read) {
    try {
      return read.get();
    } catch (IOException e) {
      fail(SqlState.DAMAGED.error("the log cannot be read: " + e, e));
      throw unsettled();
    } catch (IllegalArgumentException | IllegalStateException e) {
      if (division.getRaftLog().isOpened()) {
        throw e;
      }
      throw unsettled();
    }
  }

  private IsochronException unsettled() {
    return SqlState.NODE_UNREACHABLE.error("the log of " + name() + " is changing; ask again");
  }

  @Override
  public void close() {
    stopped.set(true);
    beacon.close();
    // Ratis waits for ever if its state machine fails while it closes.
    invariant(
        scheduler.awaitDone(scheduler.spawn(Futures.asSupplier(this::closeServer)), CLOSING),
        "Raft stops when it is told to");
  }

  private void closeServer() {
    try {
      server.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
