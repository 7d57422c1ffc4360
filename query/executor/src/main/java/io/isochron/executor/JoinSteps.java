package io.isochron.executor;

import io.isochron.core.error.IsochronException;
import io.isochron.executor.exchange.Lookahead;
import io.isochron.executor.exchange.Parts;
import io.isochron.executor.exchange.Sizes;
import io.isochron.executor.exchange.Task;
import io.isochron.executor.operator.JoinCondition;
import io.isochron.executor.operator.Joiner;
import io.isochron.executor.order.JoinGraph;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.plan.ScanColumn;
import io.isochron.executor.plan.TableRef;
import io.isochron.executor.rows.Cursors;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.RowErrors;
import io.isochron.executor.rows.Rows;
import io.isochron.executor.scan.KeyFilter;
import io.isochron.executor.scan.Pipeline;
import io.isochron.executor.scan.TableRead;
import io.isochron.executor.scan.WantedKeys;
import io.isochron.executor.value.ValueOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The steps of a join. If one input turns out to be small, its keys become a filter on the scan
 * under the other, so that the nodes send only rows that can match, or look them up by key. Two
 * large tables that are joined on their keys have a task for each shard.
 */
final class JoinSteps {
  private static final int FEW_ROWS = 20_000;

  /** The keys of a whole table seldom rule out many rows, but those that passed a filter do. */
  private static final int FEW_FILTERED_ROWS = 500_000;

  private static final long FEW_BYTES = 16 << 20;

  /** Up to so many make a coarser filter, for a scan that has some times their rows. */
  private static final int MANY_FILTERED_ROWS = 2_000_000;

  private static final int LEAST_RATIO = 8;

  /**
   * One input.
   *
   * @param filterable the keys by which rows of this input may be left out at their scan
   * @param fewRows the most rows whose keys are worth sending to the other input
   */
  private record Side(
      Plan plan, Step step, List<Expr> keys, List<Integer> filterable, int fewRows) {}

  private final JoinCondition condition;
  private final List<Side> sides;

  /**
   * The side that is likelier to be small: the right one, unless the left is found by key, or is
   * filtered and tested by a subquery.
   */
  private final int first;

  /** The shards of both inputs, if they are scans whose rows can match only within one; else 1. */
  private final int sharedShards;

  private final Joiner joiner;
  private final Externals externals;

  /** Whether it joins a left row at a time in a run that {@link Run#takesTurns}. */
  private final boolean takesTurns;

  private JoinSteps(Plan.Join join) {
    condition = JoinCondition.of(join);
    joiner = new Joiner(join, condition);
    takesTurns = canTakeTurns(join) && !SequenceCalls.in(join.left()).isEmpty();
    externals =
        Externals.of(
            Stream.of(condition.leftKeys(), condition.rightKeys(), condition.residual())
                .flatMap(List::stream)
                .toList());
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
    sharedShards =
        left != null
                && right != null
                && left.sharesShard(condition.leftKeys(), right, condition.rightKeys())
            ? left.shardCount()
            : 1;
  }

  /** Whether it only adds to each left row that of its key, as for ON CONFLICT DO UPDATE. */
  static boolean canTakeTurns(Plan.Join join) {
    if (join.kind() != Plan.JoinKind.LEFT || !(join.right() instanceof Plan.TableScan scan)) {
      return false;
    }
    JoinCondition condition = JoinCondition.of(join);
    List<Integer> key = scan.table().schema().keyIds();
    List<Integer> compared = new ArrayList<>();
    for (Expr each : condition.rightKeys()) {
      if (each instanceof Expr.Input input
          && scan.columns().get(input.index()) instanceof ScanColumn.Stored stored) {
        compared.add(stored.id());
      }
    }
    return scan.table().period() == TableRef.Period.CURRENT
        && condition.matchesNull().isEmpty()
        && condition.residual().isEmpty()
        && compared.containsAll(key);
  }

  static Step of(Plan.Join join) {
    JoinSteps steps = new JoinSteps(join);
    String method = steps.condition.leftKeys().isEmpty() ? "Nested loop" : "Hash";
    return new Step(
        method
            + " join ("
            + join.kind().name().toLowerCase(Locale.ROOT)
            + (steps.sharedShards > 1 ? ", by shard)" : ")"),
        steps.sides.stream().map(Side::step).toList(),
        steps::start);
  }

