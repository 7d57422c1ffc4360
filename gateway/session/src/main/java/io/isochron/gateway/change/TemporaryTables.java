package io.isochron.gateway.change;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Namespace;
import io.isochron.catalog.state.Table;
import io.isochron.gateway.read.SearchPath;
import io.isochron.gateway.session.CatalogView;
import io.isochron.gateway.session.SessionState;
import io.isochron.pgwire.Result;
import io.isochron.sql.statement.Statement;
import io.isochron.sql.statement.TableName;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** ON COMMIT and DISCARD TEMP. They block. */
public final class TemporaryTables {
  private TemporaryTables() {}

  static void noteCreated(SessionState session, String name, Statement.OnCommit onCommit) {
    if (Namespace.isTemporary(name)) {
      CatalogState state = session.definitions().known().state();
      int id = state.table(name, state.lastDelta()).orElseThrow().id();
      if (session.latestSavepoint() == 0) {
        forgetDropped(session, state);
      }
      session.temporary().actions().put(id, onCommit);
    }
  }

  /** The table that has taken the place of one gets its action. */
  static void noteRebuilt(SessionState session, Table old) {
    noteCreated(session, old.name(), actionOf(session, old));
  }

  /** A rollback may still bring back a table that the transaction has dropped. */
  private static void forgetDropped(SessionState session, CatalogState state) {
    session
        .temporary()
        .actions()
        .keySet()
        .retainAll(
            Stream.of(state, session.cluster().catalog().state())
                .flatMap(it -> own(session, it))
                .map(Table::id)
                .toList());
  }

  /** Drops and empties tables as part of the write that is about to commit. */
  public static void beforeCommit(SessionState session) {
    if (!session.transaction().ownsWrite() || !session.temporary().actsOnCommit()) {
      return;
    }
    CatalogState state = session.definitions().known().state();
    List<TableName> dropped = new ArrayList<>();
    List<TableName> emptied = new ArrayList<>();
    boolean hasRows = false;
    for (Table table : own(session, state).toList()) {
      TableName name = SearchPath.qualified(state, table.name());
      switch (actionOf(session, table)) {
        case PRESERVE_ROWS -> {}
        case DROP -> dropped.add(name);
        case DELETE_ROWS -> {
          emptied.add(name);
          hasRows |= session.transaction().hasChanged(table.id(), session.settings(), state);
        }
      }
    }
    if (!dropped.isEmpty()) {
      Statement.DropTable drop = new Statement.DropTable(dropped, false, true, false);
      var _ =
          session.tidyTemporary(
              () -> session.definitions().run(() -> Definitions.drop(session, drop), false));
    }
    if (hasRows) {
      var _ =
          session.tidyTemporary(
              () -> Truncation.run(session, new Statement.Truncate(emptied, false, false)));
    }
  }

  private static Statement.OnCommit actionOf(SessionState session, Table table) {
    return session.temporary().actions().getOrDefault(table.id(), Statement.OnCommit.PRESERVE_ROWS);
  }

  public static Result discard(SessionState session) {
    CatalogView view = session.catalogView();
    session
        .definitions()
        .submit(
            session.tidyTemporary(
                () -> SchemaDefinitions.emptying(session, view, session.temporary()::holds)));
    return new Result.Completed("DISCARD TEMP");
  }

  private static Stream<Table> own(SessionState session, CatalogState state) {
    return state.tables().values().stream()
        .filter(it -> it.droppedAt() == 0 && session.temporary().holds(it.name()));
  }
}
