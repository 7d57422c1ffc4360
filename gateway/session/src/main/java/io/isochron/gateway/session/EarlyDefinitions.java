package io.isochron.gateway.session;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.Accepted;
import io.isochron.catalog.ColumnChange;
import io.isochron.catalog.Command;
import io.isochron.catalog.machine.Reservations;
import io.isochron.catalog.machine.Together;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Index;
import io.isochron.catalog.state.Reservation;
import io.isochron.catalog.state.Right;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.TableHistory;
import io.isochron.catalog.state.User;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The definitions that took effect before the end of their transaction, and how to take them back.
 * Meanwhile a reservation in the catalog keeps other connections from building on them. It holds
 * their inverses, which the catalog runs unless the transaction commits. One thread at a time.
 */
final class EarlyDefinitions {
  private static final Logger LOG = LoggerFactory.getLogger(EarlyDefinitions.class);

  private final SessionState session;

  // Of those that are still pending.
  private final List<Command.Definition> rehearsedInverses = new ArrayList<>();
  private boolean destructive;

  // Of those that have taken effect.
  private final List<Command.Definition> inverses = new ArrayList<>();
  private final Set<Securable> kept = new HashSet<>();

  /** The id of the write that has their names reserved, or 0. */
  private long reservation;

  private List<Reservation.Name> reserved = List.of();
  private long heir;
  private boolean ownsHeir;

  /** Whether they will stay whatever happens. */
  private boolean frozen;

  /** What the transaction has made, whose rights go with it. */
  private final Set<Securable> made = new HashSet<>();

  EarlyDefinitions(SessionState session) {
    this.session = session;
  }

  boolean hasAny() {
    return reservation != 0;
  }

  long reservation() {
    return reservation;
  }

  /**
   * Makes one attempt to have the pending ones take effect and make this state, with their names
   * reserved. If it is refused they are freed again, since a write that it waits for may need them.
   */
  Accepted reserving(CatalogState after, Supplier<Accepted> attempt) {
    List<Reservation.Name> before = reserved;
    reserve(
        Stream.concat(
                before.stream(),
                rehearsedInverses.stream().flatMap(it -> Reservations.neededBy(it, after)))
            .distinct()
            .toList(),
        heir,
        ownsHeir);
    try {
      return attempt.get();
    } catch (IsochronException e) {
      if (e.state() == SqlState.TABLE_BUSY || e.state() == SqlState.ROLLED_BACK) {
        reserve(before, heir, ownsHeir);
      }
      throw e;
    }
  }

  /** Lets the write that the transaction has opened, or joined, take the reserved tables. */
  void admit(long write, boolean isOwn) {
    if (hasAny()) {
      reserve(reserved, write, isOwn);
    }
  }

  private void reserve(List<Reservation.Name> names, long newHeir, boolean isOwn) {
    if (!names.equals(reserved) || newHeir != heir || isOwn != ownsHeir) {
      Command.Reserve reserve =
          new Command.Reserve(reservation, session.user(), names, newHeir, isOwn);
      reservation = session.cluster().writes().reserve(reserve, session.settings().maxWait());
      reserved = names;
      heir = newHeir;
      ownsHeir = isOwn;
    }
  }

  /** What must end the entry in which the pending ones take effect early, if anything. */
  Command.@Nullable Inverses pendingInverses(boolean forGood) {
    return hasAny()
        ? new Command.Inverses(reservation, List.copyOf(rehearsedInverses), forGood || frozen)
        : null;
  }

  /** The reservation, if the catalog would take them back unless the commit ends that. */
  List<Long> atStake() {
    return frozen || inverses.isEmpty() ? List.of() : List.of(reservation);
  }

  /**
   * Makes them final, for a transaction that has nothing else to commit. Refused if they have been
   * taken back.
   */
  void keep() {
    if (!atStake().isEmpty()) {
      Command keep = new Command.Together(List.of(), atStake(), null, null);
      var _ = session.cluster().writes().run(keep, session.settings().maxWait());
      frozen = true;
    }
  }

  /** Ties them to the commit of the transaction's own write. If that is 0, makes them final. */
  void beforeCommit(long ownWrite) {
    if (ownWrite == 0) {
      keep();
    } else if (!atStake().isEmpty()) {
      admit(ownWrite, true);
    }
  }

  void writeCommitted() {
    frozen |= !inverses.isEmpty();
  }

