package io.isochron.catalog.machine;

import io.isochron.catalog.ColumnChange;
import io.isochron.catalog.Command;
import io.isochron.catalog.state.LastIds;
import io.isochron.catalog.state.Sequence;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.View;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.Schema;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Views, and what they forbid. They take no delta. */
final class Views {
  private static final int MAX_BYTES = 16 << 20;

  /** Roughly what a view, or a name in it, takes beyond the text of its query. */
  private static final int NAME_BYTES = 100;

  private Views() {}

  static void create(Draft draft, Command.CreateView create) {
    View view = create.view();
    View old = draft.views.get(view.name());
    if (draft.before.table(view.name(), draft.before.lastDelta()).isPresent()
        || old != null && !create.replace()) {
      throw taken(view.name());
    }
    if (old != null && old.materialized()) {
      throw SqlState.WRONG_OBJECT_TYPE.error(
          "\"%s\" is not a view; drop the materialized view first".formatted(view.name()));
    }
    if (withReaders(draft, List.of(view.name())).stream().anyMatch(view.views()::containsKey)) {
      throw SqlState.INVALID_TABLE_DEFINITION.error(
          "view \"%s\" would read itself".formatted(view.name()));
    }
    if (old != null && !beginsWith(view, old.columns())) {
      throw SqlState.INVALID_TABLE_DEFINITION.error(
          "a view's columns must keep their names, types and order, and can only be added to; drop \"%s\" first"
              .formatted(view.name()));
    }
    Map<Integer, Schema> schemas = new TreeMap<>();
    for (int id : draft.isInBranch() ? view.tables().values() : List.<Integer>of()) {
      Table.Columns columns = draft.livingTable(id).schemas().getLast();
      if (columns.since() == draft.nextDelta()) {
        schemas.put(id, columns.schema());
      }
    }
    boolean overtaken =
        !draft.views.keySet().containsAll(view.views().keySet())
            || draft.views.values().stream()
                .anyMatch(
                    read ->
                        !beginsWith(read, create.planned().getOrDefault(read.name(), List.of())))
            || !draft.types.keySet().containsAll(view.types())
            || view.tags().entrySet().stream()
                .anyMatch(tag -> draft.before.tag(tag.getKey()).delta() != tag.getValue())
            || view.tables().values().stream()
                .filter(id -> !schemas.containsKey(id))
                .map(draft::livingTable)
                .anyMatch(table -> table.schemas().getLast().since() > view.madeAt());
    if (overtaken) {
      throw SqlState.ROLLED_BACK.error("what the view reads has changed meanwhile; try again");
    }
    view.pastTables().forEach(draft::table);
    int id = old != null ? old.id() : nextId(draft);
    draft.views =
        draft.views.plus(
            view.name(),
            new View(
                id,
                view.name(),
                view.query(),
                view.columns(),
                view.madeAt(),
                view.tables(),
                view.used(),
                view.views(),
                view.pastTables(),
                view.zone(),
                view.tags(),
                schemas,
                view.homes(),
                view.materialized(),
                view.sequences(),
                view.types(),
                old != null ? old.since() : firstDeltaOfNew(draft, view.madeAt())));
    if (draft.views.values().stream().mapToLong(Views::bytes).sum() > MAX_BYTES) {
      throw SqlState.LIMIT_EXCEEDED.error(
          "all views together can take at most %d MB; drop some first".formatted(MAX_BYTES >> 20));
    }
  }

  private static long firstDeltaOfNew(Draft draft, long latest) {
    return ViewLives.joinedDelta(draft.tags, latest);
  }

  static int nextId(Draft draft) {
    Stream<View> uncommitted =
        draft.writes.values().stream()
            .flatMap(write -> write.definitions().edits().views().values().stream());
    int id =
        1
            + Stream.concat(draft.views.values().stream(), uncommitted)
                .mapToInt(View::id)
                .reduce(draft.lastIds.view(), Math::max);
    draft.lastIds = new LastIds(id, draft.lastIds.type());
    return id;
  }

  private static boolean beginsWith(View view, List<Column> columns) {
    return view.columns().size() >= columns.size()
        && IntStream.range(0, columns.size())
            .allMatch(i -> isSame(view.columns().get(i), columns.get(i)));
  }

