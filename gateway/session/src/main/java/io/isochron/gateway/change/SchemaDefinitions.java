package io.isochron.gateway.change;

import static java.util.Objects.requireNonNullElse;

import io.isochron.catalog.Command;
import io.isochron.catalog.TypeChange;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Right;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.Sequence;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.View;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.gateway.session.CatalogView;
import io.isochron.gateway.session.SessionState;
import io.isochron.pgwire.Result;
import io.isochron.sql.statement.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** CREATE, ALTER and DROP SCHEMA. They block. */
public final class SchemaDefinitions {
  private SchemaDefinitions() {}

  public static Result create(SessionState session, Statement.CreateSchema statement) {
    String owner = requireNonNullElse(statement.owner(), session.user());
    try {
      Definitions.submit(
          session, new Command.CreateSchema(requireNonNullElse(statement.name(), owner), owner));
    } catch (IsochronException e) {
      if (!statement.ifNotExists() || e.state() != SqlState.DUPLICATE_SCHEMA) {
        throw e;
      }
    }
    return new Result.Completed("CREATE SCHEMA");
  }

  public static Result give(SessionState session, Statement.SetSchemaOwner statement) {
    Securable schema = session.fresh().access().schema(statement.name());
    String owner = requireNonNullElse(statement.owner(), session.user());
    Definitions.submit(
        session, new Command.SetOwner(schema, owner, Map.of(schema, statement.name())));
    return new Result.Completed("ALTER SCHEMA");
  }

  /** CASCADE drops tables without PURGE, so their old deltas stay readable. */
  public static Result drop(SessionState session, Statement.DropSchemas statement) {
    session.definitions().takeLabel();
    CatalogView view = session.catalogView();
    CatalogState state = view.state();
    List<String> schemas =
        statement.names().stream()
            .filter(it -> !statement.ifExists() || state.access().findSchema(it).isPresent())
            .distinct()
            .toList();
    schemas.forEach(it -> session.rights(state).require(Right.OWNER, state.access().schema(it)));

    List<Command.Definition> commands = new ArrayList<>();
    if (statement.cascade()) {
      commands.addAll(emptying(session, view, it -> schemas.contains(state.access().schemaOf(it))));
    }
    schemas.forEach(it -> commands.add(new Command.DropSchema(it)));
    session.definitions().submit(commands);
    return new Result.Completed("DROP SCHEMA");
  }

  static List<Command.Definition> emptying(
      SessionState session, CatalogView view, Predicate<String> isInside) {
    List<Table> tables = living(view.state(), isInside);
    tables.forEach(table -> session.rights(view.state()).require(Right.OWNER, table));
    session.definitions().lockToDrop(tables, view);
    List<String> types = view.state().types().keySet().stream().filter(isInside).toList();
    if (types.isEmpty()) {
      return dropsOf(view.state(), isInside, session.user());
    }
    TypeDefinitions.dropDependents(session, view, types, isInside);
    // Views may have gone with those. A table that has come since is not held, and must stay.
    CatalogState after = session.definitions().known().state();
    Predicate<String> isNew = it -> after.hasRelation(it) && !view.state().hasRelation(it);
    return dropsOf(after, isInside.and(isNew.negate()), session.user());
  }

  private static List<Table> living(CatalogState state, Predicate<String> isInside) {
    return state.tables().values().stream()
        .filter(table -> table.droppedAt() == 0 && isInside.test(table.name()))
        .toList();
  }

  /** What drops all the things of some stored names. */
  static List<Command.Definition> dropsOf(
      CatalogState state, Predicate<String> isInside, String user) {
    List<Command.Definition> commands = new ArrayList<>();
    List<String> views =
        state.views().values().stream()
            .filter(it -> isInside.test(it.name()) || it.types().stream().anyMatch(isInside))
            .map(View::name)
            .toList();
    if (!views.isEmpty()) {
      commands.add(new Command.DropViews(views, true));
    }
    List<Table> tables = living(state, isInside);
    for (Table table : tables) {
      commands.add(new Command.DropTable(table.id(), false, true, user, null));
    }
    List<String> sequences =
        state.sequences().byName().values().stream()
            .filter(it -> tables.stream().noneMatch(table -> it.belongsTo(table.id())))
            .map(Sequence::name)
            .filter(isInside)
            .toList();
    if (!sequences.isEmpty()) {
      commands.add(new Command.DropSequences(sequences, true));
    }
    state.types().keySet().stream()
        .filter(isInside)
        .forEach(it -> commands.add(new Command.ChangeType(it, new TypeChange.Drop())));
    return commands;
  }
}
