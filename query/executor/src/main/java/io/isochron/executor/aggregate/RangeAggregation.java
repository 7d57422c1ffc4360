package io.isochron.executor.aggregate;

import static java.util.Objects.requireNonNull;

import io.isochron.core.batch.Vector;
import io.isochron.core.schema.DataType;
import io.isochron.executor.exchange.Exchange;
import io.isochron.executor.exchange.Parts;
import io.isochron.executor.exchange.RangePartitions;
import io.isochron.executor.exchange.Spool;
import io.isochron.executor.exchange.Task;
import io.isochron.executor.operator.ExternalSort;
import io.isochron.executor.plan.AggregateCall;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.SortKey;
import io.isochron.executor.rows.Cursors;
import io.isochron.executor.rows.Memory;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import io.isochron.executor.value.ValueOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * One GROUP BY with a call that must see all of a group's rows in one place: DISTINCT, one with an
 * order, or a percentile. Each range of keys is a task, and the groups come in the order of their
 * keys. A group that is too heavy for that has each such call computed by an operator of its own.
 */
public final class RangeAggregation implements RangePartitions.Operator {
  private final List<DataType> keyTypes;
  private final List<AggregateCall> calls;

  /** Where each call's values begin among the columns, and then where the last one's end. */
  private final int[] starts;

  public RangeAggregation(List<DataType> keyTypes, List<AggregateCall> calls) {
    this.keyTypes = keyTypes;
    this.calls = calls;
    starts = new int[calls.size() + 1];
    starts[0] = keyTypes.size();
    for (int i = 0; i < calls.size(); i++) {
      starts[i + 1] = starts[i] + Accumulators.arguments(calls.get(i)).size();
    }
  }

  /**
   * Takes the columns of {@link Groups#inputs}, and closes them. Every group is computed now, so
   * that one that fails always does so before the first row.
   */
  public Parts run(Task task, Parts input) {
    List<SortKey> keys = ExprTrees.columns(keyTypes).stream().map(SortKey::ascending).toList();
    Exchange groups = Exchange.collect(task, new RangePartitions(keys, this).run(task, input));
    return groups.partition(0).drainParts(task).onClose(groups::close);
  }

  @Override
  public RowCursor open(Spool rows, Task task) {
    return fold(keyTypes, calls, rows.drain(task), task);
  }

  private static RowCursor fold(
      List<DataType> keyTypes, List<AggregateCall> calls, RowCursor input, Task task) {
    Groups groups = new Groups(keyTypes, calls);
    try (Memory.Share share = task.memory().share("grouping")) {
      input.drain(
          rows -> {
            groups.add(rows);
            share.set(groups.byteSize());
          });
      return groups.inKeyOrder(task.memory());
    }
  }

  @Override
  public RowCursor openOneKey(Spool rows, Task task) {
    List<Integer> streamed =
        IntStream.range(0, calls.size()).filter(i -> !holdsRows(calls.get(i))).boxed().toList();
    int[] columns =
        IntStream.concat(
                IntStream.range(0, keyTypes.size()),
                streamed.stream().flatMapToInt(i -> IntStream.range(starts[i], starts[i + 1])))
            .toArray();
    boolean needsAll = !streamed.isEmpty() || keyTypes.stream().anyMatch(ValueOrder::isLoose);
    RowCursor input =
        (needsAll ? rows.read(task) : Cursors.limit(rows.read(task), 0, 1))
            .map(it -> it.pick(columns));
    Rows plain = only(fold(keyTypes, streamed.stream().map(calls::get).toList(), input, task));
    Vector[] results = Arrays.copyOf(plain.columns(), keyTypes.size() + calls.size());
    for (int i = 0; i < calls.size(); i++) {
      int from = starts[i];
      int to = starts[i + 1];
      results[keyTypes.size() + i] =
          streamed.contains(i)
              ? plain.column(keyTypes.size() + streamed.indexOf(i))
              : result(
                  calls.get(i),
                  () -> rows.readParts(task).map(_ -> it -> it.columnRange(from, to)),
                  task);
    }
    return RowCursor.of(new Rows(1, results));
  }

  /** Whether a call would hold far more than its result. */
  private static boolean holdsRows(AggregateCall call) {
    return !call.order().isEmpty() || call.distinct() && !call.followsOrder();
  }

  private static Vector result(AggregateCall call, Supplier<Parts> values, Task task) {
    List<DataType> types = ExprTrees.types(call.values());
    int arguments = call.arguments().size();
    if (call.order().isEmpty()) {
      Parts distinct = HashAggregation.run(task, types, List.of(), Parts.none(), values.get());
      List<AggregateCall> plain = List.of(call.plain());
      return only(HashAggregation.run(task, List.of(), plain, Parts.none(), distinct).gather(task))
          .column(0);
    }
    List<SortKey> order = new ArrayList<>();
    for (SortKey key : call.order()) {
      order.add(key.map(it -> new Expr.Input(arguments + order.size(), it.type())));
    }
    if (call.name().startsWith("percentile_")) {
      return percentile(call, values, order.getFirst(), task);
    }
    RowCursor sorted = ExternalSort.sort(task, values.get(), types, order, 0, Long.MAX_VALUE);
    AggregateCall unordered =
        new AggregateCall(
            call.name(), call.arguments(), call.distinct(), call.filter(), List.of(), call.type());
    return only(fold(List.of(), List.of(unordered), sorted, task)).column(0);
  }

  /** Sorts only the range that the wanted value lies in. */
  private static Vector percentile(
      AggregateCall call, Supplier<Parts> values, SortKey order, Task task) {
    DataType type = call.arguments().getFirst().type();
    Percentile percentile = (Percentile) Accumulators.create(call.plain());
    try (Exchange counted = Exchange.collect(task, values.get().map(_ -> percentile::counted))) {
      Spool all = counted.partition(0);
      Vector out = call.type().newVector(1);
      percentile.appendResult(
          all.rows(),
          (from, to) -> {
            List<SortKey> keys = List.of(order.map(_ -> new Expr.Input(0, type)));
            Vector some = type.newVector(2);
            ExternalSort.sort(task, all.drainParts(task), List.of(type), keys, from, to)
                .drain(rows -> some.appendRange(rows.column(0), 0, rows.count()));
            return some;
          },
          out);
      return out;
    }
  }

  private static Rows only(RowCursor rows) {
    try (rows) {
      return requireNonNull(rows.next());
    }
  }
}
