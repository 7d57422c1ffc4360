package io.isochron.gateway.session;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Actor;
import io.isochron.catalog.state.AuditEvent;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Login;
import io.isochron.catalog.state.OpenWrite;
import io.isochron.catalog.state.Staged;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.WriteBasis;
import io.isochron.coordinator.write.AutocommitWrite;
import io.isochron.coordinator.write.ChangeStream;
import io.isochron.coordinator.write.CommitGuard;
import io.isochron.coordinator.write.FinalRows;
import io.isochron.coordinator.write.Premises;
import io.isochron.coordinator.write.StagedRows;
import io.isochron.coordinator.write.TableQueues;
import io.isochron.coordinator.write.WholeRows;
import io.isochron.coordinator.write.Write;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.bytes.Format;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import io.isochron.core.run.MemoryBudget.Account;
import io.isochron.gateway.activity.WriteWork;
import io.isochron.gateway.settings.SessionSettings;
import io.isochron.gateway.settings.Setting;
import io.isochron.gateway.settings.Settings;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One transaction: the delta that it reads, and the write that it opens with its first change. One
 * thread at a time. The calls that reach the catalog block.
 */
public final class Transaction {

  /** An implicit transaction whose client takes longer than this is no small statement. */
  private static final Duration BRIEF_SILENCE = Duration.ofMillis(200);

  /** Enough to find a failing run among very many. Each may leave a range for nodes to skip. */
  private static final int MOST_UNDONE = 32;

  /**
   * How its work stood at a savepoint.
   *
   * @param write null if it had no write of its own
   * @param joinedChanges how many changes it had made to another connection's write
   */
  record Mark(
      Write.@Nullable Mark write, int overlay, long joinedChanges, PendingChecks.Mark checks) {}

  private final Cluster cluster;
  private final SessionSettings scopes;
  private final Account memory;

  private final Login login;
  private final Supplier<@Nullable Actor> actor;

  /** Whether the catalog can end its write as its user loses the role. */
  private final boolean catalogKnowsLogins = Format.written() >= 4;

  /** The role under which it writes. */
  private String user;

  /** The session's role, which differs if SET ROLE has come after its first change. */
  private String role;

  private volatile List<Integer> awaited = List.of();
  private final Supplier<TableQueues.Patience> patience;
  private final Instant startedAt;
  private boolean explicit;
  private boolean failed;
  private boolean meansToWrite;

  /** Whether the running statement opens the write, so that its failure loses no other's work. */
  private boolean opensWrite;

  private boolean changesRows;

  /** Whether its write's rows are final, and its queries see them. */
  private boolean isPrepared;

  /** Whether it has read a table, under either isolation. */
  private boolean hasRead;

  private @Nullable Long snapshot;

  /** Those on whose rows its changes have depended. */
  private final Set<Integer> readTables = new TreeSet<>();

  /** The error that failed it, if it had a write and PostgreSQL might have gone on. */
  private @Nullable IsochronException unexpected;

  private @Nullable Write write;
  private @Nullable Write lastShared;

  /** Its write while its only statement runs without a lock. */
  private @Nullable AutocommitWrite unlocked;

  /** That of its latest statement, if that is a change. */
  private volatile @Nullable ReadSet readSet;

  private @Nullable Overlay overlay;
  private @Nullable PendingChecks checks;
  private @Nullable Cursors cursors;
  private @Nullable Savepoints savepoints;

  private JoinedWrite joined;
  private final WriteProgress progress = new WriteProgress();

  /** The texts of the changes whose runs have turned out not to go together. */
  private Set<String> singly = Set.of();

  /** Its {@link Attempt}s that were, since it last went back to a savepoint. */
  private int undone;

