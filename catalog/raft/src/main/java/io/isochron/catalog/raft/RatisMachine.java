package io.isochron.catalog.raft;

import io.isochron.catalog.history.History;
import io.isochron.catalog.machine.Outcome;
import io.isochron.catalog.machine.Rules;
import io.isochron.catalog.member.Replica;
import io.isochron.catalog.state.CatalogState;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Locks;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lets Ratis drive a {@link Replica}: applying entries, and taking and installing snapshots. */
final class RatisMachine extends BaseStateMachine {
  /** An outcome on its way to the caller. It never leaves the process, so it needs no bytes. */
  record Answer(CompletableFuture<Outcome> outcome) implements Message {
    @Override
    public ByteString getContent() {
      return ByteString.EMPTY;
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(RatisMachine.class);

  private final Replica replica;
  private final SnapshotFolder snapshots;
  private final RatisFolder folder;
  private final History.Source history;
  private final Consumer<Throwable> failed;
  private final HeldEntries held = new HeldEntries();

  /** The index of the seed that this run began at, or -1. */
  private final long seedIndex;

  /** Held to apply an entry, so that others can take a consistent picture between two. */
  private final ReentrantLock lock = new ReentrantLock();

  /** Held while a snapshot is saved, and taken before the other lock. */
  private final ReentrantLock saving = new ReentrantLock();

  private final AtomicBoolean due = new AtomicBoolean();

  /** The index of a snapshot that has been saved, until Ratis is told of it. */
  private final AtomicLong savedIndex = new AtomicLong(RaftLog.INVALID_LOG_INDEX);

  /**
   * Ratis is told that a snapshot is this many entries older than it is, and so keeps them. Its own
   * setting for that would keep them from {@link Erasure} too.
   */
  private final int keptEntries;

  /** The last index that Ratis knows of as a snapshot's. It may not be told a lower one. */
  private volatile long toldIndex;

  private volatile long lastPurge;
  private volatile LongSupplier committed = () -> 0;
  private volatile Runnable onHeld = () -> {};
  private volatile boolean closed;

  /** A snapshot could not be loaded, so the member is stopping and applies nothing more. */
  private volatile boolean broken;

  /** An entry has been applied that no later start may replay. Only the applying thread's. */
  private boolean owesSnapshot;

  private Voters voters;
  private volatile boolean reloading;
  private volatile long ledTerm = -1;
  private volatile long takenTerm = -1;
  private volatile @Nullable Thread logThread;

  /** The replica must already be restored to {@code start}, which the folder holds. */
  RatisMachine(
      Replica replica,
      SnapshotFolder snapshots,
      RatisFolder folder,
      Snapshot start,
      int keptEntries,
      History.Source history,
      Consumer<Throwable> failed) {
    this.replica = replica;
    this.snapshots = snapshots;
    this.folder = folder;
    this.history = history;
    this.failed = failed;
    seedIndex = start.seed() ? start.position().index() : -1;
    voters = start.voters();
    this.keptEntries = keptEntries;
    beginAt(start);
    snapshots.offer(start.position());
    setLastAppliedTermIndex(start.position().toTermIndex());
  }

  private void beginAt(Snapshot snapshot) {
    toldIndex = snapshot.position().index();
    lastPurge =
        purgedTables(replica.state()) > 0 ? snapshot.position().index() : RaftLog.INVALID_LOG_INDEX;
  }

  private static int purgedTables(CatalogState state) {
    return state.tableIds().values().stream().mapToInt(List::size).sum() - state.tables().size();
  }

  /** One entry may create as many tables as it purges. */
  @SuppressWarnings("ReferenceEquality") // Spares the count for entries that create no table.
  private static boolean purges(CatalogState before, CatalogState after) {
    return before.tableIds() == after.tableIds()
        ? after.tables().size() < before.tables().size()
        : purgedTables(after) > purgedTables(before);
  }

  void follow(RaftLog log) {
    committed = log::getLastCommittedIndex;
  }

  HeldEntries held() {
    return held;
  }

  /** Names what to do when entries may await a verdict from this member. It must not block. */
  void whenHeld(Runnable action) {
    onHeld = action;
    action.run();
  }

  /** No entry after this index has purged a table. */
  long lastPurge() {
    return lastPurge;
  }

  boolean isSeed(Position position) {
    return position.index() == seedIndex;
  }

  boolean isReloading() {
    return reloading;
  }

  /**
   * Ratis calls this on its log's thread, just before it syncs entries and counts them as stored.
   */
  @Override
  public CompletableFuture<Void> flush(long index) {
    logThread = Thread.currentThread();
    stoppingOnFailure(Futures.asSupplier(folder::syncNewSegments));
    return CompletableFuture.completedFuture(null);
  }

  boolean isLogThread() {
    return Thread.currentThread().equals(logThread);
  }

  void forgetNames() {
    folder.forgetNames();
  }

  void syncNames() {
    stoppingOnFailure(Futures.asSupplier(folder::syncNames));
  }

  /** Makes a snapshot durable that has just been received, unless loading it has done so. */
  void syncReceivedSnapshot() {
    Locks.holding(
        saving,
        () -> {
          if (reloading) {
            stoppingOnFailure(Futures.asSupplier(snapshots::syncInstalled));
          }
        });
  }

  /** The replica as of the last applied entry. */
  Snapshot picture() {
    return locked(
        () -> {
          Position applied = Position.of(getLastAppliedTermIndex());
          return new Snapshot(applied, voters, isSeed(applied), replica.snapshot());
        });
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    if (broken) {
      return CompletableFuture.completedFuture(Message.EMPTY);
    }
    return CompletableFuture.completedFuture(new Answer(take(transaction.getLogEntry())));
  }

  @Override
  public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto entry) {
    // With a snapshot, Ratis also passes on the leader's latest voters, committed or not, in term
    // 0.
    if (term > 0 && !broken) {
      var _ =
          take(
              LogEntryProto.newBuilder()
                  .setTerm(term)
                  .setIndex(index)
                  .setConfigurationEntry(entry)
                  .build());
    }
  }

