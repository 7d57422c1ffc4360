package io.isochron.executor;

import static java.util.Objects.requireNonNull;

import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Interval;
import io.isochron.executor.eval.Evaluators;
import io.isochron.executor.exchange.Lookahead;
import io.isochron.executor.exchange.Parts;
import io.isochron.executor.exchange.Task;
import io.isochron.executor.fragment.Work;
import io.isochron.executor.operator.Repetition;
import io.isochron.executor.operator.Series;
import io.isochron.executor.operator.SetOperations;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.rows.Cursors;
import io.isochron.executor.rows.Memory;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import io.isochron.executor.scan.Pipeline;
import io.isochron.executor.scan.TableRead;
import io.isochron.executor.window.Windows;
import java.time.ZoneOffset;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Chooses the operators for a plan, and which of them run on engine nodes. */
final class Steps {
  private Steps() {}

  static Step of(Plan plan) {
    Pipeline pipeline = Pipeline.of(plan);
    return pipeline != null ? of(pipeline) : inGateway(plan);
  }

  static Step of(Pipeline pipeline) {
    return read(TableRead.whole(pipeline));
  }

  private static Step read(TableRead read) {
    return read(read, Work.ALL, false);
  }

  static Step read(TableRead read, long limit, boolean byKey) {
    return new Step(read.describe(), List.of(), run -> read.open(run.context(), run, limit, byKey));
  }

  private static Step inGateway(Plan plan) {
    return switch (plan) {
      case Plan.TableScan _ -> throw new IllegalArgumentException("a scan is a pipeline");
      case Plan.SystemView view -> SystemViewSteps.of(view, Expr.Literal.TRUE);
      case Plan.Values values -> Step.serial("Values", List.of(), run -> values(values, run));
      case Plan.Series series -> Step.serial("Series", List.of(), run -> series(series, run));
      case Plan.Filter filter -> filter(filter);
      case Plan.Project project -> project(of(project.input()), project.columns());
      case Plan.Repeat repeat -> {
        Step input = of(repeat.input());
        yield Step.serial(
            "Repeat",
            List.of(input),
            run ->
                new Repetition(
                    repeat,
                    run.open(input),
                    run.evaluators().projection(List.of(repeat.times())),
                    run.context()::checkCancelled));
      }
      case Plan.Aggregate aggregate -> SharedResults.step(plan, AggregateSteps.of(aggregate));
      case Plan.Once once -> SharedResults.once(once, of(once.input()));
      case Plan.Sort sort -> OrderedSteps.of(sort, null);
      case Plan.Limit limit -> OrderedSteps.of(limit);
      case Plan.Join join -> JoinSteps.of(join);
      case Plan.Reorderable joins -> JoinSteps.of(joins);
      case Plan.Lateral lateral -> {
        Step left = of(lateral.left());
        Step right = of(lateral.right());
        yield Step.serial(
            "Lateral join, for each row",
            List.of(left, right),
            run -> new LateralRows(lateral, left, right, run));
      }
      case Plan.Recursive recursive -> {
        Step first = of(recursive.first());
        Step next = of(recursive.next());
        yield Step.serial(
            "Recursive union",
            List.of(first, next),
            run -> new RecursiveRows(recursive, first, next, run));
      }
      case Plan.WorkTable table ->
          new Step("Work table", List.of(), run -> run.workTable(table.id()).readParts(run));
      case Plan.SetOperation operation -> SharedResults.step(plan, setOperation(operation));
      case Plan.Window window -> {
        Windows windows = new Windows(window);
        Step input = withColumns(window.input(), windows.inputs());
        yield SharedResults.step(
            plan,
            new Step("Window", List.of(input), run -> windows.run(run, run.wholeInput(input))));
      }
    };
  }

  /** The step that computes some columns from a plan's rows, unless those are its own. */
  static Step withColumns(Plan plan, List<Expr> columns) {
    return of(
        columns.equals(ExprTrees.columns(plan.types())) ? plan : new Plan.Project(plan, columns));
  }

  static Step project(Step input, List<Expr> columns) {
    return input.map("Project", columns, evaluators -> evaluators.projection(columns));
  }

