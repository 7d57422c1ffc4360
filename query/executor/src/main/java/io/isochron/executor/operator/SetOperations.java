package io.isochron.executor.operator;

import io.isochron.core.schema.DataType;
import io.isochron.executor.exchange.HashPartitions;
import io.isochron.executor.exchange.Lookahead;
import io.isochron.executor.exchange.Parts;
import io.isochron.executor.exchange.Spool;
import io.isochron.executor.exchange.Task;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.rows.Cursors;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.RowHashes;
import io.isochron.executor.rows.Rows;
import java.util.List;
import java.util.function.Function;

/** INTERSECT and EXCEPT of any size. What is too heavy for one {@link Tally} is split by a hash. */
public final class SetOperations implements HashPartitions.Operator {
  private final Plan.SetOperation operation;
  private final List<DataType> types;

  /** Whether the tally comes to hold the left rows too, so as to give each only once. */
  private final boolean holdsLeft;

  public SetOperations(Plan.SetOperation operation) {
    this.operation = operation;
    types = operation.types();
    holdsLeft = operation.operator() == Plan.SetOperator.EXCEPT && !operation.all();
  }

  /** The caller closes the inputs, after the result. */
  public Parts run(Task task, Lookahead left, Lookahead right) {
    long leaf = task.sizes().leaf();
    if (right.isAtMost(Long.MAX_VALUE, leaf)
        && (!holdsLeft || left.isAtMost(Long.MAX_VALUE, leaf - right.weight()))) {
      task.admit(left.weight() + right.weight());
      return Parts.of(sifted(left.gather(task), right.gather(task), right.rows(), task));
    }
    return HashPartitions.run(task, List.of(left, right), this);
  }

  @Override
  public Function<Rows, long[]> hasher(int input, Task task) {
    return rows -> RowHashes.of(rows, types);
  }

  @Override
  public long load(List<Spool> inputs) {
    return inputs.getLast().weight() + (holdsLeft ? inputs.getFirst().weight() : 0);
  }

  @Override
  public RowCursor open(List<Spool> inputs, Task task) {
    long rows = inputs.getLast().rows() + (holdsLeft ? inputs.getFirst().rows() / 8 : 0);
    return sifted(
        inputs.getFirst().drain(task),
        inputs.getLast().drain(task),
        load(inputs) > task.sizes().leaf() ? 0 : rows,
        task);
  }

  private RowCursor sifted(RowCursor left, RowCursor right, long expectedRows, Task task) {
    Tally tally = new Tally(operation, task.memory());
    return Cursors.lazy(
            () -> {
              tally.count(right, expectedRows);
              return left.map(tally::sift);
            })
        .onClose(tally::close);
  }
}
