package io.isochron.sql.logical;

import io.isochron.executor.plan.AggregateCall;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Exprs;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The rows for which an aggregating subquery cannot be computed. As a join it computes every group,
 * also those that no outer row asks for, and their errors must not be raised. So such rows are
 * counted instead of aggregated.
 */
final class FailingRows {
  private final Workspace workspace;
  private final Node input;
  private final List<Expr> tests = new ArrayList<>();

  /** What is computed on the way to the rows, and has no test. */
  private final List<Expr> untested = new ArrayList<>();

  FailingRows(Workspace workspace, Node rows, List<Definition<AggregateCall>> calls) {
    this.workspace = workspace;
    if (rows instanceof Node.Filter(Node.Leaf table, List<Expr> all)) {
      input = filter(table, all);
    } else {
      input = rows;
      Nodes.visitExpressions(rows, untested::add);
    }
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
    kept.removeAll(risky);
    untested.addAll(kept);
    if (!risky.isEmpty()) {
      tests.add(new Expr.Fails(Exprs.and(risky)));
      kept.add(Exprs.or(List.of(test(), Exprs.and(risky))));
    }
    return new Node.Filter(table, kept);
  }

  /** Whether some rows may fail. Errs toward yes. */
  static boolean mayFail(Expr expr) {
    return risks(expr).anyMatch(it -> !Nodes.uses(List.of(it)).isEmpty());
  }

  /** Whether a part that reads no column may fail, and so fail for every row. */
  static boolean mayFailForAll(Expr expr) {
    return risks(expr).anyMatch(it -> Nodes.uses(List.of(it)).isEmpty());
  }

  private static Stream<Expr> risks(Expr expr) {
    return Nodes.acts(expr)
        ? Stream.empty()
        : ExprTrees.walk(expr)
            .filter(
                it ->
                    it instanceof Expr.Call
                        || it instanceof Expr.Subquery
                        || it instanceof Expr.Cast cast && cast.explicit());
  }

  /** Whether the {@link #input} may still fail as a whole. */
  boolean mayEscape() {
    return untested.stream().anyMatch(FailingRows::mayFail);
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
