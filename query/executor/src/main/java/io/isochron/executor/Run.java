package io.isochron.executor;

import static java.util.Objects.requireNonNull;

import io.isochron.core.batch.Vector;
import io.isochron.core.error.IsochronException;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.core.schema.DataType;
import io.isochron.executor.aggregate.SingleValue;
import io.isochron.executor.context.QueryContext;
import io.isochron.executor.eval.Evaluators;
import io.isochron.executor.exchange.Lookahead;
import io.isochron.executor.exchange.Parts;
import io.isochron.executor.exchange.Resources;
import io.isochron.executor.exchange.Spool;
import io.isochron.executor.exchange.Task;
import io.isochron.executor.function.Allowance;
import io.isochron.executor.order.Statistics;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.rows.Cursors;
import io.isochron.executor.rows.Memory;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import java.time.ZoneId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One run of a plan in the gateway: that of a statement, or of a subquery for some arguments. It is
 * the task that leads, on the query's own thread.
 */
final class Run extends Worker {
  /** The answers that are kept of one subquery, for arguments that come again. */
  private static final int KEPT_ANSWERS = 10_000;

  private static final int KEPT_ANSWER_BYTES = 256;

  /** The last failure is kept too, since a batch that fails is tried again in halves. */
  private record Subquery(
      Step step,
      Map<List<Expr.Literal>, Vector> answers,
      Map<List<Expr.Literal>, IsochronException> lastFailure) {}

  private final QueryContext context;
  private final boolean takesTurns;

  private final Map<Expr.SessionCall, Vector> sessionValues;
  private final IdentityHashMap<Plan, Subquery> subqueries;
  private final List<Expr.Literal> outerValues;

  /** The origin of each of those that an enclosing run has only passed on. */
  private final IntFunction<Optional<Run>> passedOn;

  private final Map<Integer, Spool> workTables;
  private final @Nullable Trace trace;
  private final Slices slices;
  private final SharedResults shared;

  /** The constants that forks may ask for, and that are yet to be computed. */
  private final Deque<Expr> pending = new ArrayDeque<>(0);

  /** For each of those that has been, what gives its value or throws its error. */
  private final Map<Expr, Supplier<Vector>> prepared = new ConcurrentHashMap<>(0);

  Run(
      QueryContext context,
      Resources resources,
      @Nullable Trace trace,
      Hold hold,
      SharedResults shared,
      boolean takesTurns) {
    super(
        resources,
        new Memory(context.memoryLimit(), hold),
        new Memory(context.bufferLimit(), hold));
    this.trace = trace;
    this.shared = shared;
    this.context = context;
    this.takesTurns = takesTurns;
    sessionValues = new HashMap<>();
    subqueries = new IdentityHashMap<>(0);
    outerValues = List.of();
    passedOn = _ -> Optional.empty();
    workTables = Map.of();
    slices = new Slices(true);
  }

  private Run(
      Run parent,
      List<Expr.Literal> outerValues,
      IntFunction<Optional<Run>> passedOn,
      Map<Integer, Spool> workTables) {
    super(parent.resources(), parent.memory(), parent.buffers());
    context = parent.context;
    takesTurns = parent.takesTurns;
    trace = parent.trace;
    shared = parent.shared;
    slices = new Slices(outerValues.isEmpty() && workTables.isEmpty());
    sessionValues = parent.sessionValues;
    subqueries = parent.subqueries;
    this.outerValues = outerValues;
    this.passedOn = passedOn;
    this.workTables = workTables;
  }

  QueryContext context() {
    return context;
  }

  SharedResults shared() {
    return shared;
  }

  Slices slices() {
    return slices;
  }

  /** Those of the tables at this run's deltas, which are sampled when asked about. */
  Statistics statistics() {
    return new Statistics(
        plan -> {
          Step rows = Steps.of(plan);
          return within(workTables)
              .openOnce(new Step("Sample", List.of(rows), it -> it.parts(rows)));
        });
  }

  /** The rows of a subquery's step, for one row of its arguments. */
  RowCursor openFor(Step step, List<Expr> arguments, List<Expr.Literal> values) {
    IntFunction<Optional<Run>> origins =
        index ->
            arguments.get(index) instanceof Expr.Outer outer
                ? Optional.of(originOf(outer.index()))
                : Optional.empty();
    return new Run(this, values, origins, workTables).openOnce(step);
  }

  /** The outermost run that has one of this one's outer values from the same row. */
  Run originOf(int outerValue) {
    return passedOn.apply(outerValue).orElse(this);
  }

  private Run within(Map<Integer, Spool> tables) {
    return new Run(this, outerValues, index -> Optional.of(originOf(index)), tables);
  }

  /** The rows of a step for which a work table has these rows. */
  RowCursor openOver(Step step, int workTable, Spool rows) {
    Map<Integer, Spool> tables = new HashMap<>(workTables);
    tables.put(workTable, rows);
    return within(tables).openOnce(step);
  }

  private RowCursor openOnce(Step step) {
    checkCancelled();
    return Cursors.lazy(() -> open(step)).onClose(this::forgetValues);
  }

  Spool workTable(int id) {
    return requireNonNull(workTables.get(id));
  }

