package io.isochron.gateway.session;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.Accepted;
import io.isochron.catalog.Command;
import io.isochron.catalog.Premise;
import io.isochron.catalog.machine.Reservations;
import io.isochron.catalog.machine.Together;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Reservation;
import io.isochron.catalog.state.Table;
import io.isochron.coordinator.write.Write;
import io.isochron.coordinator.write.Writes;
import io.isochron.core.bytes.Codec;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Futures;
import io.isochron.gateway.settings.Setting;
import io.isochron.pgwire.Result;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The definitions of a session's open transaction. Each is rehearsed on a state that only its later
 * statements see, and at the end they are one entry of the catalog, with the commit of its rows.
 * One thread at a time; most calls block.
 *
 * <p>A statement that needs their deltas, or that lets other connections in, makes them take effect
 * early, which {@link EarlyDefinitions} must then be able to undo.
 */
public final class PendingDefinitions {
  /** Every node runs an entry in one go, and the catalog takes none of over 3 MB. */
  private static final int MOST_COMMANDS = 1000;

  private static final int MOST_BYTES = 2 << 20;
  private static final Codec<Command> CODEC = Codec.of(Command.class);

  private final SessionState session;
  private final EarlyDefinitions early;

  private final DroppedReads droppedReads = new DroppedReads();

  /**
   * What runs the statements again, under the settings that they had. Those that found nothing to
   * do are among them, since they may find something then.
   */
  private final List<Runnable> statements = new ArrayList<>();

  private final List<Command.As> parts = new ArrayList<>();
  private final List<LongConsumer> afterwards = new ArrayList<>();
  private final Map<Integer, Long> unchangedSince = new TreeMap<>();
  private final Map<String, Long> heldLabels = new TreeMap<>();

  /** The tables that the write has rows for, as those rows take them to be. */
  private final Map<Integer, Table> written = new TreeMap<>();

  private @Nullable Write write;

  /** The id of the write whose new tables they were rehearsed with, or 0. */
  private long rehearsedFor;

  private long bytes;
  private @Nullable CatalogState base;
  private @Nullable CatalogState rehearsed;
  private boolean running;

  /** Why they did not take effect. A caller that tries another way must not send them again. */
  private @Nullable IsochronException failure;

  /** Whether the running statement is its whole transaction, and so needs no rehearsal. */
  private boolean alone;

  /** Whether the running statement has done its work for good, and so must not run again. */
  private boolean acted;

  PendingDefinitions(SessionState session) {
    this.session = session;
    early = new EarlyDefinitions(session);
  }

  /**
   * Whether some wait to take effect, so that no state of the catalog shows what this session has.
   */
  public boolean arePending() {
    return !parts.isEmpty() || failure != null;
  }

  /** Whether any of those make a delta. */
  public boolean makeDeltas() {
    return parts.stream().map(Command.As::command).anyMatch(PendingDefinitions::makesDelta);
  }

  /** Whether one is being run. It sees the latest state, whatever delta its transaction reads. */
  boolean isRunning() {
    return running;
  }

  /** Whether some have taken effect, and may yet be taken back. */
  public boolean tookEffectEarly() {
    return early.hasAny();
  }

  /** Whether ending the transaction may take a call to the catalog. */
  public boolean needEnding() {
    return arePending() || early.hasAny();
  }

  /**
   * Runs a statement that defines something.
   *
   * @param last whether its transaction ends with it
   */
  public Result run(Supplier<Result> statement, boolean last) {
    Transaction transaction = session.transaction();
    boolean mayDefine = !transaction.holdsWrite() && !transaction.isExplicit();
    if (mayDefine) {
      renewSkipped();
    }
    if (parts.size() >= MOST_COMMANDS || bytes >= MOST_BYTES) {
      applyEarly();
    }
    Long read = mayDefine ? transaction.snapshot() : null;
    if (read != null) {
      droppedReads.readAhead(read);
    }
    alone = last && !needEnding() && statements.isEmpty() && read == null;
    acted = false;
    Runnable itsSettings = session.settingScopes().savepoint();
    try {
      Result result = runInTurn(statement);
      if (!alone && !acted) {
        statements.add(
            () -> {
              itsSettings.run();
              asDefinition(statement);
            });
      }
      return result;
    } finally {
      alone = false;
      if (!arePending() && (statements.isEmpty() || statements.size() >= MOST_COMMANDS)) {
        forget();
      } else if (!arePending()) {
        letLabelsGo();
      }
    }
  }

