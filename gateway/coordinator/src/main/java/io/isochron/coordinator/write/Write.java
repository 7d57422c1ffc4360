package io.isochron.coordinator.write;

import static io.isochron.core.error.Invariants.invariant;
import static java.util.Objects.requireNonNull;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.Command;
import io.isochron.catalog.state.AuditEvent;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Manifest;
import io.isochron.catalog.state.OpenWrite;
import io.isochron.catalog.state.PartStreams;
import io.isochron.catalog.state.Patch;
import io.isochron.catalog.state.Staged;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.WriteBasis;
import io.isochron.catalog.state.WriteBasis.Filled;
import io.isochron.core.batch.Batch;
import io.isochron.core.bytes.Format;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Milestones;
import io.isochron.engine.CopyId;
import io.isochron.nodeapi.StagedChunk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An open write, as the connection that opened it holds it. One thread at a time. */
public final class Write {
  /** How a write stood at a savepoint. */
  public static final class Mark {
    private final long firstStream;
    private final int joinedStreams;
    private final long claims;
    private final List<Integer> tables;
    private final @Nullable String label;
    private final int events;
    private final boolean isFrozen;
    private final long leftOut;
    private final Runnable restoreDefinitions;

    /** What all the connections had staged; null if the write was not shared. */
    private final @Nullable List<Staged> staged;

    private Mark(Write write, @Nullable List<Staged> staged) {
      firstStream = write.own.addSavepoint();
      joinedStreams = write.undoable.size();
      claims = write.claims;
      tables = List.copyOf(write.tables);
      label = write.label;
      events = write.events;
      isFrozen = write.finalRows != null;
      leftOut = write.leftOut;
      restoreDefinitions = write.branch.savepoint();
      this.staged = staged;
    }
  }

  private final Writes writes;
  private final long id;
  private final String user;
  private final Duration maxWait;
  private final Set<Integer> tables;

  /** Those that it took whether or not they had changed since its transaction's delta. */
  private final Set<Integer> unchecked = new TreeSet<>();

  private @Nullable String label;
  private @Nullable Long readDelta;
  private volatile @Nullable WriteBasis basis;
  private boolean shared;
  private boolean ended;

  /** How many upserts {@code newer_by} left out before it was shared. */
  private long leftOut;

  private int events;

  /** Counts its tries to change its tables, label or events, so that most rewinds need no entry. */
  private long claims;

  private @Nullable Mark oldestMark;

  /** Whether a failed statement has left changes that must be rewound before any commit. */
  private boolean torn;

  /** The streams of its statements since it has been both shared and marked. */
  private final List<JoinedStream> undoable = new ArrayList<>();

  /**
   * Whether a statement is adding to {@link #own}. The write is shared only once that has ended.
   */
  private volatile boolean changing;

  private volatile boolean sharesNext;

  /** Carries every statement until the write is shared. */
  private final OwnStreams own;

  /** The index of the log entry that gave it to this connection. */
  private long epoch;

  /** Null until {@link #freeze}, and after that too if its statements' rows are final. */
  private @Nullable FinalRows finalRows;

  /** What the catalog had of its statements at {@link #freeze}. */
  private List<Staged> frozen = List.of();

  private CommitGuard guard = CommitGuard.NONE;
  private final WriteBranch branch;
  private final boolean openedToDefine;
  private final InlineRows inline;
  private final Brevity brevity;
  private final Resumption resumption;
  private boolean committed;

  Write(Writes writes, long id, Command.Open open, Duration maxWait) {
    Command.Claim claim = open.claim();
    this.writes = writes;
    this.id = id;
    epoch = id;
    user = open.user();
    this.maxWait = maxWait;
    tables = new TreeSet<>(claim.tables());
    label = claim.label();
    readDelta = claim.readDelta();
    shared = claim.shared();

    openedToDefine = open.defines();
    own = new OwnStreams(writes, id, maxWait);
    branch = new WriteBranch(writes, id, own, maxWait);
    inline = new InlineRows(writes.couriers());
    brevity = new Brevity(writes.leases(), writes.peers().scheduler(), id, open.brief());
    resumption = new Resumption(writes, id, maxWait);
  }

  public long id() {
    return id;
  }

  public WriteBranch branch() {
    return branch;
  }

  /** False if it has only definitions that take none, such as grants. */
  public boolean needsDelta() {
    return !openedToDefine || shared || events > 0 || !tables.isEmpty() || branch.makesDelta();
  }

  /** Whether other connections may have staged changes too. */
  public boolean isShared() {
    return shared;
  }

