package io.isochron.gateway.session;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.isochron.catalog.state.Actor;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Rights;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.User;
import io.isochron.coordinator.write.StagedRows;
import io.isochron.coordinator.write.TableQueues;
import io.isochron.coordinator.write.WholeRows;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.MemoryBudget.Account;
import io.isochron.gateway.activity.Activity;
import io.isochron.gateway.activity.WriteWork;
import io.isochron.gateway.locks.SessionLocks;
import io.isochron.gateway.read.SearchPath;
import io.isochron.gateway.settings.SessionSettings;
import io.isochron.gateway.settings.Setting;
import io.isochron.gateway.settings.Settings;
import io.isochron.pgwire.Client;
import io.isochron.pgwire.Session;
import io.isochron.pgwire.Startup;
import io.isochron.sql.statement.Statement;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One connection's state. One thread at a time, as the protocol's session guarantees. */
public final class SessionState {
  private final Cluster cluster;
  private final Startup startup;
  private final Identity login;
  private Identity identity;
  private final SessionLocks advisoryLocks;
  private final Activity activity;
  private final Cursors heldCursors;

  /** How many held cursors had been declared when the last transaction ended. */
  private long committedCursors;

  private final Client client;
  private final Function<Table, WholeRows> rowRules;
  private final SessionSettings settings;
  private final Watchdog watchdog;
  private final SessionLimits limits = new SessionLimits(this);
  private final ReadFloor readFloor;
  private @Nullable Transaction transaction;

  /** One that has ended for its statements, and whose write is being committed. */
  private @Nullable Transaction committing;

  private @Nullable Long lastReadDelta;
  private @Nullable Long lastCommitDelta;

  /** That of a state which the running statement has found to be the latest, if it has one. */
  private volatile long provenIndex = Long.MAX_VALUE;

  /** How many of the client's messages had arrived as a change last began a proof; or 0. */
  private long provenArrivals;

  /** That of the state which it found. */
  private long indexForArrived;

  private final OwnDefinitions definitions;
  private final SessionSequences sequences = new SessionSequences(this);

  /** Makes a write's rows final, and checks the constraints that are left. */
  private final Consumer<SessionState> lastChecks;

  /** What follows that as a transaction commits. */
  private final Consumer<SessionState> lastActions;

  private final Repeats repeats = new Repeats(this);
  private final TemporarySchema temporary;
  private volatile boolean tidying;
  private long steps;

  public SessionState(
      Cluster cluster,
      Startup startup,
      User user,
      Client client,
      Function<Table, WholeRows> rowRules,
      Consumer<SessionState> lastChecks,
      Consumer<SessionState> lastActions) {
    this.lastChecks = lastChecks;
    this.lastActions = lastActions;
    this.rowRules = rowRules;
    login = new Identity(user);
    identity = login;
    advisoryLocks = new SessionLocks(this, client);
    activity = new Activity(cluster.scheduler());
    heldCursors = new Cursors(client.memory());
    this.cluster = cluster;
    temporary = new TemporarySchema(cluster);
    this.startup = startup;
    this.client = client;
    settings =
        new SessionSettings(
            defaultsOf(user, cluster.catalog().state()),
            startup.settings(),
            cluster::requireEngine,
            this::requireRole,
            role -> role == null ? user.superuser() : stateAtHand().rights(role).isSuperuser(),
            tag -> definitions().over(cluster.catalog().state()).taggedDelta(tag),
            this::hasFixedMode);
    watchdog = new Watchdog(cluster, client);
    readFloor = new ReadFloor(this, cluster.catalog());
    definitions = new OwnDefinitions(this);
    showRole(cluster.catalog().state());
  }

  private void showRole(CatalogState state) {
    if (state.site().takesWrites()) {
      login.meetPrimary(state);
    }
    settings.setInHotStandby(!state.site().takesWrites());
  }

  /** A role is left out if the user may not take it. */
  private static Settings defaultsOf(User user, CatalogState state) {
    Settings defaults = Settings.initial(user.superuser());
    for (Map.Entry<String, String> setting : user.profile().defaults().entrySet()) {
      defaults = defaults.with(setting.getKey(), setting.getValue());
    }
    String role = defaults.role();
    return role == null || new Identity(user).as(role).mayTakeRole(state)
        ? defaults
        : defaults.with(Setting.ROLE, "none");
  }

  private CatalogState stateAtHand() {
    CatalogState known = cluster.catalog().state();
    return transaction == null ? known : definitions().over(known).state();
  }

  private void requireRole(String role) {
    CatalogState state = stateAtHand();
    if (!state.access().users().containsKey(role)) {
      throw SqlState.INVALID_PARAMETER.error("role \"%s\" does not exist".formatted(role));
    }
    var _ = login.as(role).rights(state);
  }