  /** Notes a pending definition, and the states around it. */
  void rehearsed(Command.Definition command, CatalogState before, CatalogState after) {
    switch (command) {
      case Command.CreateTable it -> {
        int id = requireNonNull(after.tableIds().get(it.name())).getLast();
        made.add(Securable.table(id));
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
      case Command.Grant it -> undoGrant(it, before, after);
      case Command.SetOwner it ->
          rehearsedInverses.add(
              new Command.SetOwner(it.thing(), before.access().on(it.thing()).owner(), it.names()));
      case Command.SetEngines it ->
          rehearsedInverses.add(
              new Command.SetEngines(it.table(), table(before, it.table()).copies()));
      case Command.SetPolicies it
          when it.retainFor() == null || made.contains(Securable.table(it.table())) -> {
        TableHistory old = table(before, it.table()).history();
        rehearsedInverses.add(new Command.SetPolicies(it.table(), old.hotFor(), old.retainFor()));
      }
      case Command.AlterUser it -> {
        User old = before.access().user(it.name());
        Boolean superuser = it.superuser() == null ? null : old.superuser();
        rehearsedInverses.add(
            new Command.AlterUser(it.name(), superuser, it.setsPassword(), old.verifier()));
      }
      case Command.DropIndexes it ->
          it.names().stream().distinct().forEach(name -> undoDropIndex(name, before.indexed(name)));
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
      rehearsedInverses.add(
          new Command.ChangeColumns(change.table(), inverse, change.user(), null));
    }
  }

  private static Table table(CatalogState state, int id) {
    return requireNonNull(state.tables().get(id));
  }

  /** Gives back, or takes back, only what a user's rights have really lost or gained. */
  private void undoGrant(Command.Grant grant, CatalogState before, CatalogState after) {
    for (String user : grant.users()) {
      for (Right right : grant.rights()) {
        List<Securable> changed =
            grant.things().stream()
                .filter(it -> gives(before, it, user, right) != gives(after, it, user, right))
                .toList();
        if (!changed.isEmpty()) {
          rehearsedInverses.add(
              new Command.Grant(!grant.revoke(), List.of(right), changed, List.of(user), Map.of()));
        }
      }
    }
  }

  private static boolean gives(CatalogState state, Securable thing, String user, Right right) {
    return state.access().on(thing).given().getOrDefault(user, List.of()).contains(right);
  }

  private void undoDropIndex(String name, Table table) {
    for (Index index : table.indexes()) {
      if (index.name().equals(name) && !made.contains(Securable.table(table.id()))) {
        List<String> columns =
            index.columns().stream().map(id -> table.schema().column(id).name()).toList();
        rehearsedInverses.add(new Command.CreateIndex(table.id(), name, columns));
      }
    }
  }

  /** Whether, once the pending ones have made a state, their user has the rights to undo all. */
  boolean userCouldUndo(CatalogState after) {
    CatalogState state = after;
    try {
      for (Command.As part :
          asUser(Stream.concat(inverses.stream(), rehearsedInverses.stream()).toList(), after)) {
        state = Together.rehearse(state, session.cluster().catalog().boot(), part, 0);
      }
      return true;
    } catch (IsochronException e) {
      return e.state() != SqlState.NOT_PERMITTED;
    }
  }

  private List<Command.As> asUser(List<Command.Definition> undoing, CatalogState known) {
    return undoing.reversed().stream()
        .map(it -> new Command.As(session.user(), it, known.stampedAt()))
        .toList();
  }

  /** Whether the pending ones destroy nothing. */
  boolean areHarmless() {
    return !destructive;
  }

  /**
   * The pending ones have taken effect as they were rehearsed.
   *
   * @param forGood nothing that the transaction has defined may be taken back from now on
   */
  void applied(boolean forGood) {
    inverses.addAll(rehearsedInverses);
    kept.addAll(made);
    frozen |= forGood;
  }

  /** Returns a warning if any stay, for good or for now. */
  @Nullable IsochronException undo() {
    try {
      if (frozen) {
        return SqlState.ACTIVE_TRANSACTION.error(
            "some definitions of this transaction have taken effect, and are not undone; sys.events lists them");
      }
      if (!inverses.isEmpty()) {
        var _ = session.cluster().writes().cancel(reservation, session.settings().maxWait());
      }
      return null;
    } catch (IsochronException e) {
      LOG.info("the definitions of a failed query are not undone: {}", e.getMessage());
      return e.state() == SqlState.ACTIVE_TRANSACTION
          ? e
          : SqlState.ACTIVE_TRANSACTION.error(
              "some definitions of this transaction have taken effect, and are not undone yet; unless it has committed, the catalog undoes them once it is back");
    } finally {
      forget();
    }
  }

  void forgetRehearsal() {
    rehearsedInverses.clear();
    made.retainAll(kept);
    destructive = false;
  }

  void forget() {
    inverses.clear();
    kept.clear();
    if (hasAny()) {
      session.cluster().writes().letGo(reservation);
    }
    reservation = 0;
    reserved = List.of();
    heir = 0;
    ownsHeir = false;
    frozen = false;
    forgetRehearsal();
  }
}