  /** A view's record keeps the name and labels that an enum had when the view was made. */
  private static boolean isSame(Column one, Column other) {
    return one.equals(other)
        || one.name().equals(other.name())
            && one.type().isArray() == other.type().isArray()
            && one.type().scalar().isSameEnum(other.type().scalar());
  }

  private static long bytes(View view) {
    long names =
        1L
            + view.columns().size()
            + view.tables().size()
            + view.views().size()
            + view.tags().size()
            + view.sequences().size()
            + view.types().size()
            + view.schemas().values().stream().mapToLong(it -> it.columns().size()).sum();
    long ids = view.pastTables().size() + view.used().values().stream().mapToLong(List::size).sum();
    return view.query().length() + Integer.BYTES * ids + NAME_BYTES * names;
  }

  static void drop(Draft draft, Command.DropViews drop) {
    for (String name : drop.cascade() ? List.<String>of() : drop.names()) {
      for (View view : draft.views.values()) {
        if (view.views().containsKey(name) && !drop.names().contains(view.name())) {
          throw dependedOn("view \"" + name + '"', view);
        }
      }
    }
    draft.views = draft.views.minusAll(withReaders(draft, drop.names()));
    Ownership.forgetRemoved(draft);
  }

  /** Some views, and all that read them, however indirectly. */
  private static Set<String> withReaders(Draft draft, List<String> names) {
    Set<String> found = new TreeSet<>(names);
    for (int before = 0; before < found.size(); ) {
      before = found.size();
      for (View view : draft.views.values()) {
        if (view.views().keySet().stream().anyMatch(found::contains)) {
          found.add(view.name());
        }
      }
    }
    return found;
  }

  /**
   * Refuses a command on a name, a column or a tag that would clash with a view or break one, or
   * drops that view.
   */
  static void makeWayFor(Draft draft, Command command) {
    if (command instanceof Command.CreateTable create && draft.views.containsKey(create.name())) {
      throw taken(create.name());
    }
    if (command instanceof Command.DropTag drop) {
      for (View view : draft.views.values()) {
        if (view.tags().containsKey(drop.name())) {
          throw SqlState.DEPENDED_ON.error(
              "cannot drop tag \"%s\" because view \"%s\" depends on it; drop or replace that view first"
                  .formatted(drop.name(), view.name()));
        }
      }
    }
    if (command instanceof Command.ChangeColumns change
        && change.change() instanceof ColumnChange.Drop(String name, boolean cascade)) {
      for (View view : readers(draft, change.table())) {
        Table table = draft.table(change.table());
        if (view.uses(table, table.column(name))) {
          dropDependent(draft, "column \"" + name + '"', view, cascade);
        }
      }
    }
  }

  /** The same for a sequence that is being dropped. */
  static void makeWayFor(Draft draft, Sequence dropped, boolean cascade) {
    for (View view : draft.views.values()) {
      if (view.sequences().containsValue(dropped.id())) {
        dropDependent(draft, "sequence " + dropped.name(), view, cascade);
      }
    }
  }

  /** Refuses to change the type of a column that a view names. */
  static void requireUnused(Draft draft, Table table, Column column) {
    draft.views.values().forEach(it -> it.requireFreeToRetype(table, column));
  }

  private static void dropDependent(Draft draft, String what, View view, boolean cascade) {
    if (!cascade) {
      throw dependedOn(what, view);
    }
    drop(draft, new Command.DropViews(List.of(view.name()), true));
  }

  private static List<View> readers(Draft draft, int table) {
    return draft.views.values().stream()
        .filter(view -> view.allTables().anyMatch(id -> id == table))
        .toList();
  }

  private static IsochronException taken(String name) {
    return SqlState.DUPLICATE_TABLE.error("relation \"%s\" already exists".formatted(name));
  }

  static IsochronException dependedOn(String what, View view) {
    return SqlState.DEPENDED_ON.error(
        "cannot drop %s because view \"%s\" depends on it; drop that view first, or add CASCADE"
            .formatted(what, view.name()));
  }
}