  public boolean holdsTables() {
    return !tables.isEmpty();
  }

  /** Those of some tables that it does not hold. */
  public List<Integer> lacking(List<Integer> wanted) {
    return wanted.stream().filter(table -> !tables.contains(table)).toList();
  }

  /** If it opened as brief, it stays so for as long as it neither scans nor grows large. */
  public void expectByKey() {
    brevity.expectByKey();
  }

  public void beginsScan() {
    prolongAfter(Brevity.LONGEST);
  }

  /** If it opened as brief, it stops being so unless it has begun to commit by then. */
  public void prolongAfter(Duration span) {
    brevity.endWithin(span);
  }

  public boolean hasLabel() {
    return label != null;
  }

  /** Whether the catalog does not yet know it by this label. */
  public boolean lacksLabel(@Nullable String wanted) {
    return wanted != null && !wanted.equals(label);
  }

  /**
   * Takes more tables, a label, or the right to be joined, which waits for the end of a running
   * statement. Free if it asks for nothing new.
   */
  public void extend(Command.Claim claim) {
    if (changing && claim.shared()) {
      sharesNext = true;
      extend(new Command.Claim(claim.tables(), claim.readDelta(), claim.label(), false));
      return;
    }
    readDelta = claim.readDelta() == null ? readDelta : claim.readDelta();
    boolean newLabel = lacksLabel(claim.label());
    boolean checks = claim.readDelta() != null && !Collections.disjoint(unchecked, claim.tables());
    if (newLabel || checks || !tables.containsAll(claim.tables()) || claim.shared() && !shared) {
      claims++;
      writes.leases().submitUnsaved(new Command.Extend(id, claim), maxWait);
      tables.addAll(claim.tables());
      if (checks) {
        claim.tables().forEach(unchecked::remove);
      }
      label = newLabel ? claim.label() : label;
      if (claim.shared() && !shared) {
        share();
      }
    }
  }

  /** Frees tables that the running statement has taken and not used. A shared write keeps all. */
  public void letGo(List<Integer> unused) {
    if (shared) {
      return;
    }
    List<Integer> kept = tables.stream().filter(it -> !unused.contains(it)).toList();
    claims++;
    writes
        .leases()
        .submitUnsaved(new Command.Rewind(id, kept, label, events, List.of(), List.of()), maxWait);
    tables.retainAll(kept);
  }

  /** It has taken a table without the check of a {@link Command.Claim#readDelta}, so far. */
  public void deferCheck(int table) {
    unchecked.add(table);
  }

  /** Tells the catalog what has been staged so far, since other connections learn of it there. */
  private void share() {
    shared = true;
    List<Staged> mine = staging().drain();
    own.close();
    if (!mine.isEmpty()) {
      openStream(List.of()).finish(mine, own.patches());
    }
  }

  private JoinedStream openStream(List<Integer> changed) {
    return writes.openStream(
        new Command.OpenStream(id, user, changed, readDelta, null, Format.written() >= 4), maxWait);
  }

  public void countLeftOut(long upserts) {
    leftOut += upserts;
  }

  /**
   * How many upserts {@code newer_by} has left out. Those of a shared write show once it is frozen.
   */
  public long leftOut() {
    return leftOut + (finalRows == null ? 0 : finalRows.leftOut());
  }

  /** What {@link WriteBasis#filled} is to say. */
  public Map<Long, Filled> filled() {
    return own.filled();
  }

  /** Null until it is about to be shared. */
  public @Nullable WriteBasis basis() {
    return basis;
  }

  /** Tells the catalog, for the connections that will join it or resume it. */
  public void setBasis(WriteBasis told) {
    if (Format.written() >= 4) {
      writes.leases().submitUnsaved(new Command.SetBasis(id, told), maxWait);
    }
    basis = told;
  }

  /** It has been resumed. Streams may have taken its tables without knowing of its delta. */
  void goOnFrom(@Nullable WriteBasis found, long takenAt) {
    epoch = takenAt;
    basis = found;
    readDelta = found == null ? null : found.readDelta();
    leftOut = found == null ? 0 : found.leftOut();
    unchecked.addAll(tables);
  }

  /** What to tell its client of a failure, since another connection may have resumed it. Blocks. */
  public IsochronException explain(IsochronException error) {
    return shared && !committed ? resumption.explain(error, ended) : error;
  }