  Transaction(
      Cluster cluster,
      Account memory,
      Identity identity,
      Supplier<@Nullable Actor> actor,
      SessionSettings scopes,
      Supplier<TableQueues.Patience> patience) {
    this.actor = actor;
    this.scopes = scopes;
    this.patience = patience;
    this.cluster = cluster;
    this.memory = memory;
    login = identity.user();
    user = identity.name();
    role = user;
    joined = new JoinedWrite(cluster, user, loginToTell(), actor);
    startedAt = cluster.scheduler().now();
  }

  public Instant startedAt() {
    return startedAt;
  }

  /** What {@code now()} gives, which is the same in all the streams of a write. */
  public Instant now() {
    Write own = write;
    WriteBasis basis = own == null ? joined.basis() : own.basis();
    return basis == null ? startedAt : basis.startedAt();
  }

  /** The zone of its defaults and constraints, which is also the same in all those. */
  public ZoneId zoneOfRows() {
    WriteBasis basis = joined.basis();
    return basis == null ? scopes.current().zone() : ZoneId.of(basis.zone());
  }

  /** Whether it lasts until COMMIT or ROLLBACK. */
  public boolean isExplicit() {
    return explicit;
  }

  public void makeExplicit() {
    explicit = true;
  }

  /** A statement begins that changes or defines something. */
  public void beginsWriting() {
    if (isPrepared) {
      throw SqlState.ACTIVE_TRANSACTION.error(
          "a write takes no more changes after prepare_write(); commit it, or roll it back");
    }
    requireSameRole();
    meansToWrite = true;
    opensWrite = !holdsWrite();
  }

  /** That statement has succeeded. */
  public void endsWriting() {
    opensWrite = false;
  }

  boolean meansToWrite() {
    return meansToWrite;
  }

  public boolean hasFailed() {
    return failed;
  }

  /** From now on it can only roll back, and so can the write that the connection has joined. */
  void fail(IsochronException error) {
    if (!failed && holdsWrite() && !opensWrite && Refusals.isUnlikePostgres(error)) {
      unexpected = error;
    }
    opensWrite = false;
    failed = true;
    joined.answerFor(scopes.current());
  }

  /**
   * Undoes at once what a failed transaction has done since its latest savepoint, or else all of
   * it. Returns what to tell the client.
   */
  IsochronException undoAfter(IsochronException error) {
    return explain(undo(error));
  }

  /** Whether it has, or has had, a write that another connection could resume. */
  boolean hasShared() {
    return lastShared != null;
  }

  /** As {@link Write#explain}. */
  IsochronException explain(IsochronException error) {
    IsochronException told = lastShared == null ? error : lastShared.explain(error);
    if (told.state() != error.state()) {
      unexpected = null; // Its COMMIT is not to say that nothing was saved.
    }
    return told;
  }

  private IsochronException undo(IsochronException error) {
    if (latestSavepoint() == 0 || joined.exists()) {
      return releaseAfter(error, scopes.current());
    }
    try {
      savepoints().undoToLatest();
    } catch (IsochronException e) {
      return error.fields().containsKey(IsochronException.Field.DETAIL)
          ? error
          : error.with(
              IsochronException.Field.DETAIL,
              "The whole transaction was rolled back: " + e.getMessage());
    }
    return error;
  }

  /**
   * What a COMMIT is to say in place of the tag ROLLBACK, which few clients look at; or null if the
   * transaction has not failed, or PostgreSQL would have rolled it back too.
   */
  public @Nullable IsochronException lostWork() {
    return unexpected == null
        ? null
        : SqlState.FAILED_TRANSACTION.error(
            "the transaction was rolled back and nothing was saved, because an earlier statement failed with %s: %s"
                .formatted(unexpected.state().code(), unexpected.getMessage()));
  }

  /**
   * Rolls back at once what a failed transaction holds.
   *
   * @return what to tell the client: the error, unless that would pass for a rollback that failed
   */
  IsochronException releaseAfter(IsochronException error, Settings settings) {
    try {
      if (joined.exists() && error.state() == SqlState.OUTCOME_UNKNOWN) {
        releaseOwn();
        joined.rollBackLater();
      } else {
        release(settings);
      }
      return error;
    } catch (IsochronException e) {
      return e.with(
          IsochronException.Field.DETAIL,
          "The statement failed with %s: %s".formatted(error.state().code(), error.getMessage()));
    } finally {
      // The ROLLBACK that ends a block has to try again.
      if (!explicit) {
        joined.leave();
      }
    }
  }

