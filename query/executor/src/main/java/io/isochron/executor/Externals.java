package io.isochron.executor;

import io.isochron.executor.eval.Evaluators;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Plan;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/**
 * What some expressions need from the session, which only a query's own thread can ask.
 *
 * @param constants the subqueries and session calls that have one value for a run
 * @param vary whether any needs an answer for each row, or draws on a sequence, so that no fork can
 *     evaluate them
 */
record Externals(List<Expr> constants, boolean vary) {
  static Externals of(List<Expr> exprs) {
    List<Expr> all =
        exprs.stream()
            .flatMap(ExprTrees::walk)
            .filter(it -> it instanceof Expr.Subquery || it instanceof Expr.SessionCall)
            .toList();
    List<Expr> constants = all.stream().filter(Evaluators::isConstant).toList();
    return new Externals(
        constants,
        constants.size() < all.size()
            || draw(constants, Collections.newSetFromMap(new IdentityHashMap<>(0))));
  }

  /** A subquery that uses up numbers must not run before a row needs it, as one for forks does. */
  private static boolean draw(List<Expr> exprs, Set<Plan> seen) {
    return RowByRow.draw(exprs)
        || exprs.stream()
            .flatMap(ExprTrees::walk)
            .anyMatch(it -> it instanceof Expr.Subquery query && draws(query.plan(), seen));
  }

  private static boolean draws(Plan plan, Set<Plan> seen) {
    if (!seen.add(plan)) {
      return false;
    }
    PlanParts parts = PlanParts.of(plan);
    return draw(parts.exprs(), seen) || parts.inputs().stream().anyMatch(it -> draws(it, seen));
  }
}
