package io.isochron.executor;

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
import io.isochron.executor.scan.WantedKeys;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The steps of a join. If one input turns out to be small, its keys become a filter on the scan
 * under the other, so that the nodes send only rows that can match, or look them up by key. Two
 * large tables that are joined on their keys are joined a shard at a time.
 */
final class JoinSteps {
  private static final int FEW_ROWS = 20_000;

  /** The keys of a whole table seldom rule out many rows, but those that passed a filter do. */
  private static final int FEW_FILTERED_ROWS = 500_000;

  /**
   * One input.
   *
   * @param filterable the keys by which rows of this input may be left out at their scan
   * @param fewRows the most rows whose keys are worth sending to the other input
   */
  private record Side(
      Plan plan, Step step, List<Expr> keys, List<Integer> filterable, int fewRows) {}

  private final Plan.Join join;
  private final JoinCondition condition;
  private final List<Side> sides;

  /**
   * The side that is likelier to be small: the right one, unless the left is found by key, or is
   * filtered and tested by a subquery.
   */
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
    first =
        left != null
                && (TableRead.whole(left).isLookup()
                    || join.kind() == Plan.JoinKind.SEMI && !left.conditions().isEmpty())
            ? 0
            : 1;
    Pipeline right = Pipeline.of(join.right());
    alike =
        left != null
                && right != null
                && left.sharesShard(condition.leftKeys(), right, condition.rightKeys())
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
            .filter(i -> KeyFilter.canPush(plan, keys.get(i)))
            .boxed()
            .toList();
    Pipeline pipeline = Pipeline.of(plan);
    boolean isWhole = pipeline != null && pipeline.conditions().isEmpty();
    return new Side(plan, Steps.of(plan), keys, filterable, isWhole ? FEW_ROWS : FEW_FILTERED_ROWS);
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
              || inputs[first].wholeIfAtMost(FEW_ROWS) != null) {
            return join(inputs[0], inputs[1], run);
          }
          close.run();
          return byShard(run);
        };
    return Cursors.lazy(joined).onClose(close);
  }

  private RowCursor byShard(Run run) {
    int[] shard = {-1};
    List<Step> steps =
        alike.stream()
            .map(
                input ->
                    new Step(
                        TableRead.whole(input).describe() + ", one shard",
                        List.of(),
                        it -> Steps.of(input.inShard(shard[0])).start().apply(it)))
            .toList();
    return Cursors.inTurn(
        () ->
            ++shard[0] == Shards.COUNT
                ? null
                : join(lazily(steps.getFirst(), run), lazily(steps.getLast(), run), run));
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
    List<Rows> small =
        side.filterable.isEmpty()
            ? null
            : inputs[1 - target].wholeIfAtMost(sides.get(1 - target).fewRows);
    if (small == null) {
      return false;
    }
    Plan filtered = side.plan;
    for (int i : side.filterable) {
      Expr otherKey = sides.get(1 - target).keys.get(i);
      RowCursor values =
          Cursors.concat(small.stream().map(RowCursor::of).toList())
              .map(run.evaluators().projection(List.of(otherKey)));
      filtered =
          KeyFilter.push(filtered, side.keys.get(i), new WantedKeys(otherKey.type(), values));
    }
    Step step = Steps.of(filtered);
    inputs[target].close();
    inputs[target] = new Preview(lazily(step, run));
    return true;
  }
}
