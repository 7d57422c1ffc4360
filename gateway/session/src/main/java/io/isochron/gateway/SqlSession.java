package io.isochron.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.isochron.catalog.machine.Step;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.schema.DataType;
import io.isochron.gateway.read.CompiledPlan;
import io.isochron.gateway.read.Parameters;
import io.isochron.gateway.read.PlanCache;
import io.isochron.gateway.session.SessionState;
import io.isochron.gateway.session.Transaction;
import io.isochron.pgvalues.ValueFormat;
import io.isochron.pgvalues.ValueFormats;
import io.isochron.pgwire.Prepared;
import io.isochron.pgwire.Result;
import io.isochron.pgwire.ResultColumn;
import io.isochron.pgwire.Session;
import io.isochron.sql.Template;
import io.isochron.sql.statement.Footprint;
import io.isochron.sql.statement.Statement;
import io.isochron.sql.statement.Statements;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One client's session, as the protocol drives it. Nothing here blocks. */
public final class SqlSession implements Session {
  /** Longer texts are cut into statements away from the event loop. */
  private static final int INLINE_CHARACTERS = 4096;

  private final SessionState session;
  private final PlanCache plans;
  private final Dispatch dispatch;

  public SqlSession(SessionState session, PlanCache plans) {
    this.session = session;
    this.plans = plans;
    dispatch = new Dispatch(session, plans);
    session.cluster().traffic().sessions().increment();
  }

  @Override
  public long footprint(String sql) {
    return Footprint.of(sql);
  }

  @Override
  public CompletableFuture<List<Step>> script(String sql) {
    session.countStep();
    session.activity().begins(sql);
    session.startStatement();
    Template template = Template.of(sql);
    if (template != null) {
      return completedFuture(
          List.of(() -> new TemplatedQuery(session, plans, dispatch, sql, template).run()));
    }
    return parse(sql, Statements::script).thenApply(this::steps);
  }

  private List<Step> steps(Statements.Script script) {
    IsochronException refusal = script.refusal();
    int count = script.statements().size() + (refusal == null ? 0 : 1);
    List<Step> steps = new ArrayList<>();
    ScriptRuns runs = new ScriptRuns(session, dispatch, script.statements());
    for (Statement statement : script.statements()) {
      int place = steps.size();
      steps.add(() -> runs.run(place, () -> run(statement, count > 1, place == count - 1)));
    }
    if (refusal != null) {
      steps.add(() -> CompletableFuture.failedFuture(refusal));
    }
    return steps;
  }

  private CompletableFuture<Result> run(
      Statement statement, boolean amongOthers, boolean endsQuery) {
    return dispatch.run(
        statement,
        amongOthers,
        endsQuery,
        Parameters.NONE,
        (plannable, tables) -> {
          CompiledPlan plan =
              plans.plan(
                  plannable,
                  List.of(),
                  session.settings().zone(),
                  tables,
                  session.memory(),
                  session.cancellation()::check);
          if (!plan.planned().parameterTypes().isEmpty()) {
            throw SqlState.UNDEFINED_PARAMETER.error("there is no parameter $1");
          }
          return plan;
        });
  }

  @Override
  public CompletableFuture<Prepared> prepare(String sql, List<@Nullable DataType> declared) {
    session.activity().begins(sql);
    session.startStatement();
    return parse(sql, Statements::parse)
        .thenCompose(
            statements -> {
              if (statements.size() > 1) {
                throw SqlState.SYNTAX_ERROR.error(
                    "cannot insert multiple commands into a prepared statement");
              }
              Statement statement = statements.isEmpty() ? null : statements.getFirst();
              return PreparedSql.prepare(session, plans, dispatch, statement, declared);
            });
  }

  private <T> CompletableFuture<T> parse(String sql, Function<String, T> parser) {
    return sql.length() <= INLINE_CHARACTERS
        ? completedFuture(parser.apply(sql))
        : session.cluster().scheduler().spawn(() -> parser.apply(sql));
  }

  @Override
  public @Nullable List<ResultColumn> cursorColumns(String name) {
    return name.isEmpty() ? null : session.cursorsWith(name).columns(name);
  }

  /** A failed transaction reads nothing, and must be able to end while the catalog is away. */
  @Override
  public CompletableFuture<Done> admit() {
    return session.advisoryLocks().holdsAny() && status() != Status.FAILED
        ? session.advisoryLocks().confirmed()
        : completedFuture(Done.DONE);
  }

  @Override
  public void sent(IsochronException error) {
    session.cluster().traffic().countError(error.state());
  }

  @Override
  public CompletableFuture<IsochronException> fail(IsochronException error) {
    return session.fail(error);
  }

  @Override
  public void awaitClient() {
    session.awaitClient();
  }

  @Override
  public CompletableFuture<Done> sync() {
    session.activity().rests();
    session.watchdog().stop();
    Transaction transaction = session.transaction();
    if (!transaction.isExplicit()) {
      return session.endTransaction(true);
    }
    if (transaction.hasUntoldLabel(session.settings())) {
      // From this answer on, the client may look for its write by the label.
      return dispatch
          .blocking(() -> transaction.tellLabel(session.settings()))
          .thenApply(_ -> Done.DONE);
    }
    session.awaitClient();
    return completedFuture(Done.DONE);
  }

  @Override
  public long latestSavepoint() {
    return session.latestSavepoint();
  }

  @Override
  public void queryRefusedUnread() {
    session.transaction().savepoints().forgetAll();
  }

  @Override
  public Status status() {
    return session.status();
  }

  @Override
  public Map<String, String> reportedSettings() {
    return session.settings().reported();
  }

  @Override
  public ValueFormat format(DataType type, boolean binary) {
    return binary ? ValueFormats.binary(type) : ValueFormats.text(type, session.settings().zone());
  }

  @Override
  public void cancel() {
    session.watchdog().cancel();
  }

  @Override
  public void close() {
    session.cluster().traffic().sessions().decrement();
    session.watchdog().stop();
    Futures.bestEffort(session.end(), "rolling back after a disconnect");
  }
}
