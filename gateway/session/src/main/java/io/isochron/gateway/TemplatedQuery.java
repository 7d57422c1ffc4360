package io.isochron.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.isochron.core.batch.Vector;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.gateway.read.CompiledPlan;
import io.isochron.gateway.read.LoopQueries;
import io.isochron.gateway.read.Parameters;
import io.isochron.gateway.read.PlanCache;
import io.isochron.gateway.read.Queries;
import io.isochron.gateway.read.Snapshot;
import io.isochron.gateway.session.SessionState;
import io.isochron.pgvalues.ValueFormats;
import io.isochron.pgwire.Result;
import io.isochron.sql.Template;
import io.isochron.sql.statement.Statement;
import io.isochron.sql.statement.Statements;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A simple query that runs on the cached plan of all those that differ only in their literals. */
record TemplatedQuery(
    SessionState session, PlanCache plans, Dispatch dispatch, String sql, Template template) {
  private static final Logger LOG = LoggerFactory.getLogger(TemplatedQuery.class);

  CompletableFuture<Result> run() {
    dispatch.requireUsable(template.query());
    CompiledPlan cached = plans.cached(template.text(), template.types(), zone());
    Optional<Parameters> parameters =
        cached == null || !cached.mayRunOnLoop() ? Optional.empty() : attempt(() -> values(cached));
    return parameters.isEmpty()
        ? general()
        : LoopQueries.run(session, requireNonNull(cached), parameters.get(), this::general);
  }

  private CompletableFuture<Result> general() {
    return dispatch.blocking(
        () -> {
          Snapshot snapshot = new Snapshot(session, Parameters.NONE).forQuery();
          Optional<CompiledPlan> shared =
              attempt(
                  () ->
                      plans.plan(
                          template.query(),
                          template.types(),
                          zone(),
                          snapshot,
                          session.memory(),
                          session.cancellation()::check));
          Optional<Parameters> parameters = shared.flatMap(plan -> attempt(() -> values(plan)));
          CompiledPlan plan =
              parameters.isPresent()
                  ? shared.orElseThrow()
                  : plans.plan(
                      (Statement.Query) Statements.parse(sql).getFirst(),
                      List.of(),
                      zone(),
                      snapshot,
                      session.memory(),
                      session.cancellation()::check);
          return new Queries(session, snapshot, parameters.orElse(Parameters.NONE)).select(plan);
        });
  }

  private ZoneId zone() {
    return session.settings().zone();
  }

  private Parameters values(CompiledPlan plan) {
    List<DataType> types = plan.planned().parameterTypes();
    Vector[] values = new Vector[types.size()];
    for (int i = 0; i < values.length; i++) {
      byte[] text = template.values().get(i).getBytes(UTF_8);
      values[i] = types.get(i).newVector(1);
      ValueFormats.text(types.get(i), zone()).parse(text, 0, text.length, values[i]);
    }
    return new Parameters(types, values);
  }

  /** Where the template fails, the query as it was written gives the answer or the right error. */
  private static <T> Optional<T> attempt(Supplier<T> step) {
    try {
      return Optional.of(step.get());
    } catch (IsochronException e) {
      if (e.state() == SqlState.UNAVAILABLE) {
        throw e;
      }
      LOG.debug("a query does not fit its template: {}", e.state());
      return Optional.empty();
    }
  }
}
