package io.isochron.executor.operator;

import io.isochron.executor.plan.Comparison;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Plan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * A join's condition, as equalities between the two sides and the rest.
 *
 * @param leftKeys over the left input
 * @param rightKeys over the right input
 * @param matchesNull the keys for which NULL equals NULL
 * @param residual over the left columns and then the right ones
 */
public record JoinCondition(
    List<Expr> leftKeys, List<Expr> rightKeys, BitSet matchesNull, List<Expr> residual) {
  public static JoinCondition of(Plan.Join join) {
    int width = join.left().types().size();
    JoinCondition parts =
        new JoinCondition(new ArrayList<>(), new ArrayList<>(), new BitSet(), new ArrayList<>());
    for (Expr conjunct : Exprs.conjuncts(join.condition())) {
      boolean isKey =
          conjunct instanceof Expr.Compare(Comparison comparison, Expr one, Expr other)
              && (comparison == Comparison.EQUAL || comparison == Comparison.NOT_DISTINCT)
              && (parts.addKey(one, other, comparison, width)
                  || parts.addKey(other, one, comparison, width));
      if (!isKey) {
        parts.residual.add(conjunct);
      }
    }
    return parts;
  }

  private boolean addKey(Expr left, Expr right, Comparison comparison, int width) {
    BitSet leftInputs = ExprTrees.inputs(left);
    if (leftInputs.isEmpty()
        || leftInputs.length() > width
        || ExprTrees.inputs(right).nextSetBit(0) < width) {
      return false;
    }
    matchesNull.set(leftKeys.size(), comparison == Comparison.NOT_DISTINCT);
    leftKeys.add(left);
    rightKeys.add(ExprTrees.shift(right, -width));
    return true;
  }
}