  /** Runs a statement once no other transaction has reserved what it names. */
  private Result runInTurn(Supplier<Result> statement) {
    AtomicBoolean waited = new AtomicBoolean();
    return pastReservations(
        () -> {
          if (waited.getAndSet(true)) {
            failingForGood(this::rehearseAgain);
          }
          return runOnLatest(statement);
        });
  }

  private <T> T pastReservations(Supplier<T> attempt) {
    return session.cluster().writes().queues().pastReservations(session.patience(), attempt);
  }

  /** For a running statement that may find nothing to do for what has this name. */
  public void requireUnreserved(Reservation.Kind kind, String name) {
    Reservations.requireFree(rehearsal(), early.reservation(), Stream.of(kind.of(name)));
  }

  /** Brings statements that have all found nothing to do up to the latest state. */
  private void renewSkipped() {
    if (arePending() || base == null) {
      return;
    }
    if (session.transaction().snapshot() != null) {
      forget(); // A read may have seen what they would now undo.
      return;
    }
    CatalogState fresh = session.freshFromCatalog();
    if (fresh.audit().lastEvent() == base.audit().lastEvent()) {
      base = fresh;
      rehearsed = fresh;
    } else {
      failingForGood(this::rehearseAgain);
    }
  }

  /** For a running statement that is no command to the catalog, and needs those before it. */
  public void actAtOnce() {
    applyEarly();
    forget();
    acted = true;
  }

  public DroppedReads droppedReads() {
    return droppedReads;
  }

  /** A refusal may be only for the age of the state that the earlier ones were rehearsed on. */
  private Result runOnLatest(Supplier<Result> statement) {
    boolean follows = arePending() && !session.transaction().holdsWrite();
    try {
      return asDefinition(statement);
    } catch (IsochronException e) {
      if (alone && !acted && e.state() == SqlState.UNDEFINED_TABLE) {
        // Its name may have passed to another table meanwhile, which a rehearsal copes with.
        alone = false;
        forget();
      } else if (!follows || !catchUp()) {
        throw e;
      }
      return asDefinition(statement);
    }
  }

  /** Rehearses them again if anything has been committed or defined since, and says whether. */
  public boolean catchUp() {
    if (base == null || !arePending()) {
      return false;
    }
    CatalogState fresh = session.freshFromCatalog();
    boolean behind =
        fresh.lastDelta() != base.lastDelta()
            || fresh.audit().lastEvent() != base.audit().lastEvent();
    if (behind) {
      failingForGood(this::rehearseAgain);
    }
    return behind;
  }

  /** Whether a delta that a definition sees is a real one, and so keeps its number. */
  public boolean isCommitted(long delta) {
    var _ = rehearsal();
    return delta <= requireNonNull(base).lastDelta();
  }

  /** Refuses a delta's number that a definition gives, unless it is that of a real one. */
  public void requireCommitted(long delta) {
    var _ = rehearsal();
    requireNonNull(base).requireCommitted(delta);
  }

  private Result asDefinition(Supplier<Result> statement) {
    running = true;
    try {
      return statement.get();
    } finally {
      running = false;
    }
  }

  /** The latest state, with these definitions in it. */
  Prospect latest() {
    return running ? Prospect.of(rehearsal()) : over(session.freshFromCatalog());
  }

  private CatalogState rehearsal() {
    if (rehearsed == null) {
      base = session.freshFromCatalog();
      rehearsed = base;
      rehearsedFor = writeId();
    }
    return rehearsed;
  }

  /** A state, or a later one, with these definitions in it. */
  public Prospect over(CatalogState real) {
    if (running || !arePending()) {
      return Prospect.of(real);
    }
    CatalogState now = real;
    requireNoFailure();
    if (requireNonNull(base).audit().lastEvent() != real.audit().lastEvent()
        || rehearsedFor != writeId()) {
      failingForGood(this::rehearseAgain);
      now = requireNonNull(base);
    }
    Prospect prospect = Prospect.of(now, requireNonNull(base), requireNonNull(rehearsed));
    if (!arePending()) {
      forget(); // Another connection has done their work.
    }
    return prospect;
  }

  private long writeId() {
    return write == null || write.hasEnded() ? 0 : write.id();
  }

