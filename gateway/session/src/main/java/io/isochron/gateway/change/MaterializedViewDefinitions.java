package io.isochron.gateway.change;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Namespace;
import io.isochron.catalog.state.Right;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.View;
import io.isochron.core.error.SqlState;
import io.isochron.executor.MaterializedViews;
import io.isochron.executor.plan.TableRef;
import io.isochron.gateway.read.CompiledPlan;
import io.isochron.gateway.read.Expansions;
import io.isochron.gateway.read.Parameters;
import io.isochron.gateway.read.Queries;
import io.isochron.gateway.read.ReadRules;
import io.isochron.gateway.read.Snapshot;
import io.isochron.gateway.session.SessionState;
import io.isochron.pgwire.Result;
import io.isochron.sql.Planner;
import io.isochron.sql.Tables;
import io.isochron.sql.statement.Source;
import io.isochron.sql.statement.Statement;
import io.isochron.sql.statement.TableName;
import java.util.List;
import java.util.Map;

/**
 * CREATE and REFRESH MATERIALIZED VIEW. Engine nodes begin to keep a view when it is first read, so
 * both read it once. They block.
 */
public final class MaterializedViewDefinitions {

  private MaterializedViewDefinitions() {}

  public static Result create(SessionState session, Statement.CreateMaterializedView statement) {
    String tag = "CREATE MATERIALIZED VIEW";
    Snapshot snapshot = new Snapshot(session, Parameters.NONE);
    Command.CreateView command =
        ViewDefinitions.command(session, snapshot, statement.definition(), true);
    View view = command.view();
    if (IndexDefinitions.isTaken(snapshot.state(), view.name())) {
      if (statement.ifNotExists()) {
        return new Result.Completed(tag);
      }
      throw SqlState.DUPLICATE_TABLE.error("relation \"%s\" already exists".formatted(view.name()));
    }
    session.rights(snapshot.state()).requireCreatable(view.name());
    if (Namespace.isTemporary(view.name())) {
      throw MaterializedViews.unsupported("that is temporary, or is of a temporary table,");
    }
    if (!view.views().isEmpty()) {
      throw MaterializedViews.unsupported("over another view");
    }

    Tables.View unborn =
        new Tables.View(
            view.name(),
            view.query(),
            view.columns(),
            Map.of(),
            false,
            session.settings().zone(),
            true);
    CompiledPlan plan =
        plan(
            session,
            statement.definition().view(),
            it -> it.view() == null ? unborn : current(it, snapshot));
    if (statement.withData() && readsLatest(session)) {
      tag = "SELECT " + new Queries(session, snapshot, Parameters.NONE).count(plan);
    }
    Definitions.submit(session, command);
    return new Result.Completed(tag);
  }

  private static Tables.Relation current(Tables.Reference reference, Snapshot snapshot) {
    if (reference.period() != TableRef.Period.CURRENT) {
      throw MaterializedViews.unsupported("with FOR SYSTEM_TIME or changes()");
    }
    return snapshot.resolve(reference);
  }

  public static Result refresh(SessionState session, Statement.RefreshView statement) {
    Snapshot snapshot = new Snapshot(session, Parameters.NONE);
    String name = session.searchPath().find(snapshot.state(), statement.view());
    View view = snapshot.state().views().get(name);
    if (view == null || !view.materialized()) {
      throw snapshot.state().hasRelation(name)
          ? SqlState.WRONG_OBJECT_TYPE.error("\"%s\" is not a materialized view".formatted(name))
          : ReadRules.undefined(name);
    }
    session.rights(snapshot.state()).require(Right.OWNER, Securable.view(view.id()));
    if (readsLatest(session)) {
      new Queries(session, snapshot, Parameters.NONE)
          .count(plan(session, statement.view(), snapshot));
    }
    return new Result.Completed("REFRESH MATERIALIZED VIEW");
  }

  /** No node has the changes of a transaction yet, and reading them is refused by default. */
  private static boolean readsLatest(SessionState session) {
    return !session.transaction().holdsWrite()
        && session.settings().write() == null
        && session.settings().delta() == null;
  }

  private static CompiledPlan plan(SessionState session, TableName view, Tables tables) {
    Statement.Query all = new Statement.Query(new Source("SELECT * FROM " + view.quoted(), 0));
    try (Expansions views =
        new Expansions(tables, session.memory(), session.cancellation()::check)) {
      return CompiledPlan.of(Planner.plan(all, List.of(), session.settings().zone(), views));
    }
  }
}
