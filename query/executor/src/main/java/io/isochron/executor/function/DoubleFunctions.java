package io.isochron.executor.function;

import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType.Kind;
import io.isochron.executor.value.Doubles;
import io.isochron.executor.value.Numerics;
import java.util.List;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;

/** DOUBLE PRECISION arithmetic. StrictMath gives the same bits on every node. */
final class DoubleFunctions {
  private static final double RADIANS_IN_DEGREE = Math.PI / 180;

  private DoubleFunctions() {}

  static void addTo(Overloads table) {
    binary(table, "+", (a, b) -> finite(a + b, a, b));
    binary(table, "-", (a, b) -> finite(a - b, a, b));
    binary(table, "*", DoubleFunctions::multiply);
    binary(table, "/", DoubleFunctions::divide);
    binary(table, "^ power pow", DoubleFunctions::power);
    binary(table, "atan2", StrictMath::atan2);
    unary(table, "+", a -> a);
    unary(table, "-", a -> -a);
    unary(table, "abs", Math::abs);
    unary(table, "sign", a -> a > 0 ? 1 : a < 0 ? -1 : 0);
    unary(table, "ceil ceiling", Math::ceil);
    unary(table, "floor", Math::floor);
    unary(table, "round", Math::rint);
    unary(table, "trunc", a -> a < 0 ? Math.ceil(a) : Math.floor(a));
    unary(table, "sqrt", DoubleFunctions::sqrt);
    unary(table, "cbrt", StrictMath::cbrt);
    unary(
        table,
        "exp",
        a -> Double.isFinite(a) ? nonZero(finite(StrictMath.exp(a), a, a)) : StrictMath.exp(a));
    unary(table, "ln", a -> StrictMath.log(positive(a)));
    unary(table, "log log10", a -> StrictMath.log10(positive(a)));
    unary(table, "sin", defined(StrictMath::sin));
    unary(table, "cos", defined(StrictMath::cos));
    unary(table, "tan", defined(StrictMath::tan));
    unary(table, "asin", defined(StrictMath::asin));
    unary(table, "acos", defined(StrictMath::acos));
    unary(table, "atan", StrictMath::atan);
    unary(table, "degrees", a -> divide(a, RADIANS_IN_DEGREE));
    unary(table, "radians", a -> multiply(a, RADIANS_IN_DEGREE));
    table.add("pi", List.of(), Kind.DOUBLE, in -> in.toDoubles(_ -> Math.PI));
  }

  private static void unary(Overloads table, String names, DoubleUnaryOperator operator) {
    table.add(
        names,
        List.of(Kind.DOUBLE),
        Kind.DOUBLE,
        in -> in.toDoubles(row -> operator.applyAsDouble(in.real(0, row))));
  }

  private static void binary(Overloads table, String names, DoubleBinaryOperator operator) {
    table.add(
        names,
        List.of(Kind.DOUBLE, Kind.DOUBLE),
        Kind.DOUBLE,
        in -> in.toDoubles(row -> operator.applyAsDouble(in.real(0, row), in.real(1, row))));
  }

  private static double multiply(double a, double b) {
    return a == 0 || b == 0 ? a * b : nonZero(finite(a * b, a, b));
  }

  private static double divide(double a, double b) {
    if (b == 0 && !Double.isNaN(a)) {
      throw Numerics.divisionByZero();
    }
    return a == 0 || Double.isInfinite(b) ? a / b : nonZero(finite(a / b, a, b));
  }

  private static double power(double base, double exponent) {
    if (base == 1 || base == -1 && Double.isInfinite(exponent)) {
      return 1; // As in C; Java says NaN for some of these.
    }
    if (base == 0 && exponent < 0) {
      throw Numerics.zeroToNegativePower();
    }
    if (base < 0 && Math.floor(exponent) < exponent) {
      throw Numerics.complexPower();
    }
    double power = finite(StrictMath.pow(base, exponent), base, exponent);
    return base == 0 || Double.isInfinite(base) || Double.isInfinite(exponent)
        ? power
        : nonZero(power);
  }

  private static double sqrt(double value) {
    if (value < 0) {
      throw Numerics.negativeRoot();
    }
    return Math.sqrt(value);
  }

  private static double positive(double value) {
    if (value <= 0) {
      throw SqlState.INVALID_LOGARITHM.error(
          "cannot take logarithm of " + (value == 0 ? "zero" : "a negative number"));
    }
    return value;
  }

  private static DoubleUnaryOperator defined(DoubleUnaryOperator function) {
    return value -> {
      double result = function.applyAsDouble(value);
      if (Double.isNaN(result) && !Double.isNaN(value)) {
        throw SqlState.NUMBER_OUT_OF_RANGE.error("input is out of range");
      }
      return result;
    };
  }

  private static double finite(double result, double a, double b) {
    if (Double.isInfinite(result) && !Double.isInfinite(a) && !Double.isInfinite(b)) {
      throw Doubles.overflow();
    }
    return result;
  }

  private static double nonZero(double result) {
    if (result == 0) {
      throw Doubles.underflow();
    }
    return result;
  }
}
