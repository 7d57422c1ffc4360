package io.isochron.gateway.session;

import static java.util.Objects.requireNonNullElseGet;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.Command;
import io.isochron.catalog.machine.Branches;
import io.isochron.catalog.machine.NameLocks;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.NameLock;
import io.isochron.catalog.state.OpenWrite;
import io.isochron.catalog.state.Table;
import io.isochron.coordinator.write.TableQueues;
import io.isochron.coordinator.write.Write;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import io.isochron.gateway.settings.Setting;
import io.isochron.pgwire.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a session's definitions in the branch of its transaction's write, and shows it the catalog
 * through that branch. The write commits them, or takes them with it when it rolls back. One thread
 * at a time; most calls block.
 */
public final class OwnDefinitions {
  /** How often a statement resolves its names, if others keep defining things under it. */
  private static final int MOST_TRIES = 8;

  private final SessionState session;
  private final List<LongConsumer> afterCommit = new ArrayList<>();
  private volatile List<Integer> awaited = List.of();
  private boolean running;
  private boolean endsTransaction;

  /** Whether the running statement has had an effect, so that it cannot begin again. */
  private boolean hasSubmitted;

  /** Whether the write held a table when the latest statement ended. */
  private boolean heldTables;

  /** The state on which the running statement has resolved its names. */
  private @Nullable CatalogState resolvedOn;

  /** Those of the running statement. */
  private NamedTables named;

  /** The stored names in the strings of the definition that is about to be submitted. */
  private final Set<String> used = new TreeSet<>();

  OwnDefinitions(SessionState session) {
    this.session = session;
    named = new NamedTables(session);
  }

  /** Whether names may mean something else to the session than in the catalog's own state. */
  public boolean mayBePending() {
    Write write = session.transaction().ownWrite();
    return write == null ? session.settings().write() != null : write.branch().hasDefinitions();
  }

  /** Whether one is being run. It sees the latest state, whatever delta its transaction reads. */
  boolean isRunning() {
    return running;
  }

  /** The latest state, as the transaction sees it. */
  CatalogView latest() {
    CatalogState fresh = session.freshFromCatalog();
    if (running && resolvedOn == null) {
      resolvedOn = fresh;
    }
    return over(fresh);
  }

  /** The same, by what this gateway knows without waiting. */
  public CatalogView known() {
    return over(session.cluster().catalog().state());
  }

  /** A state as the transaction sees it, or as the write that it has joined does. */
  public CatalogView over(CatalogState committed) {
    if (!mayBePending()) {
      return CatalogView.of(committed);
    }
    Write own = session.transaction().ownWrite();
    OpenWrite open =
        own == null
            ? committed.writes().get(session.settings().write())
            : Write.requireOpen(committed, own.id());
    boolean maySee = open != null && (own != null || open.shared() && isOwnUser(open));
    return open != null && maySee
        ? new CatalogView(committed, Branches.seenBy(committed, open.id()))
        : CatalogView.of(committed);
  }

  private boolean isOwnUser(OpenWrite write) {
    return write.user().equals(session.user());
  }

  /**
   * Runs a statement that defines something. It waits for names as for tables, and then resolves
   * them anew.
   *
   * @param last whether its transaction ends with it, and so commits here
   */
  public Result run(Supplier<Result> statement, boolean last) {
    Transaction.requireWritable(session.settings());
    if (session.transaction().belongsToAnother(session.settings())) {
      throw SqlState.ACTIVE_TRANSACTION.error(
          "only the connection that commits a write can define anything in it; run this there, or RESET write");
    }
    Result result;
    endsTransaction = last;
    running = true;
    hasSubmitted = false;
    named = new NamedTables(session);
    try {
      result = queues().pastNameLocks(session.patience(), () -> runOnLatest(statement));
    } finally {
      running = false;
      Write write = session.transaction().ownWrite();
      heldTables = write != null && write.holdsTables();
    }
    if (last) {
      session.commitAhead();
    }
    return result;
  }

  /**
   * Runs a whole statement, each of whose steps goes through {@link #run}. The catalog rolls back
   * the writes of a gateway that it has not heard for a while, and then a statement that is alone
   * runs once more. One that held a table, a label or an advisory lock does not, since others may
   * have wanted that. Nor does one beside temporary tables, of which the session keeps notes.
   *
   * @param last whether its transaction ends with it
   */
  public Result runWhole(Supplier<Result> steps, boolean last) {
    if (!last) {
      return steps.get();
    }
    Transaction transaction = session.transaction();
    Catalog catalog = session.cluster().catalog();
    long began = catalog.state().index();
    boolean repeatable =
        transaction.isBlank(session.settings())
            && session.settings().ifSet(Setting.LABEL) == null
            && !session.advisoryLocks().holdsAny()
            && session.temporary().name() == null;
    try {
      return steps.get();
    } catch (IsochronException e) {
      repeatable &= !heldTables && session.temporary().name() == null;
      if (!repeatable || e.state() != SqlState.ROLLED_BACK || catalog.lastMarkedDown() <= began) {
        throw e;
      }
    }
    transaction.release(session.settings());
    transaction.forgetSnapshot();
    rolledBack();
    return steps.get();
  }

