package io.isochron.gateway;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.isochron.core.batch.Vector;
import io.isochron.core.schema.DataType;
import io.isochron.gateway.change.Undo;
import io.isochron.gateway.read.CompiledPlan;
import io.isochron.gateway.read.KeyLookup;
import io.isochron.gateway.read.Parameters;
import io.isochron.gateway.read.PlanCache;
import io.isochron.gateway.read.Queries;
import io.isochron.gateway.read.Snapshot;
import io.isochron.gateway.session.SessionState;
import io.isochron.pgwire.Prepared;
import io.isochron.pgwire.Result;
import io.isochron.pgwire.ResultColumn;
import io.isochron.sql.Tables;
import io.isochron.sql.statement.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A statement of the extended protocol. It is planned again whenever its tables have changed. */
final class PreparedSql implements Prepared {
  private final SessionState session;
  private final PlanCache plans;
  private final Dispatch dispatch;
  private final @Nullable Statement statement;
  private final List<DataType> parameterTypes;
  private final @Nullable List<ResultColumn> columns;
  private final boolean choosesDelta;
  private @Nullable CompiledPlan plan;

  private PreparedSql(
      SessionState session,
      PlanCache plans,
      Dispatch dispatch,
      @Nullable Statement statement,
      List<@Nullable DataType> declared,
      @Nullable CompiledPlan plan) {
    this.session = session;
    this.plans = plans;
    this.dispatch = dispatch;
    this.statement = statement;
    this.plan = plan;
    choosesDelta =
        statement instanceof Statement.Query
            && requireNonNull(plan).planned().resolved().keySet().stream()
                .anyMatch(Tables.Reference::hasParameter);
    parameterTypes =
        plan == null
            ? declared.stream().map(type -> type == null ? DataType.TEXT : type).toList()
            : plan.planned().parameterTypes();
    columns =
        switch (statement) {
          case Statement.Query _ -> requireNonNull(plan).columns();
          case Statement.Change _ ->
              requireNonNull(plan).columns().isEmpty() ? null : plan.columns();
          case Statement.Explain _ -> Queries.EXPLAIN_COLUMNS;
          case Statement.CheckTable _ -> Queries.CHECK_COLUMNS;
          case Statement.Fetch fetch when fetch.gives() ->
              session.transaction().cursors().columns(fetch.cursor());
          case Statement.Revert _ -> Undo.SKIPPED_COLUMNS;
          case Statement.Show show -> SessionControl.columns(show);
          case null, default -> null;
        };
  }

  /** The statement is null if the client's text was empty. */
  static CompletableFuture<Prepared> prepare(
      SessionState session,
      PlanCache plans,
      Dispatch dispatch,
      @Nullable Statement statement,
      List<@Nullable DataType> declared) {
    if (statement != null) {
      dispatch.requireUsable(statement);
    }
    Statement.Plannable plannable =
        switch (statement) {
          case Statement.Plannable itself -> itself;
          case Statement.Explain explain -> explain.statement();
          case Statement.CopyOut copy -> copy.query();
          case Statement.Declare declare -> declare.query();
          case null, default -> null;
        };
    Function<@Nullable CompiledPlan, Prepared> prepared =
        plan -> new PreparedSql(session, plans, dispatch, statement, declared, plan);
    if (plannable == null) {
      return completedFuture(prepared.apply(null));
    }

    Snapshot snapshot = new Snapshot(session, null);
    Supplier<CompletableFuture<Prepared>> planAnew =
        () ->
            dispatch.blocking(
                () ->
                    prepared.apply(
                        snapshot.underAnyColumns(() -> plans.plan(plannable, declared, snapshot))));
    CompiledPlan cached = plans.cached(plannable.source().text(), declared);
    if (cached == null || cached.pointRead() == null) {
      return planAnew.get();
    }
    // Some drivers prepare every point read afresh. With the state at hand, checking one never
    // waits.
    return session
        .cancellation()
        .race(session.cluster().fresh(session.settings()))
        .thenCompose(
            state ->
                cached.holdsFor(snapshot.knowing(state))
                    ? completedFuture(prepared.apply(cached))
                    : planAnew.get());
  }

  @Override
  public List<DataType> parameterTypes() {
    return parameterTypes;
  }

  @Override
  public @Nullable List<ResultColumn> columns() {
    return columns;
  }

  /** A parameter may name a delta at which a table had other columns. */
  @Override
  public CompletableFuture<Prepared> boundTo(Vector[] values) {
    if (statement instanceof Statement.Fetch) {
      // The name may be another cursor's by now.
      return completedFuture(
          new PreparedSql(
              session, plans, dispatch, statement, new ArrayList<>(parameterTypes), null));
    }
    if (!choosesDelta || !(statement instanceof Statement.Query query)) {
      return completedFuture(this);
    }
    Parameters parameters = new Parameters(parameterTypes, values);
    if (new Snapshot(session, parameters).seemsToFit(requireNonNull(plan))) {
      return completedFuture(this);
    }
    dispatch.requireUsable(query);
    session.startStatement();
    List<@Nullable DataType> types = new ArrayList<>(parameterTypes);
    return dispatch.blocking(
        () ->
            new PreparedSql(
                session,
                plans,
                dispatch,
                query,
                types,
                plans.plan(query, types, new Snapshot(session, parameters))));
  }

  @Override
  public CompletableFuture<Result> execute(Vector[] values) {
    if (statement == null) {
      return completedFuture(new Result.Empty());
    }
    Statement toRun = statement;
    Parameters parameters = new Parameters(parameterTypes, values);
    Supplier<CompletableFuture<Result>> general =
        () -> dispatch.run(toRun, false, parameters, this::currentPlan);
    if (!(toRun instanceof Statement.Query)) {
      return general.get();
    }
    dispatch.requireUsable(toRun);
    session.startStatement();
    return KeyLookup.run(session, requireNonNull(plan), parameters, general);
  }

  private CompiledPlan currentPlan(Statement.Plannable plannable, Tables tables) {
    CompiledPlan last = requireNonNull(plan);
    if (last.holdsFor(tables)) {
      return last;
    }
    CompiledPlan next = plans.plan(plannable, new ArrayList<>(parameterTypes), tables);
    if (!next.columns().equals(last.columns())) {
      throw Prepared.columnsChanged();
    }
    plan = next;
    return next;
  }
}