  /** Opens the transaction's write, if they are to commit with it, ahead of a change or a lock. */
  public void beforeChange() {
    Transaction transaction = session.transaction();
    if (!needEnding() || transaction.holdsWrite()) {
      return;
    }
    Transaction.requireWritable(session.settings());
    Long joined = session.settings().write();
    if (joined != null) {
      applyEarly();
      admit(joined);
    } else if (arePending()) {
      admit(openWrite().id());
    } else {
      admit(transaction.tellLabel(session.settings()).id());
    }
  }

  /** Lets the transaction's write take the tables of those that have taken effect early. */
  public void admit(long id) {
    early.admit(id, session.transaction().ownsWrite());
  }

  /** As {@link EarlyDefinitions#beforeCommit}. */
  void beforeCommit(long ownWrite) {
    early.beforeCommit(ownWrite);
  }

  /** The transaction's own write has committed, and so have those that took effect early. */
  void writeCommitted() {
    early.writeCommitted();
  }

  private Write openWrite() {
    // The label passes to the write, whose delta is the last.
    Optional.ofNullable(session.settings().ifSet(Setting.LABEL))
        .map(heldLabels::remove)
        .ifPresent(session.cluster().writes()::letGo);
    int newTables =
        (int) parts.stream().filter(it -> it.command() instanceof Command.CreateTable).count();
    written.clear();
    write = session.transaction().open(newTables, session.settings());
    write.commitThrough(this::applyWith);
    return write;
  }

  /** Notes that the write takes rows for a table as it is in their prospect. */
  public void willWrite(Table table) {
    if (write != null && arePending()) {
      written.put(table.id(), table);
      write.foresee(table);
    }
  }

  /** A table as the engines have it, unless it is yet to be made. It must not change meanwhile. */
  public Optional<Table> stored(int id) {
    Optional<Table> table = Optional.ofNullable(requireNonNull(base).tables().get(id));
    table.ifPresent(it -> unchangedSince.put(id, it.lastDelta()));
    return table;
  }

  /**
   * Takes the label that is set, if any, for the delta that the running statement may make. A
   * repeat thus hears that it has committed before it misses what it has dropped.
   */
  public void holdLabel() {
    String label = session.settings().ifSet(Setting.LABEL);
    if (label != null && writeId() == 0) {
      hold(label);
    }
  }

  public boolean holdsLabel(String label) {
    return heldLabels.containsKey(label);
  }

  private void hold(String label) {
    Writes writes = session.cluster().writes();
    heldLabels.computeIfAbsent(
        label, _ -> writes.holdLabel(session.user(), label, session.settings().maxWait()));
  }

  /** Takes back any label that passed to a write which has since ended, or taken another. */
  private void reclaimLabels() {
    for (Command.As part : parts) {
      String label = labelOf(part.command());
      if (label != null && (writeId() == 0 || requireNonNull(write).lacksLabel(label))) {
        hold(label);
      }
    }
  }

  /**
   * Adds all the commands of the running statement. The catalog checks the user's right to them.
   */
  public void submit(List<? extends Command.Definition> commands) {
    CatalogState known = session.cluster().catalog().state();
    var _ = session.rights(known);
    for (Command.Definition command : commands) {
      Command.As part = new Command.As(session.user(), command, known.stampedAt());
      if (!alone) {
        CatalogState before = rehearsal();
        Reservations.requireFree(before, early.reservation(), part);
        rehearsed =
            Together.rehearse(before, session.cluster().catalog().boot(), part, rehearsedFor);
        Reservations.requireViewsKept(before, rehearsed, early.reservation());
        early.rehearsed(command, before, rehearsed);
        bytes += CODEC.encode(part).length;
      }
      parts.add(part);
    }
    if (alone && arePending()) {
      try {
        Accepted accepted = send(null, null, false);
        if (commands.stream().anyMatch(PendingDefinitions::makesDelta)) {
          session.noteCommit(accepted.delta());
        }
      } finally {
        forget();
      }
    }
  }

  /** Runs an action once they have taken effect, with an index of the catalog that has them. */
  public void afterwards(LongConsumer action) {
    if (arePending()) {
      afterwards.add(action);
    } else {
      action.accept(session.cluster().catalog().state().index());
    }
  }

