package io.isochron.gateway.change;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.Command;
import io.isochron.catalog.ConstraintChange;
import io.isochron.catalog.EngineList;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Namespace;
import io.isochron.catalog.state.Right;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.View;
import io.isochron.coordinator.write.Write;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.Shards;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.Constraint;
import io.isochron.core.schema.Schema;
import io.isochron.gateway.read.HiddenKeys;
import io.isochron.gateway.read.OldViews;
import io.isochron.gateway.read.ReadRules;
import io.isochron.gateway.session.CatalogView;
import io.isochron.gateway.session.Cluster;
import io.isochron.gateway.session.SessionState;
import io.isochron.pgwire.Result;
import io.isochron.sql.lex.Token;
import io.isochron.sql.lex.Tokens;
import io.isochron.sql.statement.ColumnDefinition;
import io.isochron.sql.statement.ConstraintDefinition;
import io.isochron.sql.statement.DefaultDefinition;
import io.isochron.sql.statement.Source;
import io.isochron.sql.statement.Statement;
import io.isochron.sql.statement.TableName;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** CREATE TABLE and DROP TABLE. They block. */
public final class Definitions {
  private static final String ENGINES_OPTION = "engines";
  static final String SHARD_BY_OPTION = "shard_by";
  static final String SHARDS_OPTION = "shards";

  /** It tunes PostgreSQL's pages, and has no effect here. */
  static final String FILLFACTOR_OPTION = "fillfactor";

  private Definitions() {}

  public static Result create(SessionState session, Statement.CreateTable asWritten) {
    String tag = "CREATE TABLE";
    CatalogState state = session.fresh();
    TableModels models = new TableModels(session, state, asWritten);
    Statement.CreateTable statement = models.writtenOut();
    String name = session.searchPath().place(state, statement.table());
    Map<String, Column> columns = new LinkedHashMap<>();
    Map<ColumnDefinition, ConstraintChange.SetDefault> computed = new LinkedHashMap<>();
    for (ColumnDefinition written : statement.columns()) {
      ColumnDefinition given = written.resolved(session.searchPath().types(state));
      int id = ColumnIds.of(columns.size(), given.type().holdsBytes());
      ConstraintChange.SetDefault defined = ColumnDefaults.define(session, state, given);
      columns.put(
          given.name(),
          new Column(id, given.name(), given.type(), given.notNull(), defined.constant()));
      if (defined.computed() != null || given.byDefault() instanceof DefaultDefinition.Numbered) {
        computed.put(given, defined);
      }
    }
    requireKnown(statement.options().keySet());
    Command.Definition create =
        new Command.CreateTable(
            name,
            schema(statement, columns, state, name),
            engines(session.cluster(), statement.options()),
            HistoryStatements.age(statement.options(), HistoryStatements.HOT),
            HistoryStatements.age(statement.options(), HistoryStatements.RETAIN),
            session.user(),
            null,
            HistoryStatements.passesTags(statement.options()));
    session.definitions().takeLabel();
    try {
      IndexDefinitions.requireNoIndex(state, name);
      submit(session, create);
    } catch (IsochronException e) {
      if (!statement.ifNotExists() || e.state() != SqlState.DUPLICATE_TABLE) {
        throw e;
      }
      return new Result.Completed(tag);
    }
    HeldTable held = new HeldTable(session, name);
    if (statement.options().containsKey(ExpectEveryOption.NAME)) {
      submit(
          session,
          ExpectEveryOption.set(held.table(), statement.options().get(ExpectEveryOption.NAME)));
    }
    String lease = statement.options().get(ReadLeaseOption.NAME);
    if (lease != null) {
      submit(session, ReadLeaseOption.set(held.table(), lease));
    }
    // A default may name the sequence of any serial column.
    computed.entrySet().stream()
        .sorted(
            Comparator.comparing(
                it -> !(it.getKey().byDefault() instanceof DefaultDefinition.Numbered)))
        .forEachOrdered(
            it ->
                ColumnDefaults.complete(
                    held, it.getKey().name(), it.getKey().byDefault(), it.getValue()));
    if (statement.key() != null && held.bareName().equals(statement.key().name())) {
      IndexDefinitions.requireFree(held.state(), name); // The table has taken it by now.
    }
    new ConstraintDefinitions(held).addAll(statement.constraints());
    NewerByOption.set(held, statement.options().get(NewerByOption.NAME));
    models.copyRestTo(name);
    TemporaryTables.noteCreated(session, name, statement.onCommit());
    return new Result.Completed(tag);
  }

