package io.isochron.executor;

import io.isochron.core.schema.DataType;
import io.isochron.executor.aggregate.Accumulators;
import io.isochron.executor.aggregate.Groups;
import io.isochron.executor.aggregate.HashAggregation;
import io.isochron.executor.aggregate.RangeAggregation;
import io.isochron.executor.exchange.Lookahead;
import io.isochron.executor.exchange.Parts;
import io.isochron.executor.fragment.Work;
import io.isochron.executor.plan.AggregateCall;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.scan.PartialGroups;
import io.isochron.executor.scan.Pipeline;
import io.isochron.executor.scan.TableRead;
import io.isochron.executor.slice.Portability;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** The steps of GROUP BY and DISTINCT, which begin on engine nodes where they can. */
final class AggregateSteps {
  /** The partial groups of all shards may take this part of a query's memory. */
  private static final int PARTIAL_SHARE = 2;

  private static final String LABEL = "Aggregate";

  private AggregateSteps() {}

  static Step of(Plan.Aggregate aggregate) {
    List<Expr> inputs = Groups.inputs(aggregate.keys(), aggregate.calls());
    List<DataType> keyTypes = ExprTrees.types(aggregate.keys());
    List<AggregateCall> calls = aggregate.calls();
    Pipeline pipeline = Pipeline.of(aggregate.input());
    boolean onNodes = pipeline != null && pipeline.allowsAnyOrder() && pipeline.canRun(inputs);
    if (!calls.stream().allMatch(Accumulators::isMergeable)) {
      return unmergeable(aggregate, inputs, onNodes);
    }
    if (pipeline != null && onNodes) {
      return ofTable(TableRead.grouping(pipeline, aggregate), keyTypes, calls);
    }
    Step input = Steps.of(new Plan.Project(aggregate.input(), inputs));
    boolean mayBroadcast = Broadcast.suits(aggregate.input());
    boolean maySlice =
        !aggregate.types().isEmpty()
            && Portability.travel(inputs)
            && Portability.allowsSlices(aggregate.input());
    UnaryOperator<Plan> over = rows -> new Plan.Aggregate(rows, aggregate.keys(), calls);
    return new Step(
        LABEL,
        List.of(input),
        run -> {
          Plan flat = mayBroadcast ? Broadcast.of(aggregate.input(), inputs, run) : null;
          if (flat != null) {
            return of((Plan.Aggregate) over.apply(flat)).start().apply(run);
          }
          Supplier<Parts> alone =
              () -> HashAggregation.run(run, keyTypes, calls, Parts.none(), run.wholeInput(input));
          return maySlice
              ? run.slices()
                  .run(
                      run,
                      new Slices.Operator(aggregate.input(), over, true),
                      alone,
                      states -> HashAggregation.run(run, keyTypes, calls, states, Parts.none()))
              : alone.get();
        });
  }

  /** The groups of a mergeable aggregate, with the state of each call. */
  static Step partial(Plan.Aggregate aggregate) {
    List<Expr> inputs = Groups.inputs(aggregate.keys(), aggregate.calls());
    Step input = Steps.of(new Plan.Project(aggregate.input(), inputs));
    return new Step(
        "Partial aggregate",
        List.of(input),
        run ->
            HashAggregation.partially(
                run, ExprTrees.types(aggregate.keys()), aggregate.calls(), run.wholeInput(input)));
  }

  private static Step ofTable(TableRead read, List<DataType> keyTypes, List<AggregateCall> calls) {
    Step shown = Steps.read(read, Work.ALL, false);
    return new Step(
        LABEL,
        List.of(shown),
        run -> {
          long bytes = run.context().memoryLimit() / PARTIAL_SHARE;
          PartialGroups[] groups = new PartialGroups[1];
          Parts partial =
              run.parts(
                  shown,
                  () -> {
                    groups[0] = read.openGroups(run.context(), run, bytes);
                    return groups[0].partial();
                  });
          Parts raw = groups[0].raw();
          if (groups[0].hasRaw()) {
            raw = run.parts(new Step(read.describeRows(), List.of(), _ -> groups[0].raw()));
          }
          return HashAggregation.run(run, keyTypes, calls, partial, Lookahead.joiningFew(raw, run));
        });
  }

  private static Step unmergeable(Plan.Aggregate aggregate, List<Expr> inputs, boolean onNodes) {
    List<AggregateCall> calls = aggregate.calls();
    Plan rows = new Plan.Project(aggregate.input(), inputs);
    if (calls.stream().allMatch(it -> it.distinct() && Accumulators.isMergeable(it.plain()))
        && calls.stream().noneMatch(AggregateCall::followsOrder)) {
      if (calls.stream().map(Accumulators::arguments).distinct().count() == 1) {
        return of(ofDistinctRows(aggregate));
      }
      // With no sum or order at stake, the nodes can at least drop the repeats.
      if (onNodes && calls.stream().allMatch(call -> call.name().equals("count"))) {
        rows = Plan.Aggregate.distinct(rows);
      }
    }
    Step input = Steps.of(rows);
    RangeAggregation aggregation = new RangeAggregation(ExprTrees.types(aggregate.keys()), calls);
    return new Step(LABEL, List.of(input), run -> aggregation.run(run, run.wholeInput(input)));
  }

  /** Calls that are all DISTINCT over the same arguments, as plain ones over the distinct rows. */
  private static Plan.Aggregate ofDistinctRows(Plan.Aggregate aggregate) {
    List<Expr> inputs = Groups.inputs(aggregate.keys(), aggregate.calls().subList(0, 1));
    Plan distinct = new Plan.Aggregate(aggregate.input(), inputs, List.of());
    List<Expr> columns = ExprTrees.columns(distinct.types());
    int keys = aggregate.keys().size();
    List<Expr> arguments = List.copyOf(columns.subList(keys, columns.size()));
    return new Plan.Aggregate(
        distinct,
        List.copyOf(columns.subList(0, keys)),
        aggregate.calls().stream()
            .map(
                it ->
                    new AggregateCall(
                        it.name(), arguments, false, Expr.Literal.TRUE, List.of(), it.type()))
            .toList());
  }
}