  public Cluster cluster() {
    return cluster;
  }

  public String user() {
    return identity().name();
  }

  /** The user who logged in, whatever role they have taken. */
  public Identity login() {
    return login;
  }

  /** This connection as deltas and events record it; null while the cluster's version cannot. */
  public @Nullable Actor actor() {
    if (cluster.catalog().state().formatVersion() < 5) {
      return null;
    }
    InetSocketAddress address = client.address();
    return Actor.of(
        login.name(),
        address == null ? null : address.getHostString(),
        settings().get(Setting.APPLICATION_NAME));
  }

  public Identity identity() {
    String role = settings().role();
    if (role == null) {
      return login;
    }
    if (!identity.name().equals(role)) {
      identity = login.as(role);
    }
    return identity;
  }

  /** The user that a statement's name means, which may be {@link Statement#CURRENT_USER}. */
  public String userNamed(String name) {
    return name.equals(Statement.CURRENT_USER) ? user() : name;
  }

  public SessionLocks advisoryLocks() {
    return advisoryLocks;
  }

  public Activity activity() {
    return activity;
  }

  /** Any thread may call it. */
  public Activity.Report report() {
    return activity.report(this, transaction, client);
  }

  /** What it is doing for an open write, if anything. Any thread may call it. */
  public @Nullable WriteWork work() {
    Transaction ending = committing;
    Transaction open = ending == null ? transaction : ending;
    return open == null ? null : open.work(ending != null || activity.isActive());
  }

  /** Those declared WITH HOLD. */
  public Cursors heldCursors() {
    return heldCursors;
  }

  /** The held cursors if one has this name, and otherwise the transaction's. */
  public Cursors cursorsWith(String name) {
    return heldCursors.columns(name) != null ? heldCursors : transaction().cursors();
  }

  /** What the user may do in a state, which must be fresh if a revoke is to count at once. */
  public Rights rights(CatalogState state) {
    Rights own = identity().rights(state);
    return tidying ? state.rights(User.ADMIN) : own;
  }

  /** Empties or discards the session's temporary things, which needs no right under any role. */
  public <T> T tidyTemporary(Supplier<T> work) {
    tidying = true;
    try {
      return work.get();
    } finally {
      tidying = false;
    }
  }

  public Account memory() {
    return client.memory();
  }

  public SearchPath searchPath() {
    return new SearchPath(settings().searchPath(), user(), database(), temporary);
  }

  public TemporarySchema temporary() {
    return temporary;
  }

  public String database() {
    return startup.database();
  }

  /** As {@link Client#syncsNext}. */
  public boolean syncsNext() {
    return client.syncsNext();
  }

  /** As {@link Client#limitsRows}. */
  public boolean limitsRows() {
    return client.limitsRows();
  }

  /** As {@link Client#warn}. */
  public void warn(IsochronException warning) {
    client.warn(warning);
  }

  public int processId() {
    return client.processId();
  }

  public Settings settings() {
    return settings.current();
  }

  public SessionSettings settingScopes() {
    return settings;
  }

  public ReadFloor readFloor() {
    return readFloor;
  }

  public SessionLimits limits() {
    return limits;
  }

  public Watchdog watchdog() {
    return watchdog;
  }

  /** Rises whenever a statement is run or a transaction ends, but not as one is only prepared. */
  public long steps() {
    return steps;
  }

  public void countStep() {
    steps++;
  }

  public Cancellation startStatement() {
    provenIndex = Long.MAX_VALUE;
    if (settings().isInHotStandby()) {
      showRole(cluster.catalog().state());
    }
    if (transaction != null) {
      transaction.beginsStatement(user());
    }
    return watchdog.start(settings().statementTimeout());
  }

  /** That of the running statement. A fetch from a suspended portal counts as a new one. */
  public Cancellation cancellation() {
    Cancellation running = watchdog.running();
    return running == null ? watchdog.start(settings().statementTimeout()) : running;
  }

  /**
   * Waits for the latest state, which shows this transaction's own definitions. Refuses if the user
   * is no longer in it.
   */
  public CatalogState fresh() {
    return catalogView().state();
  }

  /** The same, beside the state that the engines have. */
  public CatalogView catalogView() {
    return definitions.latest();
  }

  /** A state with all that was acknowledged before the statement began, which waits only once. */
  public CatalogState freshForStatement() {
    CatalogState known = cluster.catalog().state();
    return known.index() >= provenIndex ? definitions.over(known).state() : fresh();
  }

  /**
   * As {@link #fresh}, for a change. One proof serves all the changes that had arrived when it
   * began, since their client cannot have heard of anything later before it sent them.
   */
  public CatalogState freshForArrived() {
    CatalogState known = cluster.catalog().state();
    if (client.reached() > provenArrivals || known.index() < indexForArrived) {
      return proving(this::fresh);
    }
    return definitions.over(acceptFresh(known)).state();
  }

