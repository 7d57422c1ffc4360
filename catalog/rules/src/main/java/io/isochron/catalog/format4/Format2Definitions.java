package io.isochron.catalog.format4;

import static io.isochron.catalog.state.Reservation.Kind.GRANTEE;
import static io.isochron.catalog.state.Reservation.Kind.RELATION;
import static io.isochron.catalog.state.Reservation.Kind.ROWS;
import static io.isochron.catalog.state.Reservation.Kind.TAG;
import static io.isochron.catalog.state.Reservation.Kind.USER;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import io.isochron.catalog.ColumnChange;
import io.isochron.catalog.Command;
import io.isochron.catalog.Precondition;
import io.isochron.catalog.machine.Step;
import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.EventRecord;
import io.isochron.catalog.state.OpenWrite;
import io.isochron.catalog.state.Reservation;
import io.isochron.catalog.state.Reservation.Name;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.Staged;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.Undo;
import io.isochron.catalog.state.View;
import io.isochron.core.error.Failure;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rules by which a log of format 2 ran definitions. Nothing sends their commands any more, and
 * they must not change: see {@link Branches} for today's.
 *
 * <p>Several definitions were one {@link Command.Together}, with a delta each. One that had to take
 * effect before its transaction ended left a {@link Reservation} with its inverses, which a
 * rollback ran. A cluster that stopped in such a transaction still takes it back when it starts.
 */
final class Format2Definitions {
  private Format2Definitions() {}

  /** Runs each definition in a draft of its own, over the one before. */
  static Step runTogether(Draft first, Boot sender, Command.Together together) {
    Precondition precondition = together.precondition();
    if (precondition != null && !precondition.holdsIn(first.before)) {
      throw SqlState.ROLLED_BACK.error(
          "other connections kept changing what these definitions rest on, and nothing was saved; try again");
    }
    together.holds().forEach(hold -> Commits.end(first, sender, hold));
    if (precondition
        == null) { // Otherwise their rehearsal has seen every reservation that matters.
      together.parts().forEach(part -> requireFree(first.before, 0, part));
    }
    long known = precondition == null ? Long.MAX_VALUE : precondition.lastDelta();
    LongUnaryOperator real =
        delta -> delta > known ? delta - known + first.before.lastDelta() : delta;
    List<DeltaRecord> deltas = new ArrayList<>();
    List<EventRecord> events = new ArrayList<>();
    first.committing = precondition == null ? 0 : precondition.write();
    Draft draft = first;
    for (Command.As part : together.parts()) {
      draft = draft.next();
      Rules.run(
          draft,
          sender,
          new Command.As(part.user(), renumbered(part.command(), real), part.knownAt()));
      Step step = draft.finish();
      deltas.addAll(step.deltas());
      events.addAll(step.events());
    }
    if (together.then() instanceof Command.Inverses inverses) {
      draft = draft.next();
      noteInverses(draft, first.before, inverses);
    } else if (together.then() != null) {
      draft = draft.next();
      Step step = commit(draft, sender, together.then());
      deltas.addAll(step.deltas());
      events.addAll(step.events());
    }
    Step last = draft.finish();
    if (precondition == null) {
      requireViewsKept(first.before, last.state(), 0);
    }
    return new Step(last.state(), last.outcome(), deltas, events);
  }

  private static Step commit(Draft draft, Boot sender, Command commit) {
    OpenWrite write = draft.write(draft.committing);
    List<Integer> changed =
        switch (commit) {
          case Command.Commit it -> it.own().stream().map(Staged::table).toList();
          case Command.CommitRows it -> it.rows().stream().map(Command.Rows::table).toList();
          default -> throw SqlState.INVALID_PARAMETER.error("only a commit can follow definitions");
        };
    // The write takes its new tables, and must still have the right to the others.
    Writes.claim(
        draft, write, new Command.Claim(changed.stream().distinct().toList(), null, null, false));
    Rules.run(draft, sender, commit);
    Step step = draft.finish();
    Failure refusal = step.outcome().refusal();
    if (refusal != null) {
      throw refusal.toException();
    }
    return step;
  }

