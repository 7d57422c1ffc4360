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

  public static BigDecimal power(BigDecimal base, BigDecimal exponent) {
    boolean isWhole = exponent.stripTrailingZeros().scale() <= 0;
    if (base.signum() == 0 && exponent.signum() < 0) {
      throw zeroToNegativePower();
    } else if (base.signum() < 0 && !isWhole) {
      throw complexPower();
    }
    int shift = base.precision() - base.scale() - 1;
    double digits =
        base.signum() == 0
            ? 0
            : exponent.doubleValue()
                * (shift + StrictMath.log10(base.abs().movePointLeft(shift).doubleValue()));
    int scale = chosenScale((int) digits, Math.max(base.scale(), exponent.scale()));
    long mostExact = MAX_WHOLE_DIGITS / Math.max(base.precision(), base.scale());
    if (isWhole && exponent.abs().compareTo(BigDecimal.valueOf(mostExact)) <= 0) {
      BigDecimal exact = base.pow(Math.abs(exponent.intValueExact()));
      return exponent.signum() < 0
          ? BigDecimal.ONE.divide(exact, scale, RoundingMode.HALF_UP)
          : exact.setScale(scale, RoundingMode.HALF_UP);
    }
    if (!(Math.abs(digits) <= MAX_CHOSEN_SCALE)
        || Math.max(base.precision(), exponent.precision()) > MAX_CHOSEN_SCALE) {
      throw SqlState.NOT_SUPPORTED.error(
          "a numeric power of over 1,000 digits needs a small, whole exponent; cast to double precision");
    }
    BigDecimal size =
        base.signum() == 0
            ? BigDecimal.ZERO
            : Powers.of(base.abs(), exponent, Math.max(0, (int) digits + 1) + scale);
    boolean isNegative = base.signum() < 0 && exponent.toBigInteger().testBit(0);
    return (isNegative ? size.negate() : size).setScale(scale, RoundingMode.HALF_UP);
  }

  public static IsochronException complexPower() {
    return SqlState.INVALID_POWER.error(
        "a negative number raised to a non-integer power yields a complex result");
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