  /** The delta that its reads use; null before the first, and always under READ COMMITTED. */
  public @Nullable Long snapshot() {
    return snapshot;
  }

  /** Whether {@link #readAt} would block, as the catalog must know a shared write's delta. */
  public boolean mustTellOfRead() {
    return snapshot == null && write != null && write.basis() != null;
  }

  /** Fixes the delta of its reads, unless that is fixed. */
  public void readAt(long delta) {
    hasRead = true;
    ReadSet reads = readSet;
    if (reads != null) {
      reads.readsAt(delta);
    }
    if (snapshot == null && !scopes.current().isReadCommitted()) {
      if (write != null && write.basis() != null) {
        write.setBasis(write.basis().readingAt(delta));
      }
      snapshot = delta;
    }
  }

  /** For a statement that runs again, as its whole transaction. */
  public void forgetSnapshot() {
    hasRead = false;
    snapshot = null;
  }

  /** Whether it is too late to change its isolation, or to stop being read-only. */
  boolean hasFixedMode() {
    return hasRead || holdsWrite() || latestSavepoint() != 0;
  }

  /** Whether ending it takes a call to the catalog. */
  public boolean holdsWrite() {
    return write != null || unlocked != null || joined.exists();
  }

  /** Whether it has opened a write, which it is to commit. */
  public boolean ownsWrite() {
    return write != null;
  }

  /** The write that it has opened, if any. */
  public @Nullable Write ownWrite() {
    return write;
  }

  /** Whether the catalog has yet to be asked if it may have a label. */
  boolean lacksLabel(String label) {
    return write == null ? !holdsWrite() : write.lacksLabel(label);
  }

  /** Whether committing it would make a delta. */
  public boolean makesDelta() {
    return write != null && write.needsDelta();
  }

  /** Whether a statement of it has set out to change rows. */
  public boolean changesRows() {
    return changesRows;
  }

  /** Whether its changes go, or have gone, into another connection's write. */
  boolean belongsToAnother(Settings settings) {
    Long wanted = settings.write();
    return joined.exists() || wanted != null && (write == null || wanted != write.id());
  }

  public Cursors cursors() {
    if (cursors == null) {
      cursors = new Cursors(memory);
    }
    return cursors;
  }

  /** Whether ending it has cursors to close, which may block. */
  boolean hasCursors() {
    return cursors != null && !cursors.isEmpty();
  }

  public Savepoints savepoints() {
    if (savepoints == null) {
      savepoints = new Savepoints(this, scopes, memory);
    }
    return savepoints;
  }

  long latestSavepoint() {
    return savepoints == null ? 0 : savepoints.latest();
  }

  Mark mark() {
    takeLock();
    return write == null
        ? new Mark(null, 0, joined.changes(), checks().mark())
        : new Mark(write.mark(), overlay().mark(), joined.changes(), checks().mark());
  }

  /** Forgets a savepoint of its write, and all later ones. */
  void releaseFrom(Write.Mark mark) {
    if (write != null) {
      write.release(mark);
      if (!write.hasSavepoint()) {
        overlay().forgetMarks();
      }
    }
  }

  /** Undoes its work since a savepoint. If it throws, the work before that is gone too. */
  void rewind(Mark mark) {
    checks().restore(mark.checks);
    try {
      if (joined.changes() != mark.joinedChanges || joined.changes() > 0 && failed) {
        throw SqlState.NOT_SUPPORTED.error(
            "ROLLBACK TO after a change to another connection's write is not supported, since that connection decides whether it commits");
      }
      if (mark.write == null) {
        releaseOwn();
        if (joined.changes() == 0) {
          release(scopes.current());
        }
      } else if (write == null) {
        throw SqlState.ROLLED_BACK.error(
            "the changes before the savepoint have been rolled back too; run the transaction again");
      } else {
        write.rewind(mark.write);
        overlay().rewind(mark.overlay);
      }
    } catch (IsochronException e) {
      unexpected = unexpected == null ? e : unexpected;
      releaseOwn();
      throw e;
    }
  }

