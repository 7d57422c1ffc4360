package io.isochron.executor.window;

import io.isochron.core.schema.DataType;
import io.isochron.executor.aggregate.Accumulators;
import io.isochron.executor.exchange.Parts;
import io.isochron.executor.exchange.RangePartitions;
import io.isochron.executor.exchange.Spool;
import io.isochron.executor.exchange.Task;
import io.isochron.executor.fragment.Work;
import io.isochron.executor.operator.ExternalSort;
import io.isochron.executor.operator.Sorter;
import io.isochron.executor.plan.Columns;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.plan.SortKey;
import io.isochron.executor.plan.WindowCall;
import io.isochron.executor.rows.RowCursor;
import java.util.List;
import java.util.stream.Stream;

/**
 * Window functions. Their rows come sorted by the partition keys and then by the window's order.
 * Each range of partition keys is a task, and a partition too heavy for one is sorted by itself.
 */
public final class Windows implements RangePartitions.Operator {
  final Plan.Window plan;
  final int width;

  /** The input's columns, and then the keys and the arguments that are not among them. */
  final Columns values;

  /** The partition keys and then the order, over the values. */
  final List<SortKey> keys;

  public Windows(Plan.Window plan) {
    this.plan = plan;
    List<DataType> types = plan.input().types();
    width = types.size();
    List<SortKey> all =
        Stream.concat(plan.partition().stream().map(SortKey::ascending), plan.order().stream())
            .toList();
    values =
        new Columns(
            types,
            Stream.concat(
                    all.stream().map(SortKey::value),
                    plan.calls().stream()
                        .flatMap(
                            call ->
                                Stream.concat(
                                    arguments(call).stream(), call.frame().range().stream())))
                .toList());
    keys = values.over(all);
  }

  static List<Expr> arguments(WindowCall call) {
    return switch (call) {
      case WindowCall.Aggregated aggregated -> Accumulators.arguments(aggregated.call());
      case WindowCall.Positional positional -> positional.arguments();
    };
  }

  /** What {@link #run} must be given for each row of the plan's input. */
  public List<Expr> inputs() {
    return values.exprs();
  }

  /** Reads the whole input now, and closes it. */
  public Parts run(Task task, Parts input) {
    return new RangePartitions(keys.subList(0, plan.partition().size()), this).run(task, input);
  }

  @Override
  public RowCursor open(Spool rows, Task task) {
    RowCursor input = rows.drain(task);
    return WindowRows.of(
        this,
        keys.isEmpty() ? input : Sorter.sort(input, values.types(), keys, Work.ALL, task.memory()),
        task);
  }

  @Override
  public RowCursor openOneKey(Spool rows, Task task) {
    List<SortKey> order = keys.subList(plan.partition().size(), keys.size());
    return WindowRows.of(
        this,
        ExternalSort.sort(task, rows.drainParts(task), values.types(), order, 0, Work.ALL),
        task);
  }
}
