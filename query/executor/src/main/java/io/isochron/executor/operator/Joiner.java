package io.isochron.executor.operator;

import io.isochron.core.batch.Vector;
import io.isochron.core.schema.DataType;
import io.isochron.executor.exchange.HashPartitions;
import io.isochron.executor.exchange.Lookahead;
import io.isochron.executor.exchange.Parts;
import io.isochron.executor.exchange.Spool;
import io.isochron.executor.exchange.Task;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.rows.Cursors;
import io.isochron.executor.rows.KeyTable;
import io.isochron.executor.rows.Memory;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.RowHashes;
import io.isochron.executor.rows.Rows;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * Runs a join of any size. If one input is light enough, all tasks share a table of it. Otherwise
 * both are split by their keys. What a few keys leave too heavy is held a block at a time.
 */
public final class Joiner implements HashPartitions.Operator {
  private final Plan.Join join;
  private final JoinCondition condition;

  public Joiner(Plan.Join join, JoinCondition condition) {
    this.join = join;
    this.condition = condition;
  }

  /** The caller closes the inputs, after the result. */
  public Parts run(Task task, Lookahead left, Lookahead right) {
    long most = task.sizes().sharedTable();
    int few = task.sizes().fewRows();
    if (!right.isAtMost(few, most) && left.isAtMost(few, most)) {
      return holding(true, left, right, task);
    }
    boolean rightFits = right.isAtMost(Long.MAX_VALUE, most);
    boolean holdsLeft =
        rightFits
            ? right.rows() > 0 && left.isAtMost(right.rows() - 1, most)
            : left.isAtMost(Long.MAX_VALUE, most);
    if (holdsLeft || rightFits) {
      return holdsLeft ? holding(true, left, right, task) : holding(false, right, left, task);
    }
    return HashPartitions.run(task, List.of(left, right), this);
  }

  /** Joins two streams in one task. Closing the result closes them. */
  public RowCursor run(Task task, RowCursor left, RowCursor right) {
    Lookahead one = new Lookahead(Parts.of(left), task);
    Lookahead other = new Lookahead(Parts.of(right), task);
    return Parts.lazy(() -> run(task, one, other))
        .onClose(one::close)
        .onClose(other::close)
        .gather(task);
  }

  /** Held rows that come alone come last, so then one task must see the whole stream. */
  private Parts holding(boolean holdsLeft, Lookahead held, Lookahead streamed, Task task) {
    task.admit(held.weight());
    Memory.Share share = task.memory().share("a join");
    return Parts.lazy(
            () -> {
              JoinTable table = table(holdsLeft, held.gather(task), task, share);
              Parts input =
                  HashJoin.givesAlone(join.kind(), holdsLeft)
                      ? Parts.of(streamed.gather(task))
                      : streamed;
              return input.through(
                  (rows, reader) ->
                      new HashJoin(
                          join, condition, table, holdsLeft, rows, HashJoin.Scope.ALL, reader));
            })
        .onClose(share::close);
  }

  private JoinTable table(boolean left, RowCursor rows, Task task, Memory.Share share) {
    return new JoinTable(
        rows,
        (left ? join.left() : join.right()).types(),
        keys(left),
        condition.matchesNull(),
        task.evaluators(),
        share);
  }

  private List<Expr> keys(boolean left) {
    return left ? condition.leftKeys() : condition.rightKeys();
  }

  /** Rows with a NULL that matches nothing go to opposite ends, so that they never meet. */
  @Override
  public Function<Rows, long[]> hasher(int input, Task task) {
    UnaryOperator<Rows> keyValues = task.evaluators().projection(keys(input == 0));
    List<DataType> types = ExprTrees.types(keys(input == 0));
    return rows -> {
      Rows keys = keyValues.apply(rows);
      long[] hashes = RowHashes.of(keys, types);
      for (int i = 0; i < keys.width(); i++) {
        Vector values = keys.column(i);
        boolean mayMatchNone = values.mayHaveNulls() && !condition.matchesNull().get(i);
        for (int row = 0; mayMatchNone && row < hashes.length; row++) {
          hashes[row] = values.isNull(row) ? -input : hashes[row];
        }
      }
      return hashes;
    };
  }

  @Override
  public long load(List<Spool> inputs) {
    return Math.min(inputs.getFirst().weight(), inputs.getLast().weight());
  }

  @Override
  public RowCursor open(List<Spool> inputs, Task task) {
    Spool left = inputs.getFirst();
    Spool right = inputs.getLast();
    boolean leftIsLighter = left.weight() < right.weight();
    if (load(inputs) <= task.sizes().leaf()) {
      RowCursor held = (leftIsLighter ? left : right).drain(task);
      RowCursor streamed = (leftIsLighter ? right : left).drain(task);
      return joined(leftIsLighter, held, streamed, HashJoin.Scope.ALL, task);
    }
    return switch (join.kind()) {
      case INNER -> inBlocks(leftIsLighter, inputs, HashJoin.Scope.NO_STREAMED_ALONE, task);
      case LEFT -> inBlocks(true, inputs, HashJoin.Scope.NO_STREAMED_ALONE, task);
      case RIGHT -> inBlocks(false, inputs, HashJoin.Scope.NO_STREAMED_ALONE, task);
      case SEMI, ANTI ->
          condition.residual().isEmpty()
              ? joined(
                  false, firstOfEachKey(right, task), left.drain(task), HashJoin.Scope.ALL, task)
              : inBlocks(true, inputs, HashJoin.Scope.NO_STREAMED_ALONE, task);
      case FULL ->
          Cursors.concat(
              List.of(
                  inBlocks(true, inputs, HashJoin.Scope.NO_STREAMED_ALONE, task),
                  inBlocks(false, inputs, HashJoin.Scope.ONLY_HELD_ALONE, task)));
    };
  }

  private RowCursor joined(
      boolean holdsLeft, RowCursor held, RowCursor streamed, HashJoin.Scope scope, Task task) {
    Memory.Share share = task.memory().share("a join");
    return Cursors.lazy(
            () -> {
              JoinTable table = table(holdsLeft, held, task, share);
              return new HashJoin(join, condition, table, holdsLeft, streamed, scope, task);
            })
        .onClose(share::close);
  }

  private RowCursor firstOfEachKey(Spool right, Task task) {
    KeyTable seen = new KeyTable(ExprTrees.types(condition.rightKeys()));
    UnaryOperator<Rows> keys = task.evaluators().projection(condition.rightKeys());
    return right.drain(task).map(rows -> seen.addNew(keys.apply(rows)).of(rows));
  }

  private RowCursor inBlocks(
      boolean holdsLeft, List<Spool> inputs, HashJoin.Scope scope, Task task) {
    Blocks blocks = new Blocks(inputs.get(holdsLeft ? 0 : 1).read(task), task.sizes().leaf());
    Spool streamed = inputs.get(holdsLeft ? 1 : 0);
    return Cursors.inTurn(
        () -> {
          RowCursor block = blocks.next();
          return block == null ? null : joined(holdsLeft, block, streamed.read(task), scope, task);
        });
  }
}
