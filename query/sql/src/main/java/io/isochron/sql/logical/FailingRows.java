package io.isochron.sql.logical;

import io.isochron.executor.plan.AggregateCall;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Exprs;
import java.util.ArrayList;
import java.util.List;

/**
 * The rows for which an aggregating subquery cannot be computed. As a join it computes every group,
 * also those that no outer row asks for, and their errors must not be raised. So such rows are
 * counted instead of aggregated.
 */
final class FailingRows {
  private final Workspace workspace;
  private final Node input;
  private final List<Expr> tests = new ArrayList<>();

  FailingRows(Workspace workspace, Node rows, List<Definition<AggregateCall>> calls) {
    this.workspace = workspace;
    input =
        rows instanceof Node.Filter(Node.Leaf table, List<Expr> all) ? filter(table, all) : rows;
    for (Definition<AggregateCall> definition : calls) {
      AggregateCall call = definition.value();
      if (mayFail(call.filter())) {
        tests.add(new Expr.Fails(call.filter()));
      }
      call.values().stream()
          .filter(FailingRows::mayFail)
          .forEach(it -> tests.add(Exprs.and(List.of(call.filter(), new Expr.Fails(it)))));
    }
  }

  /** Conditions over a join stay as they are, since hiding one could leave a cross product. */
  private Node filter(Node.Leaf table, List<Expr> conditions) {
    List<Expr> risky =
        conditions.stream().filter(it -> mayFail(it) && !Nodes.hasSubquery(it)).toList();
    List<Expr> kept = new ArrayList<>(conditions);
    if (kept.removeAll(risky)) {
      tests.add(new Expr.Fails(Exprs.and(risky)));
      kept.add(Exprs.or(List.of(test(), Exprs.and(risky))));
    }
    return new Node.Filter(table, kept);
  }

  /** Errs toward yes. What reads no column fails for all groups or none. */
  private static boolean mayFail(Expr expr) {
    return !Nodes.acts(expr)
        && ExprTrees.walk(expr)
            .filter(it -> !(it instanceof Expr.Condition || it instanceof Expr.Input))
            .filter(it -> !(it instanceof Expr.Cast cast) || cast.explicit())
            .anyMatch(it -> !Nodes.uses(List.of(it)).isEmpty());
  }

  boolean arePossible() {
    return !tests.isEmpty();
  }

  /** The subquery's rows, and those for which its conditions fail. */
  Node input() {
    return input;
  }

  /** Whether a row of the {@link #input} fails. */
  Expr test() {
    return workspace.again(Exprs.or(tests));
  }

  AggregateCall skippedBy(AggregateCall call) {
    return arePossible()
        ? call.withFilter(Exprs.and(List.of(Exprs.not(test()), call.filter())))
        : call;
  }
}