  /** It is back at a savepoint, and goes on as if it had not failed. */
  void resume() {
    failed = false;
    unexpected = null;
    undone = 0;
  }

  /** Whether queued runs of a change may be tried as one. */
  public boolean mayRunTogether(String text, Settings settings) {
    return !failed
        && undone < MOST_UNDONE
        && !singly.contains(text)
        && settings.write() == null
        && !joined.exists()
        && !ownsSharedWrite();
  }

  /** From now on they may not. Only the latest few are remembered. */
  public void runSingly(String text) {
    singly = singly.isEmpty() || singly.size() == MOST_UNDONE ? new TreeSet<>() : singly;
    singly.add(text);
  }

  void countUndone() {
    undone++;
  }

  /** It is about to end. */
  void dropSavepoints() {
    if (savepoints != null) {
      savepoints.close();
    }
  }

  public PendingChecks checks() {
    if (checks == null) {
      checks = new PendingChecks();
    }
    return checks;
  }

  boolean mayHaveUnchecked() {
    return write != null && write.mustFreeze() || checks != null && !checks.isEmpty();
  }

  public boolean ownsSharedWrite() {
    return write != null && write.isShared();
  }

  /** Runs the steps that make its shared write's rows final, once. Returns the write's changes. */
  long prepare(Runnable lastChecks) {
    if (!ownsSharedWrite()) {
      throw SqlState.NO_ACTIVE_TRANSACTION.error(
          "prepare_write() is for the connection that has called write_id() or resume_write(), and is to commit");
    }
    if (!isPrepared) {
      requireSameRole();
      progress.enter(WriteWork.Phase.CHECKING);
      lastChecks.run();
      isPrepared = true;
      progress.enter(WriteWork.Phase.PREPARED);
    }
    return finalRows().changes();
  }

  public boolean isPrepared() {
    return isPrepared;
  }

  /** As {@link Write#finalRows}. */
  public FinalRows finalRows() {
    return requireNonNull(write).finalRows();
  }

  public Overlay overlay() {
    if (overlay == null) {
      overlay = new Overlay(memory);
    }
    return overlay;
  }

  /**
   * Whether its write has staged changes to a table, from this connection or from another.
   *
   * @param state fresh, if the changes of other connections are to count at once
   */
  public boolean hasChanged(int table, Settings settings, CatalogState state) {
    if (overlay != null && overlay.hasChanged(table)) {
      return true;
    }
    Long id = write == null ? settings.write() : Long.valueOf(write.id());
    OpenWrite open = id == null ? null : state.writes().get(id);
    return open != null
        && Staged.withChunks(open.staged()).stream().anyMatch(it -> it.table() == table);
  }

  /** Whether it has changed a table in a write that nobody else can join, or add to any more. */
  public boolean hasOwnChanges(int table) {
    return isPrepared
        ? finalRows().tables().contains(table)
        : overlay != null && overlay.hasChanged(table) && !overlay.isShared();
  }

  /** Those changes, from memory if they all fit there. */
  StagedRows stagedRows(Table table, Function<Table, WholeRows> rules) {
    if (overlay().isComplete(table.id())) {
      return overlay().of(table);
    }
    takeLock();
    return requireNonNull(write).staged(table, rules);
  }

