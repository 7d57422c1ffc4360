package io.isochron.executor;

import io.isochron.executor.context.SequenceCall;
import io.isochron.executor.eval.Evaluators;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import java.util.List;

/**
 * What some expressions need from the session, which only a query's own thread can ask.
 *
 * @param constants the subqueries and session calls that have one value for a run
 * @param vary whether any needs an answer for each row, or draws on a sequence, so that no fork can
 *     evaluate them
 */
record Externals(List<Expr> constants, boolean vary, boolean useSequences) {
  static Externals of(List<Expr> exprs) {
    List<Expr> all =
        exprs.stream()
            .flatMap(ExprTrees::walk)
            .filter(it -> it instanceof Expr.Subquery || it instanceof Expr.SessionCall)
            .toList();
    List<Expr> constants = all.stream().filter(Evaluators::isConstant).toList();
    List<SequenceCall> calls = SequenceCalls.in(all);
    // A subquery that uses up numbers must not run before a row needs it, as one for forks does.
    return new Externals(
        constants,
        constants.size() < all.size() || calls.stream().anyMatch(SequenceCall::draws),
        !calls.isEmpty());
  }
}
