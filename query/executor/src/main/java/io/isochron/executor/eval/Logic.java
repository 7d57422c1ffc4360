package io.isochron.executor.eval;

import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.error.IsochronException;
import io.isochron.core.schema.DataType;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.rows.RowErrors;
import io.isochron.executor.rows.Rows;
import io.isochron.executor.rows.Selection;
import java.util.ArrayList;
import java.util.List;

/** Three-valued logic, and the expressions that choose among their operands. */
final class Logic {
  private Logic() {}

  static Evaluator isNull(Evaluator operand) {
    return rows -> {
      Vector values = operand.evaluate(rows);
      long[] answers = new long[rows.count()];
      for (int row = 0; values.mayHaveNulls() && row < answers.length; row++) {
        answers[row] = values.isNull(row) ? 1 : 0;
      }
      return new LongVector(answers, answers.length);
    };
  }

  static Evaluator fails(Branch operand) {
    return rows -> {
      long[] answers = new long[rows.count()];
      markFailures(operand, rows, 0, answers);
      return new LongVector(answers, answers.length);
    };
  }

  private static void markFailures(Branch operand, Rows rows, int first, long[] answers) {
    try {
      Rows _ = Branch.evaluate(List.of(operand), rows);
    } catch (IsochronException e) {
      int half = rows.count() / 2;
      if (!RowErrors.isAboutData(e)) {
        throw e;
      } else if (half == 0) {
        answers[first] = 1;
      } else {
        markFailures(operand, rows.slice(0, half), first, answers);
        markFailures(operand, rows.slice(half, rows.count()), first + half, answers);
      }
    }
  }

  static Evaluator not(Evaluator operand) {
    return rows -> {
      LongVector values = (LongVector) operand.evaluate(rows);
      long[] answers = new long[rows.count()];
      for (int row = 0; row < answers.length; row++) {
        answers[row] = values.get(row) ^ 1;
      }
      return unknownWhereNull(new LongVector(answers, answers.length), values);
    };
  }

  /** Makes the answers NULL in the rows where an operand is. */
  static LongVector unknownWhereNull(LongVector answers, Vector operand) {
    Rows.forEachNull(
        operand,
        row -> {
          answers.values()[row] = 0;
          answers.markNull(row);
        });
    return answers;
  }

  /** AND, which an operand of 0 decides, or OR, which one of 1 does. */
  static Evaluator connective(List<Branch> operands, long deciding) {
    return rows -> {
      Selection open = new Selection(rows.count());
      boolean[] unknown = new boolean[rows.count()];
      for (int i = 0; i < operands.size() && open.size() > 0; i++) {
        LongVector values = (LongVector) operands.get(i).evaluate(rows, open);
        open.keep(
            position -> {
              unknown[open.get(position)] |= values.isNull(position);
              return values.isNull(position) || values.get(position) != deciding;
            });
      }
      LongVector answers = LongVector.filled(deciding, rows.count());
      for (int position = 0; position < open.size(); position++) {
        int row = open.get(position);
        answers.values()[row] = unknown[row] ? 0 : deciding ^ 1;
        if (unknown[row]) {
          answers.markNull(row);
        }
      }
      return answers;
    };
  }

  static Evaluator choice(Expr.Case when, Evaluators evaluators) {
    List<Branch> conditions = evaluators.branches(when.conditions());
    List<Branch> results = evaluators.branches(when.results());
    Branch otherwise = new Branch(when.otherwise(), evaluators.of(when.otherwise()));
    return rows -> {
      Mixture mixture = new Mixture(rows.count());
      Selection open = new Selection(rows.count());
      for (int i = 0; i < conditions.size() && open.size() > 0; i++) {
        LongVector answers = (LongVector) conditions.get(i).evaluate(rows, open);
        Selection taken = open.copy();
        taken.keepTrue(answers);
        mixture.set(taken, results.get(i).evaluate(rows, taken));
        open.keep(position -> answers.get(position) == 0);
      }
      mixture.set(open, otherwise.evaluate(rows, open));
      return mixture.toVector(when.type());
    };
  }

  static Evaluator coalesce(Expr.Coalesce coalesce, Evaluators evaluators) {
    List<Branch> operands = evaluators.branches(coalesce.operands());
    return rows -> {
      Mixture mixture = new Mixture(rows.count());
      Selection open = new Selection(rows.count());
      for (int i = 0; i < operands.size() && open.size() > 0; i++) {
        Vector values = operands.get(i).evaluate(rows, open);
        if (i == 0 && !values.mayHaveNulls()) {
          return values;
        }
        mixture.set(open, values);
        open.keep(values::isNull);
      }
      return mixture.toVector(coalesce.type());
    };
  }

  /** A vector whose rows come from several others. A later value replaces an earlier one. */
  private static final class Mixture {
    private final List<Vector> sources = new ArrayList<>();
    private final int[] which;
    private final int[] positions;

    Mixture(int count) {
      which = new int[count];
      positions = new int[count];
    }

    void set(Selection rows, Vector values) {
      for (int position = 0; position < rows.size(); position++) {
        which[rows.get(position)] = sources.size();
        positions[rows.get(position)] = position;
      }
      sources.add(values);
    }

    Vector toVector(DataType type) {
      Vector out = type.newVector(which.length);
      out.appendMixed(sources.toArray(Vector[]::new), which, positions, which.length);
      return out;
    }
  }
}
