package io.isochron.gateway.session;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.ColumnChange;
import io.isochron.catalog.Command;
import io.isochron.catalog.Premise;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Deed;
import io.isochron.catalog.state.EventRecord;
import io.isochron.catalog.state.Securable;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Futures;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The definitions that took effect before the end of their transaction, and how to take them back.
 * That is done only if no other connection has since written to them or named them in a definition.
 * One thread at a time.
 */
final class EarlyDefinitions {
  private static final Logger LOG = LoggerFactory.getLogger(EarlyDefinitions.class);

  private final SessionState session;

  // Of those that are still pending.
  private final List<Command.Definition> rehearsedInverses = new ArrayList<>();
  private final Set<Integer> rehearsedTables = new HashSet<>();
  private boolean destructive;
  private boolean irreversible;

  // Of those that have taken effect.
  private final List<Command.Definition> inverses = new ArrayList<>();
  private final Map<Integer, Long> unchangedSince = new TreeMap<>();
  private @Nullable Long lastEvent;
  private final Set<Securable> kept = new HashSet<>();

  /** Whether some of them will stay whatever happens, and whether all will. */
  private boolean stay;

  private boolean frozen;

  /** What the transaction has made, whose rights go with it. */
  private final Set<Securable> made = new HashSet<>();

  EarlyDefinitions(SessionState session) {
    this.session = session;
  }

  boolean hasAny() {
    return lastEvent != null;
  }

  /** Notes a pending definition, and the states around it. */
  void rehearsed(Command.Definition command, CatalogState before, CatalogState after) {
    switch (command) {
      case Command.CreateTable it -> {
        int id = requireNonNull(after.tableIds().get(it.name())).getLast();
        made.add(Securable.table(id));
        rehearsedTables.add(id);
        rehearsedInverses.add(new Command.DropTable(id, true, false, it.user(), null));
      }
      case Command.ChangeColumns it -> {
        switch (it.change()) {
          case ColumnChange.Add add -> undoBy(it, new ColumnChange.Drop(add.name(), false));
          case ColumnChange.Rename(String from, String to) ->
              undoBy(it, new ColumnChange.Rename(to, from));
          case ColumnChange.Drop _ -> destructive = true;
        }
      }
      case Command.CreateView it when !before.views().containsKey(it.view().name()) -> {
        made.add(Securable.view(requireNonNull(after.views().get(it.view().name())).id()));
        rehearsedInverses.add(new Command.DropViews(List.of(it.view().name()), false));
      }
      case Command.CreateIndex it when made.contains(Securable.table(it.table())) -> {}
      case Command.CreateIndex it ->
          rehearsedInverses.add(new Command.DropIndexes(List.of(it.name())));
      case Command.CreateTag it -> rehearsedInverses.add(new Command.DropTag(it.name()));
      case Command.CreateUser it ->
          rehearsedInverses.add(new Command.DropUsers(List.of(it.name()), false));
      case Command.Grant it -> irreversible |= !made.containsAll(it.things());
      case Command.SetOwner it -> irreversible |= !made.contains(it.thing());
      case Command.SetEngines it -> irreversible |= !made.contains(Securable.table(it.table()));
      case Command.SetPolicies it
          when it.retainFor() == null || made.contains(Securable.table(it.table())) ->
          irreversible |= !made.contains(Securable.table(it.table()));
      case Command.AlterUser _, Command.DropIndexes _ -> irreversible = true;
      case Command.DropTable _,
          Command.SetPolicies _,
          Command.RaiseFloor _,
          Command.DropTag _,
          Command.CreateView _,
          Command.DropViews _,
          Command.DropUsers _ ->
          destructive = true;
    }
  }

  private void undoBy(Command.ChangeColumns change, ColumnChange inverse) {
    if (!made.contains(Securable.table(change.table()))) {
      rehearsedTables.add(change.table());
      rehearsedInverses.add(
          new Command.ChangeColumns(change.table(), inverse, change.user(), null));
    }
  }

