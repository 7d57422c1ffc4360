package io.isochron.gateway.session;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.Accepted;
import io.isochron.catalog.Command;
import io.isochron.catalog.Premise;
import io.isochron.catalog.machine.Together;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Table;
import io.isochron.coordinator.write.Writes;
import io.isochron.core.bytes.Codec;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.gateway.settings.Setting;
import io.isochron.pgwire.Result;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The definitions of a session's open transaction. Each is rehearsed on a state that only the later
 * ones see, and at the end they are one entry of the catalog. One thread at a time; most calls
 * block.
 *
 * <p>Rows can be read and staged only for tables that the catalog has. So a statement of another
 * kind makes them take effect early, which {@link EarlyDefinitions} must then be able to undo.
 */
public final class PendingDefinitions {
  /** Every node runs an entry in one go, and the catalog takes none of over 3 MB. */
  private static final int MOST_COMMANDS = 1000;

  private static final int MOST_BYTES = 2 << 20;
  private static final Codec<Command> CODEC = Codec.of(Command.class);

  private final SessionState session;
  private final EarlyDefinitions early;

  /** What runs the statements again, under the settings that they had. */
  private final List<Runnable> statements = new ArrayList<>();

  private final List<Command.As> parts = new ArrayList<>();
  private final List<LongConsumer> afterwards = new ArrayList<>();
  private final Map<Integer, Long> unchangedSince = new TreeMap<>();
  private final Map<String, Long> heldLabels = new TreeMap<>();
  private final Set<String> usedLabels = new HashSet<>();
  private long bytes;
  private @Nullable CatalogState base;
  private @Nullable CatalogState rehearsed;
  private boolean running;

  /** Why they did not take effect. A caller that tries another way must not send them again. */
  private @Nullable IsochronException failure;

  /** Whether the running statement is its whole transaction, and so needs no rehearsal. */
  private boolean alone;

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
    if (parts.size() >= MOST_COMMANDS || bytes >= MOST_BYTES) {
      applyEarly();
    }
    alone = last && !needEnding();
    Runnable itsSettings = session.settingScopes().savepoint();
    try {
      Result result = asDefinition(statement);
      if (arePending()) {
        statements.add(
            () -> {
              itsSettings.run();
              asDefinition(statement);
            });
      }
      return result;
    } finally {
      alone = false;
      if (!arePending()) {
        forget();
      }
    }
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
  CatalogState latest() {
    if (!running) {
      applyEarly();
      return session.freshFromCatalog();
    }
    if (rehearsed == null) {
      base = session.freshFromCatalog();
      rehearsed = base;
    }
    return rehearsed;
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
    if (label != null && !heldLabels.containsKey(label)) {
      heldLabels.put(
          label,
          session
              .cluster()
              .writes()
              .holdLabel(session.user(), label, session.settings().maxWait()));
    }
  }

  /**
   * Adds all the commands of the running statement. The catalog checks the user's right to them.
   */
  public void submit(List<? extends Command.Definition> commands) {
    CatalogState known = session.cluster().catalog().state();
    var _ = session.rights(known);
    for (Command.Definition command : commands) {
      String label = labelOf(command);
      if (label != null && usedLabels.contains(label)) {
        throw SqlState.NOT_SUPPORTED.error(
            "a label covers one delta; give each table's definition its own");
      }
      Command.As part = new Command.As(session.user(), command, known.stampedAt());
      if (!alone) {
        CatalogState before = latest();
        rehearsed = Together.rehearse(before, session.cluster().catalog().boot(), part);
        early.rehearsed(command, before, rehearsed);
        bytes += CODEC.encode(part).length;
      }
      parts.add(part);
      Optional.ofNullable(label).ifPresent(usedLabels::add);
    }
    if (alone && arePending()) {
      try {
        Accepted accepted = send(null);
        if (commands.stream().anyMatch(PendingDefinitions::makesDelta)) {
          session.noteCommit(accepted.delta());
        }
      } finally {
        forget();
      }
    }
    session.forgetSnapshot();
  }

  /** Runs an action once they have taken effect, with an index of the catalog that has them. */
  public void afterwards(LongConsumer action) {
    if (arePending()) {
      afterwards.add(action);
    } else {
      action.accept(session.cluster().catalog().state().index());
    }
  }

  /** Has them take effect before their transaction ends. Refuses if that would destroy anything. */
  public void applyEarly() {
    if (arePending()) {
      early.requireHarmless();
      apply();
    }
  }

  /** As {@link #applyEarly}, ahead of a block whose end does not concern them. */
  public void applyAheadOfBlock() {
    applyEarly();
    early.keep();
  }

  /** Has them take effect, as the last thing in their transaction that can fail. */
  void commit() {
    if (arePending()) {
      session.startStatement();
      try {
        apply();
      } finally {
        session.watchdog().stop();
      }
    }
  }

  void committed() {
    early.forget();
  }

  /** Returns a warning if any stay. */
  @Nullable IsochronException rollBack(boolean mayUndo) {
    failure = null;
    forget();
    return early.undo(mayUndo);
  }

  private void apply() {
    if (failure != null) {
      throw failure;
    }
    try {
      applyUntilTheirPremiseHolds();
    } catch (IsochronException e) {
      failure = e;
      throw e;
    }
  }

  private void applyUntilTheirPremiseHolds() {
    Deadline deadline = session.cluster().deadline(session.settings());
    while (arePending()) {
      CatalogState from = requireNonNull(base);
      Premise premise =
          new Premise(from.audit().lastEvent(), from.lastDelta(), new TreeMap<>(unchangedSince));
      Accepted accepted;
      try {
        accepted = send(premise);
      } catch (IsochronException e) {
        if (e.state() != SqlState.ROLLED_BACK
            || deadline.hasPassed()
            || premise.holdsIn(session.freshFromCatalog())) {
          throw e;
        }
        rehearseAgain();
        continue;
      }
      applied(from, accepted);
    }
    forget();
  }

  private void applied(CatalogState from, Accepted accepted) {
    CatalogState made = requireNonNull(rehearsed);
    if (made.lastDelta() > from.lastDelta()) {
      session.noteCommit(accepted.delta());
    }
    boolean harmless = early.areHarmless();
    early.applied(from, made, accepted.delta(), !usedLabels.isEmpty());
    List<LongConsumer> actions = List.copyOf(afterwards);
    forget();
    try {
      actions.forEach(action -> action.accept(accepted.index()));
    } catch (IsochronException e) {
      if (harmless) {
        throw e;
      }
      session.warn(e); // It is too late to fail.
    }
  }

  private Accepted send(@Nullable Premise premise) {
    if (!heldLabels.isEmpty()) {
      session.requireClient();
    }
    Command together =
        new Command.Together(List.copyOf(parts), List.copyOf(heldLabels.values()), premise);
    Writes writes = session.cluster().writes();
    return writes
        .queues()
        .inTurn(
            List.of(),
            session.patience(),
            () -> writes.run(together, session.settings().maxWait()));
  }

  private void rehearseAgain() {
    Runnable presentSettings = session.settingScopes().savepoint();
    boolean wasRunning = running;
    forgetRehearsal();
    try {
      statements.forEach(Runnable::run);
    } finally {
      running = wasRunning;
      presentSettings.run();
    }
  }

  private void forgetRehearsal() {
    parts.clear();
    afterwards.clear();
    unchangedSince.clear();
    usedLabels.clear();
    early.forgetRehearsal();
    bytes = 0;
    base = null;
    rehearsed = null;
  }

  private void forget() {
    forgetRehearsal();
    statements.clear();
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
}
