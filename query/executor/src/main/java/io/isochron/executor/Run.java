package io.isochron.executor;

import io.isochron.core.batch.Vector;
import io.isochron.core.error.IsochronException;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.core.schema.DataType;
import io.isochron.executor.aggregate.SingleValue;
import io.isochron.executor.context.QueryContext;
import io.isochron.executor.eval.Evaluators;
import io.isochron.executor.eval.Scope;
import io.isochron.executor.function.Allowance;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.rows.Memory;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import io.isochron.executor.scan.TableRead;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One run of a plan in the gateway: that of a statement, or of a subquery for some arguments. */
final class Run implements Scope {
  /** The answers that are kept of one subquery, for arguments that come again. */
  private static final int KEPT_ANSWERS = 10_000;

  private static final int KEPT_ANSWER_BYTES = 256;

  private static final String KEPT = "a list or a long constant";
  private static final String COMPUTING = "computing long values";

  /** The last failure is kept too, since a batch that fails is tried again in halves. */
  private record Subquery(
      Step step,
      Map<List<Expr.Literal>, Vector> answers,
      Map<List<Expr.Literal>, IsochronException> lastFailure) {}

  private final QueryContext context;
  private final Memory memory;
  private final Map<Expr.SessionCall, Vector> sessionValues;
  private final IdentityHashMap<Plan, Subquery> subqueries;
  private final List<Expr.Literal> outerValues;
  private final @Nullable Trace trace;
  private final Memory.Share kept;
  private final Memory.Share computing;
  private final Evaluators evaluators = new Evaluators(this);

  Run(QueryContext context, @Nullable Trace trace, Hold hold) {
    this.trace = trace;
    this.context = context;
    memory = new Memory(context.memoryLimit(), hold);
    kept = memory.share(KEPT);
    computing = memory.share(COMPUTING);
    sessionValues = new HashMap<>();
    subqueries = new IdentityHashMap<>(0);
    outerValues = List.of();
  }

  private Run(Run parent, List<Expr.Literal> outerValues) {
    context = parent.context;
    trace = parent.trace;
    memory = parent.memory;
    kept = memory.share(KEPT);
    computing = memory.share(COMPUTING);
    sessionValues = parent.sessionValues;
    subqueries = parent.subqueries;
    this.outerValues = outerValues;
  }

  QueryContext context() {
    return context;
  }

  Memory memory() {
    return memory;
  }

  Evaluators evaluators() {
    return evaluators;
  }

  /** A step's rows, with a check for cancellation at each batch. */
  RowCursor open(Step step) {
    return (trace == null
            ? step.start().apply(this)
            : trace.open(step, step.label(), () -> step.start().apply(this)))
        .map(
            rows -> {
              context.checkCancelled();
              return rows;
            });
  }

  /** See {@link TableRead#open}. */
  RowCursor open(TableRead read, long limit, boolean byKey) {
    return read.open(context, evaluators, memory, limit, byKey);
  }

  @Override
  public ZoneId zone() {
    return context.timeZone();
  }

  @Override
  public void keep(long bytes) {
    kept.add(bytes);
  }

  @Override
  public void hold(long bytes, boolean severalRows) {
    computing.set(bytes);
  }

  @Override
  public void checkCancelled() {
    context.checkCancelled();
  }

  @Override
  public Vector resolve(Expr external, Rows arguments) {
    return switch (external) {
      case Expr.Parameter parameter -> context.parameter(parameter.index());
      case Expr.Outer outer -> outerValues.get(outer.index()).toVector();
      case Expr.SessionCall call when call.arguments().isEmpty() ->
          sessionValues.computeIfAbsent(call, _ -> context.call(call, Rows.ONE));
      case Expr.SessionCall call -> context.call(call, arguments);
      case Expr.Subquery subquery -> answers(subquery, arguments);
      default -> throw new IllegalArgumentException(external + " is not external");
    };
  }

  private Vector answers(Expr.Subquery expr, Rows arguments) {
    Subquery subquery =
        subqueries.computeIfAbsent(
            expr.plan(), plan -> new Subquery(Steps.of(plan), new HashMap<>(), new HashMap<>()));
    Vector out = expr.type().newVector(arguments.count());
    for (int row = 0; row < arguments.count(); row++) {
      List<Expr.Literal> values = new ArrayList<>();
      for (int i = 0; i < arguments.width(); i++) {
        values.add(Expr.Literal.of(expr.arguments().get(i).type(), arguments.column(i), row));
      }
      Vector answer = subquery.answers.get(values);
      if (answer == null) {
        answer = answer(subquery, values, expr.type());
        long bytes = answer.byteSize() + arguments.byteSize() / arguments.count();
        if (values.isEmpty()
            || subquery.answers.size() < KEPT_ANSWERS && bytes <= KEPT_ANSWER_BYTES) {
          subquery.answers.put(values, answer);
        }
      }
      out.append(answer, 0);
      Allowance.checkSize(out.byteSize());
    }
    return out;
  }

  private Vector answer(Subquery subquery, List<Expr.Literal> values, DataType type) {
    IsochronException known = subquery.lastFailure.get(values);
    if (known != null) {
      throw known;
    }
    try {
      return new Run(this, values).onlyValue(subquery.step, type);
    } catch (IsochronException e) {
      subquery.lastFailure.clear();
      subquery.lastFailure.put(values, e);
      throw e;
    }
  }

  private Vector onlyValue(Step step, DataType type) {
    context.checkCancelled();
    try (kept;
        computing;
        RowCursor cursor = open(step)) {
      Rows rows = cursor.next();
      if (rows == null) {
        return new Expr.Literal(type, null).toVector();
      }
      if (rows.count() > 1 || cursor.next() != null) {
        throw SingleValue.secondRow();
      }
      return rows.column(0);
    }
  }
}