  /** Begins a statement that changes a table which this write holds. */
  public ChangeStream stream(int table) {
    invariant(tables.contains(table), "a write changes only the tables that it holds");
    if (finalRows != null) {
      return finalRows.stream(this::statementFailed);
    }
    if (shared) {
      // Only the catalog can order this statement among those of other connections.
      JoinedStream stream = openStream(List.of(table));
      if (oldestMark != null) {
        stream.makeUndoable();
        undoable.add(stream);
      }
      return stream;
    }
    requireOpen(writes.peers().catalog().state(), id);
    changing = true;
    return new StatementStream(this::statementFailed) {
      @Override
      void finishing() {
        changing = false;
        if (sharesNext) {
          extend(new Command.Claim(List.of(), null, null, true));
        }
      }

      @Override
      public void add(int table, ShardedBatch changes) {
        Write.this.add(table, changes);
      }

      @Override
      public StagedRows staged(Table table, Function<Table, WholeRows> rules) {
        return Write.this.staged(table, rules);
      }

      @Override
      public PatchStream patch(Patch patch) {
        return staging().patch(patch);
      }

      @Override
      public boolean addFilled(Table table, Batch upserts, Filled how) {
        Long stream = own.currentFor(how);
        if (stream == null) {
          return super.addFilled(table, upserts, how);
        }
        ShardedBatch.inPieces(
            upserts,
            piece ->
                stage(
                    new StreamBatch(stream, table.id(), ShardedBatch.of(piece, table.sharding()))));
        return true;
      }

      @Override
      public boolean notePatch(Filled how) {
        return own.notePatch(how);
      }
    };
  }

  /** Sends its changes so far to the nodes, and reads them back. If shared, it must be frozen. */
  public StagedRows staged(Table table, Function<Table, WholeRows> rules) {
    if (finalRows != null) {
      return finalRows.staged(table, rules);
    }
    invariant(!shared, "only a stream can say what a shared write has staged");
    return new StagedChanges(writes, id, staging().soFar(), table, rules, maxWait);
  }

  private void statementFailed() {
    torn = true;
    if (oldestMark == null) {
      rollBack();
    }
  }

  /** Has its commit recorded as an event. */
  public void describe(AuditEvent action) {
    if (shared) {
      var _ = asItStands();
    }
    claims++;
    writes.leases().submitUnsaved(new Command.Describe(id, action), maxWait);
    events++;
  }

  /** Sets a savepoint, between statements. Blocks only if the write is shared. */
  public Mark mark() {
    Mark mark = new Mark(this, shared ? asItStands().staged() : null);
    oldestMark = oldestMark == null ? mark : oldestMark;
    return mark;
  }

  public boolean hasSavepoint() {
    return oldestMark != null;
  }

  /** Forgets a savepoint and all later ones, and keeps what was done since. */
  public void release(Mark mark) {
    own.removeSavepointsFrom(mark.firstStream);
    if (mark.equals(oldestMark)) {
      oldestMark = null;
      undoable.clear();
    }
  }

  /**
   * Undoes what was done since a savepoint, which stays, and frees the tables taken since. If it
   * throws, the whole write has been rolled back.
   */
  public void rewind(Mark mark) {
    try {
      requireOpen(writes.peers().catalog().state(), id);
      if (ended) {
        throw rolledBack(id);
      }
      if (finalRows != null && !mark.isFrozen) {
        throw SqlState.NOT_SUPPORTED.error(
            "a write cannot go back to a savepoint from before its prepare_write()");
      }
      mark.restoreDefinitions.run();
      List<JoinedStream> later = undoable.subList(mark.joinedStreams, undoable.size());
      List<Long> streams = later.stream().map(JoinedStream::order).toList();
      List<Staged> withdrawn =
          sum(later.stream().flatMap(it -> it.withdraw().stream()).toList(), List.of());
      if (shared) {
        requireAloneSince(mark, streams, withdrawn);
      } else {
        inline.discardFrom(mark.firstStream);
        own.discardFrom(mark.firstStream);
      }
      if (claims != mark.claims || !streams.isEmpty()) {
        writes
            .leases()
            .submitUnsaved(
                new Command.Rewind(id, mark.tables, mark.label, mark.events, streams, withdrawn),
                maxWait);
      }
      later.forEach(JoinedStream::end);
      later.clear();
    } catch (RuntimeException e) {
      rollBack();
      throw e;
    }
    tables.retainAll(mark.tables);
    label = mark.label;
    events = mark.events;
    leftOut = mark.leftOut;
    claims = mark.claims;
    torn = false;
    changing = false;
    sharesNext = false;
  }