  /** An entry of Raft's own counts as applied only in its turn. */
  @Override
  public void notifyTermIndexUpdated(long term, long index) {}

  private CompletableFuture<Outcome> take(LogEntryProto entry) {
    List<Runnable> answers = new ArrayList<>();
    CompletableFuture<Outcome> outcome =
        orFail(
            () -> {
              takenTerm = entry.getTerm();
              CompletableFuture<Outcome> own = held.add(entry);
              for (HeldEntries.Held next : held.release()) {
                if (next.logged().hasConfigurationEntry()) {
                  // A gate can then tell a catalog that never had this change.
                  owesSnapshot |= !voters.former().isEmpty();
                  voters =
                      Voters.of(next.logged().getIndex(), next.logged().getConfigurationEntry());
                  replica.skip(next.logged().getIndex());
                } else {
                  Outcome answer = apply(next);
                  answers.add(() -> next.outcome().complete(answer));
                }
                updateLastAppliedTermIndex(next.logged().getTerm(), next.logged().getIndex());
              }
              if (!held.isEmpty()) {
                replica.announce();
                onHeld.run();
              }
              return own;
            });
    if (owesSnapshot) {
      owesSnapshot = false;
      // Not in the background: one that is being saved there may be of an earlier state.
      var _ = saveSnapshot();
    }
    answers.forEach(Runnable::run);
    return outcome;
  }

  private Outcome apply(HeldEntries.Held entry) {
    long index = entry.logged().getIndex();
    CatalogState before = replica.state();
    Outcome outcome =
        replica.apply(entry.logged().getTerm(), index, entry.bytes(), committed.getAsLong());
    // A release without that bug must not replay the entry, and accept it.
    owesSnapshot |=
        before.formatVersion() < Rules.VERSION
            && outcome.refusal() != null
            && outcome.refusal().state() == SqlState.INTERNAL;
    if (replica.needsSpill()) {
      beginSnapshot();
    }
    if (purges(before, replica.state())) {
      lastPurge = index;
    }
    return outcome;
  }

  /** Ratis calls this right after it has passed on the entry that began this member's term. */
  @Override
  public void notifyLeaderReady() {
    ledTerm = takenTerm;
    onHeld.run();
  }

  /** The last term in which this run has committed as the leader. */
  long ledTerm() {
    return ledTerm;
  }

  /**
   * Ratis calls this on the thread that applies entries, again and again until it gets a recent
   * index. So the work is done on another, and commits do not wait for it.
   */
  @Override
  public long takeSnapshot() {
    long saved = savedIndex.getAndSet(RaftLog.INVALID_LOG_INDEX);
    if (saved != RaftLog.INVALID_LOG_INDEX) {
      long told = Math.max(toldIndex, saved - keptEntries);
      toldIndex = told;
      return told;
    }
    beginSnapshot();
    return saved;
  }