  /** The values of a row of arguments. */
  static List<Expr.Literal> literals(List<Expr> arguments, Rows values, int row) {
    List<Expr.Literal> literals = new ArrayList<>();
    for (int i = 0; i < values.width(); i++) {
      literals.add(Expr.Literal.of(arguments.get(i).type(), values.column(i), row));
    }
    return literals;
  }

  /** A step's rows, as one stream. */
  RowCursor open(Step step) {
    return parts(step).gather(this);
  }

  /** A step's rows, with a check for cancellation at each batch. */
  Parts parts(Step step) {
    return parts(step, () -> step.start().apply(this));
  }

  /** Rows that are shown as those of a step, but that are started in another way. */
  Parts parts(Step step, Supplier<Parts> start) {
    Parts parts = trace == null ? start.get() : trace.open(step, step.label(), start);
    return parts.observed(
        (rows, task) -> {
          RowCursor checked =
              () -> {
                Rows batch = rows.next();
                task.checkCancelled();
                return batch;
              };
          return checked.onClose(rows::close);
        });
  }

  /** The same, for an operator that reads them all before it gives any. */
  Parts wholeInput(Step step) {
    return Lookahead.joiningFew(parts(step), this);
  }

  /** See {@link QueryContext#takesTurns}. */
  boolean takesTurns() {
    return takesTurns;
  }

  /** The input of an operator that evaluates expressions; a row at a time, if they need that. */
  Parts inputOf(Externals externals, Parts rows) {
    return takesTurns && externals.useSequences()
        ? rows.observed((part, _) -> Cursors.singly(part))
        : rows;
  }

  /** Starts an operator that evaluates expressions; on this thread alone, if they need that. */
  Parts evaluating(Externals externals, Function<Task, Parts> operator) {
    if (externals.vary() || takesTurns && externals.useSequences()) {
      Task alone = new Alone();
      return Parts.of(operator.apply(alone).gather(alone));
    }
    pending.addAll(externals.constants());
    return operator.apply(this);
  }

  @Override
  public boolean leads() {
    return true;
  }

  @Override
  public void prepareForks() {
    while (!pending.isEmpty()) {
      Expr constant = pending.remove();
      try {
        Vector value = slices.without(() -> evaluators().value(constant));
        prepared.put(constant, () -> value);
      } catch (IsochronException e) {
        prepared.put(
            constant,
            () -> {
              throw e;
            });
      }
    }
  }

  @Override
  public Fork fork(Runnable checkCancelled, boolean isPaid) {
    long freeBuffers = isPaid ? Math.min(sizes().sharedTable(), buffers().limit()) : 0;
    return new Forked(
        isPaid ? memory().forTask(sizes().taskBytes()) : memory().apart(),
        buffers().forTask(freeBuffers),
        checkCancelled);
  }

  /** The work of this run on another thread. */
  private final class Forked extends Worker implements Fork {
    private final Runnable check;
    private final Runnable pace = Run.this.resources().newPace();

    Forked(Memory memory, Memory buffers, Runnable check) {
      super(Run.this.resources(), memory, buffers);
      this.check = check;
    }

    @Override
    public boolean leads() {
      return false;
    }

    @Override
    public void checkCancelled() {
      check.run();
      pace.run();
    }

    @Override
    public ZoneId zone() {
      return Run.this.zone();
    }

    @Override
    public Vector resolve(Expr external, Rows arguments) {
      return external instanceof Expr.Parameter || external instanceof Expr.Outer
          ? Run.this.resolve(external, arguments)
          : requireNonNull(prepared.get(external)).get();
    }

    @Override
    public void close() {
      memory().release();
      buffers().release();
    }
  }

  /** This run, keeping all work on its own thread. */
  private final class Alone implements Task {
    @Override
    public Evaluators evaluators() {
      return Run.this.evaluators();
    }

    @Override
    public Memory memory() {
      return Run.this.memory();
    }

    @Override
    public Memory buffers() {
      return Run.this.buffers();
    }

    @Override
    public void checkCancelled() {
      Run.this.checkCancelled();
    }

    @Override
    public Resources resources() {
      return Run.this.resources();
    }

    @Override
    public boolean leads() {
      return true;
    }

    @Override
    public int threads() {
      return 1;
    }
  }

  @Override
  public ZoneId zone() {
    return context.timeZone();
  }

  @Override
  public void checkCancelled() {
    context.checkCancelled();
    resources().paceLeader();
    slices.check(context);
  }

  @Override
  public void noteLongWork() {
    context.noteLongWork();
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
      List<Expr.Literal> values = literals(expr.arguments(), arguments, row);
      Vector answer = subquery.answers.get(values);
      if (answer == null) {
        answer = answer(subquery, expr.arguments(), values, expr.type());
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

  private Vector answer(
      Subquery subquery, List<Expr> arguments, List<Expr.Literal> values, DataType type) {
    IsochronException known = subquery.lastFailure.get(values);
    if (known != null) {
      throw known;
    }
    try {
      return onlyValue(openFor(subquery.step, arguments, values), type);
    } catch (IsochronException e) {
      subquery.lastFailure.clear();
      subquery.lastFailure.put(values, e);
      throw e;
    }
  }

  private static Vector onlyValue(RowCursor cursor, DataType type) {
    try (cursor) {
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
