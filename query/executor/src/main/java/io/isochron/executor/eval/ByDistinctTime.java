package io.isochron.executor.eval;

import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.executor.function.Allowance;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.rows.Rows;
import org.jspecify.annotations.Nullable;

/**
 * Computes a function of one date or time once for each of a batch's values. Calendar arithmetic is
 * slow, and a batch seldom has more than a few hundred dates.
 */
final class ByDistinctTime implements Evaluator {
  private static final int LEAST_ROWS = 256;
  private static final int SLOT_BITS = 11;

  /** After a batch with too many values, so many are computed plainly. */
  private static final int PAUSE = 32;

  private final int column;
  private final Evaluator function;
  private final Allowance allowance;
  private int paused;

  /** The function reads the column as its rows' only one. */
  ByDistinctTime(int column, Evaluator function, Allowance allowance) {
    this.column = column;
    this.function = function;
    this.allowance = allowance;
  }

  /** The column of times that a chain of calls and casts reads, if all else in it is constant. */
  static Expr.@Nullable Input onlyInput(Expr expr) {
    if (!(expr instanceof Expr.Call || expr instanceof Expr.Cast)) {
      return null;
    }
    Expr varying = null;
    for (Expr operand : ExprTrees.operands(expr)) {
      if (!Evaluators.isConstant(operand)) {
        if (varying != null) {
          return null;
        }
        varying = operand;
      }
    }
    if (!(varying instanceof Expr.Input input)) {
      return varying == null ? null : onlyInput(varying);
    }
    return switch (input.type().kind()) {
      case DATE, TIMESTAMP, TIMESTAMPTZ -> input;
      default -> null;
    };
  }

  @Override
  public Vector evaluate(Rows rows) {
    LongVector times = (LongVector) rows.column(column);
    int count = rows.count();
    int[] numbers = count < LEAST_ROWS || paused-- > 0 ? null : new int[count];
    LongVector distinct = numbers == null ? null : number(times, numbers);
    if (numbers == null || distinct == null) {
      return function.evaluate(new Rows(count, times));
    }
    Vector results = function.evaluate(new Rows(distinct.size(), distinct));
    allowance.grow(count * new Rows(results.size(), results).widestRow());
    return results.select(numbers, count);
  }

  /** The values in the order in which they first come, a few twice; null if they are many. */
  private @Nullable LongVector number(LongVector times, int[] numbers) {
    LongVector distinct = new LongVector(numbers.length / 4 + 1);
    int[] slots = new int[1 << SLOT_BITS];
    int ofNull = -1;
    for (int row = 0; row < numbers.length; row++) {
      long time = times.get(row);
      int slot = (int) (time * 0x9E3779B97F4A7C15L >>> Long.SIZE - SLOT_BITS);
      boolean isNull = times.isNull(row);
      int number = isNull ? ofNull : slots[slot] - 1;
      if (number < 0 || distinct.get(number) != time) {
        number = distinct.size();
        if (number > numbers.length / 4) {
          paused = PAUSE;
          return null;
        }
        distinct.append(times, row);
        ofNull = isNull ? number : ofNull;
        slots[slot] = isNull ? slots[slot] : number + 1;
      }
      numbers[row] = number;
    }
    paused = 0;
    return distinct;
  }
}