  /** Refuses unless the settings allow changes. */
  public static void requireWritable(Settings settings) {
    if (settings.isInHotStandby()) {
      throw SqlState.READ_ONLY.error(
          "cannot write in a read-only transaction: this cluster is not the primary; see sys.replication");
    }
    if (settings.isReadOnly()) {
      throw SqlState.READ_ONLY.error("cannot write in a read-only transaction");
    }
    if (settings.delta() != null) {
      throw SqlState.READ_ONLY.error(
          "cannot write while delta is set to "
              + settings.delta()
              + "; SET delta = 'latest' first");
    }
  }

  /** Takes tables for its write, which it opens if need be. */
  public void lock(List<Integer> tables, Settings settings) {
    if (joins(settings)) {
      tables.forEach(table -> stream(table, settings).finish());
    } else {
      claim(tables, false, settings);
    }
  }

  /** Those of some tables that its own write has not taken. */
  List<Integer> lacking(List<Integer> tables) {
    return write == null ? tables : write.lacking(tables);
  }

  /** As {@link Write#letGo}. A write that was opened only for them ends, and so makes no delta. */
  void letGo(List<Integer> unused) {
    if (write == null || unused.isEmpty()) {
      return;
    }
    write.letGo(unused);
    if (opensWrite
        && !write.holdsTables()
        && !write.hasLabel()
        && !write.branch().hasDefinitions()) {
      write.rollBack();
      write = null;
    }
  }

  /** Whether it has neither read nor changed anything, and joins no other write. */
  public boolean isBlank(Settings settings) {
    return !hasRead && !holdsWrite() && settings.write() == null;
  }

  /**
   * Lets its only statement change a table without the lock. That must read this state's last delta
   * or a later one, and commit before it ends.
   */
  public AutocommitWrite beginUnlocked(Table table, CatalogState known, Settings settings) {
    readSet = new ReadSet(this, table.id(), ReadSet.Binding.WITH_STAND_INS);
    unlocked =
        cluster
            .writes()
            .unlocked(user, loginToTell(), actor.get(), table.id(), known, settings.maxWait());
    return unlocked;
  }

  public boolean isUnlocked() {
    return unlocked != null;
  }

  /** A statement without the lock runs again if others change these rows first. */
  public void lookedUp(Table table, BytesVector keys) {
    if (unlocked != null) {
      unlocked.premises().addKeys(table, keys);
    }
  }

  /** Where its statement notes what only the lock would have kept still; null if it has that. */
  @Nullable Premises unlockedReads() {
    AutocommitWrite lone = unlocked;
    return lone == null || lone.hasOpened() ? null : lone.premises();
  }

  /**
   * The state in which constraints are checked. Without the lock, all checks keep to the one that
   * the commit is held against, or one might find a row that another had not.
   */
  public CatalogState stateForChecks() {
    return unlocked == null || unlocked.hasOpened() ? cluster.catalog().state() : unlocked.known();
  }

  /** Takes the lock that its write has so far done without, if any. */
  public void takeLock() {
    if (unlocked != null) {
      write = unlocked.open();
      unlocked = null;
    }
  }

  /**
   * Its only statement holds the lock, and will commit before it answers.
   *
   * @param mayStillLose whether it can afford to run again after a lookup has turned into a scan
   */
  public ReadSet expectByKey(Table table, boolean mayStillLose) {
    ReadSet reads =
        new ReadSet(
            this,
            table.id(),
            mayStillLose ? ReadSet.Binding.WITH_STAND_INS : ReadSet.Binding.UNLESS_SCANNED);
    readSet = reads;
    requireNonNull(write).expectByKey();
    return reads;
  }

  /** Its first statement holds the lock, and may turn out to be its only one. */
  public void watchReads(Table table) {
    readSet = new ReadSet(this, table.id(), ReadSet.Binding.ANSWERED);
  }

  /** A statement begins, so an earlier one was not alone. */
  void beginsStatement(String currentRole) {
    readSet = null;
    role = currentRole;
    if (!role.equals(user) && !holdsWrite()) {
      user = role;
      joined = new JoinedWrite(cluster, user, loginToTell(), actor);
    }
  }