  private void beginSnapshot() {
    if (due.compareAndSet(false, true)) {
      Thread.ofPlatform().daemon().name("snapshot").start(this::saveDueSnapshot);
    }
  }

  private void saveDueSnapshot() {
    Locks.holding(
        saving,
        () -> {
          savedIndex.set(saveSnapshot());
          due.set(false);
        });
  }

  /** Saves the state as it is now, and returns its index; or an invalid one if it cannot. */
  long saveSnapshot() {
    saving.lock();
    try {
      if (!reloading && !closed) {
        replica.spill();
        Snapshot snapshot = picture();
        snapshots.save(snapshot);
        return snapshot.position().index();
      }
    } catch (RuntimeException | Error e) {
      failed.accept(e);
    } finally {
      saving.unlock();
    }
    return RaftLog.INVALID_LOG_INDEX;
  }

  /**
   * Whether a snapshot may be sent. Ratis would checksum whatever it reads, and the follower would
   * take the damage for its own. A bad one is replaced from memory.
   */
  boolean isIntact(SnapshotInfo snapshot) {
    try {
      snapshots.verify(Position.of(snapshot.getTermIndex()));
      return true;
    } catch (IsochronException e) {
      LOG.warn("A new snapshot is taken: {}", e.getMessage());
      var _ = saveSnapshot();
      return false;
    }
  }

  /** Lets a log do without an entry that cannot be read, by a snapshot that covers it. */
  void discardThrough(RaftLog log, long index, IOException damage) {
    LOG.warn("A new snapshot replaces a damaged part of the log: {}", damage.toString());
    long start = log.getStartIndex();
    long saved = saveSnapshot();
    if (saved != RaftLog.INVALID_LOG_INDEX) {
      Futures.join(log.purge(saved));
    }
    if (log.getStartIndex() <= Math.max(start, index)
        && log.getStartIndex() != RaftLog.INVALID_LOG_INDEX) {
      failed.accept(SqlState.DAMAGED.error("the log cannot be read: " + damage, damage));
    }
  }

  /** Ratis has paused this machine for a snapshot, and will never resume it. */
  void installFailed(Exception cause) {
    failed.accept(SqlState.DAMAGED.error("a snapshot could not be put in place: " + cause, cause));
  }

  /** Ratis is about to swap the folder of snapshots, so this waits for any that is being saved. */
  @Override
  public void pause() {
    Locks.holding(
        saving,
        () -> {
          locked(() -> reloading = true);
          savedIndex.set(RaftLog.INVALID_LOG_INDEX);
        });
  }

  @Override
  public void reinitialize() {
    try {
      reload();
    } catch (IsochronException reported) {
      broken = true; // If this reached Ratis while it was closing, it would never finish.
    }
  }

  private void reload() {
    orFail(
        () -> {
          snapshots.syncInstalled();
          Snapshot snapshot = snapshots.load();
          held.abandon();
          replica.restore(snapshot.replica(), history);
          voters = snapshot.voters();
          beginAt(snapshot);
          setLastAppliedTermIndex(snapshot.position().toTermIndex());
          reloading = false;
          return Done.DONE;
        });
  }

  @Override
  public LifeCycle.State getLifeCycleState() {
    return reloading ? LifeCycle.State.PAUSED : LifeCycle.State.RUNNING;
  }

  @Override
  public StateMachineStorage getStateMachineStorage() {
    return snapshots;
  }

  @Override
  public void notifyLogFailed(Throwable cause, LogEntryProto entry) {
    failed.accept(cause);
  }

  /** Ratis also closes itself, when this member is removed. */
  @Override
  public void close() {
    Locks.holding(saving, () -> closed = true);
    held.abandon();
    failed.accept(
        SqlState.BAD_CONFIGURATION.error(
            "Raft has stopped: this member was removed from the catalog, or the log above says why"));
  }

  private <T> T locked(Supplier<T> work) {
    lock.lock();
    try {
      return work.get();
    } finally {
      lock.unlock();
    }
  }

  private <T> T orFail(Supplier<T> work) {
    return stoppingOnFailure(() -> locked(work));
  }

  /** Ratis would log a failure and close quietly. The node must stop, and say why. */
  private <T> T stoppingOnFailure(Supplier<T> work) {
    try {
      return work.get();
    } catch (RuntimeException | Error e) {
      failed.accept(e);
      throw e;
    }
  }
}
