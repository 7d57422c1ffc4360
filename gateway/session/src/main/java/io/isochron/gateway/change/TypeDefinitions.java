package io.isochron.gateway.change;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.ColumnChange;
import io.isochron.catalog.Command;
import io.isochron.catalog.ConstraintChange;
import io.isochron.catalog.TypeChange;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Index;
import io.isochron.catalog.state.Namespace;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.View;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.Constraint;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.StoredExpression;
import io.isochron.gateway.read.ViewContents;
import io.isochron.gateway.session.CatalogView;
import io.isochron.gateway.session.SessionState;
import io.isochron.pgwire.Result;
import io.isochron.sql.Tables;
import io.isochron.sql.statement.TableName;
import io.isochron.sql.statement.TypeStatement;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** CREATE, ALTER and DROP TYPE. They block. */
public final class TypeDefinitions {
  private final SessionState session;
  private final CatalogView view;
  private final CatalogState state;

  private TypeDefinitions(SessionState session, CatalogView view) {
    this.session = session;
    this.view = view;
    state = view.state();
  }

  public static Result run(SessionState session, TypeStatement statement) {
    session.definitions().takeLabel();
    session
        .definitions()
        .submit(new TypeDefinitions(session, session.catalogView()).commands(statement));
    return new Result.Completed(
        statement instanceof TypeStatement.Create
            ? "CREATE TYPE"
            : statement instanceof TypeStatement.Drop ? "DROP TYPE" : "ALTER TYPE");
  }

  private List<Command.Definition> commands(TypeStatement statement) {
    return switch (statement) {
      case TypeStatement.Create(TableName name, List<String> labels) ->
          List.of(
              new Command.ChangeType(
                  permanent(session.searchPath().place(state, name)),
                  new TypeChange.Create(labels, session.user())));
      case TypeStatement.AddValue add -> {
        String name = find(add.name());
        yield add.ifNotExists() && state.type(name).definition().labels().contains(add.label())
            ? List.of()
            : withItsTables(
                name, new TypeChange.AddLabel(add.label(), add.neighbour(), add.before()));
      }
      case TypeStatement.Rename(TableName written, String to) -> {
        String name = find(written);
        requireNoView(name, "drop that view and create it again, in the same transaction");
        yield withItsTables(
            name,
            new TypeChange.Rename(
                session
                    .searchPath()
                    .place(state, new TableName(state.access().schemaOf(name), to))));
      }
      case TypeStatement.SetOwner(TableName name, String owner) ->
          List.of(new Command.ChangeType(find(name), new TypeChange.SetOwner(owner)));
      case TypeStatement.Drop drop -> dropping(drop);
    };
  }

  private String find(TableName name) {
    return session.searchPath().find(state, name, state.types()::containsKey);
  }

  private List<Command.Definition> withItsTables(String name, TypeChange change) {
    columnsOf(name)
        .keySet()
        .forEach(
            table ->
                session.definitions().lockToAlter(requireNonNull(state.tables().get(table)), view));
    return List.of(new Command.ChangeType(name, change));
  }

  private List<Command.Definition> dropping(TypeStatement.Drop drop) {
    List<String> names =
        drop.names().stream()
            .map(this::find)
            .distinct()
            .filter(name -> !drop.ifExists() || state.types().containsKey(name))
            .toList();
    if (drop.cascade()) {
      dropDependents(session, view, names, _ -> false);
    } else {
      names.forEach(it -> requireNoView(it, "drop that view first, or add CASCADE"));
    }
    return names.stream()
        .<Command.Definition>map(it -> new Command.ChangeType(it, new TypeChange.Drop()))
        .toList();
  }