  private Result runOnLatest(Supplier<Result> statement) {
    for (int tries = 1; ; tries++) {
      try {
        return named.settle(
            _ -> {
              resolvedOn = null;
              used.clear();
              return statement.get();
            });
      } catch (IsochronException e) {
        if (hasSubmitted && NameLocks.holder(e).isPresent()) {
          throw e.state().error(e.getMessage(), e);
        }
        if (hasSubmitted || tries == MOST_TRIES || !mayBeOutdated(e)) {
          throw e;
        }
      }
    }
  }

  /** Whether a refusal may be only for a definition that committed before the lock was taken. */
  private boolean mayBeOutdated(IsochronException refusal) {
    return resolvedOn != null
        && named.isOutdated(resolvedOn)
        && (refusal.state() == SqlState.ROLLED_BACK || refusal.state().code().startsWith("42"));
  }

  /**
   * Takes the label that is set, if any, for the delta that the running statement may make. A
   * repeat thus hears that it has committed before it misses what it has dropped.
   */
  public void takeLabel() {
    if (session.settings().ifSet(Setting.LABEL) != null) {
      var _ = session.transaction().defining(true, session.settings());
    }
  }

  /**
   * Takes living tables that are about to be dropped, or to lose a column. Refuses if one has rows
   * that the transaction's reads have missed.
   */
  public void lockToDrop(List<Table> tables, CatalogView view) {
    tables.forEach(view::requireUntagged);
    tables.forEach(it -> view.requireBuiltFrom(session.transaction().snapshot(), it));
    List<Integer> stored =
        tables.stream().filter(it -> view.stored(it) != null).map(Table::id).toList();
    if (!stored.isEmpty()) {
      take(stored, ids -> session.transaction().lock(ids, session.settings()));
    }
    flush(tables, view);
  }

  /**
   * For a step that IF EXISTS or IF NOT EXISTS would skip. If another transaction is defining the
   * relation, the running statement waits as for any name, and then begins again.
   */
  public void requireSettled(String relation) {
    Write own = session.transaction().ownWrite();
    CatalogState state = requireNonNullElseGet(resolvedOn, session.cluster().catalog()::state);
    NameLocks.requireSettled(state, own == null ? 0 : own.id(), relation);
  }

  /** Takes a table that is about to gain or rename a column. */
  public void lockToAlter(Table table, CatalogView view) {
    view.requireUntagged(table);
    if (view.stored(table) != null) {
      take(
          List.of(table.id()),
          _ -> session.transaction().lockAsItIs(table.id(), session.settings()));
    }
    flush(List.of(table), view);
  }

  /** The running statement begins again if it has waited for a definition, unless it cannot. */
  private void take(List<Integer> tables, Consumer<List<Integer>> lock) {
    if (running && resolvedOn != null && !hasSubmitted) {
      named.take(tables, resolvedOn, lock);
    } else {
      named.keep(tables);
      lock.accept(tables);
    }
  }

  /** Rows that still wait in the gateway would be packed under the new columns. */
  private void flush(List<Table> tables, CatalogView view) {
    Transaction transaction = session.transaction();
    if (tables.stream()
        .anyMatch(it -> transaction.hasChanged(it.id(), session.settings(), view.committed()))) {
      transaction.defining(false, session.settings()).flush();
    }
  }

  /** The next definition names a relation in a string, and holds up its rename or its drop. */
  public void uses(String stored) {
    used.add(stored);
  }

  /** A primary key's index is renamed and dropped under the lock on its table. */
  private List<String> locksOf(List<String> names) {
    CatalogState state = session.cluster().catalog().state();
    if (names.isEmpty() || state.formatVersion() < 5) {
      return List.of();
    }
    RelationNames own = new RelationNames(known().state());
    return names.stream().map(it -> own.keyedBy(it).map(Table::name).orElse(it)).toList();
  }

  private Optional<String> lostName(List<String> names) {
    return names.stream().filter(it -> new RelationNames(known().state()).count(it) == 0).findAny();
  }

  /**
   * Adds all the commands of the running statement. The catalog checks the user's right to them.
   */
  public void submit(List<? extends Command.Definition> commands) {
    submit(commands, List.of());
  }

