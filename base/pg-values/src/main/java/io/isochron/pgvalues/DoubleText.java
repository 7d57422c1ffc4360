package io.isochron.pgvalues;

import ch.randelshofer.fastdoubleparser.JavaDoubleParser;
import ch.randelshofer.fastdoubleparser.JavaFloatParser;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;

/** Doubles or reals, printed with the fewest digits that read back to the same bits. */
final class DoubleText implements ValueFormat {
  /** From here on, a short decimal can lie exactly halfway between two doubles. */
  private static final double FIRST_WITH_SHORT_TIES = 0x1p53;

  private static final double FIRST_REAL_WITH_SHORT_TIES = 0x1p24;

  private final DataType type;
  private final boolean isReal;

  DoubleText(DataType type) {
    this.type = type;
    isReal = type.equals(DataType.REAL);
  }

  @Override
  public void parse(byte[] source, int from, int to, Vector out) {
    Numeral numeral = Numeral.of(source, from, to);
    double value;
    if (numeral == null) {
      value =
          switch (Ascii.phrase(source, from, to)) {
            case "nan", "+nan", "-nan" -> Double.NaN;
            case "inf", "+inf", "infinity", "+infinity" -> Double.POSITIVE_INFINITY;
            case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
            default -> throw Ascii.badSyntax(SqlState.INVALID_TEXT, type, source, from, to);
          };
    } else {
      int length = numeral.end() - numeral.start();
      value =
          isReal
              ? JavaFloatParser.parseFloat(source, numeral.start(), length)
              : JavaDoubleParser.parseDouble(source, numeral.start(), length);
      if (Double.isInfinite(value)
          || value == 0 && numeral.firstSignificant(source) < numeral.digitsEnd()) {
        throw SqlState.NUMBER_OUT_OF_RANGE.error(
            Ascii.quoted(source, numeral.start(), numeral.end())
                + " is out of range for type "
                + type);
      }
    }
    ((LongVector) out).append(Double.doubleToLongBits(value));
  }

  @Override
  public void write(Vector vector, int row, ByteSink out) {
    double value = Double.longBitsToDouble(((LongVector) vector).get(row));
    if (!Double.isFinite(value)) {
      Ascii.write(Double.toString(value), out);
      return;
    }
    if (Double.doubleToRawLongBits(value) < 0) {
      out.writeByte('-');
    }
    BigDecimal decimal = shortest(Math.abs(value)).stripTrailingZeros();
    int exponent = decimal.precision() - decimal.scale() - 1;
    if (exponent >= -4 && exponent < (isReal ? 6 : 15)) {
      Ascii.write(decimal.toPlainString(), out);
    } else {
      Ascii.write(decimal.scaleByPowerOfTen(-exponent).toPlainString(), out);
      Ascii.write(exponent < 0 ? "e-" : "e+", out);
      Ascii.writeNumber(Math.abs(exponent), 2, out);
    }
  }

  /**
   * Java's digits are PostgreSQL's, but for two cases: Java prints a decimal that lies halfway to
   * the next double (1e23), and gives the smallest values two digits where one would do (5e-324).
   */
  private BigDecimal shortest(double value) {
    if (isReal && value >= Float.MIN_NORMAL && value < FIRST_REAL_WITH_SHORT_TIES) {
      return new BigDecimal(Float.toString((float) value));
    }
    BigDecimal java = BigDecimal.valueOf(value);
    if (value == 0 || !isReal && value >= Double.MIN_NORMAL && value < FIRST_WITH_SHORT_TIES) {
      return java;
    }
    BigDecimal exact = new BigDecimal(value);
    double below = isReal ? Math.nextDown((float) value) : Math.nextDown(value);
    double gapAbove = isReal ? Math.ulp((float) value) : Math.ulp(value);
    BigDecimal low = exact.add(new BigDecimal(below)).divide(BigDecimal.TWO);
    BigDecimal high = exact.add(new BigDecimal(gapAbove).divide(BigDecimal.TWO));
    int fewest = isReal ? 1 : Math.max(1, java.stripTrailingZeros().precision() - 1);
    for (int digits = fewest; ; digits++) {
      // Rounding up matters at a power of two, where the gap above is twice the gap below.
      for (RoundingMode mode : List.of(RoundingMode.HALF_EVEN, RoundingMode.UP)) {
        BigDecimal candidate = exact.round(new MathContext(digits, mode));
        if (candidate.compareTo(low) > 0 && candidate.compareTo(high) < 0) {
          return candidate;
        }
      }
    }
  }
}
