package io.isochron.sql.bind;

import io.isochron.core.schema.DataType;
import io.isochron.executor.function.Functions;
import io.isochron.executor.plan.AggregateCall;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Types;
import io.isochron.sql.logical.Definition;
import io.isochron.sql.logical.Node;
import io.isochron.sql.logical.Workspace;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/**
 * Computes grouping sets from the groups of all their keys together. Each set's plan holds the same
 * finest groups, which the executor therefore computes once.
 */
final class Subtotals {
  private final Workspace workspace;
  private final List<Definition<AggregateCall>> fine = new ArrayList<>();
  private final List<Definition<AggregateCall>> coarse = new ArrayList<>();
  private final List<Definition<Expr>> results = new ArrayList<>();
  private final Node finest;

  /** The calls must be ones that it {@link #suits}. */
  Subtotals(
      Workspace workspace,
      Node input,
      Map<Expr, Expr.Input> keys,
      Map<AggregateCall, Expr.Input> calls) {
    this.workspace = workspace;
    calls.forEach((call, column) -> results.add(new Definition<>(column, result(call))));
    finest = new Node.Group(input, Grouping.definitions(keys), fine);
  }

  /** Whether a call's result follows exactly from those of the parts of its group. */
  static boolean suits(AggregateCall call) {
    return !call.distinct()
        && call.order().isEmpty()
        && switch (call.name()) {
          case "count", "min", "max", "bool_and", "bool_or", "every" -> true;
          case "sum" -> Types.isExact(call.type().kind());
          // Its sum and its count each evaluate the argument.
          case "avg" ->
              Types.isExact(call.type().kind())
                  && call.equals(call.plain())
                  && call.arguments().getFirst() instanceof Expr.Input;
          default -> false;
        };
  }

  /** The groups of some of the keys' columns, with a column for each call. */
  Node by(Collection<Expr.Input> keys) {
    List<Definition<Expr>> same = keys.stream().map(it -> new Definition<Expr>(it, it)).toList();
    return Node.extend(new Node.Group(finest, same, coarse), results);
  }

  private Expr result(AggregateCall call) {
    return switch (call.name()) {
      case "count" ->
          Exprs.coalesce(List.of(combined("sum", call), Expr.Literal.of(DataType.BIGINT, 0)));
      case "avg" -> Functions.call("/", total("sum", call), total("count", call));
      default -> combined(call.name(), call);
    };
  }

  private Expr total(String name, AggregateCall mean) {
    AggregateCall part = Functions.aggregate(name, mean.arguments(), false, mean.filter());
    return Exprs.asDecimal(combined("sum", part));
  }

  private Expr combined(String name, AggregateCall part) {
    Expr.Input column = workspace.newColumn(part.type());
    fine.add(new Definition<>(column, part));
    coarse.add(
        new Definition<>(
            workspace.newColumn(part.type()),
            new AggregateCall(
                name, List.of(column), false, Expr.Literal.TRUE, List.of(), part.type())));
    return coarse.getLast().column();
  }
}
