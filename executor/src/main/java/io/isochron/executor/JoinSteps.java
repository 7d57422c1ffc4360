package io.isochron.executor;

import static java.util.Objects.requireNonNull;

import io.isochron.core.batch.Shards;
import io.isochron.executor.operator.HashJoin;
import io.isochron.executor.operator.JoinCondition;
import io.isochron.executor.operator.JoinInputs;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.rows.Cursors;
import io.isochron.executor.rows.Preview;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import io.isochron.executor.scan.KeyFilter;
import io.isochron.executor.scan.Pipeline;
import io.isochron.executor.scan.TableRead;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The steps of a join. If one input turns out to be small, its keys become a filter on the scan
 * under the other, so that the nodes send only rows that can match, or look them up by key. Two
 * large tables that are joined on their keys are joined a shard at a time.
 */
final class JoinSteps {
  /**
   * One input.
   *
   * @param filterable the keys by which rows of this input may be left out at their scan
   */
  private record Side(Plan plan, Step step, List<Expr> keys, List<Integer> filterable) {}

  private final Plan.Join join;
  private final JoinCondition condition;
  private final List<Side> sides;

  /** The side that is likelier to be small: the right one, unless the left is found by key. */
  private final int first;

  /** Both inputs, if rows can match only within a shard; otherwise neither. */
  private final List<Pipeline> alike;

  private JoinSteps(Plan.Join join) {
    this.join = join;
    condition = JoinCondition.of(join);
    sides =
        List.of(
            side(join.left(), condition.leftKeys(), !join.kind().keepsUnmatchedLeft()),
            side(join.right(), condition.rightKeys(), !join.kind().keepsUnmatchedRight()));
    Pipeline left = Pipeline.of(join.left());
    first = left != null && TableRead.whole(left).isLookup() ? 0 : 1;
    Pipeline right = Pipeline.of(join.right());
    alike =
        left != null
                && right != null
                && left.sharesKey(condition.leftKeys(), right, condition.rightKeys())
            ? List.of(left, right)
            : List.of();
  }

  static Step of(Plan.Join join) {
    JoinSteps steps = new JoinSteps(join);
    String method = steps.condition.leftKeys().isEmpty() ? "Nested loop" : "Hash";
    return new Step(
        method
            + " join ("
            + join.kind().name().toLowerCase(Locale.ROOT)
            + (steps.alike.isEmpty() ? ")" : ", by shard)"),
        steps.sides.stream().map(Side::step).toList(),
        steps::start);
  }

  private Side side(Plan plan, List<Expr> keys, boolean mayLoseRows) {
    List<Integer> filterable =
        IntStream.range(0, mayLoseRows ? keys.size() : 0)
            .filter(i -> !condition.matchesNull().get(i))
            .filter(i -> KeyFilter.push(plan, keys.get(i), List.of()) != null)
            .boxed()
            .toList();
    return new Side(plan, Steps.of(plan), keys, filterable);
  }

  private RowCursor start(Run run) {
    Preview[] inputs = new Preview[2];
    Arrays.setAll(inputs, i -> new Preview(lazily(sides.get(i).step, run)));
    Runnable close = () -> Stream.of(inputs).forEach(Preview::close);
    Supplier<RowCursor> joined =
        () -> {
          if (filterByOther(1 - first, inputs, run)
              || filterByOther(first, inputs, run)
              || alike.isEmpty()
              || inputs[first].wholeIfSmall() != null) {
            return join(inputs[0], inputs[1], run);
          }
          close.run();
          return Cursors.inTurn(
              IntStream.range(0, Shards.COUNT)
                  .<Supplier<RowCursor>>mapToObj(shard -> () -> joinShard(shard, run))
                  .toList());
        };
    return Cursors.lazy(joined).onClose(close);
  }

  private RowCursor joinShard(int shard, Run run) {
    return join(
        lazily(Steps.of(alike.getFirst().inShard(shard)), run),
        lazily(Steps.of(alike.getLast().inShard(shard)), run),
        run);
  }

  private RowCursor join(RowCursor left, RowCursor right, Run run) {
    return HashJoin.start(
        join,
        condition,
        new JoinInputs(left, right, run.memory()),
        run.evaluators(),
        run.memory(),
        run.context()::checkCancelled);
  }

  private static RowCursor lazily(Step step, Run run) {
    return Cursors.lazy(() -> run.open(step));
  }

  /** Replaces one input with a filtered one, if the other is small; returns whether it did. */
  private boolean filterByOther(int target, Preview[] inputs, Run run) {
    Side side = sides.get(target);
    List<Rows> small = side.filterable.isEmpty() ? null : inputs[1 - target].wholeIfSmall();
    if (small == null) {
      return false;
    }
    Plan filtered = side.plan;
    for (int i : side.filterable) {
      Expr otherKey = sides.get(1 - target).keys.get(i);
      Set<Expr> values = new LinkedHashSet<>();
      Cursors.concat(small.stream().map(RowCursor::of).toList())
          .map(run.evaluators().projection(List.of(otherKey)))
          .drain(
              keys ->
                  IntStream.range(0, keys.count())
                      .forEach(
                          row ->
                              values.add(Expr.Literal.of(otherKey.type(), keys.column(0), row))));
      filtered = requireNonNull(KeyFilter.push(filtered, side.keys.get(i), List.copyOf(values)));
    }
    Step step = Steps.of(filtered);
    inputs[target].close();
    inputs[target] = new Preview(lazily(step, run));
    return true;
  }
}