  /** Other connections were told that their rows are in, and their client may want them out. */
  private void requireAloneSince(Mark mark, List<Long> streams, List<Staged> withdrawn) {
    if (mark.staged == null) {
      throw SqlState.NOT_SUPPORTED.error(
          "a write cannot go back to a savepoint from before its write_id(), since other connections may have joined it");
    }
    OpenWrite open = asItStands();
    List<Staged> before = Staged.withChunks(mark.staged);
    List<Staged> after = Staged.withChunks(sum(open.staged(), withdrawn));
    if (!streams.containsAll(open.streams().keySet())
        || before.size() != after.size()
        || IntStream.range(0, before.size())
            .anyMatch(i -> !before.get(i).manifest().hasSumOf(after.get(i).manifest()))) {
      throw SqlState.NOT_SUPPORTED.error(
          "a write cannot go back to a savepoint since which other connections have sent it rows");
    }
  }

  void add(int table, ShardedBatch changes) {
    stage(new StreamBatch(own.current(), table, changes));
  }

  private void stage(StreamBatch batch) {
    if (!inline.offer(batch)) {
      staging().add(batch);
    }
  }

  /** Packs the changes so far, ahead of a definition that gives their table other columns. */
  public void flush() {
    if (!shared) {
      var _ = staging().drain();
    }
  }

  /** Its own stream, once that has every change so far. */
  private OwnStreams staging() {
    prolongAfter(Duration.ZERO);
    inline.spill(own::add);
    return own;
  }

  /** The same, for a write that ends without having been shared. */
  private OwnStreams lastStaging() {
    own.stayUnshared();
    return staging();
  }

  /** Whether it must {@link #freeze} before it commits. */
  public boolean mustFreeze() {
    return shared || !own.patches().isEmpty();
  }

  /**
   * Ends its statements, and folds their changes into its {@link #finalRows}. It will commit only
   * if nobody has added to them. Whatever it changes from now on counts for its own commit alone.
   *
   * @param duplicate makes the error for a generated key that another stream has met
   */
  public void freeze(
      Function<Table, WholeRows> rules, BiFunction<Table, byte[], IsochronException> duplicate) {
    if (!mustFreeze()) {
      return;
    }
    invariant(finalRows == null, "a write's owner folds it once");
    CatalogState state = latest();
    OpenWrite open = requireIdle(state);
    frozen = open.staged();
    StagedChanges.Streams statements =
        shared
            ? new StagedChanges.Streams(
                frozen, open.patches(), state.index() + 1, Set.of(), own.formerDefaults())
            : lastStaging().soFar();
    finalRows = new FinalRows(writes, id, epoch, statements, maxWait);
    // A part counts as earlier than the statements that could not yet see it.
    finalRows.fold(open.parts().isEmpty() ? null : basis, rules, duplicate);
  }

  /** For a shared write that has been frozen. */
  public FinalRows finalRows() {
    return requireNonNull(finalRows);
  }

  /**
   * Seals and commits, and returns the write's delta. The write is over either way: after {@code
   * OUTCOME_UNKNOWN} it may have committed, and after any other error it has not.
   */
  public long commit(@Nullable String fingerprint) {
    try {
      while (true) {
        try {
          long delta = commit(writes.stateOf(id), fingerprint);
          committed = true;
          Milestones.note(Milestones.Step.COMMITTED, writes.peers().scheduler());
          end();
          return delta;
        } catch (IsochronException e) {
          if (e.state() != SqlState.TABLE_BUSY || !guard.renew()) {
            throw e;
          }
        }
      }
    } finally {
      // After an unknown outcome this races with the commit in the same log, so exactly one wins.
      rollBack();
    }
  }

  /** As {@link #commit}, for a write that does not {@link #needsDelta need a delta}. */
  public void commitWithoutDelta() {
    try {
      brevity.keep();
      writes.run(new Command.CommitBranch(id), maxWait);
      end();
    } finally {
      rollBack();
    }
  }

