package io.isochron.gateway.change;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Index;
import io.isochron.catalog.state.Namespace;
import io.isochron.catalog.state.Table;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Backoff;
import io.isochron.gateway.read.ReadRules;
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
    // A missing column is an error even where IF NOT EXISTS would skip the index.
    statement.columns().forEach(table::column);
    String schema = state.access().schemaOf(table.name());
    String bare = statement.name() != null ? statement.name() : freeName(state, table, statement);
    String name = session.searchPath().place(state, new TableName(schema, bare));
    try {
      if (keyedBy(state, name).isPresent()) {
        throw SqlState.DUPLICATE_TABLE.error("relation \"%s\" already exists".formatted(name));
      }
      Command.CreateIndex create = new Command.CreateIndex(table.id(), name, statement.columns());
      Definitions.submit(session, create);
    } catch (IsochronException e) {
      if (!statement.ifNotExists() || e.state() != SqlState.DUPLICATE_TABLE) {
        throw e;
      }
    }
    if (!table.copies().contains(Index.ENGINE)) {
      return new Result.Completed(
          tag,
          SqlState.WARNING.error(
              "indexes are kept in the row engine, which does not hold \"%s\"; add it with ALTER TABLE"
                  .formatted(table.name())));
    }
    session.definitions().afterCommit(entry -> awaitBuilt(session, table, entry));
    return new Result.Completed(tag);
  }

  private static void awaitBuilt(SessionState session, Table table, long entry) {
    Backoff pauses = new Backoff(Duration.ofMillis(5), Duration.ofMillis(200));
    while (!session.cluster().reads().areIndexesBuilt(table, entry)) {
      session.cancellation().check();
      session.cluster().scheduler().sleep(pauses.next());
    }
  }

  /** As PostgreSQL names an index. */
  private static String freeName(CatalogState state, Table table, Statement.CreateIndex index) {
    String columns = String.join("_", index.columns());
    String schema = state.access().schemaOf(table.name());
    String bare = state.access().bareName(table.name());
    String name = IndexNames.of(bare, columns, "idx");
    for (int number = 1; state.hasRelation(Namespace.storedName(schema, name)); number++) {
      name = IndexNames.of(bare, columns, "idx" + number);
    }
    return name;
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

  /** The table whose primary key's index has this name. */
  private static Optional<Table> keyedBy(CatalogState state, String name) {
    return state.tables().values().stream()
        .filter(table -> table.droppedAt() == 0 && keyName(state, table).equals(name))
        .findFirst();
  }

  private static String keyName(CatalogState state, Table table) {
    return Namespace.storedName(
        state.access().schemaOf(table.name()),
        IndexNames.ofKey(state.access().bareName(table.name())));
  }

  public static Result drop(SessionState session, Statement.DropIndexes statement) {
    String tag = "DROP INDEX";
    CatalogState state = session.fresh();
    List<String> names =
        statement.names().stream()
            .map(name -> session.searchPath().find(state, name))
            .filter(name -> isIndex(state, name) || !statement.ifExists())
            .toList();
    if (!names.isEmpty()) {
      Definitions.submit(session, new Command.DropIndexes(names));
    }
    return new Result.Completed(tag);
  }
}