  /**
   * Runs a step of a change after which the gateway's state is fresh, and returns what it gives.
   */
  public CatalogState proving(Supplier<CatalogState> step) {
    long arrived = client.arrived();
    CatalogState state = step.get();
    provenArrivals = arrived;
    indexForArrived = cluster.catalog().state().index();
    provenIndex = indexForArrived;
    return state;
  }

  /** A statement begins that may wait for others, so that those after it should see their work. */
  public void forgetProof() {
    provenArrivals = 0;
  }

  CatalogState freshFromCatalog() {
    CatalogState now = hasJustWritten() ? cluster.catalog().whollyFreshNow() : null;
    return acceptFresh(now != null ? now : cancellation().await(cluster.fresh(settings())));
  }

  /** Otherwise a probe also keeps a write from being left in doubt by a catalog that is away. */
  private boolean hasJustWritten() {
    return transaction != null
        && transaction.meansToWrite()
        && (transaction.ownsWrite() || cluster.writes().isInTouch());
  }

  private CatalogState acceptFresh(CatalogState state) {
    var _ = rights(state);
    advisoryLocks.requireHeld(state);
    provenIndex = state.index();
    return state;
  }

  /** The open transaction, which begins now if there is none. */
  public Transaction transaction() {
    if (transaction == null) {
      transaction =
          new Transaction(cluster, memory(), identity(), this::actor, settings, this::patience);
    }
    return transaction;
  }

  /** As {@link Session#latestSavepoint}. */
  public long latestSavepoint() {
    return transaction == null ? 0 : transaction.latestSavepoint();
  }

  public Session.Status status() {
    if (transaction == null || !transaction.isExplicit()) {
      return Session.Status.IDLE;
    }
    return transaction.hasFailed() ? Session.Status.FAILED : Session.Status.IN_TRANSACTION;
  }

  /** The delta that SET or the transaction has fixed for reads, or null if they get the latest. */
  public @Nullable Long fixedDelta() {
    Long named = settings().delta();
    return named == null && !definitions.isRunning() ? transaction().snapshot() : named;
  }

  /** A statement reads at this delta. Unless SET named it, so does the rest of the transaction. */
  public void noteRead(long delta) {
    noteRead(delta, settings());
  }

  /** The same for one that began under some settings, and may have outlived them. */
  public void noteRead(long delta, Settings its) {
    lastReadDelta = delta;
    readFloor.noteSeen(delta);
    if (its.delta() == null) {
      readFloor.noteProof(); // Without one, it would have had no delta to read at.
      transaction().readAt(delta);
    }
  }

  /** The changes to a table that the transaction {@link Transaction#hasOwnChanges has}. Blocks. */
  public StagedRows stagedRows(Table table) {
    return transaction().stagedRows(table, rowRules);
  }

  /** Where the running statement's reads are recorded; null unless it is a change. */
  public @Nullable ReadSet readSet() {
    Transaction open = transaction;
    return open == null ? null : open.readSet();
  }

  /** How long the running statement waits for a table that another write holds. */
  public TableQueues.Patience patience() {
    return new TableQueues.Patience(
        settings().lockTimeout(), settings().maxWait(), this::checkCancellation);
  }

  private void checkCancellation() {
    Cancellation running = watchdog.running();
    if (running != null) {
      running.check();
    }
  }

  public @Nullable Long lastReadDelta() {
    return lastReadDelta;
  }

  public void noteCommit(long delta) {
    lastCommitDelta = delta;
    readFloor.noteSeen(delta);
    repeats.noteSpent();
  }

  /** DISCARD ALL. */
  public void forgetDeltas() {
    lastReadDelta = null;
    lastCommitDelta = null;
  }

  public SessionSequences sequences() {
    return sequences;
  }

  public OwnDefinitions definitions() {
    return definitions;
  }

  public @Nullable Long lastCommitDelta() {
    return lastCommitDelta;
  }

  /** As {@link Session#fail}. */
  public CompletableFuture<IsochronException> fail(IsochronException error) {
    watchdog.stop();
    sequences.dropTakenBack();
    Transaction failing = transaction();
    failing.fail(error);
    repeats.noteTold(error);
    boolean mayBeRepeat = repeats.mayHide(error);
    if (!mayBeRepeat
        && !failing.holdsWrite()
        && !failing.hasShared()
        && !advisoryLocks.endWithTransaction()) {
      return completedFuture(error);
    }
    return cluster
        .scheduler()
        .spawn(
            () -> {
              IsochronException told =
                  failing.undoAfter(mayBeRepeat ? repeats.explain(error) : error);
              advisoryLocks.releaseSince(failing.latestSavepoint());
              return told;
            });
  }