  private long commit(CatalogState state, @Nullable String fingerprint) {
    requireOpen(state, id);
    if (torn) {
      throw rolledBack(id);
    }
    if (!shared && !inline.hasSpilled()) {
      brevity.keep();
    }
    List<Command.Rows> few = shared ? null : inline.forCommit(state);
    if (few != null) {
      return writes.commit(
          tables, _ -> guard.wrap(new Command.CommitRows(id, few, fingerprint, leftOut)), maxWait);
    }
    List<StagedChunk> unsent = shared ? null : inline.pack(state);
    if (unsent != null) {
      Sealing sealing = Sealing.carrying(writes.peers(), id, unsent);
      return commit(sealing.staged(), sealing, fingerprint);
    }
    List<Staged> unshared = shared ? List.of() : lastStaging().drain();
    OpenWrite open = requireIdle(latest());
    invariant(
        finalRows != null || epoch == id && open.patches().isEmpty() && own.patches().isEmpty(),
        "a write that is resumed, or has patches, is frozen before it commits");
    if (finalRows != null && !frozen.equals(open.staged())) {
      throw stillRunning();
    }
    List<Staged> mine = finalRows == null ? unshared : sum(unshared, finalRows.additions());
    return commit(
        mine,
        new Sealing(writes.peers(), id, Staged.withChunks(sum(mine, open.staged())))
            .passingOver(writes.couriers().silentNodes()),
        fingerprint);
  }

  private long commit(List<Staged> mine, Sealing sealing, @Nullable String fingerprint) {
    return writes.commit(
        sealing.staged().stream().map(Staged::table).distinct().toList(),
        deadline ->
            guard.wrap(
                new Command.Commit(
                    id,
                    mine,
                    writes.nodeWaits().during(id, () -> sealing.gather(deadline)),
                    fingerprint,
                    leftOut(),
                    finalRows == null ? 0 : finalRows.leftOutOfSeals())),
        maxWait);
  }

  /** Has its commit wrapped in a command that may refuse it. */
  public void guardBy(CommitGuard condition) {
    guard = condition;
  }

  /** Ends the write unless it has ended. If the catalog is away, the locks go when it is back. */
  public void rollBack() {
    if (!ended) {
      end();
      writes.leases().abandon(id, id);
    }
  }

  private void end() {
    ended = true;
    brevity.keep();
    own.close();
    if (finalRows != null) {
      finalRows.close();
    }
    undoable.forEach(JoinedStream::end);
    writes.leases().drop(id);
  }

  private IsochronException stillRunning() {
    return SqlState.ROLLED_BACK.error(
        "write " + id + " was rolled back because a joined stream was still running at COMMIT");
  }

  /** A state with all that other connections have done to it. */
  private CatalogState latest() {
    Catalog catalog = writes.peers().catalog();
    return shared
        ? Futures.join(catalog.fresh(OwnedWrites.atLeastAMoment(maxWait)))
        : catalog.state();
  }

  /** Refuses if another connection has resumed it. */
  private OpenWrite requireOwn(CatalogState state) {
    OpenWrite open = requireOpen(state, id);
    if (shared) {
      open.requireOwner(writes.peers().catalog().boot());
    }
    return open;
  }

  private OpenWrite asItStands() {
    return requireOwn(latest());
  }

  /** Also refuses if a stream is running. */
  private OpenWrite requireIdle(CatalogState state) {
    OpenWrite open = requireOwn(state);
    long first = open.streams().isEmpty() ? 0 : Collections.min(open.streams().keySet());
    if (PartStreams.isPart(first)) {
      throw SqlState.ROLLED_BACK.error(
          "write %d was rolled back because its part %d had not finished at COMMIT; send a failed part again first"
              .formatted(id, PartStreams.partOf(first)));
    }
    if (!open.streams().isEmpty()) {
      throw stillRunning();
    }
    if (shared && readDelta != null) {
      // The tables that other connections took must not have changed since this one's delta either.
      extend(new Command.Claim(open.tables(), readDelta, null, shared));
    }
    return open;
  }

  static List<Staged> sum(List<Staged> some, List<Staged> others) {
    Map<CopyId, Manifest> sums = new TreeMap<>();
    Stream.concat(some.stream(), others.stream())
        .forEach(
            it -> sums.merge(new CopyId(it.table(), it.shard()), it.manifest(), Manifest::plus));
    return staged(sums);
  }

  static List<Staged> staged(Map<CopyId, Manifest> manifests) {
    return manifests.entrySet().stream()
        .map(it -> new Staged(it.getKey().table(), it.getKey().shard(), it.getValue()))
        .toList();
  }

  /** The write as it stands in a state that has seen it open. */
  public static OpenWrite requireOpen(CatalogState state, long write) {
    OpenWrite open = state.writes().get(write);
    if (open == null) {
      throw rolledBack(write);
    }
    return open;
  }

  private static IsochronException rolledBack(long write) {
    return SqlState.ROLLED_BACK.error(
        "write " + write + " was rolled back and nothing was saved; run the transaction again");
  }
}
