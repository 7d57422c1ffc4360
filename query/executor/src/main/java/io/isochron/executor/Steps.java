package io.isochron.executor;

import static java.util.Objects.requireNonNull;

import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Interval;
import io.isochron.executor.aggregate.Accumulators;
import io.isochron.executor.aggregate.Groups;
import io.isochron.executor.aggregate.SplitGroups;
import io.isochron.executor.eval.Evaluators;
import io.isochron.executor.fragment.Work;
import io.isochron.executor.operator.Repetition;
import io.isochron.executor.operator.Series;
import io.isochron.executor.operator.Tally;
import io.isochron.executor.operator.Windows;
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
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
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
    return new Step(read.describe(), List.of(), run -> run.open(read, limit, byKey));
  }

  private static Step inGateway(Plan plan) {
    return switch (plan) {
      case Plan.TableScan _ -> throw new IllegalArgumentException("a scan is a pipeline");
      case Plan.SystemView view -> SystemViewSteps.of(view, Expr.Literal.TRUE);
      case Plan.Values values -> new Step("Values", List.of(), run -> values(values, run));
      case Plan.Series series -> new Step("Series", List.of(), run -> series(series, run));
      case Plan.Filter filter -> filter(filter);
      case Plan.Project project -> project(of(project.input()), project.columns());
      case Plan.Repeat repeat -> {
        Step input = of(repeat.input());
        yield new Step(
            "Repeat",
            List.of(input),
            run ->
                new Repetition(
                    run.open(input),
                    run.evaluators().projection(List.of(repeat.times())),
                    run.context()::checkCancelled));
      }
      case Plan.Aggregate aggregate -> aggregate(aggregate);
      case Plan.Sort sort -> OrderedSteps.of(sort, null);
      case Plan.Limit limit -> OrderedSteps.of(limit);
      case Plan.Join join -> JoinSteps.of(join);
      case Plan.SetOperation operation -> setOperation(operation);
      case Plan.Window window -> {
        Step input = of(window.input());
        yield new Step(
            "Window",
            List.of(input),
            run ->
                Windows.compute(
                    window,
                    run.open(input),
                    run.evaluators(),
                    run.memory(),
                    run.context()::checkCancelled));
      }
    };
  }

  static Step project(Step input, List<Expr> columns) {
    return input.map("Project", evaluators -> evaluators.projection(columns));
  }

  private static RowCursor values(Plan.Values values, Run run) {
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
    Step filtered = input.map("Filter", evaluators -> evaluators.sieve(here, columns));
    return new Step(
        filtered.label(),
        filtered.inputs(),
        run -> run.evaluators().allHold(gates) ? filtered.start().apply(run) : () -> null);
  }

  private static Step aggregate(Plan.Aggregate aggregate) {
    List<Expr> inputs = Groups.inputs(aggregate.keys(), aggregate.calls());
    Pipeline pipeline = Pipeline.of(aggregate.input());
    if (pipeline != null && pipeline.allowsAnyOrder() && pipeline.canRun(inputs)) {
      if (aggregate.calls().stream().allMatch(Accumulators::isMergeable)) {
        Work work = new Work.Group(aggregate.keys(), aggregate.calls()).map(pipeline::inline);
        return group(aggregate, read(new TableRead(pipeline, work)), Groups::merge);
      }
      // With no sum or order at stake, the nodes can at least drop the repeats.
      if (aggregate.calls().stream()
          .allMatch(call -> call.distinct() && call.name().equals("count"))) {
        Work work = new Work.Group(ExprTrees.map(inputs, pipeline::inline), List.of());
        return group(aggregate, read(new TableRead(pipeline, work)), Groups::add);
      }
    }
    Step inGateway = group(aggregate, of(new Plan.Project(aggregate.input(), inputs)), Groups::add);
    if (!aggregate.calls().stream().allMatch(Accumulators::isMergeable)
        || !Broadcast.suits(aggregate.input())) {
      return inGateway;
    }
    return new Step(
        inGateway.label(),
        inGateway.inputs(),
        run -> {
          Plan flat = Broadcast.of(aggregate.input(), inputs, run);
          Step chosen =
              flat == null
                  ? inGateway
                  : aggregate(new Plan.Aggregate(flat, aggregate.keys(), aggregate.calls()));
          return chosen.start().apply(run);
        });
  }

  private static Step group(Plan.Aggregate aggregate, Step input, BiConsumer<Groups, Rows> add) {
    List<DataType> keyTypes = ExprTrees.types(aggregate.keys());
    return new Step(
        "Aggregate",
        List.of(input),
        run -> {
          SplitGroups groups = new SplitGroups(keyTypes, aggregate.calls(), add, run.context());
          Memory.Share share = run.memory().share("grouping");
          run.open(input)
              .drain(
                  rows -> {
                    groups.add(rows);
                    share.set(groups.byteSize());
                  });
          return groups.results(run.memory()).onClose(share::close);
        });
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
          new Step(
              "Append",
              List.of(left, right),
              run -> Cursors.inTurn(List.of(() -> run.open(left), () -> run.open(right))));
      case INTERSECT, EXCEPT ->
          new Step(
              operation.operator() == Plan.SetOperator.EXCEPT ? "Except" : "Intersect",
              List.of(left, right),
              run -> {
                Tally tally = new Tally(operation, run.memory());
                run.open(right).drain(tally::count);
                return run.open(left).map(tally::sift).onClose(tally::close);
              });
    };
  }
}
