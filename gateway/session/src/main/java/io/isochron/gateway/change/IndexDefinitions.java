package io.isochron.gateway.change;

import io.isochron.catalog.Command;
import io.isochron.catalog.ConstraintChange;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Comment;
import io.isochron.catalog.state.Index;
import io.isochron.catalog.state.Namespace;
import io.isochron.catalog.state.Right;
import io.isochron.catalog.state.Table;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Backoff;
import io.isochron.core.schema.Constraint;
import io.isochron.core.schema.StoredExpression;
import io.isochron.gateway.read.ReadRules;
import io.isochron.gateway.read.ViewStrings;
import io.isochron.gateway.session.RelationNames;
import io.isochron.gateway.session.SessionState;
import io.isochron.pgwire.Result;
import io.isochron.sql.statement.IndexNames;
import io.isochron.sql.statement.Statement;
import io.isochron.sql.statement.TableName;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** CREATE INDEX and DROP INDEX, which take no delta and hold up no write. They block. */
public final class IndexDefinitions {
  private IndexDefinitions() {}

  /** Its transaction's commit returns once the index is built. A cancel ends only that wait. */
  public static Result create(SessionState session, Statement.CreateIndex statement) {
    String tag = "CREATE INDEX";
    CatalogState state = session.fresh();
    Table table =
        ReadRules.table(
            state, session.searchPath().find(state, statement.table()), state.lastDelta());
    ReadRules.requireAsRead(session, state, statement.table(), table);
    // A missing column is an error even where IF NOT EXISTS would skip the index.
    statement.columns().forEach(table::column);
    StoredExpression where =
        statement.where() == null
            ? null
            : ConstraintDefinitions.predicate(
                statement.where(), statement.table().name(), table.schema(), session);
    String schema = state.access().schemaOf(table.name());
    String bare =
        statement.name() != null
            ? statement.name()
            : freeName(state, table.name(), statement.columns(), "idx");
    String name = session.searchPath().place(state, new TableName(schema, bare));
    try {
      session.rights(state).require(Right.OWNER, table);
      requireFree(state, name);
      Command.CreateIndex create =
          new Command.CreateIndex(table.id(), name, statement.columns(), where);
      Definitions.submit(session, create);
    } catch (IsochronException e) {
      if (!statement.ifNotExists() || e.state() != SqlState.DUPLICATE_TABLE) {
        throw e;
      }
      session.definitions().requireSettled(name);
    }
    if (!table.copies().contains(Index.ENGINE)) {
      return new Result.Completed(
          tag,
          SqlState.WARNING.error(
              "indexes are kept in the row engine, which does not hold \"%s\"; add it with ALTER TABLE"
                  .formatted(table.name())));
    }
    awaitBuiltAtCommit(session, table);
    return new Result.Completed(tag);
  }

  /** A unique index is a constraint, so it takes the table and a delta. */
  public static Result create(SessionState session, Statement.CreateUniqueIndex statement) {
    session.definitions().takeLabel();
    CatalogState state = session.fresh();
    Table table = ReadRules.toDefine(session, state, statement.table());
    String name = statement.index().name();
    if (!statement.ifNotExists()
        || name == null
        || !isTaken(state, Namespace.storedName(state.access().schemaOf(table.name()), name))) {
      new ConstraintDefinitions(HeldTable.take(session, table)).add(statement.index());
    } else {
      session.definitions().requireSettled(table.name());
    }
    return new Result.Completed("CREATE INDEX");
  }

  /** The engines know an index by its columns, so they keep it. */
  public static Result rename(SessionState session, Statement.RenameIndex statement) {
    CatalogState state = session.fresh();
    String name = session.searchPath().find(state, statement.index(), it -> isTaken(state, it));
    if (!isTaken(state, name)) {
      if (!statement.ifExists()) {
        throw ReadRules.undefined(name);
      }
      return new Result.Completed("ALTER INDEX");
    }
    Table table = keyedBy(state, name).orElseGet(() -> state.indexed(name));
    String bare = state.access().bareName(name);
    Index index =
        table.indexes().stream().filter(it -> it.name().equals(name)).findAny().orElse(null);
    if (index == null
        || table.schema().constraint(bare).orElse(null) instanceof Constraint.Unique) {
      new ConstraintDefinitions(HeldTable.take(session, table)).renameIndexed(bare, statement.to());
    } else {
      String to =
          session
              .searchPath()
              .place(state, new TableName(state.access().schemaOf(name), statement.to()));
      requireFree(state, to);
      List<String> columns =
          index.columns().stream().map(id -> table.schema().column(id).name()).toList();
      session
          .definitions()
          .submit(
              List.of(
                  new Command.DropIndexes(List.of(name)),
                  new Command.CreateIndex(table.id(), to, columns, index.where())));
      NamingStrings.follow(session, name, to);
    }
    session
        .definitions()
        .submit(
            CommentDefinitions.following(state, table, Comment.Part.INDEX, bare, statement.to()));
    return new Result.Completed("ALTER INDEX");
  }

