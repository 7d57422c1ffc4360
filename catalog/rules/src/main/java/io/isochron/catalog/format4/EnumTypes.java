package io.isochron.catalog.format4;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.catalog.Command;
import io.isochron.catalog.TypeChange;
import io.isochron.catalog.state.AuditEvent;
import io.isochron.catalog.state.LastIds;
import io.isochron.catalog.state.Rights;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.UserType;
import io.isochron.catalog.state.View;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.ComputedDefault;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.EnumType;
import io.isochron.core.schema.Schema;
import io.isochron.core.schema.StoredExpression;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Enum types. A change to one is a change to the columns of each table that uses it. */
final class EnumTypes {
  private static final int MOST_LABEL_BYTES = 63;
  private static final int MOST_LABELS = 10_000;
  private static final int MOST_LABELS_OF_ALL = 100_000;

  private EnumTypes() {}

  static void requirePermitted(Draft draft, Rights rights, Command.ChangeType command) {
    if (command.change() instanceof TypeChange.Create) {
      rights.requireCreatable(command.name());
      return;
    }
    UserType type = draft.before.type(command.name());
    if (!Permits.owns(draft, rights, type.owner(), type.ownedSince())) {
      rights.requireSuperuser("change another user's type");
    }
  }

  /** Whether a user owns the type of any of a table's columns. */
  static boolean ownsAnyIn(Draft draft, Rights rights, Table table) {
    return !draft.types.isEmpty()
        && usedBy(table)
            .flatMap(it -> Stream.ofNullable(draft.types.get(it.name())))
            .anyMatch(it -> Permits.owns(draft, rights, it.owner(), it.ownedSince()));
  }

  static void change(Draft draft, Command.ChangeType command) {
    String name = command.name();
    switch (command.change()) {
      case TypeChange.Create(List<String> labels, String user) -> {
        requireFree(draft, name);
        put(draft, new UserType(new EnumType(nextId(draft), name, labels), user, draft.stamp));
      }
      case TypeChange.AddLabel add ->
          redefine(draft, name, name, with(draft.before.type(name).definition().labels(), add));
      case TypeChange.Rename(String to) -> {
        requireFree(draft, to);
        requireNoView(draft, name);
        redefine(draft, name, to, draft.before.type(name).definition().labels());
      }
      case TypeChange.SetOwner(String user) ->
          put(
              draft,
              new UserType(
                  draft.before.type(name).definition(),
                  draft.access.user(user).name(),
                  draft.stamp));
      case TypeChange.Renumber _ -> {
        if (UserType.toRenumber(draft.before).contains(name)) {
          redefine(
              draft,
              name,
              new EnumType(nextId(draft), name, draft.before.type(name).definition().labels()));
        }
      }
      case TypeChange.Drop _ -> {
        for (Table table : users(draft, draft.before.type(name).definition())) {
          throw SqlState.DEPENDED_ON.error(
              "cannot drop type %s because a column of table %s depends on it; drop that column first, or add CASCADE"
                  .formatted(name, table.name()));
        }
        requireNoView(draft, name);
        for (Table table : naming(draft, draft.before.type(name).type())) {
          throw SqlState.DEPENDED_ON.error(
              "cannot drop type %s because a default, constraint or index of table %s names it; drop that first, or add CASCADE"
                  .formatted(name, table.name()));
        }
        draft.types = draft.types.minus(name);
      }
      default -> throw Rules.later(command.change());
    }
  }

  private static void requireNoView(Draft draft, String type) {
    for (View view : draft.views.values()) {
      if (view.types().contains(type)) {
        throw SqlState.DEPENDED_ON.error(
            "view \"%s\" names the type %s; drop that view first".formatted(view.name(), type));
      }
    }
  }

  private static List<String> with(List<String> labels, TypeChange.AddLabel add) {
    int neighbour = add.neighbour() == null ? labels.size() - 1 : labels.indexOf(add.neighbour());
    if (labels.contains(add.label())) {
      throw SqlState.DUPLICATE_OBJECT.error(
          "enum label \"%s\" already exists".formatted(add.label()));
    } else if (add.neighbour() != null && neighbour < 0) {
      throw SqlState.INVALID_PARAMETER.error(
          "\"%s\" is not an existing enum label".formatted(add.neighbour()));
    }
    List<String> all = new ArrayList<>(labels);
    all.add(add.before() ? neighbour : neighbour + 1, add.label());
    return List.copyOf(all);
  }

  private static void redefine(Draft draft, String oldName, String name, List<String> labels) {
    redefine(
        draft, oldName, new EnumType(draft.before.type(oldName).definition().id(), name, labels));
  }

  private static void redefine(Draft draft, String oldName, EnumType definition) {
    UserType old = draft.before.type(oldName);
    UserType now = new UserType(definition, old.owner(), old.ownedSince());
    draft.types = draft.types.minus(oldName);
    put(draft, now);
    for (Table table : users(draft, old.definition())) {
      List<Column> columns =
          table.schema().columns().stream()
              .map(it -> isOf(draft, it, old.definition()) ? following(it, now.type()) : it)
              .toList();
      Constraints.reshape(draft, table.id(), table.schema().withColumns(columns));
    }
    UnaryOperator<StoredExpression> follow = it -> it.following(old.type(), now.type());
    for (Table table : naming(draft, old.type())) {
      draft.put(
          table.withIndexes(table.indexes().stream().map(it -> it.withWhere(follow)).toList()));
      Constraints.reshape(draft, table.id(), table.schema().withExpressions(follow));
    }
  }

