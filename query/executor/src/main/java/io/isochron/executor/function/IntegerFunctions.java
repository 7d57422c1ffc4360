package io.isochron.executor.function;

import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType.Kind;
import io.isochron.executor.value.Numerics;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.function.LongBinaryOperator;
import java.util.function.LongUnaryOperator;

/** Arithmetic on SMALLINT, INTEGER and BIGINT, in which overflow is an error. */
final class IntegerFunctions {
  private IntegerFunctions() {}

  static void addTo(Overloads table) {
    for (Kind kind : List.of(Kind.SMALLINT, Kind.INTEGER, Kind.BIGINT)) {
      List<Kind> one = List.of(kind);
      List<Kind> two = List.of(kind, kind);
      List<Kind> shift = List.of(kind, Kind.INTEGER);
      table.add("+", two, kind, binary(Math::addExact));
      table.add("-", two, kind, binary(Math::subtractExact));
      table.add("*", two, kind, binary(Math::multiplyExact));
      table.add("/", two, kind, binary((a, b) -> Math.divideExact(a, nonZero(b))));
      table.add("% mod", two, kind, binary((a, b) -> a % nonZero(b)));
      table.add("&", two, kind, binary((a, b) -> a & b));
      table.add("|", two, kind, binary((a, b) -> a | b));
      table.add("#", two, kind, binary((a, b) -> a ^ b));
      boolean wide = kind == Kind.BIGINT;
      table.add(
          "<<", shift, kind, binary((a, b) -> wide ? a << b : wrap((int) a << (int) b, kind)));
      table.add(">>", shift, kind, binary((a, b) -> wide ? a >> b : (int) a >> (int) b));
      table.add("+", one, kind, in -> in.vector(0));
      table.add("-", one, kind, unary(Math::negateExact));
      table.add("abs", one, kind, unary(Math::absExact));
      table.add("~", one, kind, unary(a -> ~a));
    }
  }

  private static Kernel unary(LongUnaryOperator operator) {
    return in -> checked(in, row -> operator.applyAsLong(in.integer(0, row)));
  }

  private static Kernel binary(LongBinaryOperator operator) {
    return in -> {
      long[] left = in.longs(0);
      long[] right = in.longs(1);
      return checked(in, row -> operator.applyAsLong(left[row], right[row]));
    };
  }

  /** The values, which may throw ArithmeticException, checked against the result's type. */
  static Vector checked(Arguments in, IntToLongFunction value) {
    LongVector out;
    try {
      out = (LongVector) in.toLongs(value);
    } catch (ArithmeticException e) {
      throw SqlState.NUMBER_OUT_OF_RANGE.error(in.result() + " out of range", e);
    }
    Kind kind = in.result().kind();
    for (int row = 0; kind != Kind.BIGINT && row < out.size(); row++) {
      if (wrap(out.get(row), kind) != out.get(row)) {
        throw SqlState.NUMBER_OUT_OF_RANGE.error(in.result() + " out of range");
      }
    }
    return out;
  }

  private static long wrap(long value, Kind kind) {
    return kind == Kind.SMALLINT ? (short) value : (int) value;
  }

  private static long nonZero(long divisor) {
    if (divisor == 0) {
      throw Numerics.divisionByZero();
    }
    return divisor;
  }
}