  private static View renumbered(View view, LongUnaryOperator real) {
    Map<String, Long> tags = new TreeMap<>(view.tags());
    tags.replaceAll((_, it) -> real.applyAsLong(it));
    return new View(
        view.id(),
        view.name(),
        view.query(),
        view.columns(),
        real.applyAsLong(view.madeAt()),
        view.tables(),
        view.used(),
        view.views(),
        view.pastTables(),
        view.zone(),
        tags);
  }

  private static Command.Definition renumbered(Command.Definition command, LongUnaryOperator real) {
    return switch (command) {
      case Command.CreateTag it ->
          new Command.CreateTag(it.name(), real.applyAsLong(it.delta()), it.tables(), it.user());
      case Command.CreateView it ->
          new Command.CreateView(renumbered(it.view(), real), it.replace(), it.planned());
      case Command.ChangeColumns it
          when it.change() instanceof ColumnChange.Add add && add.emptyAt() != null ->
          new Command.ChangeColumns(
              it.table(),
              new ColumnChange.Add(
                  add.name(),
                  add.type(),
                  add.notNull(),
                  add.defaultValue(),
                  add.backfill(),
                  real.applyAsLong(add.emptyAt())),
              it.user(),
              it.label());
      default -> command;
    };
  }

  /** Adds the inverses of the definitions that an entry has run since a state. */
  private static void noteInverses(Draft draft, CatalogState before, Command.Inverses added) {
    OpenWrite write = Writes.living(draft, added.write());
    Reservation reservation = write.reservation();
    if (reservation == null) {
      throw SqlState.INVALID_PARAMETER.error("write %d reserves nothing".formatted(write.id()));
    }
    Undo undo = added.forGood() ? Undo.NONE : extended(write.undo(), added, before, draft);
    draft.put(write.withReservation(reservation.withUndo(undo)));
  }

  private static Undo extended(
      Undo undo, Command.Inverses added, CatalogState before, Draft draft) {
    Map<Integer, Long> since = new TreeMap<>(undo.unchangedSince());
    List<Command.Definition> all =
        Stream.concat(undo.inverses().stream(), added.inverses().stream()).toList();
    // Not only the added ones: a change to a table that is to be dropped has no inverse.
    for (int id : all.stream().flatMap(Format2Definitions::reshaped).distinct().toList()) {
      Table old = before.tables().get(id);
      Long known = since.get(id);
      if (known == null || old != null && old.lastDelta() <= known) {
        since.put(id, draft.table(id).lastDelta());
      }
    }
    return new Undo(all, since, false);
  }

  private static Stream<Integer> reshaped(Command.Definition inverse) {
    return switch (inverse) {
      case Command.DropTable it -> Stream.of(it.table());
      case Command.ChangeColumns it -> Stream.of(it.table());
      default -> Stream.empty();
    };
  }

  /** A write commits, and with it the definitions of its transaction. */
  static void keepWith(Draft draft, OpenWrite committed) {
    for (OpenWrite write : draft.writes.values()) {
      if (write.reservation() != null && write.reservation().ownWrite() == committed.id()) {
        Writes.end(draft, write);
      }
    }
  }

  /**
   * Ends a reservation and its transaction's write, and runs its inverses. If those are refused,
   * the definitions all stay, and the answer says so.
   */
  static Step takeBack(Draft draft, Boot sender, OpenWrite write) {
    Writes.end(draft, write);
    OpenWrite own = draft.writes.get(requireNonNull(write.reservation()).ownWrite());
    if (own != null) {
      Writes.end(draft, own);
    }
    Undo undo = write.undo();
    Precondition precondition = Precondition.of(draft.before, undo.unchangedSince(), 0);
    if (!precondition.holdsIn(draft.before)) {
      return leave(draft, "a write that it joined has committed rows under them");
    }
    List<Command.As> parts =
        undo.inverses().reversed().stream()
            .map(it -> new Command.As(write.user(), sparingTags(it, undo, draft), write.openedAt()))
            .toList();
    try {
      return runTogether(draft, sender, new Command.Together(parts, List.of(), precondition, null));
    } catch (IsochronException refusal) {
      return leave(draft, refusal.getMessage());
    }
  }