  /** A row that fails in a sample might never be reached, so it only leaves the order as it is. */
  static Step of(Plan.Reorderable joins) {
    Step planned = Steps.of(joins.input());
    return new Step(
        "Order joins by statistics",
        List.of(planned),
        run ->
            Parts.lazy(
                () -> {
                  Plan better;
                  try {
                    better = JoinGraph.reorder(joins.input(), run.statistics());
                  } catch (IsochronException e) {
                    if (!RowErrors.mayQuoteValue(e)) {
                      throw e;
                    }
                    better = null;
                  }
                  return run.parts(better == null ? planned : Steps.of(better));
                }));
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

  private Parts start(Run run) {
    Step left = sides.getFirst().step;
    if (!takesTurns || !run.takesTurns()) {
      return start(run, left);
    }
    RowCursor rows = Cursors.singly(run.open(left));
    RowCursor joined =
        Cursors.inTurn(
            () -> {
              Rows row = rows.next();
              return row == null
                  ? null
                  : start(run, Step.serial("Row", List.of(), _ -> RowCursor.of(row))).gather(run);
            });
    return Parts.of(joined.onClose(rows::close));
  }

  private Parts start(Run run, Step left) {
    return run.evaluating(
        externals,
        task -> {
          Lookahead[] inputs = {
            Steps.lookahead(run, task, left), Steps.lookahead(run, task, sides.getLast().step)
          };
          return Parts.lazy(() -> join(inputs, run, task))
              .onClose(() -> Stream.of(inputs).forEach(Lookahead::close));
        });
  }

  /**
   * Whether few rows were scanned or looked up depends on the engine, so they never go by shard.
   */
  private Parts join(Lookahead[] inputs, Run run, Task task) {
    boolean isFiltered =
        filterByOther(1 - first, inputs, run, task)
            || filterByOther(first, inputs, run, task)
            || filterByMany(1 - first, inputs, run, task)
            || filterByMany(first, inputs, run, task);
    if (isFiltered
        || sharedShards == 1
        || isAtMost(inputs[first], FEW_ROWS)
        || isAtMost(inputs[1 - first], FEW_ROWS)
        || Stream.of(inputs).anyMatch(it -> it.count() != sharedShards)) {
      return joiner.run(task, inputs[0], inputs[1]);
    }
    return Parts.of(
        sharedShards,
        (shard, reader) ->
            joiner.run(reader, inputs[0].open(shard, reader), inputs[1].open(shard, reader)));
  }

  private static boolean isAtMost(Lookahead input, int rows) {
    return input.isAtMost(rows, Sizes.weight(rows, FEW_BYTES));
  }

  /** Replaces one input with a filtered one, if the other is small; returns whether it did. */
  private boolean filterByOther(int target, Lookahead[] inputs, Run run, Task task) {
    Side side = sides.get(target);
    Lookahead other = inputs[1 - target];
    int few = Math.min(sides.get(1 - target).fewRows, 16 * task.sizes().fewRows());
    if (side.filterable.isEmpty() || !isAtMost(other, few)) {
      return false;
    }
    task.admit(other.weight());
    Plan filtered = side.plan;
    for (int i : side.filterable) {
      Expr otherKey = sides.get(1 - target).keys.get(i);
      RowCursor values = other.peek().map(run.evaluators().projection(List.of(otherKey)));
      filtered =
          KeyFilter.push(filtered, side.keys.get(i), new WantedKeys(otherKey.type(), values));
    }
    replace(inputs, target, Steps.of(filtered), run, task);
    return true;
  }

  /** As {@link #filterByOther}, where the other input is not small, but far smaller than a scan. */
  private boolean filterByMany(int target, Lookahead[] inputs, Run run, Task task) {
    Side side = sides.get(target);
    Side otherSide = sides.get(1 - target);
    Lookahead other = inputs[1 - target];
    Pipeline scan = Pipeline.of(side.plan);
    if (scan == null
        || sharedShards > 1
        || side.filterable.isEmpty()
        || otherSide.fewRows == FEW_ROWS
        || isAtMost(inputs[target], task.sizes().fewRows())) {
      return false;
    }
    Expr key = side.keys.get(side.filterable.getFirst());
    Expr otherKey = otherSide.keys.get(side.filterable.getFirst());
    if (!ValueOrder.sortsAsStored(key.type())
        || !other.isAtMost(
            Math.min(MANY_FILTERED_ROWS, estimate(scan, run) / LEAST_RATIO), Long.MAX_VALUE)) {
      return false;
    }
    task.admit(other.weight());
    RowCursor values = other.peek().map(run.evaluators().projection(List.of(otherKey)));
    replace(
        inputs,
        target,
        Steps.of(KeyFilter.pushMany(side.plan, key, values, (int) other.rows())),
        run,
        task);
    return true;
  }

  /** A row that fails in a sample might never be reached. */
  private static long estimate(Pipeline scan, Run run) {
    try {
      return (long) run.statistics().rows(scan);
    } catch (IsochronException e) {
      if (!RowErrors.mayQuoteValue(e)) {
        throw e;
      }
      return 0;
    }
  }

  private static void replace(Lookahead[] inputs, int target, Step step, Run run, Task task) {
    inputs[target].close();
    inputs[target] = Steps.lookahead(run, task, step);
  }
}
