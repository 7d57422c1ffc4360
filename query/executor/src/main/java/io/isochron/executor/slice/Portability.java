package io.isochron.executor.slice;

import io.isochron.core.batch.Vector;
import io.isochron.core.schema.DataType;
import io.isochron.executor.aggregate.Accumulators;
import io.isochron.executor.aggregate.Groups;
import io.isochron.executor.function.Casts;
import io.isochron.executor.plan.AggregateCall;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.plan.ScanColumn;
import io.isochron.executor.plan.SortKey;
import io.isochron.executor.plan.TableRef;
import io.isochron.executor.plan.Types;
import io.isochron.executor.scan.Pipeline;
import io.isochron.executor.value.ValueOrder;
import io.isochron.executor.window.Windows;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;

/** Which plans give the same rows and errors when they are cut into slices, and how they travel. */
public final class Portability {
  /** Sums of numbers with no more digits than this would need 10¹⁴ rows to overflow. */
  private static final int SAFE_DIGITS = 24;

  private Portability() {}

  /**
   * Whether the plan has work for a gateway that can be sliced, if its rows' order is of no use.
   */
  public static boolean allowsSlices(Plan plan) {
    return Pipeline.of(plan) == null && allows(plan, false);
  }

  /** Whether every value that these need from the session is at hand, and the same for all rows. */
  public static boolean travel(List<Expr> exprs) {
    return exprs.stream()
        .flatMap(ExprTrees::walk)
        .noneMatch(
            it ->
                it instanceof Expr.Subquery
                    || it instanceof Expr.Outer
                    || it instanceof Expr.SessionCall call && !call.arguments().isEmpty());
  }

  /**
   * A join skips the rows that cannot match a small input, and a slice's inputs are smaller. So
   * nothing that can fail may lie under one.
   */
  private static boolean allows(Plan plan, boolean underJoin) {
    return switch (plan) {
      case Plan.TableScan scan ->
          switch (scan.table().period()) {
            case CURRENT, AS_OF_DELTA, AS_OF_TIME -> travel(scan.table().arguments());
            default -> false;
          };
      case Plan.Filter filter -> allows(filter.input(), List.of(filter.condition()), underJoin);
      case Plan.Project project -> allows(project.input(), project.columns(), underJoin);
      case Plan.Reorderable joins -> allows(joins.input(), underJoin);
      case Plan.Join join ->
          allows(join.left(), List.of(join.condition()), true) && allows(join.right(), true);
      case Plan.SetOperation operation ->
          operation.types().stream().noneMatch(ValueOrder::isLoose)
              && allows(operation.left(), true)
              && allows(operation.right(), true);
      case Plan.Aggregate group ->
          (isInFixedOrder(group.input())
                  || group.calls().stream().allMatch(Accumulators::isMergeable))
              && (!underJoin || group.calls().stream().allMatch(Portability::cannotFail))
              && allows(group.input(), Groups.inputs(group.keys(), group.calls()), underJoin);
      case Plan.Window window ->
          !underJoin
              && isInFixedOrder(window.input())
              && allows(window.input(), new Windows(window).inputs(), false);
      default -> false;
    };
  }

  private static boolean allows(Plan input, List<Expr> exprs, boolean underJoin) {
    return travel(exprs)
        && (!underJoin || exprs.stream().allMatch(Portability::cannotFail))
        && allows(input, underJoin);
  }

  /** Whether any two rows come in the same order in a slice as in the whole. */
  private static boolean isInFixedOrder(Plan plan) {
    return Pipeline.of(plan) != null;
  }

  private static boolean cannotFail(Expr expr) {
    return switch (Casts.widened(expr)) {
      case Expr.Input _, Expr.Literal _, Expr.Parameter _ -> true;
      case Expr.Compare _,
          Expr.In _,
          Expr.IsNull _,
          Expr.Not _,
          Expr.And _,
          Expr.Or _,
          Expr.Case _,
          Expr.Coalesce _ ->
          ExprTrees.operands(Casts.widened(expr)).stream().allMatch(Portability::cannotFail);
      default -> false;
    };
  }

  private static boolean cannotFail(AggregateCall call) {
    return switch (call.name()) {
      case "count", "min", "max" -> true;
      case "sum" -> {
        DataType type = Casts.widened(call.arguments().getFirst()).type();
        yield Types.isExact(type.kind())
            && !ValueOrder.isLoose(type)
            && type.precision() <= SAFE_DIGITS;
      }
      default -> false;
    };
  }

  /** A slice's plan with literals for what the session knows. */
  public static Plan bind(
      Plan plan, Function<Expr, Vector> values, ToLongFunction<TableRef> deltas) {
    UnaryOperator<Plan> input = it -> bind(it, values, deltas);
    UnaryOperator<Expr> expr = it -> bind(it, values);
    UnaryOperator<List<SortKey>> order = keys -> keys.stream().map(it -> it.map(expr)).toList();
    return switch (plan) {
      case Plan.TableScan(TableRef table, List<ScanColumn> columns) -> {
        Expr delta = Expr.Literal.of(DataType.BIGINT, deltas.applyAsLong(table));
        yield new Plan.TableScan(
            new TableRef(
                table.id(),
                table.name(),
                table.schema(),
                TableRef.Period.AS_OF_DELTA,
                List.of(delta)),
            columns);
      }
      case Plan.Filter it -> new Plan.Filter(input.apply(it.input()), expr.apply(it.condition()));
      case Plan.Project it ->
          new Plan.Project(input.apply(it.input()), ExprTrees.map(it.columns(), expr));
      case Plan.Reorderable it -> new Plan.Reorderable(input.apply(it.input()));
      case Plan.Join it ->
          new Plan.Join(
              it.kind(),
              input.apply(it.left()),
              input.apply(it.right()),
              expr.apply(it.condition()));
      case Plan.SetOperation it ->
          new Plan.SetOperation(
              it.operator(), it.all(), input.apply(it.left()), input.apply(it.right()));
      case Plan.Aggregate it ->
          new Plan.Aggregate(
              input.apply(it.input()),
              ExprTrees.map(it.keys(), expr),
              it.calls().stream().map(call -> call.map(expr)).toList());
      case Plan.Window it ->
          new Plan.Window(
              input.apply(it.input()),
              ExprTrees.map(it.partition(), expr),
              order.apply(it.order()),
              it.calls().stream().map(call -> call.map(expr)).toList());
      case Plan.Sort it -> new Plan.Sort(input.apply(it.input()), order.apply(it.keys()));
      case Plan.Limit it -> new Plan.Limit(input.apply(it.input()), it.offset(), it.count());
      default -> throw new IllegalArgumentException("no slice has " + plan);
    };
  }

  private static Expr bind(Expr expr, Function<Expr, Vector> values) {
    return expr instanceof Expr.Parameter || expr instanceof Expr.SessionCall
        ? Expr.Literal.of(expr.type(), values.apply(expr), 0)
        : ExprTrees.mapOperands(expr, operand -> bind(operand, values));
  }
}
