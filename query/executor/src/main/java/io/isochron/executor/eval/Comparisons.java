package io.isochron.executor.eval;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.schema.DataType;
import io.isochron.executor.function.Casts;
import io.isochron.executor.plan.Comparison;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.rows.Rows;
import io.isochron.executor.rows.Selection;
import io.isochron.executor.value.ShortStrings;
import io.isochron.executor.value.SmallDecimals;
import io.isochron.executor.value.ValueOrder;
import java.util.function.Supplier;

/** Comparisons and IN. */
final class Comparisons {
  private Comparisons() {}

  static Evaluator compare(Expr.Compare compare, Evaluators evaluators) {
    Comparison comparison = compare.comparison();
    DataType type = compare.left().type();
    Evaluator left = evaluators.of(compare.left());
    Evaluator right = evaluators.of(compare.right());
    if (comparison == Comparison.DISTINCT || comparison == Comparison.NOT_DISTINCT) {
      return rows -> withNulls(comparison, type, left.evaluate(rows), right.evaluate(rows));
    }
    if (left instanceof Constant && !(right instanceof Constant)) {
      return compare(
          new Expr.Compare(
              comparison.mirrored(), /* left= */ compare.right(), /* right= */ compare.left()),
          evaluators);
    }
    Evaluator general = withoutNulls(comparison, type, left, right);
    Expr narrow = Casts.widened(compare.left());
    return right instanceof Constant && type.holdsBytes() && !narrow.type().holdsBytes()
        ? inLongs(comparison, narrow, type, right, general, evaluators)
        : general;
  }

  /** Compares longs with a wide decimal constant without widening them, if it fits their scale. */
  private static Evaluator inLongs(
      Comparison comparison,
      Expr narrow,
      DataType wide,
      Evaluator constant,
      Evaluator general,
      Evaluators evaluators) {
    Evaluator values = evaluators.of(narrow);
    return rows -> {
      Vector value = constant.evaluate(rows.count() == 0 ? rows : Rows.ONE);
      if (value.size() == 0 || value.isNull(0)) {
        return general.evaluate(rows);
      }
      long unscaled = SmallDecimals.unscaled(wide, value, 0);
      int digits = narrow.type().scale() - SmallDecimals.scale(wide, value, 0);
      long scaled = SmallDecimals.rescale(unscaled, digits);
      if (scaled == SmallDecimals.TOO_LARGE || SmallDecimals.rescale(scaled, -digits) != unscaled) {
        return general.evaluate(rows);
      }
      Evaluator bound = evaluators.constant(DataType.BIGINT, () -> LongVector.filled(scaled, 1));
      return withoutNulls(comparison, DataType.BIGINT, values, bound).evaluate(rows);
    };
  }

  private static Evaluator withoutNulls(
      Comparison comparison, DataType type, Evaluator left, Evaluator right) {
    // Bits 0, 1 and 2 are the answers when the left value is below, at and above the right one.
    int answers =
        (comparison.holds(-1) ? 1 : 0)
            | (comparison.holds(0) ? 2 : 0)
            | (comparison.holds(1) ? 4 : 0);
    boolean needsOrder =
        comparison.holds(-1) == comparison.holds(1)
            ? ValueOrder.isLoose(type)
            : !ValueOrder.sortsAsStored(type);
    ValueOrder order =
        comparison.holds(-1) == comparison.holds(1)
            ? ValueOrder.forEquality(type)
            : ValueOrder.of(type);
    return rows -> {
      long[] out = new long[rows.count()];
      Vector one = left.evaluate(rows);
      // A constant is compared in place rather than repeated.
      boolean fixed = right instanceof Constant && out.length > 0;
      Vector other = right.evaluate(fixed ? Rows.ONE : rows);
      int mask = fixed ? 0 : -1;
      if (fixed && other.isNull(0)) {
        return new Selection(out.length).keep(_ -> false).spread(new LongVector(0));
      }
      if (needsOrder) {
        for (int row = 0; row < out.length; row++) {
          if (!one.isNull(row) && !other.isNull(row & mask)) {
            out[row] =
                answers >> Integer.signum(order.compare(one, row, other, row & mask)) + 1 & 1;
          }
        }
      } else if (one instanceof LongVector longs && fixed) {
        compareWithLong(longs.values(), ((LongVector) other).get(0), answers, out);
      } else if (one instanceof LongVector longs) {
        compareLongs(longs.values(), ((LongVector) other).values(), answers, out);
      } else {
        compareStrings((BytesVector) one, (BytesVector) other, mask, answers, out);
      }
      LongVector result = Logic.unknownWhereNull(new LongVector(out, out.length), one);
      return fixed ? result : Logic.unknownWhereNull(result, other);
    };
  }

