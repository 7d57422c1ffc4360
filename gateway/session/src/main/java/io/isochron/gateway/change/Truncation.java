package io.isochron.gateway.change;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Reference;
import io.isochron.catalog.state.Right;
import io.isochron.catalog.state.Securable;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.gateway.read.CompiledPlan;
import io.isochron.gateway.read.Parameters;
import io.isochron.gateway.read.ReadRules;
import io.isochron.gateway.read.SearchPath;
import io.isochron.gateway.session.NamedTables;
import io.isochron.gateway.session.SessionState;
import io.isochron.pgwire.Result;
import io.isochron.sql.Planner;
import io.isochron.sql.statement.Statement;
import io.isochron.sql.statement.TableName;
import java.util.ArrayList;
import java.util.List;

/** TRUNCATE. It deletes every row, so that the history stays. It blocks. */
public final class Truncation {
  private Truncation() {}

  public static Result run(SessionState session, Statement.Truncate statement) {
    CatalogState locked =
        NamedTables.take(
            session,
            session.fresh(),
            state -> tablesOf(session, state, statement),
            ids -> session.transaction().lock(ids, session.settings()));
    statement.tables().forEach(name -> ReadRules.toChange(session, locked, name));
    List<Integer> tables = tablesOf(session, locked, statement);
    for (int id : tables) {
      TableName name = SearchPath.qualified(locked, locked.nameOf(Securable.table(id)));
      Statement.Change delete = Statement.Truncate.delete(name);
      var _ =
          Changes.run(
              session,
              delete,
              Parameters.NONE,
              it ->
                  CompiledPlan.of(Planner.plan(delete, List.of(), session.settings().zone(), it)));
    }
    Result done = new Result.Completed("TRUNCATE TABLE");
    return !statement.restartsIdentity()
        ? done
        : session
            .definitions()
            .run(
                () -> {
                  restartSequences(session, tables);
                  return done;
                },
                false);
  }

  /** Those that it names, and with CASCADE all that refer to them. */
  private static List<Integer> tablesOf(
      SessionState session, CatalogState state, Statement.Truncate statement) {
    List<Integer> tables = new ArrayList<>(Changes.latestIds(session, state, statement.tables()));
    for (int next = 0; next < tables.size(); next++) {
      session.rights(state).require(Right.TRUNCATE, Securable.table(tables.get(next)));
      for (Reference reference : Reference.to(tables.get(next), state.tables().values())) {
        if (tables.contains(reference.child().id())) {
          continue;
        }
        if (!statement.cascade()) {
          throw SqlState.NOT_SUPPORTED
              .error("cannot truncate a table referenced in a foreign key constraint")
              .with(
                  IsochronException.Field.HINT,
                  "Truncate table \"%s\" at the same time, or use TRUNCATE ... CASCADE."
                      .formatted(SearchPath.qualified(state, reference.child().name())));
        }
        tables.add(reference.child().id());
      }
    }
    return tables;
  }

  private static void restartSequences(SessionState session, List<Integer> tables) {
    session
        .definitions()
        .submit(
            session.fresh().sequences().byName().values().stream()
                .filter(it -> tables.stream().anyMatch(it::belongsTo))
                .map(
                    it ->
                        new Command.AlterSequence(
                            it, it.name(), it.options(), it.ownedBy(), it.options().start()))
                .toList());
  }
}
