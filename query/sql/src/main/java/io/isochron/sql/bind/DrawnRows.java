package io.isochron.sql.bind;

import io.isochron.executor.plan.AggregateCall;
import io.isochron.executor.plan.Expr;
import io.isochron.sql.VolatileFunction;
import io.isochron.sql.logical.Definition;
import io.isochron.sql.logical.Node;
import io.isochron.sql.logical.Nodes;
import io.isochron.sql.logical.Workspace;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The input of grouping sets that have volatile calls, which are made once for all the sets. */
final class DrawnRows {
  private final Workspace workspace;
  private final List<Definition<Expr>> keys = new ArrayList<>();
  private final List<Definition<AggregateCall>> calls = new ArrayList<>();
  private Node rows;

  DrawnRows(
      Workspace workspace,
      Node input,
      Map<Expr, Expr.Input> givenKeys,
      Map<AggregateCall, Expr.Input> givenCalls) {
    this.workspace = workspace;
    rows = input;
    givenKeys.forEach(
        (key, column) -> keys.add(new Definition<>(column, draw(key, Expr.Literal.TRUE))));
    givenCalls.forEach(
        (call, column) -> {
          Expr filter = draw(call.filter(), Expr.Literal.TRUE);
          calls.add(new Definition<>(column, call.withFilter(filter).map(it -> draw(it, filter))));
        });
    rows = workspace.volatility().once(rows, Nodes.expressions(new Node.Group(rows, keys, calls)));
  }

  private Expr draw(Expr value, Expr filter) {
    if (!VolatileFunction.isCalledBy(value)) {
      return value;
    }
    Definition<Expr> drawn =
        workspace.define(
            new Expr.Case(List.of(filter), List.of(value), new Expr.Literal(value.type(), null)));
    rows = new Node.Extend(rows, List.of(drawn));
    return drawn.column();
  }

  Node groupedBy(Map<Expr, Expr.Input> set) {
    return set.isEmpty() && calls.isEmpty()
        ? Node.ONE_ROW
        : new Node.Group(
            rows, keys.stream().filter(it -> set.containsValue(it.column())).toList(), calls);
  }
}