  /** Only operations on bits, which the compiler can do for several rows at once. */
  private static void compareLongs(long[] one, long[] other, int answers, long[] out) {
    for (int row = 0; row < out.length; row++) {
      out[row] = answer(one[row], other[row], answers);
    }
  }

  private static void compareWithLong(long[] one, long other, int answers, long[] out) {
    for (int row = 0; row < out.length; row++) {
      out[row] = answer(one[row], other, answers);
    }
  }

  private static long answer(long left, long right, long answers) {
    long ifEqual = answers >> 1 & 1;
    return ifEqual
        ^ isBelow(left, right) & (answers ^ ifEqual)
        ^ isBelow(right, left) & (answers >> 2 ^ ifEqual);
  }

  /** The sign of the difference, corrected for overflow: 1 or 0. */
  private static long isBelow(long left, long right) {
    long difference = left - right;
    return (difference ^ (left ^ right) & (difference ^ left)) >>> 63;
  }

  private static void compareStrings(
      BytesVector one, BytesVector other, int mask, int answers, long[] out) {
    boolean equalityOnly = (answers & 1) == answers >> 2;
    if (equalityOnly && mask == 0 && other.length(0) <= ShortStrings.MAX_LENGTH) {
      matchShortString(one, other, answers, out);
      return;
    }
    for (int row = 0; row < out.length; row++) {
      out[row] = answers >> Integer.signum(one.compare(row, other, row & mask)) + 1 & 1;
    }
  }

  private static void matchShortString(
      BytesVector strings, BytesVector constant, int answers, long[] out) {
    byte[] sought = ShortStrings.readable(constant);
    long low = ShortStrings.low(sought, constant.start(0), constant.length(0));
    long high = ShortStrings.high(sought, constant.start(0), constant.length(0));
    byte[] data = ShortStrings.readable(strings);
    int[] offsets = strings.offsets();
    for (int row = 0; row < out.length; row++) {
      int start = offsets[row];
      int length = offsets[row + 1] - start;
      long difference =
          ShortStrings.low(data, start, length) ^ low
              | ShortStrings.high(data, start, length) ^ high;
      out[row] = answers >> 1 + (int) ((difference | -difference) >>> 63) & 1;
    }
  }

  private static Vector withNulls(Comparison comparison, DataType type, Vector one, Vector other) {
    ValueOrder order = ValueOrder.of(type);
    long[] out = new long[one.size()];
    for (int row = 0; row < out.length; row++) {
      int difference =
          one.isNull(row) || other.isNull(row)
              ? Boolean.compare(one.isNull(row), other.isNull(row))
              : order.compare(one, row, other, row);
      out[row] = comparison.holds(difference) ? 1 : 0;
    }
    return new LongVector(out, out.length);
  }

  static Evaluator in(Expr.In in, Evaluators evaluators) {
    Evaluator operand = evaluators.of(in.operand());
    DataType type = in.operand().type();
    if (!in.candidates().stream().allMatch(Evaluators::isConstant)) {
      // The operand is computed once, and put before the other columns.
      Expr first = new Expr.Input(0, type);
      Evaluator any =
          evaluators.of(
              new Expr.Or(
                  ExprTrees.map(
                      in.candidates(),
                      it -> new Expr.Compare(Comparison.EQUAL, first, ExprTrees.shift(it, 1)))));
      return rows -> any.evaluate(new Rows(rows.count(), operand.evaluate(rows)).beside(rows));
    }
    Supplier<Vector> candidates =
        () -> {
          Vector values = type.newVector(in.candidates().size());
          in.candidates().forEach(it -> values.append(evaluators.value(it), 0));
          return values;
        };
    return new InConstants(operand, type, candidates, evaluators);
  }
}
