package io.isochron.gateway.change;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.CatalogState;
import io.isochron.core.error.SqlState;
import io.isochron.gateway.read.ReadRules;
import io.isochron.gateway.session.SessionState;
import io.isochron.gateway.settings.Setting;
import io.isochron.pgwire.Result;
import io.isochron.sql.statement.Statement;
import java.util.List;

/** CREATE TAG and DROP TAG, which take no delta. They block. */
public final class Tags {
  private Tags() {}

  public static Result create(SessionState session, Statement.CreateTag statement) {
    String what = "CREATE TAG";
    Definitions.requireOwnWrite(session, what);
    if (!Setting.namesTag(statement.name())) {
      throw SqlState.INVALID_PARAMETER.error(
          "SET delta would not take \"%s\" for a tag; choose another name"
              .formatted(statement.name()));
    }
    CatalogState state = session.fresh();
    if (statement.delta() != null) {
      session.definitions().requireCommitted(statement.delta());
    }
    long delta = statement.delta() == null ? state.lastDelta() : statement.delta();
    List<Integer> tables =
        statement.tables().stream()
            .map(name -> ReadRules.table(state, ReadRules.storedName(name), delta).id())
            .toList();
    Definitions.submit(
        session, new Command.CreateTag(statement.name(), delta, tables, session.user()));
    return new Result.Completed(what);
  }

  public static Result drop(SessionState session, Statement.DropTag statement) {
    String what = "DROP TAG";
    Definitions.requireOwnWrite(session, what);
    if (!statement.ifExists() || session.fresh().tags().containsKey(statement.name())) {
      Definitions.submit(session, new Command.DropTag(statement.name()));
    }
    return new Result.Completed(what);
  }
}
