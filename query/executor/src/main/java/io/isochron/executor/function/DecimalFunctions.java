package io.isochron.executor.function;

import static io.isochron.core.schema.DataType.Kind.DECIMAL;
import static io.isochron.core.schema.DataType.Kind.INTEGER;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.DataType.Kind;
import io.isochron.core.schema.Decimals;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.Types;
import io.isochron.executor.value.Numerics;
import io.isochron.executor.value.SmallDecimals;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * Exact arithmetic. A result whose scale is the same in every row gets a DECIMAL type that is too
 * wide to overflow, so that it mostly stays in a long; any other is NUMERIC.
 */
final class DecimalFunctions {
  private static final List<Kind> ONE = List.of(DECIMAL);
  private static final List<Kind> TWO = List.of(DECIMAL, DECIMAL);

  private DecimalFunctions() {}

  static void addTo(Overloads table) {
    Signature sum =
        typed(
            (a, b) ->
                Types.decimal(Math.max(whole(a), whole(b)) + 1, Math.max(a.scale(), b.scale())));
    Signature product = typed((a, b) -> Types.decimal(whole(a) + whole(b), a.scale() + b.scale()));
    table.add("+", sum, in -> add(in, 1));
    table.add("-", sum, in -> add(in, -1));
    table.add("*", product, DecimalFunctions::multiply);
    table.add("/", TWO, DECIMAL, binary(Numerics::divide));
    table.add("% mod", TWO, DECIMAL, binary(Numerics::remainder));
    table.add("div", TWO, DECIMAL, binary(Numerics::wholeQuotient));
    table.add("^ power pow", TWO, DECIMAL, binary(Numerics::power));

    Signature same = new Signature(ONE, it -> it.getFirst().type());
    table.add("+", same, in -> in.vector(0));
    table.add("-", same, unary(BigDecimal::negate));
    table.add("abs", same, unary(BigDecimal::abs));
    table.add(
        "sign",
        Signature.of(DataType.decimal(1, 0), DECIMAL),
        unary(it -> BigDecimal.valueOf(it.signum())));
    table.add("sqrt", ONE, DECIMAL, unary(Numerics::sqrt));

    Signature whole = new Signature(ONE, DecimalFunctions::roundedType);
    Signature places = new Signature(List.of(DECIMAL, INTEGER), DecimalFunctions::roundedType);
    table.add("ceil ceiling", whole, rounding(RoundingMode.CEILING));
    table.add("floor", whole, rounding(RoundingMode.FLOOR));
    for (Signature signature : List.of(whole, places)) {
      table.add("round", signature, rounding(RoundingMode.HALF_UP));
      table.add("trunc", signature, rounding(RoundingMode.DOWN));
    }

    // Without these, the argument would become a double and the answer would lose digits.
    Function<List<Expr>, DataType> refuse =
        _ -> {
          throw SqlState.NOT_SUPPORTED.error(
              "exp, ln and log of a numeric are not supported; cast to double precision");
        };
    table.refuse("exp ln log log10", new Signature(ONE, refuse));
    table.refuse("log", new Signature(TWO, refuse));
  }

  private static int whole(DataType type) {
    return Types.wholeDigits(type);
  }

  private static Signature typed(BinaryOperator<DataType> rule) {
    return new Signature(TWO, it -> rule.apply(it.getFirst().type(), it.getLast().type()));
  }

  private static DataType roundedType(List<Expr> arguments) {
    long places = 0;
    if (arguments.size() == 2) {
      places =
          arguments.getLast() instanceof Expr.Literal(_, byte[] value) && value != null
              ? Bytes.getLong(value, 0)
              : -1;
    }
    return places < 0 || places > DataType.MAX_DIGITS
        ? DataType.NUMERIC
        : Types.decimal(whole(arguments.getFirst().type()) + 1, (int) places);
  }

  private static Kernel rounding(RoundingMode mode) {
    return in ->
        in.toDecimals(
            row -> {
              long places = in.arity() == 1 ? 0 : in.integer(1, row);
              int scale = Math.clamp(places, -Numerics.MAX_WHOLE_DIGITS - 1, Numerics.MAX_SCALE);
              return in.decimal(0, row).setScale(scale, mode);
            });
  }

  private static Kernel unary(UnaryOperator<BigDecimal> operator) {
    return in -> in.toDecimals(row -> operator.apply(in.decimal(0, row)));
  }

  private static Kernel binary(BinaryOperator<BigDecimal> operator) {
    return in -> in.toDecimals(row -> operator.apply(in.decimal(0, row), in.decimal(1, row)));
  }

  private static Vector add(Arguments in, int sign) {
    DataType leftType = in.types().getFirst();
    DataType rightType = in.types().getLast();
    DataType type = in.result();
    if (!type.holdsBytes()) {
      long[] left = in.longs(0);
      long[] right = in.longs(1);
      long leftFactor = SmallDecimals.powerOfTen(type.scale() - leftType.scale());
      long rightFactor = sign * SmallDecimals.powerOfTen(type.scale() - rightType.scale());
      long[] sums = new long[in.count()];
      for (int row = 0; row < sums.length; row++) {
        sums[row] = left[row] * leftFactor + right[row] * rightFactor;
      }
      return new LongVector(sums, sums.length);
    }
    Vector left = in.vector(0);
    Vector right = in.vector(1);
    Vector out = newWideVector(in);
    for (int row = 0; row < in.count(); row++) {
      int leftScale = SmallDecimals.scale(leftType, left, row);
      int rightScale = SmallDecimals.scale(rightType, right, row);
      int scale = Math.max(leftScale, rightScale);
      long sum =
          SmallDecimals.add(
              SmallDecimals.rescale(SmallDecimals.unscaled(leftType, left, row), scale - leftScale),
              sign
                  * SmallDecimals.rescale(
                      SmallDecimals.unscaled(rightType, right, row), scale - rightScale));
      if (!SmallDecimals.tryAppend(type, sum, scale, out)) {
        BigDecimal term = sign < 0 ? in.decimal(1, row).negate() : in.decimal(1, row);
        Decimals.append(type, Numerics.checked(in.decimal(0, row).add(term)), out);
      }
    }
    return out;
  }

  private static Vector multiply(Arguments in) {
    DataType type = in.result();
    if (!type.holdsBytes()) {
      long[] left = in.longs(0);
      long[] right = in.longs(1);
      long[] products = new long[in.count()];
      for (int row = 0; row < products.length; row++) {
        products[row] = left[row] * right[row];
      }
      return new LongVector(products, products.length);
    }
    DataType leftType = in.types().getFirst();
    DataType rightType = in.types().getLast();
    Vector left = in.vector(0);
    Vector right = in.vector(1);
    Vector out = newWideVector(in);
    for (int row = 0; row < in.count(); row++) {
      int scale =
          SmallDecimals.scale(leftType, left, row) + SmallDecimals.scale(rightType, right, row);
      long product =
          SmallDecimals.multiply(
              SmallDecimals.unscaled(leftType, left, row),
              SmallDecimals.unscaled(rightType, right, row));
      if (scale > Numerics.MAX_SCALE || !SmallDecimals.tryAppend(type, product, scale, out)) {
        Decimals.append(
            type, Numerics.checked(in.decimal(0, row).multiply(in.decimal(1, row))), out);
        in.grow(out.byteSize());
        in.allowance().spend(out.byteSize());
      }
    }
    return out;
  }

  private static Vector newWideVector(Arguments in) {
    return new BytesVector(in.count(), in.count() * Decimals.WIDE_BYTES);
  }
}
