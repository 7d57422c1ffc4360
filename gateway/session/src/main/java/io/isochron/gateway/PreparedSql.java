package io.isochron.gateway;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.isochron.catalog.state.CatalogState;
import io.isochron.core.batch.Vector;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.core.schema.DataType;
import io.isochron.executor.rows.Rows;
import io.isochron.gateway.change.RunsPlan;
import io.isochron.gateway.change.RunsTogether;
import io.isochron.gateway.change.Undo;
import io.isochron.gateway.consumer.Peek;
import io.isochron.gateway.read.CompiledPlan;
import io.isochron.gateway.read.LoopQueries;
import io.isochron.gateway.read.Parameters;
import io.isochron.gateway.read.PlanCache;
import io.isochron.gateway.read.Queries;
import io.isochron.gateway.read.Receipts;
import io.isochron.gateway.read.Snapshot;
import io.isochron.gateway.session.SessionState;
import io.isochron.pgwire.Prepared;
import io.isochron.pgwire.Result;
import io.isochron.pgwire.ResultColumn;
import io.isochron.sql.Tables;
import io.isochron.sql.statement.Operand;
import io.isochron.sql.statement.Statement;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A statement of the extended protocol. It is planned again whenever its tables have changed. */
final class PreparedSql implements Prepared {
  private static final Set<SqlState> OF_ALTERED_TABLES =
      Set.of(SqlState.NOT_SUPPORTED, SqlState.UNDEFINED_COLUMN);

  private final SessionState session;
  private final PlanCache plans;
  private final Dispatch dispatch;
  private final @Nullable Statement statement;
  private final String text;
  private final List<DataType> parameterTypes;
  private final @Nullable List<ResultColumn> columns;
  private final List<@Nullable DataType> declared;

  /** The indexes of the parameters that name a delta or a time, and so decide the columns. */
  private final Set<Integer> deciding;

  /** The session's {@code delta}, by whose columns the types of the parameters were inferred. */
  private final @Nullable Long typedAt;

  private @Nullable CompiledPlan plan;
  private @Nullable Hold memory;

  /** The plan that {@link #ofRuns} was last made of. */
  private @Nullable CompiledPlan lifted;

  private @Nullable RunsPlan ofRuns;

  /** The latest delta as it was prepared, if known, and the session's steps until then. */
  private @Nullable Long describedAt;

  private long stepsBefore;

