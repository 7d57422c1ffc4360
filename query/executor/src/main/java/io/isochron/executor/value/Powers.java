package io.isochron.executor.value;

import java.math.BigDecimal;
import java.math.MathContext;

/** Powers of decimals with any exponent, by series, which give the same digits on every node. */
final class Powers {
  private static final int GUARD_DIGITS = 24;
  private static final BigDecimal SMALL = new BigDecimal("0.01");

  private Powers() {}

  /** A positive base's power, right to well over so many significant digits. */
  static BigDecimal of(BigDecimal base, BigDecimal exponent, int digits) {
    int wholeDigits = Math.max(0, exponent.precision() - exponent.scale());
    MathContext context = new MathContext(digits + wholeDigits + GUARD_DIGITS);
    return exp(ln(base, context).multiply(exponent, context), context);
  }

  /** Takes roots until the value is near 1, where ln x = 2 artanh((x - 1) / (x + 1)) is quick. */
  private static BigDecimal ln(BigDecimal value, MathContext context) {
    BigDecimal near = value;
    BigDecimal factor = BigDecimal.TWO;
    while (near.subtract(BigDecimal.ONE).abs().compareTo(SMALL) > 0) {
      near = near.sqrt(context);
      factor = factor.add(factor);
    }
    BigDecimal power = near.subtract(BigDecimal.ONE).divide(near.add(BigDecimal.ONE), context);
    BigDecimal square = power.multiply(power, context);
    BigDecimal sum = BigDecimal.ZERO;
    for (int n = 1; counts(power, context); n += 2) {
      sum = sum.add(power.divide(BigDecimal.valueOf(n), context), context);
      power = power.multiply(square, context);
    }
    return sum.multiply(factor);
  }

  /** Halves the value until Taylor's series is quick, and squares the result as often. */
  private static BigDecimal exp(BigDecimal value, MathContext context) {
    BigDecimal small = value;
    int halvings = 0;
    for (; small.abs().compareTo(SMALL) > 0; halvings++) {
      small = small.divide(BigDecimal.TWO, context);
    }
    BigDecimal sum = BigDecimal.ONE;
    BigDecimal term = small;
    for (int n = 2; counts(term, context); n++) {
      sum = sum.add(term, context);
      term = term.multiply(small).divide(BigDecimal.valueOf(n), context);
    }
    for (; halvings > 0; halvings--) {
      sum = sum.multiply(sum, context);
    }
    return sum;
  }

  private static boolean counts(BigDecimal term, MathContext context) {
    return term.signum() != 0 && term.scale() - term.precision() < context.getPrecision();
  }
}