  /** Has them take effect before their transaction ends. Refuses if that is not safe. */
  public void applyEarly() {
    if (arePending()) {
      failingForGood(() -> applyUntilTheirPremiseHolds(null, true));
    }
  }

  private void requireSafe() {
    String obstacle = obstacle();
    if (obstacle != null) {
      throw SqlState.ACTIVE_TRANSACTION
          .error(
              "this statement needs the definitions before it to have taken effect, which must wait for the transaction's end because "
                  + obstacle)
          .with(
              IsochronException.Field.HINT,
              "Send it as a query of its own, or put COMMIT before it.");
    }
  }

  /** Whether some are pending that {@link #applyEarly} would not refuse. */
  public boolean mayApplyEarly() {
    return arePending() && obstacle() == null;
  }

  private @Nullable String obstacle() {
    Transaction transaction = session.transaction();
    if (!early.areHarmless()) {
      return "they drop or replace something";
    }
    if (parts.stream().anyMatch(part -> labelOf(part.command()) != null)) {
      return "they have a label";
    }
    if (transaction.holdsWrite() || (transaction.snapshot() != null && makeDeltas())) {
      return "it has read or changed rows";
    }
    return rehearsed == null || early.userCouldUndo(rehearsed)
        ? null
        : "they take away the right to undo them";
  }

  /** Has them take effect: with the commit of the transaction's write, if it holds one. */
  void commit(boolean holdsWrite, Runnable commitWrite) {
    if (!arePending()) {
      commitWrite.run();
      return;
    }
    if (holdsWrite && write == null && failure == null) {
      failure = SqlState.INTERNAL.error("the transaction's write does not carry its definitions");
    }
    session.startStatement();
    try {
      failingForGood(holdsWrite ? commitWrite : this::apply);
    } finally {
      session.watchdog().stop();
    }
    early.keep(); // None may have been left to take effect.
  }

  void committed() {
    droppedReads.forget();
    forget();
    early.forget();
  }

  /** Returns a warning if any stay. */
  @Nullable IsochronException rollBack() {
    failure = null;
    droppedReads.forget();
    forget();
    return early.undo();
  }

  private void requireNoFailure() {
    if (failure != null) {
      throw failure;
    }
  }

  private void failingForGood(Runnable step) {
    requireNoFailure();
    try {
      step.run();
    } catch (IsochronException e) {
      failure = e;
      throw e;
    }
  }

  private void apply() {
    failingForGood(() -> applyUntilTheirPremiseHolds(null, false));
  }

  private Accepted applyWith(Command commit) {
    Accepted accepted = applyUntilTheirPremiseHolds(commit, false);
    return accepted != null
        ? accepted
        : session.cluster().writes().run(commit, session.settings().maxWait());
  }

  /** Returns null, and has sent nothing, if none turn out to be left. */
  private @Nullable Accepted applyUntilTheirPremiseHolds(
      @Nullable Command commit, boolean isEarly) {
    Deadline deadline = session.cluster().deadline(session.settings());
    if (arePending() && rehearsedFor != writeId()) {
      rehearseAgain();
    }
    while (arePending()) {
      if (isEarly) {
        requireSafe(); // A new rehearsal may find something to drop.
      }
      reclaimLabels();
      CatalogState from = requireNonNull(base);
      Map<Integer, Long> unchanged = droppedReads.unchangedSince(parts, from);
      unchangedSince.forEach((table, delta) -> unchanged.merge(table, delta, Math::min));
      Premise premise = Premise.of(from, unchanged, rehearsedFor);
      Accepted accepted;
      try {
        accepted = send(premise, commit, isEarly);
      } catch (IsochronException e) {
        if (e.state() != SqlState.ROLLED_BACK
            || deadline.hasPassed()
            || premise.holdsIn(session.freshFromCatalog())) {
          throw e;
        }
        rehearseAgain();
        continue;
      }
      applied(from, accepted, isEarly);
      return accepted;
    }
    forget();
    return null;
  }