  private @Nullable Login loginToTell() {
    return catalogKnowsLogins && !user.equals(login.name()) ? login : null;
  }

  /** Does for a commit what the catalog of a cluster before version 4 cannot. */
  private void requireRoleKept() {
    if (!catalogKnowsLogins && !user.equals(login.name()) && !login.mayTake(user, freshState())) {
      throw SqlState.ROLLED_BACK.error(
          "user \"%s\" has lost the role \"%s\", and nothing was saved"
              .formatted(login.name(), user));
    }
  }

  private void requireSameRole() {
    if (!role.equals(user)) {
      throw SqlState.NOT_SUPPORTED.error(
          "a transaction writes under one role, and this one has begun as \"%s\"; commit first"
              .formatted(user));
    }
  }

  /** The id of the write that it has opened, or 0. Another thread may get an earlier answer. */
  public long writeId() {
    Write own = write;
    return own == null ? 0 : own.id();
  }

  public WriteProgress progress() {
    return progress;
  }

  /** Null unless it works on an open write. Any thread may call it. */
  @Nullable WriteWork work(boolean isActive) {
    long own = writeId();
    long id = own == 0 ? joined.idOrZero() : own;
    return id == 0
        ? null
        : progress.report(id, isActive, cluster.writes().nodeWaits().concern(id), awaited);
  }

  /** The tables that it is asking for. Any thread may call it. */
  public List<Integer> awaited() {
    return awaited;
  }

  @Nullable ReadSet readSet() {
    return readSet;
  }

  /** As {@link io.isochron.coordinator.write.Writes#holdStill}. */
  Runnable holdStill(List<Integer> tables) {
    return cluster.writes().holdStill(user, tables, scopes.current().maxWait());
  }

  CatalogState freshState() {
    return Futures.join(cluster.fresh(scopes.current()));
  }

  /** It needs the lock, and others should not wait for its end. */
  public void mayTakeLong() {
    takeLock();
    if (write != null) {
      write.beginsScan();
    }
  }

  /** It is the client's turn, so others should not wait long for its write. */
  void awaitsClient() {
    if (write != null) {
      write.prolongAfter(explicit ? Duration.ZERO : BRIEF_SILENCE);
    }
  }

  /** Takes a table, and begins a statement that changes it. */
  public ChangeStream stream(int table, Settings settings) {
    if (readSet == null) {
      readSet = new ReadSet(this, table, ReadSet.Binding.NONE);
    }
    changesRows = true;
    if (unlocked != null && unlocked.table() == table) {
      return unlocked.stream();
    }
    if (!joins(settings)) {
      overlay().takeOwed(it -> it == table).forEach(it -> describe(it, settings));
      return claim(List.of(table), false, settings).stream(table);
    }
    try {
      return inTurn(
          List.of(),
          settings,
          () -> {
            awaited = List.of(table);
            return joined.stream(table, snapshot, explicit, settings);
          });
    } catch (IsochronException e) {
      throw e.state() != SqlState.UNDEFINED_TABLE
          ? e
          : SqlState.ROLLED_BACK.error(
              "the table was rebuilt or dropped while the statement waited for it; run the write again",
              e);
    }
  }

  /** Begins changes that none of its statements will read, to a table that its own write holds. */
  public ChangeStream unseenStream(int table) {
    return requireNonNull(write).stream(table);
  }

  private <T> T inTurn(List<Integer> tables, Settings settings, Supplier<T> attempt) {
    TableQueues.Patience wait =
        new TableQueues.Patience(
            settings.lockTimeout(), settings.maxWait(), patience.get().cancellation());
    awaited = tables;
    try {
      return cluster.writes().queues().inTurn(tables, wait, attempt);
    } finally {
      awaited = List.of();
    }
  }

  /** Has the commit of its write, which it opens if need be, recorded as an event. */
  public void describe(AuditEvent action, Settings settings) {
    if (joins(settings)) {
      cluster.writes().run(new Command.Describe(joined.id(), action), settings.maxWait());
    } else {
      claim(List.of(), false, settings).describe(action);
    }
  }

