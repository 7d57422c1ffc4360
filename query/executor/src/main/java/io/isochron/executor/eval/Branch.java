package io.isochron.executor.eval;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.Vector;
import io.isochron.executor.function.Allowance;
import io.isochron.executor.function.Casts;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.rows.Rows;
import io.isochron.executor.rows.Selection;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An operand that must not fail for a row that does not reach it. */
final class Branch {
  private final Expr expr;
  private final Evaluator evaluator;
  private @Nullable BitSet inputs;

  Branch(Expr expr, Evaluator evaluator) {
    this.expr = expr;
    this.evaluator = evaluator;
  }

  /** One value for each selected row. */
  Vector evaluate(Rows rows, Selection selection) {
    // Copying out the selected rows would cost more than comparing them all.
    boolean isCheap =
        expr instanceof Expr.Compare compare && isPlain(compare.left()) && isPlain(compare.right());
    return isCheap && selection.size() > rows.count() / 4
        ? selection.of(evaluator.evaluate(rows))
        : evaluate(List.of(this), rows, selection).column(0);
  }

  /**
   * Whether an operand takes little time for a row, and can fail for none unless it does for all.
   */
  private static boolean isPlain(Expr operand) {
    return Casts.widened(operand) instanceof Expr.Input || Evaluators.isConstant(operand);
  }

  /** A column for each branch, with one value for each selected row. */
  static Rows evaluate(List<Branch> branches, Rows rows, Selection selection) {
    Rows selected = rows;
    if (selection.size() < rows.count()) {
      BitSet read = new BitSet();
      branches.forEach(branch -> read.or(branch.inputs()));
      // Columns that no branch reads are passed on as they are, not copied.
      Vector[] columns = rows.columns().clone();
      read.stream().forEach(i -> columns[i] = selection.of(columns[i]));
      selected = new Rows(selection.size(), columns);
    }
    return evaluate(branches, selected);
  }

  /** A column for each branch. Many long values must not do what one may not. */
  static Rows evaluate(List<Branch> branches, Rows rows) {
    Vector[] values = new Vector[branches.size()];
    long made = 0;
    for (int i = 0; i < values.length; i++) {
      Branch branch = branches.get(i);
      values[i] = branch.evaluator.evaluate(rows);
      if (values[i] instanceof BytesVector && !(branch.expr instanceof Expr.Input)) {
        made += values[i].byteSize();
        Allowance.checkSize(made);
      }
    }
    return new Rows(rows.count(), values);
  }

  private BitSet inputs() {
    if (inputs == null) {
      inputs = ExprTrees.inputs(expr);
    }
    return inputs;
  }
}