  private void applied(CatalogState from, Accepted accepted, boolean isEarly) {
    CatalogState made = requireNonNull(rehearsed);
    if (made.lastDelta() > from.lastDelta()) {
      session.noteCommit(accepted.delta());
      droppedReads.defined(accepted.delta());
    }
    for (Command.As part : parts) {
      if (part.command() instanceof Command.CreateTag tag && tag.delta() > from.lastDelta()) {
        droppedReads.tagged(accepted.delta() - made.lastDelta() + tag.delta());
      }
    }
    boolean mayFail = isEarly && heldLabels.isEmpty();
    early.applied(!mayFail);
    List<LongConsumer> actions = List.copyOf(afterwards);
    forget();
    try {
      actions.forEach(action -> action.accept(accepted.index()));
    } catch (IsochronException e) {
      if (mayFail) {
        throw e;
      }
      session.warn(e); // It is too late to fail.
    }
  }

  private Accepted send(@Nullable Premise premise, @Nullable Command commit, boolean isEarly) {
    if (!heldLabels.isEmpty()) {
      session.requireClient();
    }
    Writes writes = session.cluster().writes();
    Supplier<Accepted> attempt =
        () -> writes.run(together(premise, commit, isEarly), session.settings().maxWait());
    return writes
        .queues()
        .inTurn(
            List.of(),
            session.patience(),
            isEarly ? () -> early.reserving(requireNonNull(rehearsed), attempt) : attempt);
  }

  private Command together(@Nullable Premise premise, @Nullable Command commit, boolean isEarly) {
    List<Long> holds = new ArrayList<>(heldLabels.values());
    if (!isEarly) {
      holds.addAll(early.atStake());
    }
    Command then = isEarly ? early.pendingInverses(!heldLabels.isEmpty()) : commit;
    return new Command.Together(labelledOnce(), List.copyOf(holds), premise, then);
  }

  /** A label goes to the last delta that is made under it, and so stands for them all. */
  private List<Command.As> labelledOnce() {
    Set<String> unused = new HashSet<>(heldLabels.keySet());
    List<Command.As> sent = new ArrayList<>();
    for (Command.As part : parts.reversed()) {
      sent.add(
          unused.remove(labelOf(part.command()))
              ? part
              : new Command.As(part.user(), unlabelled(part.command()), part.knownAt()));
    }
    return List.copyOf(sent.reversed());
  }

  private void rehearseAgain() {
    Runnable presentSettings = session.settingScopes().savepoint();
    boolean wasRunning = running;
    Runnable all =
        () -> {
          forgetRehearsal();
          session.outsideTransaction(() -> statements.forEach(Runnable::run));
        };
    try {
      pastReservations(Futures.asSupplier(all));
    } finally {
      running = wasRunning;
      presentSettings.run();
    }
    CatalogState state = rehearsal();
    for (Table table : writeId() == 0 ? List.<Table>of() : written.values()) {
      if (state
          .table(table.name(), state.lastDelta())
          .filter(it -> it.id() == table.id() && it.schema().equals(table.schema()))
          .isEmpty()) {
        throw SqlState.ROLLED_BACK.error(
            "another connection has meanwhile defined \"%s\", and nothing was saved; try again"
                .formatted(table.name()));
      }
    }
  }

  private void forgetRehearsal() {
    parts.clear();
    afterwards.clear();
    unchangedSince.clear();

    early.forgetRehearsal();
    bytes = 0;
    base = null;
    rehearsed = null;
  }

  private void forget() {
    forgetRehearsal();
    statements.clear();
    written.clear();
    write = null;
    letLabelsGo();
  }

  private void letLabelsGo() {
    heldLabels.values().forEach(session.cluster().writes()::letGo);
    heldLabels.clear();
  }

  private static boolean makesDelta(Command.Definition command) {
    return command instanceof Command.CreateTable
        || command instanceof Command.DropTable
        || command instanceof Command.ChangeColumns;
  }

  private static @Nullable String labelOf(Command.Definition command) {
    return switch (command) {
      case Command.CreateTable it -> it.label();
      case Command.DropTable it -> it.label();
      case Command.ChangeColumns it -> it.label();
      default -> null;
    };
  }

  private static Command.Definition unlabelled(Command.Definition command) {
    return switch (command) {
      case Command.CreateTable it ->
          new Command.CreateTable(
              it.name(), it.schema(), it.engines(), it.hotFor(), it.retainFor(), it.user(), null);
      case Command.DropTable it ->
          new Command.DropTable(it.table(), it.purge(), it.cascade(), it.user(), null);
      case Command.ChangeColumns it ->
          new Command.ChangeColumns(it.table(), it.change(), it.user(), null);
      default -> command;
    };
  }
}