  /** A statement of its own write, which is not shared, has left out some late upserts. */
  public void countLeftOut(long upserts) {
    takeLock();
    requireNonNull(write).countLeftOut(upserts);
  }

  /** A change depends on the rows that it finds in a table. */
  public void dependsOnRowsOf(int table) {
    readTables.add(table);
  }

  /** The id under which other connections may join its write from now on. */
  public long share(Settings settings) {
    if (joins(settings)) {
      return joined.id();
    }
    if (!explicit) {
      throw SqlState.NO_ACTIVE_TRANSACTION.error(
          "write_id() needs an open transaction; BEGIN first");
    }
    overlay().takeOwed(_ -> true).forEach(it -> describe(it, settings));
    overlay().share();
    Write shared = claim(List.of(), true, settings);
    lastShared = shared;
    progress.share();
    if (shared.basis() == null) {
      shared.setBasis(
          new WriteBasis(
              startedAt,
              settings.zone().getId(),
              snapshot,
              List.copyOf(readTables),
              shared.filled(),
              shared.leftOut()));
    }
    return shared.id();
  }

  /** Makes a shared write of another gateway its own, to commit or roll back. Returns its id. */
  public long takeOver(long id, Settings settings) {
    requireWritable(settings);
    if (!explicit) {
      throw SqlState.NO_ACTIVE_TRANSACTION.error(
          "resume_write() needs an open transaction; BEGIN first");
    }
    if (!isBlank(settings) || latestSavepoint() != 0) {
      throw SqlState.ACTIVE_TRANSACTION.error(
          "resume_write() must begin its transaction, on a connection that has joined no write");
    }
    Format.requireVersion(4, "resume_write()");
    write = cluster.writes().takeOver(id, user, loginToTell(), actor.get(), settings.maxWait());
    lastShared = write;
    snapshot = write.basis() == null ? null : write.basis().readDelta();
    overlay().share();
    return id;
  }

  /** Whether changes go into another connection's write. Refuses a mix of two writes. */
  private boolean joins(Settings settings) {
    requireWritable(settings);
    takeLock();
    Long wanted = settings.write();
    if (write != null && (wanted == null || wanted == write.id())
        || wanted == null && !joined.exists()) {
      return false;
    }
    if (write != null || wanted == null || joined.exists() && joined.id() != wanted) {
      throw SqlState.ACTIVE_TRANSACTION.error(
          "this transaction already belongs to another write; end it before changing \"write\"");
    }
    joined.beginChange(wanted);
    overlay().share();
    return true;
  }

  /**
   * Its write, which it opens if need be, for a definition.
   *
   * @param labelled whether the write is to have the label that is set from now on
   */
  Write defining(boolean labelled, Settings settings) {
    takeLock();
    if (write != null) {
      return labelled ? tellLabel(settings) : write;
    }
    String label = labelled ? settings.ifSet(Setting.LABEL) : null;
    Command.Claim claim = new Command.Claim(List.of(), snapshot, label, false);
    Command.Open open =
        new Command.Open(user, claim, !explicit, 0, true, loginToTell(), actor.get());
    write = cluster.writes().open(open, settings.maxWait());
    return write;
  }

  /**
   * Takes a table for a definition that rests on none of its rows, even if they have changed since
   * this transaction's delta. A later change to those rows is still refused then.
   */
  public void lockAsItIs(int table, Settings settings) {
    takeLock();
    if (write == null || !write.lacking(List.of(table)).isEmpty()) {
      Write holder = claim(List.of(table), null, false, settings);
      if (snapshot != null) {
        holder.deferCheck(table);
      }
    }
  }

  /** Keeps others from giving a table rows that refer to what its statement takes from a parent. */
  public void holdChild(int table, Settings settings) {
    if (unlocked == null || !unlocked.sparesChild(table)) {
      lockAsItIs(table, settings);
    }
  }

