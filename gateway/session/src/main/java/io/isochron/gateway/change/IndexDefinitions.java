package io.isochron.gateway.change;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Index;
import io.isochron.catalog.state.Reservation;
import io.isochron.catalog.state.Table;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Backoff;
import io.isochron.gateway.read.ReadRules;
import io.isochron.gateway.session.SessionState;
import io.isochron.pgwire.Result;
import io.isochron.sql.statement.Statement;
import java.time.Duration;
import java.util.List;

/** CREATE INDEX and DROP INDEX, which take no delta and hold up no write. They block. */
public final class IndexDefinitions {
  private IndexDefinitions() {}

  /** Returns once the index is built. If the wait is cancelled, the build goes on. */
  public static Result create(SessionState session, Statement.CreateIndex statement) {
    String tag = "CREATE INDEX";
    Definitions.requireOwnWrite(session, tag);
    CatalogState state = session.fresh();
    Table table =
        ReadRules.table(state, ReadRules.storedName(statement.table()), state.lastDelta());
    String name = statement.name() != null ? statement.name() : freeName(state, table, statement);
    try {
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
    session.definitions().afterwards(entry -> awaitBuilt(session, table, entry));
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
    String stem = table.name() + "_" + String.join("_", index.columns()) + "_idx";
    String name = stem;
    for (int number = 1; state.hasRelation(name); number++) {
      name = stem + number;
    }
    return name;
  }

  public static Result drop(SessionState session, Statement.DropIndexes statement) {
    String tag = "DROP INDEX";
    Definitions.requireOwnWrite(session, tag);
    CatalogState state = session.fresh();
    statement
        .names()
        .forEach(
            it ->
                session
                    .definitions()
                    .requireUnreserved(Reservation.Kind.RELATION, ReadRules.storedName(it)));
    List<String> names =
        statement.names().stream()
            .map(ReadRules::storedName)
            .filter(name -> !statement.ifExists() || state.findIndexed(name).isPresent())
            .toList();
    if (!names.isEmpty()) {
      Definitions.submit(session, new Command.DropIndexes(names));
    }
    return new Result.Completed(tag);
  }
}