  static void awaitBuiltAtCommit(SessionState session, Table table) {
    if (table.copies().contains(Index.ENGINE)) {
      session.definitions().afterCommit(entry -> awaitBuilt(session, table, entry));
    }
  }

  private static void awaitBuilt(SessionState session, Table table, long entry) {
    Backoff pauses = new Backoff(Duration.ofMillis(5), Duration.ofMillis(200));
    while (!session.cluster().reads().areIndexesBuilt(table, entry)) {
      session.cancellation().check();
      session.cluster().scheduler().sleep(pauses.next());
    }
  }

  /** As PostgreSQL names an index, a constraint or a sequence of a table. */
  static String freeName(CatalogState state, String table, List<String> columns, String suffix) {
    String schema = state.access().schemaOf(table);
    for (int number = 0; ; number++) {
      String name =
          IndexNames.of(
              state.access().bareName(table),
              String.join("_", columns),
              number == 0 ? suffix : suffix + number);
      if (!isTaken(state, Namespace.storedName(schema, name))
          && state
              .table(table, state.lastDelta())
              .flatMap(it -> it.schema().constraint(name))
              .isEmpty()) {
        return name;
      }
    }
  }

  static boolean exists(CatalogState state, String index) {
    return state.findIndexed(index).isPresent() || keyedBy(state, index).isPresent();
  }

  static boolean isTaken(CatalogState state, String name) {
    return ViewStrings.exists(state, name);
  }

  static void requireFree(CatalogState state, String name) {
    if (isTaken(state, name)) {
      throw SqlState.DUPLICATE_TABLE.error("relation \"%s\" already exists".formatted(name));
    }
  }

  /** The catalog refuses the name of a table, a view or a sequence, but not of every index. */
  static void requireNoIndex(CatalogState state, String name) {
    if (exists(state, name)) {
      requireFree(state, name);
    }
  }

  /** Whether it names an index that can be dropped. Refuses any other thing of that name. */
  private static boolean isIndex(CatalogState state, String name) {
    if (state.findIndexed(name).isPresent()) {
      return true;
    }
    if (state.hasRelation(name)) {
      throw SqlState.WRONG_OBJECT_TYPE.error("\"%s\" is not an index".formatted(name));
    }
    Optional<Table> keyed = keyedBy(state, name);
    if (keyed.isPresent()) {
      throw SqlState.DEPENDED_ON.error(
          "cannot drop index %s because the primary key of table %s requires it"
              .formatted(name, keyed.get().name()));
    }
    return false;
  }

  private static Optional<Table> keyedBy(CatalogState state, String name) {
    return new RelationNames(state).keyedBy(name);
  }

  public static Result drop(SessionState session, Statement.DropIndexes statement) {
    String tag = "DROP INDEX";
    CatalogState state = session.fresh();
    List<String> names =
        statement.names().stream()
            .map(name -> session.searchPath().find(state, name, it -> isTaken(state, it)))
            .filter(name -> isIndex(state, name) || !statement.ifExists())
            .toList();
    session
        .definitions()
        .submit(
            names.stream()
                .distinct()
                .map(name -> dropping(state, name, statement.cascade()))
                .toList());
    return new Result.Completed(tag);
  }

  private static Command.Definition dropping(CatalogState state, String index, boolean cascade) {
    Table table = state.indexed(index);
    String name = state.access().bareName(index);
    if (!(table.schema().constraint(name).orElse(null) instanceof Constraint.Unique unique)) {
      return new Command.DropIndexes(List.of(index));
    } else if (!unique.isIndex()) {
      throw SqlState.DEPENDED_ON.error(
          "cannot drop index %s because constraint %s on table %s requires it"
              .formatted(index, name, table.name()));
    }
    return new Command.ChangeConstraints(table.id(), new ConstraintChange.Drop(name, cascade));
  }
}