  private Write claim(List<Integer> tables, boolean shared, Settings settings) {
    // The actions of a foreign key go by the latest rows, so only other reads need the delta.
    ReadSet reads = readSet;
    return claim(tables, reads != null && reads.guardsAll() ? null : snapshot, shared, settings);
  }

  private Write claim(
      List<Integer> tables, @Nullable Long readDelta, boolean shared, Settings settings) {
    Command.Claim claim =
        new Command.Claim(tables, readDelta, settings.ifSet(Setting.LABEL), shared);
    if (write == null) {
      Command.Open open =
          new Command.Open(user, claim, !explicit && !shared, 0, false, loginToTell(), actor.get());
      write = inTurn(tables, settings, () -> cluster.writes().open(open, settings.maxWait()));
    } else {
      Write held = write;
      // A definition may have taken more tables than it named, as when it dropped a foreign key.
      List<Integer> wanted = new ArrayList<>(held.lacking(tables));
      OpenWrite open = cluster.catalog().state().writes().get(held.id());
      if (open != null) {
        wanted.removeAll(open.tables());
      }
      inTurn(wanted, settings, Futures.asSupplier(() -> held.extend(claim)));
    }
    return write;
  }

  /** Changes whenever the streams that other connections have joined to its write move. */
  public Supplier<Object> streamProgress() {
    long id = write == null ? 0 : write.id();
    return () -> {
      OpenWrite open = cluster.catalog().state().writes().get(id);
      // A running stream that stalls is timed out by its own connection.
      return open == null ? List.of() : open.hasRunningStream() ? new Object() : open.staged();
    };
  }

  /** Whether its write has a label that a client would not yet find among the open writes. */
  public boolean hasUntoldLabel(Settings settings) {
    return write != null && write.lacksLabel(settings.ifSet(Setting.LABEL));
  }

  /** Gives its write, which it opens if need be, the label that is set. */
  public Write tellLabel(Settings settings) {
    return claim(List.of(), false, settings);
  }

  /**
   * Commits its own write, and returns the delta; or null if it makes none.
   *
   * @param requireClient throws if the client has gone. It may have looked for the label before the
   *     catalog knew of it.
   */
  @Nullable Long commit(Settings settings, Runnable requireClient) {
    try {
      joined.requireLabel(settings);
    } catch (IsochronException e) {
      throw releaseAfter(e, settings);
    }
    joined.leave();
    if (!holdsWrite()) {
      return null;
    }
    try (ReadSet reads = readSet) {
      requireRoleKept();
      if (write != null && !write.needsDelta()) {
        write.commitWithoutDelta();
        return null;
      }
      String fingerprint = settings.ifSet(Setting.FINGERPRINT);
      CommitGuard guard = reads == null ? CommitGuard.NONE : reads;
      if (unlocked != null && settings.ifSet(Setting.LABEL) == null) {
        unlocked.guardBy(guard);
        return unlocked.commit(null, fingerprint);
      }
      takeLock();
      Write ending = tellLabel(settings);
      if (ending.hasLabel()) {
        requireClient.run();
      }
      ending.guardBy(guard);
      return ending.commit(fingerprint);
    } finally {
      release(settings);
    }
  }

  /**
   * Rolls back whatever write it has a part in. Only another connection's can fail to, with {@code
   * OUTCOME_UNKNOWN}.
   */
  public void release(Settings settings) {
    releaseOwn();
    joined.rollBack(settings);
  }

  private void releaseOwn() {
    if (write != null) {
      write.rollBack();
    }
    if (unlocked != null) {
      unlocked.rollBack();
    }
    write = null;
    unlocked = null;
    readSet = null;
    isPrepared = false;
    dropOverlay();
    if (checks != null) {
      checks.clear();
    }
  }

  private void dropOverlay() {
    if (overlay != null) {
      overlay.close();
    }
    overlay = null;
  }
}
