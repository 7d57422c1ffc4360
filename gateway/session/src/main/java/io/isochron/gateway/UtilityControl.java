package io.isochron.gateway;

import io.isochron.catalog.state.CatalogState;
import io.isochron.core.error.SqlState;
import io.isochron.gateway.read.ReadRules;
import io.isochron.gateway.read.Snapshot;
import io.isochron.gateway.session.SessionState;
import io.isochron.pgwire.Result;
import io.isochron.sql.Tables;
import io.isochron.sql.statement.Statement;

/** The statements that only have to find their tables. They block. */
record UtilityControl(SessionState session, Snapshot snapshot) {
  /** The engines merge their files by themselves, and the planner keeps no statistics. */
  Result vacuum(Statement.Vacuum statement) {
    CatalogState state = session.fresh();
    statement.tables().forEach(name -> ReadRules.latest(state, session.searchPath(), name));
    return new Result.Completed(statement.tag());
  }

  /** Fixes the transaction's delta, which keeps the tables as they are for it and stops nobody. */
  Result share(Statement.ShareTables statement, boolean inBlock) {
    if (!inBlock) {
      throw SqlState.NO_ACTIVE_TRANSACTION.error(
          "LOCK TABLE can only be used in transaction blocks");
    }
    statement.tables().forEach(name -> snapshot.resolve(Tables.Reference.current(name)));
    snapshot.noteRead();
    return new Result.Completed("LOCK TABLE");
  }
}