  /**
   * The living tables with an expression that names a type. Before version 4 those do not count.
   */
  private static List<Table> naming(Draft draft, DataType type) {
    return draft.tables.values().stream()
        .filter(table -> draft.entryFormat >= 4 && table.droppedAt() == 0)
        .filter(table -> expressions(table).anyMatch(it -> it.names(type)))
        .toList();
  }

  private static Stream<StoredExpression> expressions(Table table) {
    return Stream.of(
            table.schema().defaults().values().stream().map(ComputedDefault::expression),
            table.schema().constraints().stream().flatMap(it -> Stream.ofNullable(it.condition())),
            table.indexes().stream().flatMap(it -> Stream.ofNullable(it.where())))
        .flatMap(it -> it);
  }

  private static Column following(Column column, DataType type) {
    return new Column(
        column.id(),
        column.name(),
        column.type().isArray() ? type.array() : type,
        column.notNull(),
        column.defaultValue());
  }

  /** Version 3 could give two types one id, but a living table has each under its present name. */
  private static boolean isOf(Draft draft, Column column, EnumType type) {
    EnumType its = column.type().scalar().enumeration();
    return its != null
        && its.id() == type.id()
        && (draft.entryFormat < 4 || its.name().equals(type.name()));
  }

  private static void put(Draft draft, UserType type) {
    List<String> labels = type.definition().labels();
    if (labels.stream().anyMatch(it -> it.getBytes(UTF_8).length > MOST_LABEL_BYTES)) {
      throw SqlState.NAME_TOO_LONG.error(
          "an enum's label can have at most " + MOST_LABEL_BYTES + " bytes");
    } else if (Set.copyOf(labels).size() < labels.size()) {
      throw SqlState.UNIQUE_VIOLATION.error("an enum cannot have the same label twice");
    }
    draft.types = draft.types.plus(type.definition().name(), type);
    if (labels.size() > MOST_LABELS
        || draft.types.values().stream().mapToInt(it -> 1 + it.definition().labels().size()).sum()
            > MOST_LABELS_OF_ALL) {
      throw SqlState.LIMIT_EXCEEDED.error(
          "an enum can have at most %d labels, and all together %d; use a table"
              .formatted(MOST_LABELS, MOST_LABELS_OF_ALL));
    }
  }

  private static void requireFree(Draft draft, String name) {
    if (draft.types.containsKey(name) || draft.before.hasRelation(name)) {
      throw SqlState.DUPLICATE_OBJECT.error("type \"%s\" already exists".formatted(name));
    }
  }

  /**
   * An old delta may still have a type that has been dropped, and an open write one that is not
   * yet.
   */
  private static int nextId(Draft draft) {
    Stream<UserType> uncommitted =
        draft.writes.values().stream()
            .flatMap(it -> it.definitions().edits().types().values().stream());
    Stream<EnumType> stored =
        draft.tables.values().stream()
            .flatMap(it -> it.schemas().stream())
            .flatMap(it -> in(it.schema()));
    int id =
        1
            + Stream.concat(
                    Stream.concat(draft.types.values().stream(), uncommitted)
                        .map(UserType::definition),
                    stored)
                .mapToInt(EnumType::id)
                .reduce(draft.lastIds.type(), Math::max);
    if (draft.entryFormat >= 4) {
      draft.lastIds = new LastIds(draft.lastIds.view(), id);
    }
    return id;
  }

  private static Stream<EnumType> in(Schema schema) {
    return schema.columns().stream()
        .flatMap(it -> Stream.ofNullable(it.type().scalar().enumeration()));
  }

  /** A table that has been dropped uses none. */
  static Stream<EnumType> usedBy(Table table) {
    return table.droppedAt() == 0 ? in(table.schema()) : Stream.empty();
  }

  private static List<Table> users(Draft draft, EnumType type) {
    return draft.tables.values().stream()
        .filter(table -> table.droppedAt() == 0)
        .filter(table -> table.schema().columns().stream().anyMatch(it -> isOf(draft, it, type)))
        .toList();
  }

  /** Refuses a definition that has given a column a type as it no longer is. */
  @SuppressWarnings("ReferenceEquality") // States share the tables that did not change.
  static void requireCurrent(Draft draft) {
    for (Table table : draft.tables.values()) {
      if (table != draft.before.tables().get(table.id())
          && !usedBy(table)
              .allMatch(
                  it ->
                      Optional.ofNullable(draft.types.get(it.name()))
                          .filter(now -> now.definition().equals(it))
                          .isPresent())) {
        throw SqlState.ROLLED_BACK.error(
            "a type of \"%s\" has changed meanwhile; try again".formatted(table.name()));
      }
    }
  }

  static AuditEvent action(Command.ChangeType command) {
    String name = command.name();
    return switch (command.change()) {
      case TypeChange.Create it ->
          AuditEvent.of("create_type", name, String.join(", ", it.labels()));
      case TypeChange.AddLabel it -> AuditEvent.of("alter_type", name, "add value " + it.label());
      case TypeChange.Rename it -> AuditEvent.of("alter_type", name, "rename to " + it.to());
      case TypeChange.SetOwner it -> AuditEvent.of("alter_type", name, "give to " + it.user());
      case TypeChange.Renumber _ -> AuditEvent.of("alter_type", name, "give an id of its own");
      case TypeChange.Drop _ -> AuditEvent.of("drop_type", name, "");
      default -> throw Rules.later(command.change());
    };
  }
}
