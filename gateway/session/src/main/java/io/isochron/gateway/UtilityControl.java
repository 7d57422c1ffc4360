package io.isochron.gateway;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.User;
import io.isochron.core.error.SqlState;
import io.isochron.gateway.read.ReadRules;
import io.isochron.gateway.read.Snapshot;
import io.isochron.gateway.session.SessionState;
import io.isochron.pgwire.Result;
import io.isochron.sql.Tables;
import io.isochron.sql.statement.Statement;

/** The statements that change nothing in the catalog. They block. */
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

  /** Schemas ask for these two to get random UUIDs. */
  static Result createExtension(Statement.CreateExtension statement) {
    return new Result.Completed(
        "CREATE EXTENSION",
        SqlState.WARNING.error(
            "nothing was installed; gen_random_uuid() and uuid_generate_v4() are built in, and the rest of %s is not supported"
                .formatted(statement.name())));
  }

  Result grantConnect(Statement.GrantConnect statement) {
    if (!statement.database().equals(session.database())) {
      throw SqlState.UNKNOWN_DATABASE.error(
          "database \"%s\" does not exist".formatted(statement.database()));
    }
    statement.users().stream()
        .map(session::userNamed)
        .filter(it -> !it.equals(User.PUBLIC))
        .forEach(session.fresh().access()::user);
    return new Result.Completed("GRANT");
  }

  /** A snapshot's id is its delta. */
  Result setSnapshot(Statement.SetSnapshot statement) {
    if (session.settings().isReadCommitted()) {
      throw SqlState.NOT_SUPPORTED.error(
          "a snapshot-importing transaction must have isolation level REPEATABLE READ");
    } else if (!session.transaction().isBlank(session.settings())) {
      throw SqlState.ACTIVE_TRANSACTION.error(
          "SET TRANSACTION SNAPSHOT must be called before any query");
    } else if (!statement.id().matches("\\d{1,18}")) {
      throw SqlState.INVALID_PARAMETER.error(
          "invalid snapshot identifier; take it from pg_export_snapshot()");
    }
    long delta = Long.parseLong(statement.id());
    session.fresh().requireCommitted(delta);
    session.transaction().readAt(delta);
    return new Result.Completed("SET");
  }
}
