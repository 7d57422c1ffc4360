package io.isochron.executor.scan;

import static java.util.Objects.requireNonNull;

import io.isochron.executor.function.Casts;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.rows.KeyBits;
import io.isochron.executor.rows.RowCursor;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Moves a condition on a join's key down a plan, to the scan that its column comes from. */
public final class KeyFilter {
  /** Makes the condition, given the key over the scan and the one column that it reads. */
  @FunctionalInterface
  private interface Condition {
    Expr on(Expr key, Plan.TableScan scan, int column);
  }

  private KeyFilter() {}

  /** Whether the key is a column that comes straight from a scan. */
  public static boolean canPush(Plan plan, Expr key) {
    return push(plan, key, (_, _, _) -> Expr.Literal.TRUE) != null;
  }

  /** The plan less most rows whose key is not wanted, where {@link #canPush}. */
  public static Plan push(Plan plan, Expr key, WantedKeys wanted) {
    return requireNonNull(push(plan, key, wanted::condition));
  }

  /** The same for about so many keys, which are too many to hold. They must sort as stored. */
  public static Plan pushMany(Plan plan, Expr key, RowCursor wanted, int count) {
    byte[] filter = KeyBits.empty(count);
    wanted.drain(batch -> KeyBits.add(filter, batch.column(0)));
    return requireNonNull(push(plan, key, (column, _, _) -> new Expr.MayBeIn(column, filter)));
  }

  private static @Nullable Plan push(Plan plan, Expr key, Condition condition) {
    if (!(Casts.widened(key) instanceof Expr.Input input)) {
      return null;
    }
    int index = input.index();
    return switch (plan) {
      case Plan.TableScan scan -> new Plan.Filter(plan, condition.on(key, scan, index));
      case Plan.Filter filter ->
          wrap(push(filter.input(), key, condition), it -> new Plan.Filter(it, filter.condition()));
      case Plan.Project project ->
          wrap(
              push(
                  project.input(),
                  ExprTrees.mapInputs(key, _ -> project.columns().get(index)),
                  condition),
              it -> new Plan.Project(it, project.columns()));
      case Plan.Aggregate group when index < group.keys().size() ->
          wrap(
              push(
                  group.input(), ExprTrees.mapInputs(key, _ -> group.keys().get(index)), condition),
              it -> new Plan.Aggregate(it, group.keys(), group.calls()));
      case Plan.Window window when window.partition().contains(input) ->
          wrap(
              push(window.input(), key, condition),
              it -> new Plan.Window(it, window.partition(), window.order(), window.calls()));
      case Plan.Reorderable joins ->
          wrap(push(joins.input(), key, condition), Plan.Reorderable::new);
      case Plan.SetOperation union
          when union.all() && union.operator() == Plan.SetOperator.UNION -> {
        Plan left = push(union.left(), key, condition);
        Plan right = push(union.right(), key, condition);
        yield left == null || right == null
            ? null
            : new Plan.SetOperation(union.operator(), true, left, right);
      }
      case Plan.Join join -> push(join, index, key, condition);
      default -> null;
    };
  }

  /** Rows are not taken from a side whose partners would then come out with NULLs. */
  private static @Nullable Plan push(Plan.Join join, int index, Expr key, Condition condition) {
    int width = join.left().types().size();
    if (index < width) {
      return wrap(
          join.kind().keepsUnmatchedRight() ? null : push(join.left(), key, condition),
          it -> new Plan.Join(join.kind(), it, join.right(), join.condition()));
    }
    return wrap(
        join.kind().keepsUnmatchedLeft()
            ? null
            : push(join.right(), ExprTrees.shift(key, -width), condition),
        it -> new Plan.Join(join.kind(), join.left(), it, join.condition()));
  }

  private static @Nullable Plan wrap(@Nullable Plan input, UnaryOperator<Plan> parent) {
    return input == null ? null : parent.apply(input);
  }
}