  public static Result drop(SessionState session, Statement.DropTable statement) {
    String tag = "DROP TABLE";
    session.definitions().takeLabel();
    CatalogView view = session.catalogView();
    CatalogState state = view.state();
    Set<Integer> ids = new LinkedHashSet<>();
    List<Table> living = new ArrayList<>();
    List<String> absent = new ArrayList<>();
    for (TableName name : statement.tables()) {
      String stored = session.searchPath().find(state, name);
      if (statement.purge() && !state.hasRelation(stored) && leftNothing(session, state, name)) {
        continue;
      }
      // PURGE also reaches a table that has been dropped without it.
      Optional<Table> last =
          ReadRules.everNamed(state, stored)
              .filter(table -> statement.purge() || table.droppedAt() == 0)
              .reduce((_, later) -> later);
      View named = state.views().get(stored);
      if (last.isEmpty() && named != null && named.materialized()) {
        throw SqlState.WRONG_OBJECT_TYPE.error(
            "\"" + name + "\" is not a table; use DROP MATERIALIZED VIEW");
      }
      if (last.isEmpty() && !statement.purge() && state.hasRelation(stored)) {
        throw SqlState.WRONG_OBJECT_TYPE.error("\"" + name + "\" is not a table");
      }
      if (last.isEmpty() && !statement.ifExists()) {
        throw SqlState.UNDEFINED_TABLE.error("table \"" + name + "\" does not exist");
      }
      last.ifPresent(table -> session.rights(state).require(Right.OWNER, table));
      last.ifPresent(table -> ReadRules.requireAsRead(session, state, name, table));
      if (last.isPresent() && ids.add(last.get().id()) && last.get().droppedAt() == 0) {
        living.add(last.get());
      }
      if (!state.hasRelation(stored)) {
        absent.add(stored);
      }
    }

    List<Command.Definition> commands = new ArrayList<>();
    List<String> oldViews =
        statement.purge() && !ids.isEmpty() ? OldViews.reading(ids, session, state) : List.of();
    if (!oldViews.isEmpty()) {
      if (!statement.cascade()) {
        throw SqlState.DEPENDED_ON.error(
            "cannot purge the table because view \"%s\" depends on it; drop that view first, or add CASCADE"
                .formatted(oldViews.getFirst()));
      }
      commands.add(new Command.DropViews(oldViews, true));
    }
    for (Table table : living) {
      // A foreign key between two of the tables needs no CASCADE.
      for (Constraint.ForeignKey key : table.schema().constraints(Constraint.ForeignKey.class)) {
        if (key.parent() != table.id() && ids.contains(key.parent())) {
          commands.add(
              new Command.ChangeConstraints(
                  table.id(), new ConstraintChange.Drop(key.name(), false)));
        }
      }
    }
    ids.forEach(
        id ->
            commands.add(
                new Command.DropTable(
                    id, statement.purge(), statement.cascade(), session.user(), null)));
    session.definitions().lockToDrop(living, view);
    session.definitions().submit(commands, absent);
    return new Result.Completed(tag);
  }

  /** Whether the last table of a name is one that the transaction has made and dropped. */
  private static boolean leftNothing(SessionState session, CatalogState state, TableName name) {
    Write own = session.transaction().ownWrite();
    if (own == null || !own.branch().hasDefinitions()) {
      return false;
    }
    Set<String> names = Write.requireOpen(state, own.id()).definitions().namesOfVanishedTables();
    return names.contains(session.searchPath().find(state, name, names::contains));
  }

  static void submit(SessionState session, Command.Definition command) {
    session.definitions().submit(List.of(command));
  }

  private static Schema schema(
      Statement.CreateTable statement,
      Map<String, Column> columns,
      CatalogState state,
      String table) {
    ConstraintDefinition.PrimaryKey key = statement.key();
    List<String> names = key == null ? List.of() : key.columns();
    List<Integer> ids = names.stream().map(name -> requireNonNull(columns.get(name)).id()).toList();
    Schema schema =
        new Schema(List.copyOf(columns.values()), ids, shardBy(statement, names))
            .withShards(shards(statement.options()));
    if (key == null) {
      return HiddenKeys.of(schema, columns.size());
    }
    String name = key.name();
    if (name == null) {
      name = IndexDefinitions.freeName(state, table, List.of(), "pkey");
    } else if (!state.hasRelation(table)) {
      IndexDefinitions.requireFree(
          state, Namespace.storedName(state.access().schemaOf(table), name));
    }
    return schema.withConstraints(List.of(new Constraint.PrimaryKey(name, ids)));
  }

  static int shards(Map<String, String> options) {
    String given = options.getOrDefault(SHARDS_OPTION, Integer.toString(Shards.DEFAULT)).strip();
    if (!given.matches("[0-9]{1,9}") || !Shards.isValidCount(Integer.parseInt(given))) {
      throw SqlState.INVALID_PARAMETER.error(
          "shards must be a power of two from 1 to %d, not \"%s\"".formatted(Shards.MOST, given));
    }
    return Integer.parseInt(given);
  }

  private static int shardBy(Statement.CreateTable statement, List<String> key) {
    String named = statement.options().get(SHARD_BY_OPTION);
    if (named == null) {
      return 0;
    }

    Tokens tokens = new Source(named, 0).tokens();
    List<String> names = tokens.list(tokens::name);
    tokens.expect(Token.Kind.END);
    if (names.size() > key.size() || !key.subList(0, names.size()).equals(names)) {
      throw SqlState.INVALID_PARAMETER.error(
          "shard_by must name the first columns of the primary key (%s), in that order"
              .formatted(String.join(", ", key)));
    }
    return names.size() == key.size() ? 0 : names.size();
  }

  static void requireKnown(Collection<String> options) {
    for (String option : options) {
      if (!option.equals(ENGINES_OPTION)
          && !option.equals(SHARDS_OPTION)
          && !option.equals(SHARD_BY_OPTION)
          && !option.equals(NewerByOption.NAME)
          && !option.equals(ExpectEveryOption.NAME)
          && !option.equals(FILLFACTOR_OPTION)
          && !option.equals(ReadLeaseOption.NAME)
          && !HistoryStatements.POLICIES.contains(option)) {
        throw SqlState.INVALID_PARAMETER.error(
            "unrecognized parameter \""
                + option
                + "\"; a table takes \"engines\", \"shards\", \"shard_by\", \"newer_by\", \"expect_every\", \"read_lease\", \"hot_history\", \"retain_history\" and \"keep_between_tags\"");
      }
    }
  }

  static List<String> engines(Cluster cluster, Map<String, String> options) {

    String named = options.get(ENGINES_OPTION);
    if (named == null) {
      return cluster.defaultEngines();
    }
    List<String> engines = EngineList.parse(named);
    engines.forEach(cluster::requireEngine);
    return engines;
  }
}
