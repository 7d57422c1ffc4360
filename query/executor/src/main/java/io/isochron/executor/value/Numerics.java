package io.isochron.executor.value;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;

/** NUMERIC arithmetic with the scales that PostgreSQL gives its results. */
public final class Numerics {
  public static final int MAX_WHOLE_DIGITS = 131_072;
  public static final int MAX_SCALE = 16_383;

  private static final int SIGNIFICANT_DIGITS = 16;
  private static final int MAX_CHOSEN_SCALE = 1000;

  /** PostgreSQL keeps digits in groups of four, and its choice of scale shows it. */
  private static final int GROUP = 4;

  private Numerics() {}

  /** The value, or an error if it has more digits than a NUMERIC may. */
  public static BigDecimal checked(BigDecimal value) {
    if (value.signum() != 0 && value.precision() - value.scale() > MAX_WHOLE_DIGITS) {
      throw overflow();
    }
    return value.scale() > MAX_SCALE ? value.setScale(MAX_SCALE, RoundingMode.HALF_UP) : value;
  }

  public static BigDecimal divide(BigDecimal dividend, BigDecimal divisor) {
    return dividend.divide(
        nonZero(divisor), quotientScale(dividend, divisor), RoundingMode.HALF_UP);
  }

  /** Enough digits after the point for sixteen significant ones, and no fewer than the inputs'. */
  public static int quotientScale(BigDecimal dividend, BigDecimal divisor) {
    int weight = weight(dividend) - weight(divisor);
    if (firstGroup(dividend) <= firstGroup(divisor)) {
      weight--;
    }
    return chosenScale(GROUP * weight, Math.max(dividend.scale(), divisor.scale()));
  }

  public static BigDecimal remainder(BigDecimal dividend, BigDecimal divisor) {
    return dividend.subtract(wholeQuotient(dividend, divisor).multiply(divisor));
  }

  public static BigDecimal wholeQuotient(BigDecimal dividend, BigDecimal divisor) {
    return dividend.divide(nonZero(divisor), 0, RoundingMode.DOWN);
  }

  public static BigDecimal sqrt(BigDecimal value) {
    if (value.signum() < 0) {
      throw negativeRoot();
    }
    return sqrt(value, chosenScale(GROUP * weight(value) / 2 + 1, value.scale()));
  }

  /** The square root, rounded to this scale. */
  public static BigDecimal sqrt(BigDecimal value, int scale) {
    BigInteger root = value.movePointRight(2 * scale + 2).toBigInteger().sqrt();
    return new BigDecimal(root, scale + 1).setScale(scale, RoundingMode.HALF_UP);
  }

  /** Supports whole exponents only. */
  public static BigDecimal power(BigDecimal base, BigDecimal exponent) {
    if (exponent.stripTrailingZeros().scale() > 0
        || exponent
                .abs()
                .compareTo(
                    BigDecimal.valueOf(MAX_WHOLE_DIGITS / Math.max(base.precision(), base.scale())))
            > 0) {
      throw SqlState.NOT_SUPPORTED.error(
          "a numeric power with a fractional or very large exponent is not supported; cast to"
              + " double precision");
    }
    int times = exponent.intValueExact();
    if (base.signum() == 0 && times < 0) {
      throw zeroToNegativePower();
    }
    int shift = base.precision() - base.scale() - 1;
    double digits =
        base.signum() == 0
            ? 0
            : times * (shift + StrictMath.log10(base.abs().movePointLeft(shift).doubleValue()));
    int scale = chosenScale((int) digits, Math.max(base.scale(), exponent.scale()));
    BigDecimal exact = base.pow(Math.abs(times));
    return times < 0
        ? BigDecimal.ONE.divide(exact, scale, RoundingMode.HALF_UP)
        : exact.setScale(scale, RoundingMode.HALF_UP);
  }

  private static int chosenScale(int wholeDigits, int least) {
    return Math.clamp(Math.max(SIGNIFICANT_DIGITS - wholeDigits, least), 0, MAX_CHOSEN_SCALE);
  }

  /** The power of 10,000 of the first group of digits. */
  private static int weight(BigDecimal value) {
    return value.signum() == 0 ? 0 : Math.floorDiv(value.precision() - value.scale() - 1, GROUP);
  }

  private static int firstGroup(BigDecimal value) {
    return value.abs().movePointLeft(GROUP * weight(value)).intValue();
  }

  private static BigDecimal nonZero(BigDecimal divisor) {
    if (divisor.signum() == 0) {
      throw divisionByZero();
    }
    return divisor;
  }

  public static IsochronException overflow() {
    return SqlState.NUMBER_OUT_OF_RANGE.error("value overflows numeric format");
  }

  public static IsochronException divisionByZero() {
    return SqlState.DIVISION_BY_ZERO.error("division by zero");
  }

  public static IsochronException negativeRoot() {
    return SqlState.INVALID_POWER.error("cannot take square root of a negative number");
  }

  public static IsochronException zeroToNegativePower() {
    return SqlState.INVALID_POWER.error("zero raised to a negative power is undefined");
  }
}
