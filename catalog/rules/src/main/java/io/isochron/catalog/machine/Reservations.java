package io.isochron.catalog.machine;

import static io.isochron.catalog.state.Reservation.Kind.GRANTEE;
import static io.isochron.catalog.state.Reservation.Kind.RELATION;
import static io.isochron.catalog.state.Reservation.Kind.ROWS;
import static io.isochron.catalog.state.Reservation.Kind.TAG;
import static io.isochron.catalog.state.Reservation.Kind.USER;
import static java.util.stream.Collectors.toSet;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.OpenWrite;
import io.isochron.catalog.state.Reservation;
import io.isochron.catalog.state.Reservation.Name;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.View;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Keeps other connections from building on definitions that may yet be taken back. A parameter
 * {@code own} is the id of the caller's reservation, or 0.
 */
public final class Reservations {
  private static final String CONSTRAINT = "reservation";

  private Reservations() {}

  static void reserve(Draft draft, Boot sender, Command.Reserve reserve) {
    long id = reserve.write() == 0 ? draft.index : reserve.write();
    requireFree(draft.before, id, reserve.names().stream().filter(it -> it.kind() != GRANTEE));
    if (reserve.write() == 0) {
      Writes.begin(draft, sender, new Command.Open(reserve.user(), Writes.NOTHING));
    }
    OpenWrite write = Writes.living(draft, id);
    // A request that its gateway gave up on may come after that for a later write.
    long ownWrite =
        Math.max(
            write.reservation() == null ? 0 : write.reservation().ownWrite(),
            reserve.ownsHeir() ? reserve.heir() : 0);
    draft.put(
        write.withReservation(
            new Reservation(reserve.names(), reserve.heir(), ownWrite, write.undo())));
  }

  /** What must be left alone if a definition is to undo others, which have made this state. */
  public static Stream<Name> neededBy(Command.Definition inverse, CatalogState state) {
    Stream<Name> besides =
        switch (inverse) {
          case Command.DropTable it ->
              table(state, it.table())
                  .flatMap(
                      table ->
                          Stream.concat(
                              Stream.of(ROWS.of(table.name())),
                              table.indexes().stream().map(index -> RELATION.of(index.name()))));
          case Command.ChangeColumns it -> table(state, it.table()).map(Table::name).map(ROWS::of);
          case Command.Grant it -> it.users().stream().map(GRANTEE::of);
          case Command.SetOwner it -> Stream.of(GRANTEE.of(it.owner()));
          default -> Stream.empty();
        };
    return Stream.concat(changedBy(inverse, state), besides);
  }

  /** Refuses a definition that changes, or rests on, what another transaction has reserved. */
  public static void requireFree(CatalogState state, long own, Command.As part) {
    Stream<Name> used =
        switch (part.command()) {
          case Command.CreateView(View view, _, _) ->
              Stream.of(
                      view.allTables().flatMap(id -> relation(state, id)),
                      view.views().keySet().stream().map(RELATION::of),
                      view.tags().keySet().stream().map(TAG::of))
                  .flatMap(it -> it);
          case Command.CreateTag it -> it.tables().stream().flatMap(id -> relation(state, id));
          case Command.Grant it -> it.users().stream().map(USER::of);
          case Command.SetOwner it -> Stream.of(USER.of(it.owner()));
          case Command.DropUsers it -> it.names().stream().map(GRANTEE::of);
          default -> Stream.empty();
        };
    requireFree(
        state,
        own,
        Stream.of(changedBy(part.command(), state), used, Stream.of(USER.of(part.user())))
            .flatMap(it -> it));
  }

  /** Refuses if another transaction has reserved any of some names. */
  public static void requireFree(CatalogState state, long own, Stream<Name> names) {
    Set<Name> wanted = names.collect(toSet());
    state.writes().values().stream()
        .filter(write -> write.id() != own)
        .forEach(write -> requireNone(write, wanted::contains));
  }

  /** Refuses a step that has dropped a reserved view along with something else. */
  public static void requireViewsKept(CatalogState before, CatalogState after, long own) {
    requireFree(
        before,
        own,
        before.views().keySet().stream()
            .filter(name -> !after.views().containsKey(name))
            .map(RELATION::of));
  }

  static void requireWritable(Draft draft, Table table, OpenWrite writer) {
    for (OpenWrite write : draft.writes.values()) {
      if (write.reservation() != null && write.reservation().heir() != writer.id()) {
        requireNone(write, ROWS.of(table.name())::equals);
      }
    }
  }

  static boolean hasRowsOf(Draft draft, Table table) {
    return draft.writes.values().stream()
        .map(OpenWrite::reservation)
        .anyMatch(it -> it != null && it.names().contains(ROWS.of(table.name())));
  }

  /** Whether an error is a refusal by these rules, which is worth waiting out. */
  public static boolean isRefusal(IsochronException error) {
    return error.state() == SqlState.TABLE_BUSY
        && CONSTRAINT.equals(error.fields().get(IsochronException.Field.CONSTRAINT));
  }

  private static void requireNone(OpenWrite holder, Predicate<Name> wanted) {
    for (Name name :
        holder.reservation() == null ? List.<Name>of() : holder.reservation().names()) {
      if (wanted.test(name)) {
        throw SqlState.TABLE_BUSY
            .error(
                "\"%s\" is held by write %d, for definitions of a transaction that is still open; retry when it ends, or roll it back with cancel_write('%2$d')"
                    .formatted(name.name(), holder.id()))
            .with(IsochronException.Field.CONSTRAINT, CONSTRAINT);
      }
    }
  }

  private static Stream<Name> changedBy(Command.Definition command, CatalogState state) {
    return switch (command) {
      case Command.CreateTable it -> Stream.of(RELATION.of(it.name()));
      case Command.DropTable it -> relation(state, it.table());
      case Command.ChangeColumns it -> relation(state, it.table());
      case Command.SetEngines it -> relation(state, it.table());
      case Command.SetPolicies it -> relation(state, it.table());
      case Command.RaiseFloor it -> relation(state, it.table());
      case Command.CreateIndex it ->
          Stream.concat(Stream.of(RELATION.of(it.name())), relation(state, it.table()));
      case Command.DropIndexes it ->
          Stream.concat(
                  it.names().stream(),
                  it.names().stream()
                      .flatMap(name -> state.findIndexed(name).stream())
                      .map(Table::name))
              .map(RELATION::of);
      case Command.CreateView it -> Stream.of(RELATION.of(it.view().name()));
      case Command.DropViews it -> it.names().stream().map(RELATION::of);
      case Command.CreateTag it -> Stream.of(TAG.of(it.name()));
      case Command.DropTag it -> Stream.of(TAG.of(it.name()));
      case Command.CreateUser it -> Stream.of(USER.of(it.name()));
      case Command.AlterUser it -> Stream.of(USER.of(it.name()));
      case Command.DropUsers it -> it.names().stream().map(USER::of);
      case Command.Grant it -> it.things().stream().flatMap(thing -> relation(state, thing));
      case Command.SetOwner it -> relation(state, it.thing());
    };
  }

  private static Stream<Table> table(CatalogState state, int id) {
    return Stream.ofNullable(state.tables().get(id));
  }

  private static Stream<Name> relation(CatalogState state, int table) {
    return relation(state, Securable.table(table));
  }

  private static Stream<Name> relation(CatalogState state, Securable thing) {
    return state.findName(thing).stream().map(RELATION::of);
  }
}
