package io.isochron.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.executor.Query;
import io.isochron.executor.rows.Rows;
import io.isochron.gateway.change.RunsPlan;
import io.isochron.gateway.change.RunsTogether;
import io.isochron.gateway.constraint.Expressions;
import io.isochron.gateway.read.CompiledPlan;
import io.isochron.gateway.read.PlanCache;
import io.isochron.gateway.session.SessionState;
import io.isochron.pgwire.GroupSize;
import io.isochron.pgwire.Result;
import io.isochron.pgwire.Session;
import io.isochron.sql.Planned;
import io.isochron.sql.Tables;
import io.isochron.sql.bind.Likeness;
import io.isochron.sql.statement.Statement;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Runs together the neighbouring changes of a simple query that differ only in their values. */
final class ScriptRuns {
  /** A longer statement has rows enough by itself, and outlining it would hold up the loop. */
  private static final int MOST_CHARACTERS = 4096;

  private final SessionState session;
  private final Dispatch dispatch;
  private final List<Statement> statements;
  private final GroupSize size = new GroupSize();

  /** Of the next statements, which have run. */
  private final Deque<Result> ahead = new ArrayDeque<>();

  /** How many the latest try has taken on. */
  private int tried;

  ScriptRuns(SessionState session, Dispatch dispatch, List<Statement> statements) {
    this.session = session;
    this.dispatch = dispatch;
    this.statements = statements;
  }

  /** The result of the statement at a place. Each is asked for in its turn. */
  CompletableFuture<Result> run(int place, Session.Step alone) {
    if (!ahead.isEmpty()) {
      return completedFuture(ahead.removeFirst());
    }
    String outline = outlineAt(place + 1);
    if (outline == null
        || !outline.equals(outlineAt(place))
        || !session.transaction().mayRunTogether(outline, session.settings())) {
      return alone.run();
    }
    int most = size.next();
    if (most == 1) {
      return alone.run();
    }
    tried = 2;
    return dispatch
        .runTogether(changeAt(place), outline, tables -> plan(place, most, outline, tables))
        .thenCompose(
            results -> {
              size.note(tried, results.size());
              ahead.addAll(results);
              return run(place, alone);
            });
  }

  private @Nullable String outlineAt(int place) {
    return place < statements.size()
            && statements.get(place) instanceof Statement.Change change
            && change.source().text().length() <= MOST_CHARACTERS
        ? Likeness.outline(change)
        : null;
  }

  private Statement.Change changeAt(int place) {
    return (Statement.Change) statements.get(place);
  }

  private RunsTogether.@Nullable Runs plan(int from, int most, String outline, Tables tables) {
    Planned.Change first = plan(from, tables);
    if (!first.parameterTypes().isEmpty() || RunsPlan.of(CompiledPlan.of(first)) == null) {
      return null;
    }
    Likeness alike = new Likeness(first);
    int count = 1;
    while (count < most
        && outline.equals(outlineAt(from + count))
        && add(from + count, tables, alike)) {
      count++;
    }
    tried = Math.max(2, count);
    RunsPlan plan = RunsPlan.of(CompiledPlan.of(alike.change()));
    Query values = Query.prepare(alike.parameters());
    int runs = count;
    return plan == null
        ? null
        : new RunsTogether.Runs(
            plan,
            run ->
                values.types().isEmpty()
                    ? new Rows(runs)
                    : Expressions.gather(values.types(), values.run(run)::drain));
  }

  private boolean add(int place, Tables tables, Likeness alike) {
    try {
      session.cancellation().check(); // It is met again as the others run.
      return alike.add(plan(place, tables));
    } catch (IsochronException e) {
      if (e.state() == SqlState.UNAVAILABLE) {
        throw e;
      }
      return false; // It is planned again in its turn, and refused then.
    }
  }

  private Planned.Change plan(int place, Tables tables) {
    return (Planned.Change)
        PlanCache.planOnce(
            changeAt(place),
            session.settings().zone(),
            tables,
            session.memory(),
            session.cancellation()::check);
  }
}
