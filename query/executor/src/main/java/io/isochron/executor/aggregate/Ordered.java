package io.isochron.executor.aggregate;

import static io.isochron.core.error.Invariants.invariant;

import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.executor.plan.AggregateCall;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.rows.Collation;
import io.isochron.executor.rows.Rows;
import java.util.stream.IntStream;

/** Keeps an aggregate's rows, and passes them on in its order when the first result is wanted. */
final class Ordered implements Accumulator {
  private final Accumulator target;
  private final AggregateCall call;
  private final Vector[] columns;
  private final LongVector groups = new LongVector(0);
  private boolean passedOn;

  Ordered(Accumulator target, AggregateCall call) {
    this.target = target;
    this.call = call;
    columns = Rows.empty(ExprTrees.types(call.values())).columns();
  }

  @Override
  public void grow(int count) {
    target.grow(count);
  }

  @Override
  public void add(int[] groupOfRow, Rows values, int from, int to) {
    invariant(!passedOn, "an aggregate with an order is not used over a window");
    for (int i = 0; i < columns.length; i++) {
      columns[i].appendRange(values.column(i), from, to);
    }
    for (int row = from; row < to; row++) {
      groups.append(groupOfRow[row]);
    }
  }

  @Override
  public void appendResult(int group, Vector out) {
    if (!passedOn) {
      passedOn = true;
      Rows rows = new Rows(groups.size(), columns);
      int arguments = call.arguments().size();
      int[] order = new Collation(call.order()).sort(rows.columnRange(arguments, rows.width()));
      target.add(
          IntStream.of(order).map(row -> (int) groups.get(row)).toArray(),
          rows.columnRange(0, arguments).select(order, order.length),
          0,
          order.length);
    }
    target.appendResult(group, out);
  }

  /** Counts ahead what the sort and the target will take. */
  @Override
  public long byteSize() {
    return 3 * (new Rows(groups.size(), columns).byteSize() + groups.byteSize())
        + target.byteSize();
  }
}