  private static RowCursor values(Plan.Values values, Run run) {
    if (run.takesTurns() && values.rows().size() > 1) {
      Iterator<List<Expr>> rest = values.rows().iterator();
      return Cursors.inTurn(
          () ->
              rest.hasNext()
                  ? values(new Plan.Values(values.types(), List.of(rest.next())), run)
                  : null);
    }
    Vector[] columns = Rows.empty(values.types()).columns();
    try (Memory.Share share = run.memory().share("VALUES")) {
      for (List<Expr> row : values.rows()) {
        for (int i = 0; i < columns.length; i++) {
          Vector value = run.evaluators().value(row.get(i));
          share.add(value.byteSize());
          columns[i].append(value, 0);
        }
      }
    }
    return RowCursor.of(new Rows(values.rows().size(), columns));
  }

  private static RowCursor series(Plan.Series series, Run run) {
    Rows given =
        run.evaluators()
            .projection(List.of(series.start(), series.stop(), series.step()))
            .apply(Rows.ONE);
    if (Stream.of(given.columns()).anyMatch(value -> value.isNull(0))) {
      return () -> null;
    }
    long start = ((LongVector) given.column(0)).get(0);
    long stop = ((LongVector) given.column(1)).get(0);
    if (given.column(2) instanceof LongVector step
        && !series.step().type().equals(DataType.INTERVAL)) {
      return Series.ofNumbers(start, stop, step.get(0));
    }
    boolean zoned = series.start().type().equals(DataType.TIMESTAMPTZ);
    return Series.ofTimes(
        start,
        stop,
        Interval.get(given.column(2), 0),
        zoned ? run.context().timeZone() : ZoneOffset.UTC);
  }

  /** A filter with a condition that only the gateway can test. The others still go to the nodes. */
  private static Step filter(Plan.Filter filter) {
    Pipeline pipeline = Pipeline.of(filter.input());
    Map<Boolean, List<Expr>> travels =
        Exprs.conjuncts(filter.condition()).stream()
            .collect(
                Collectors.partitioningBy(it -> pipeline != null && pipeline.canRun(List.of(it))));
    Step input;
    if (pipeline != null) {
      input = of(pipeline.filter(Exprs.and(requireNonNull(travels.get(true)))));
    } else if (filter.input() instanceof Plan.SystemView view) {
      input = SystemViewSteps.of(view, filter.condition());
    } else {
      input = of(filter.input());
    }
    List<Expr> columns = ExprTrees.columns(filter.types());
    List<Expr> here = requireNonNull(travels.get(false));
    List<Expr> gates = here.stream().filter(Evaluators::isConstant).toList();
    Step filtered = input.map("Filter", here, evaluators -> evaluators.sieve(here, columns));
    return new Step(
        filtered.label(),
        filtered.inputs(),
        run -> run.evaluators().allHold(gates) ? filtered.start().apply(run) : Parts.none());
  }

  /** A step's rows, which are opened when they are first looked into. */
  static Lookahead lookahead(Run run, Task task, Step step) {
    return new Lookahead(Parts.lazy(() -> run.parts(step)), task);
  }

  private static Step setOperation(Plan.SetOperation operation) {
    if (operation.operator() == Plan.SetOperator.UNION && !operation.all()) {
      return of(
          Plan.Aggregate.distinct(
              new Plan.SetOperation(
                  operation.operator(), true, operation.left(), operation.right())));
    }
    Step left = of(operation.left());
    Step right = of(operation.right());
    return switch (operation.operator()) {
      case UNION ->
          Step.serial(
              "Append",
              List.of(left, right),
              run -> Cursors.inTurn(List.of(() -> run.open(left), () -> run.open(right))));
      case INTERSECT, EXCEPT ->
          new Step(
              operation.operator() == Plan.SetOperator.EXCEPT ? "Except" : "Intersect",
              List.of(left, right),
              run -> {
                Lookahead one = lookahead(run, run, left);
                Lookahead other = lookahead(run, run, right);
                return Parts.lazy(() -> new SetOperations(operation).run(run, one, other))
                    .onClose(one::close)
                    .onClose(other::close);
              });
    };
  }
}