  /** Whether the pending ones destroy nothing. */
  boolean areHarmless() {
    return !destructive;
  }

  /**
   * The pending ones have taken effect as they were rehearsed, and made deltas up to one.
   *
   * @param forGood nothing that the transaction has defined may be taken back from now on
   */
  void applied(CatalogState before, CatalogState after, long delta, boolean forGood) {
    boolean overtaken = lastEvent != null && lastEvent != before.audit().lastEvent();
    lastEvent = after.audit().lastEvent();
    stay |= irreversible;
    inverses.addAll(rehearsedInverses);
    rehearsedTables.forEach(table -> unchangedSince.putIfAbsent(table, delta));
    kept.addAll(made);
    if (forGood || overtaken) {
      stay = true;
      frozen = true;
    }
  }

  /** Returns a warning if any stay. */
  @Nullable IsochronException undo(boolean allowed) {
    boolean undone = inverses.isEmpty() || (allowed && !frozen && sendInverses());
    boolean warns = stay || !undone;
    forget();
    return warns
        ? SqlState.ACTIVE_TRANSACTION.error(
            "some definitions of this transaction have taken effect, and are not undone; sys.events lists them")
        : null;
  }

  private boolean sendInverses() {
    Deadline deadline = session.cluster().deadline(session.settings());
    long seen = requireNonNull(lastEvent);
    try {
      do {
        CatalogState state = Futures.join(session.cluster().fresh(session.settings()));
        var _ = session.rights(state);
        while (seen < state.audit().lastEvent()) {
          List<EventRecord> events = session.cluster().catalog().events(seen, deadline);
          if (events.stream().map(EventRecord::deed).anyMatch(deed -> mayConcern(deed, state))) {
            return false;
          }
          seen = events.getLast().number();
        }
        if (send(state)) {
          return true;
        }
      } while (!deadline.hasPassed());
    } catch (IsochronException e) {
      LOG.info("the definitions of a failed query stay: {}", e.getMessage());
    }
    return false;
  }

  /** Returns false if yet another definition has come since this state. */
  private boolean send(CatalogState state) {
    List<Command.As> parts =
        inverses.reversed().stream()
            .map(it -> new Command.As(session.user(), it, state.stampedAt()))
            .toList();
    Premise premise = Premise.of(state, unchangedSince, 0);
    try {
      session
          .cluster()
          .writes()
          .run(new Command.Together(parts, List.of(), premise, null), session.settings().maxWait());
      return true;
    } catch (IsochronException e) {
      if (e.state() != SqlState.ROLLED_BACK || !premise.holdsIn(state)) {
        throw e;
      }
      return false;
    }
  }

  /** Whether another's definition names something that would be taken back. */
  private boolean mayConcern(Deed deed, CatalogState state) {
    return inverses.stream()
        .flatMap(
            inverse ->
                switch (inverse) {
                  case Command.DropTable it -> Stream.of(state.nameOf(Securable.table(it.table())));
                  case Command.ChangeColumns it ->
                      Stream.of(state.nameOf(Securable.table(it.table())));
                  case Command.DropViews it -> it.names().stream();
                  case Command.DropIndexes it -> it.names().stream();
                  case Command.DropUsers it -> it.names().stream();
                  case Command.DropTag it -> Stream.of(it.name());
                  default -> throw new IllegalStateException(inverse + " undoes nothing");
                })
        .anyMatch(name -> deed.object().equals(name) || deed.detail().contains(name));
  }

  void forgetRehearsal() {
    rehearsedInverses.clear();
    rehearsedTables.clear();
    made.retainAll(kept);
    destructive = false;
    irreversible = false;
  }

  void forget() {
    inverses.clear();
    unchangedSince.clear();
    kept.clear();
    lastEvent = null;
    stay = false;
    frozen = false;
    forgetRehearsal();
  }
}