  /** Whether that delta may be older than commits to other tables. */
  private boolean isDescribedByLease;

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
    text =
        statement instanceof Statement.Plannable it
            ? it.source().text()
            : session.activity().query();
    this.plan = plan;
    this.declared = declared;
    deciding = plan == null ? Set.of() : deciding(plan);
    typedAt = session.settings().delta();
    parameterTypes =
        plan == null
            ? declared.stream().map(type -> type == null ? DataType.TEXT : type).toList()
            : plan.planned().parameterTypes();
    columns =
        switch (statement) {
          case Statement.Query _, Statement.LockingQuery _ -> requireNonNull(plan).columns();
          case Statement.Change _ ->
              requireNonNull(plan).columns().isEmpty() ? null : plan.columns();
          case Statement.Explain _ -> Queries.EXPLAIN_COLUMNS;
          case Statement.CheckTable _ -> Queries.CHECK_COLUMNS;
          case Statement.VerifyTag _ -> Receipts.COLUMNS;
          case Statement.PeekConsumer _ -> Peek.COLUMNS;
          case Statement.Fetch fetch when fetch.gives() ->
              session.cursorsWith(fetch.cursor()).columns(fetch.cursor());
          case Statement.Execute execute -> dispatch.columns(execute);
          case Statement.Revert _ -> Undo.SKIPPED_COLUMNS;
          case Statement.Show show -> SessionControl.columns(show);
          case null, default -> null;
        };
  }

  private static Set<Integer> deciding(CompiledPlan plan) {
    Set<Integer> indexes = new HashSet<>();
    for (Tables.Reference reference : plan.planned().resolved().keySet()) {
      for (Operand argument : reference.arguments()) {
        if (argument instanceof Operand.Parameter(int index)) {
          indexes.add(index);
        }
      }
    }
    return indexes;
  }

  private static Statement.@Nullable Plannable plannable(@Nullable Statement statement) {
    return switch (statement) {
      case Statement.Plannable itself -> itself;
      case Statement.LockingQuery locking -> locking.query();
      case Statement.Explain explain -> explain.statement();
      case Statement.CreateTableAs create -> create.query();
      case Statement.CopyOut copy -> copy.query();
      case Statement.Declare declare -> declare.query();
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
    Statement.Plannable plannable = plannable(statement);
    if (plannable == null) {
      return completedFuture(new PreparedSql(session, plans, dispatch, statement, declared, null));
    }
    Snapshot snapshot = snapshotFor(plannable, session, null);
    Function<CompiledPlan, PreparedSql> prepared =
        plan -> {
          PreparedSql it = new PreparedSql(session, plans, dispatch, statement, declared, plan);
          it.describedAt = snapshot.latestSeen();
          it.stepsBefore = session.steps();
          return it;
        };
    ZoneId zone = session.settings().zone();
    Supplier<Prepared> planning =
        () ->
            prepared.apply(
                snapshot.underAnyColumns(
                    () ->
                        plans.plan(
                            plannable,
                            declared,
                            zone,
                            snapshot,
                            session.memory(),
                            session.cancellation()::check)));
    Supplier<CompletableFuture<Prepared>> planAnew =
        () ->
            statement instanceof Statement.Change
                ? dispatch.writing(planning)
                : dispatch.blocking(planning);
    CompiledPlan cached = plans.cached(plannable.source().text(), declared, zone);
    if (cached == null
        || cached.pointRead() == null
        || session.definitions().mayBePending()
        || !session.readFloor().hasMinDelta(session.settings())) {
      return planAnew.get();
    }
    // Some drivers prepare every point read afresh. With the state at hand, checking one never
    // waits.
    CatalogState unproven = session.readFloor().unproven(session.settings());
    CatalogState known =
        unproven != null
            ? unproven
            : session.readFloor().leased(cached.pointRead().table().id(), session.settings());
    boolean isKnown =
        known != null
            && cached.planned().resolved().keySet().stream().allMatch(it -> it.isLatest());
    CompletableFuture<Optional<CatalogState>> atHand =
        isKnown
            ? completedFuture(Optional.ofNullable(known))
            : session.cancellation().race(session.cluster().freshIfQuick(session.settings()));
    return atHand.thenCompose(
        state -> {
          if (state.isEmpty() || !cached.holdsFor(snapshot.knowing(state.get()))) {
            return planAnew.get();
          }
          PreparedSql it = prepared.apply(cached);
          it.isDescribedByLease = isKnown && unproven == null;
          return completedFuture(it);
        });
  }

  private static Snapshot snapshotFor(
      Statement.Plannable plannable, SessionState session, @Nullable Parameters parameters) {
    Snapshot snapshot = new Snapshot(session, parameters);
    return plannable instanceof Statement.Query ? snapshot.forQuery() : snapshot;
  }

  @Override
  public List<DataType> parameterTypes() {
    return parameterTypes;
  }

  @Override
  public @Nullable List<ResultColumn> columns() {
    return columns;
  }

  @Override
  public void countIn(Hold memory) {
    memory.add(plan == null ? 0 : plan.viewBytes());
    this.memory = memory;
  }

  /** At another delta a table may have had other columns, which give the parameters other types. */
  @Override
  public CompletableFuture<Prepared> boundTo(IntFunction<Vector> given) {
    if (statement instanceof Statement.Fetch) {
      // The name may be another cursor's by now.
      return completedFuture(
          new PreparedSql(
              session, plans, dispatch, statement, new ArrayList<>(parameterTypes), null));
    }
    Statement.Plannable plannable = plannable(statement);
    boolean deltaMoved =
        !(plannable instanceof Statement.Change)
            && !Objects.equals(typedAt, session.settings().delta())
            && (declared.size() < parameterTypes.size()
                || declared.stream().anyMatch(Objects::isNull));
    boolean lacksLabel = mayLackLabel(given);
    if (plannable == null || deciding.isEmpty() && !deltaMoved && !lacksLabel) {
      return completedFuture(this);
    }
    Vector[] values = new Vector[parameterTypes.size()];
    Arrays.setAll(
        values, i -> deciding.contains(i) ? given.apply(i) : parameterTypes.get(i).newVector(0));
    Parameters parameters = new Parameters(parameterTypes, values);
    if (!lacksLabel
        && !session.definitions().mayBePending()
        && new Snapshot(session, parameters).seemsToFit(requireNonNull(plan))) {
      return completedFuture(this);
    }
    dispatch.requireUsable(plannable);
    session.startStatement();
    ZoneId zone = session.settings().zone();
    return dispatch.blocking(
        () ->
            new PreparedSql(
                session,
                plans,
                dispatch,
                statement,
                declared,
                plans.plan(
                    plannable,
                    lacksLabel && deciding.isEmpty() && !deltaMoved
                        ? new ArrayList<>(EnumParameters.asIn(session.fresh(), parameterTypes))
                        : declared,
                    zone,
                    snapshotFor(plannable, session, parameters),
                    session.memory(),
                    session.cancellation()::check)));
  }

  /** Whether a parameter is no value of its enum, as that was when the statement was prepared. */
  private boolean mayLackLabel(IntFunction<Vector> given) {
    try {
      for (int i = 0; i < parameterTypes.size(); i++) {
        if (EnumParameters.isOfEnum(parameterTypes.get(i))) {
          var _ = given.apply(i);
        }
      }
      return false;
    } catch (IsochronException _) {
      return true; // It is read again under the present labels, and refused then if it is bad.
    }
  }

  @Override
  public Runnable noteNames() {
    return plan == null ? () -> {} : new BoundNames(session, text, plan)::requireSame;
  }

  @Override
  public boolean needsSync() {
    return statement instanceof Statement.Query
        && Queries.commitsAhead(session, requireNonNull(plan));
  }

  @Override
  public CompletableFuture<Result> execute(Vector[] values) {
    return execute(values, false);
  }

  @Override
  public CompletableFuture<Result> executeUndescribed(Vector[] values) {
    return execute(values, true);
  }

  @Override
  public boolean mayRunTogether() {
    return statement instanceof Statement.Change
        && deciding.isEmpty()
        && (lifted == null || ofRuns != null)
        && session.transaction().mayRunTogether(text, session.settings());
  }

  @Override
  public CompletableFuture<List<Result>> executeTogether(int runs, Vector[] values) {
    session.activity().begins(text);
    return dispatch.runTogether(
        (Statement.Change) requireNonNull(statement),
        text,
        tables -> {
          RunsPlan many = runsPlan(tables);
          return many == null ? null : new RunsTogether.Runs(many, _ -> new Rows(runs, values));
        });
  }

  @SuppressWarnings("ReferenceEquality") // Comparing plans takes longer than making one.
  private @Nullable RunsPlan runsPlan(Tables tables) {
    CompiledPlan current = currentPlan((Statement.Change) requireNonNull(statement), tables, true);
    if (current != plan) {
      return null; // It has other columns now, which only a single run knows what to do about.
    }
    if (current != lifted) {
      ofRuns = RunsPlan.of(current);
      lifted = current;
    }
    return ofRuns;
  }

  private CompletableFuture<Result> execute(Vector[] values, boolean undescribed) {
    if (statement == null) {
      return completedFuture(new Result.Empty());
    }
    session.activity().begins(text);
    session.countStep();
    if (isDescribedByLease && !session.syncsNext()) {
      describedAt = null;
    }
    Statement toRun = statement;
    Parameters parameters = new Parameters(parameterTypes, values);
    // Nobody is told of the columns of the query within a DECLARE, a COPY or an EXPLAIN.
    boolean anyColumns =
        undescribed
            || !(toRun instanceof Statement.Plannable || toRun instanceof Statement.LockingQuery);
    Supplier<CompletableFuture<Result>> general =
        () ->
            dispatch.run(
                toRun,
                false,
                false,
                parameters,
                (it, tables) -> currentPlan(it, tables, anyColumns));
    if (!(toRun instanceof Statement.Query)) {
      return general.get();
    }
    dispatch.requireUsable(toRun);
    session.startStatement();
    return LoopQueries.run(session, requireNonNull(plan), parameters, general);
  }

  private CompiledPlan currentPlan(
      Statement.Plannable plannable, Tables tables, boolean anyColumns) {
    CompiledPlan last = requireNonNull(plan);
    if (last.holdsFor(tables)) {
      return last;
    }
    try {
      return replan(plannable, tables, anyColumns);
    } catch (IsochronException e) {
      if (!anyColumns
          && OF_ALTERED_TABLES.contains(e.state())
          && goesBackToDescription(tables)
          && last.holdsFor(tables)) {
        return last;
      }
      throw e;
    }
  }

  /**
   * Under snapshot isolation PostgreSQL fixes a transaction's snapshot as its first query is
   * prepared. So does this, after the fact, if nothing has run since.
   */
  private boolean goesBackToDescription(Tables tables) {
    if (describedAt == null
        || session.steps() != stepsBefore + 1
        || session.fixedDelta() != null
        || session.settings().isReadCommitted()
        || !(statement instanceof Statement.Query && tables instanceof Snapshot snapshot)) {
      return false;
    }
    session.transaction().readAt(describedAt);
    snapshot.followTransaction();
    return true;
  }

  private CompiledPlan replan(Statement.Plannable plannable, Tables tables, boolean anyColumns) {
    CompiledPlan last = requireNonNull(plan);
    CompiledPlan next =
        plans.plan(
            plannable,
            new ArrayList<>(
                EnumParameters.asIn(session.definitions().known().state(), parameterTypes)),
            session.settings().zone(),
            tables,
            session.memory(),
            session.cancellation()::check);
    if (!ResultColumn.describeAlike(next.columns(), last.columns())) {
      if (anyColumns) {
        return next; // For this run alone.
      }
      throw Prepared.columnsChanged();
    }
    if (memory != null) {
      memory.add(next.viewBytes() - last.viewBytes());
    }
    plan = next;
    lifted = null;
    return next;
  }
}