  /**
   * Drops the views, columns, defaults, constraints and indexes that depend on some types.
   *
   * @param isGoing whether the caller is about to drop the whole table of a stored name
   */
  static void dropDependents(
      SessionState session, CatalogView view, List<String> types, Predicate<String> isGoing) {
    TypeDefinitions before = new TypeDefinitions(session, view);
    Map<Integer, List<Column>> columns = new TreeMap<>();
    for (String type : types) {
      before
          .columnsOf(type)
          .forEach((id, some) -> columns.computeIfAbsent(id, _ -> new ArrayList<>()).addAll(some));
    }
    List<Table> tables =
        columns.keySet().stream()
            .map(id -> requireNonNull(before.state.tables().get(id)))
            .filter(it -> !isGoing.test(it.name()))
            .toList();
    session.definitions().lockToDrop(tables, view);
    List<String> views =
        types.stream().flatMap(it -> before.viewsNaming(it).stream()).distinct().toList();
    if (!views.isEmpty()) {
      Definitions.submit(session, new Command.DropViews(views, true));
    }
    for (Table table : tables) {
      HeldTable held = HeldTable.take(session, table);
      List<Column> going = requireNonNull(columns.get(table.id()));
      if (going.stream().anyMatch(table.schema()::isKey)) {
        Rebuild.dropKey(held, true);
      }
      for (Column column : going) {
        Alterations.requireAnotherColumn(held.table());
        held.submit(
            new Command.ChangeColumns(
                held.table().id(),
                new ColumnChange.Drop(column.name(), true),
                session.user(),
                null));
      }
    }
    Predicate<@Nullable StoredExpression> namesAny =
        it ->
            it != null && types.stream().anyMatch(type -> it.names(before.state.type(type).type()));
    session
        .definitions()
        .submit(
            session.definitions().known().state().tables().values().stream()
                .filter(it -> it.droppedAt() == 0 && !isGoing.test(it.name()))
                .flatMap(it -> droppingExpressions(it, namesAny).stream())
                .toList());
  }

  private static List<Command.Definition> droppingExpressions(
      Table table, Predicate<@Nullable StoredExpression> goes) {
    List<Command.Definition> commands = new ArrayList<>();
    table
        .schema()
        .defaults()
        .forEach(
            (id, it) -> {
              if (goes.test(it.expression())) {
                String column = table.schema().column(id).name();
                commands.add(
                    new Command.ChangeConstraints(
                        table.id(), new ConstraintChange.SetDefault(column, null, null)));
              }
            });
    for (Constraint it : table.schema().constraints()) {
      if (goes.test(it.condition())) {
        commands.add(
            new Command.ChangeConstraints(table.id(), new ConstraintChange.Drop(it.name(), true)));
      }
    }
    for (Index it : table.indexes()) {
      if (goes.test(it.where())) {
        commands.add(new Command.DropIndexes(List.of(it.name())));
      }
    }
    return commands;
  }

  /** By the ids of living tables. */
  private Map<Integer, List<Column>> columnsOf(String name) {
    DataType type = state.type(name).type();
    Map<Integer, List<Column>> found = new TreeMap<>();
    for (Table table : state.tables().values()) {
      List<Column> columns =
          table.schema().columns().stream().filter(it -> it.type().scalar().equals(type)).toList();
      if (table.droppedAt() == 0 && !columns.isEmpty()) {
        found.put(table.id(), columns);
      }
    }
    return found;
  }

  private void requireNoView(String type, String wayOut) {
    for (String dependent : viewsNaming(type)) {
      throw SqlState.DEPENDED_ON.error(
          "view \"%s\" names the type %s; %s".formatted(dependent, type, wayOut));
    }
  }

  private List<String> viewsNaming(String type) {
    String word = state.access().bareName(type).replace("\"", "\"\"").toLowerCase(Locale.ROOT);
    return state.views().values().stream()
        .filter(it -> it.query().toLowerCase(Locale.ROOT).contains(word))
        .filter(
            it ->
                ViewContents.of(it, session, state).values().stream()
                    .anyMatch(named -> named instanceof Tables.Type && named.name().equals(type)))
        .map(View::name)
        .toList();
  }

  private static String permanent(String stored) {
    if (Namespace.isTemporary(stored)) {
      throw SqlState.NOT_SUPPORTED.error("a temporary type is not supported");
    }
    return stored;
  }
}
