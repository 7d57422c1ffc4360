package io.isochron.gateway.change;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Reference;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.gateway.read.CompiledPlan;
import io.isochron.gateway.read.Parameters;
import io.isochron.gateway.read.ReadRules;
import io.isochron.gateway.read.SearchPath;
import io.isochron.gateway.session.SessionState;
import io.isochron.pgwire.Result;
import io.isochron.sql.Planner;
import io.isochron.sql.statement.Statement;
import io.isochron.sql.statement.TableName;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** TRUNCATE. It deletes every row, so that the history stays. It blocks. */
public final class Truncation {
  private Truncation() {}

  public static Result run(SessionState session, Statement.Truncate statement) {
    Changes.lockLatest(session, statement.tables(), session.settings());
    Map<Integer, TableName> tables = new LinkedHashMap<>();
    statement
        .tables()
        .forEach(
            name ->
                tables.put(
                    ReadRules.latest(known(session), session.searchPath(), name).id(), name));
    for (Deque<Integer> rest = new ArrayDeque<>(tables.keySet()); !rest.isEmpty(); ) {
      CatalogState state = known(session);
      for (Reference reference : Reference.to(rest.remove(), state.tables().values())) {
        TableName child = SearchPath.qualified(state, reference.child().name());
        if (tables.putIfAbsent(reference.child().id(), child) == null) {
          if (!statement.cascade()) {
            throw SqlState.NOT_SUPPORTED
                .error("cannot truncate a table referenced in a foreign key constraint")
                .with(
                    IsochronException.Field.HINT,
                    "Truncate table \"%s\" at the same time, or use TRUNCATE ... CASCADE."
                        .formatted(child));
          }
          Changes.lockLatest(session, List.of(child), session.settings());
          rest.add(reference.child().id());
        }
      }
    }
    for (TableName name : tables.values()) {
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
                  restartSequences(session, tables.keySet());
                  return done;
                },
                false);
  }

  private static void restartSequences(SessionState session, Set<Integer> tables) {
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

  /** The state as the transaction sees it, without waiting for a fresh one. */
  static CatalogState known(SessionState session) {
    return session.definitions().over(session.cluster().catalog().state()).state();
  }
}