  /** The same, for one that has found no relation of some names, and relies on that. */
  public void submit(List<? extends Command.Definition> commands, List<String> absent) {
    if (commands.isEmpty() && (absent.isEmpty() || endsTransaction)) {
      return;
    }
    CatalogState known = session.cluster().catalog().state();
    var _ = session.rights(known);
    List<Command.As> parts =
        commands.stream().map(it -> new Command.As(session.user(), it, known.stampedAt())).toList();
    Write write = session.transaction().defining(false, session.settings());
    if (endsTransaction) {
      write.expectByKey(); // Others wait for it, however slow the cluster is just now.
    }
    session.transaction().checks().forgetStaged();
    List<String> names = List.copyOf(used);
    used.clear();
    List<String> locks = locksOf(names);
    Runnable define = () -> pastBusyTables(() -> write.branch().define(parts, absent, locks));
    if (hasSubmitted) {
      var _ = queues().pastNameLocks(session.patience(), Futures.asSupplier(define));
      Optional<String> shared = overtakenName(write);
      if (shared.isPresent()) {
        throw SqlState.DUPLICATE_TABLE.error(
            "relation \"%s\" already exists".formatted(shared.get()));
      }
      Optional<String> lost = lostName(names);
      if (lost.isPresent()) {
        throw SqlState.UNDEFINED_TABLE.error(
            "relation \"%s\" has been renamed or dropped meanwhile".formatted(lost.get()));
      }
    } else {
      Runnable takeBack = write.branch().savepoint();
      define.run();
      if (locksOvertakenTable(write)
          || overtakenName(write).isPresent()
          || lostName(names).isPresent()) {
        takeBack.run();
        throw new NamedTables.Outdated();
      }
    }
    hasSubmitted = true;
  }

  /** A definition may alter tables that it does not name, as when it drops their foreign keys. */
  private void pastBusyTables(Runnable attempt) {
    try {
      var _ =
          queues()
              .inTurn(
                  List.of(),
                  session.patience(),
                  id -> awaited = List.of(id),
                  Futures.asSupplier(attempt));
    } finally {
      awaited = List.of();
    }
  }

  /** The table that a definition has been refused, and waits for. Any thread may call it. */
  public List<Integer> awaited() {
    return awaited;
  }

  private TableQueues queues() {
    return session.cluster().writes().queues();
  }

  /**
   * Whether a table that the running statement has defined something on has been renamed or dropped
   * since it was found. A definition that takes no table holds the name only from its entry on.
   */
  private boolean locksOvertakenTable(Write write) {
    CatalogState then = resolvedOn;
    if (!running || then == null || !named.isOutdated(then)) {
      return false;
    }
    CatalogState now = session.cluster().catalog().state();
    return Write.requireOpen(now, write.id()).definitions().locks().stream()
        .filter(lock -> lock.kind() == NameLock.Kind.RELATION)
        .flatMap(lock -> now.tableIds().getOrDefault(lock.name(), List.of()).stream())
        .flatMap(id -> Stream.ofNullable(now.tables().get(id)))
        .anyMatch(it -> hasLostName(then.tables().getOrDefault(it.id(), it), it));
  }

  /**
   * A name that the write holds, and that another relation has taken since the running statement
   * found it free. The catalog does not compare the names of all kinds with each other.
   */
  private Optional<String> overtakenName(Write write) {
    CatalogState then = resolvedOn;
    if (!running || then == null || !named.isOutdated(then)) {
      return Optional.empty();
    }
    CatalogView now = known();
    RelationNames own = new RelationNames(now.state());
    RelationNames found = new RelationNames(then);
    RelationNames committed = new RelationNames(now.committed());
    return Write.requireOpen(now.committed(), write.id()).definitions().locks().stream()
        .filter(lock -> lock.kind() == NameLock.Kind.RELATION)
        .map(NameLock::name)
        .filter(name -> own.count(name) > 1 && committed.count(name) > found.count(name))
        .findFirst();
  }

  private static boolean hasLostName(Table found, Table now) {
    return !now.name().equals(found.name()) || now.droppedAt() != found.droppedAt();
  }

  /** Runs an action once the transaction has committed, with an index of the catalog after that. */
  public void afterCommit(LongConsumer action) {
    afterCommit.add(action);
  }

  boolean hasActions() {
    return !afterCommit.isEmpty();
  }

  /** It is too late to fail, so an action's error is a warning. */
  void committed() {
    List<LongConsumer> actions = List.copyOf(afterCommit);
    afterCommit.clear();
    try {
      actions.forEach(action -> action.accept(session.cluster().catalog().state().index()));
    } catch (IsochronException e) {
      session.warn(e);
    }
  }

  void rolledBack() {
    afterCommit.clear();
  }
}