  private boolean hasFixedMode() {
    return transaction != null && transaction.hasFixedMode();
  }

  /** Ends the transaction: commits it if asked to, unless it has failed. Does not block. */
  public CompletableFuture<Done> endTransaction(boolean commit) {
    Transaction ending = transaction();
    transaction = null;
    countStep();
    sequences.dropTakenBack();
    ending.dropSavepoints();
    Runnable end = commit && !ending.hasFailed() ? () -> commit(ending) : () -> rollBack(ending);
    if (ending.hasCursors()) {
      return cluster
          .scheduler()
          .spawn(
              Futures.asSupplier(
                  () -> {
                    ending.cursors().closeAll();
                    end.run();
                  }));
    }
    if (ending.holdsWrite()
        || ending.hasShared()
        || definitions.hasActions()
        || advisoryLocks.endWithTransaction()
        || heldCursors.declared() != committedCursors) {
      return cluster.scheduler().spawn(Futures.asSupplier(end));
    }
    end.run();
    return completedFuture(Done.DONE);
  }

  /** Commits the write of a transaction whose last statement is running. Blocks. */
  public void commitAhead() {
    commitWrite(transaction());
  }

  /** Does all that COMMIT would to a shared write but save it. Returns its changes. Blocks. */
  public long prepareWrite() {
    return transaction().prepare(() -> lastChecks.accept(this));
  }

  public boolean hasPreparedWrite() {
    Transaction current = transaction;
    return current != null && current.isPrepared();
  }

  /** They are a statement of the transaction, which has already ended for all else. */
  private void runLastChecks(Transaction ending) {
    Transaction current = transaction;
    transaction = ending;
    try {
      if (!ending.isPrepared()) {
        lastChecks.accept(this);
      }
      lastActions.accept(this);
    } catch (RuntimeException e) {
      ending.release(settings());
      throw e;
    } finally {
      transaction = current;
      if (current == null) {
        watchdog.stop();
      }
    }
  }

  private void commitWrite(Transaction ending) {
    committing = ending;
    try {
      checkAndCommit(ending);
    } finally {
      committing = null;
    }
  }

  private void checkAndCommit(Transaction ending) {
    if (ending.mayHaveUnchecked() || ending.ownsWrite() && temporary.actsOnCommit()) {
      ending.progress().enter(WriteWork.Phase.CHECKING);
      runLastChecks(ending);
    }
    ending.progress().enter(WriteWork.Phase.COMMITTING);
    if (advisoryLocks.holdsAny()) {
      // The entry that takes the locks away also ends the write, provided that it is open by then.
      try {
        ending.takeLock();
        advisoryLocks.requireHeld(cluster.catalog().state());
      } catch (IsochronException e) {
        throw ending.releaseAfter(e, settings());
      }
    }
    if (ending.ownsWrite() || ending.isUnlocked()) {
      try {
        client.beginCommit();
      } catch (IsochronException e) {
        throw ending.releaseAfter(e, settings());
      }
    }
    Long delta = ending.commit(settings(), client::requireConnected);
    if (delta != null) {
      noteCommit(delta);
    }
    if (definitions.hasActions()) {
      startStatement();
      try {
        definitions.committed();
      } finally {
        watchdog.stop();
      }
    }
  }

  private void commit(Transaction ending) {
    try {
      commitWrite(ending);
      settings.commit();
    } catch (IsochronException e) {
      definitions.rolledBack();
      settings.rollBack();
      heldCursors.closeSince(committedCursors);
      throw ending.explain(e);
    } finally {
      ended();
    }
  }

  private void rollBack(Transaction ending) {
    try {
      ending.release(settings());
    } finally {
      definitions.rolledBack();
      settings.rollBack();
      heldCursors.closeSince(committedCursors);
      ended();
    }
  }

  private void ended() {
    committedCursors = heldCursors.declared();
    advisoryLocks.releaseSince(0);
  }

  /** Rolls back, and then gives up what outlasts transactions. Does not block. */
  public CompletableFuture<Done> end() {
    CompletableFuture<Done> rolledBack = endTransaction(false);
    Futures.always(
        rolledBack,
        () -> {
          if (advisoryLocks.holdsAny() || !heldCursors.isEmpty()) {
            cluster
                .scheduler()
                .start(
                    () -> {
                      advisoryLocks.unlockAll();
                      heldCursors.closeAll();
                    });
          }
        });
    return rolledBack;
  }

  /** It is the client's turn. If it holds a transaction or a write open, it must not take long. */
  public void awaitClient() {
    if (transaction != null && (transaction.isExplicit() || transaction.holdsWrite())) {
      transaction.awaitsClient();
      watchdog.startIdling(settings().idleTimeout(), transaction.streamProgress());
    }
  }
}