  private static Step leave(Draft draft, @Nullable String reason) {
    draft.refuseKeepingChanges(
        SqlState.ACTIVE_TRANSACTION.error(
            "the transaction has ended, but some of its definitions have taken effect and are not undone (%s); sys.events lists them"
                .formatted(reason)));
    return draft.finish();
  }

  /** Another connection's tag of every table keeps a new one's deltas, so that is only dropped. */
  private static Command.Definition sparingTags(
      Command.Definition inverse, Undo undo, Draft draft) {
    return inverse instanceof Command.DropTable drop
            && draft.tags.values().stream()
                .filter(tag -> tag.tables().contains(drop.table()))
                .anyMatch(tag -> !undo.inverses().contains(new Command.DropTag(tag.name())))
        ? new Command.DropTable(drop.table(), false, false, drop.user(), null)
        : inverse;
  }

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

  /** Refuses a definition that changes, or rests on, what another transaction has reserved. */
  static void requireFree(CatalogState state, long own, Command.As part) {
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
  private static void requireFree(CatalogState state, long own, Stream<Name> names) {
    Set<Name> wanted = names.collect(toSet());
    state.writes().values().stream()
        .filter(write -> write.id() != own)
        .forEach(write -> requireNone(write, wanted::contains));
  }

  /** Refuses a step that has dropped a reserved view along with something else. */
  private static void requireViewsKept(CatalogState before, CatalogState after, long own) {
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

  private static void requireNone(OpenWrite holder, Predicate<Name> wanted) {
    for (Name name :
        holder.reservation() == null ? List.<Name>of() : holder.reservation().names()) {
      if (wanted.test(name)) {
        throw SqlState.TABLE_BUSY
            .error(
                "\"%s\" is held by write %d, for definitions of a transaction that is still open; retry when it ends, or roll it back with cancel_write('%2$d')"
                    .formatted(name.name(), holder.id()))
            .with(IsochronException.Field.CONSTRAINT, "reservation");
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
      case Command.ChangeConstraints it -> relation(state, it.table());
      case Command.RenameTable it ->
          Stream.concat(relation(state, it.table()), Stream.of(RELATION.of(it.name())));
      case Command.ChangeType it -> Stream.of(RELATION.of(it.name()));
      case Command.RebuildTable it -> relation(state, it.table());
      case Command.CreateSequence it -> Stream.of(RELATION.of(it.name()));
      case Command.AlterSequence it -> Stream.of(RELATION.of(it.name()));
      case Command.DropSequences it -> it.names().stream().map(RELATION::of);
      case Command.DropViews it -> it.names().stream().map(RELATION::of);
      case Command.CreateTag it -> Stream.of(TAG.of(it.name()));
      case Command.DropTag it -> Stream.of(TAG.of(it.name()));
      case Command.ChangeProfile _, Command.SetComment _ -> Stream.empty();
      case Command.CreateSchema _, Command.DropSchema _ -> Stream.empty();
      case Command.CreateUser it -> Stream.of(USER.of(it.name()));
      case Command.AlterUser it -> Stream.of(USER.of(it.name()));
      case Command.DropUsers it -> it.names().stream().map(USER::of);
      case Command.Grant it -> it.things().stream().flatMap(thing -> relation(state, thing));
      case Command.SetOwner it -> relation(state, it.thing());
      default -> throw Rules.later(command);
    };
  }

  private static Stream<Name> relation(CatalogState state, int table) {
    return relation(state, Securable.table(table));
  }

  private static Stream<Name> relation(CatalogState state, Securable thing) {
    return state.findName(thing).stream().map(RELATION::of);
  }
}
