package io.isochron.pgvalues;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Decimals;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Set;

/** Decimal numbers, rounded half away from zero to the type's scale. */
final class DecimalText implements ValueFormat, PlainNumbers {
  /** PostgreSQL's limits on a numeric's digits before and after the point. */
  static final int MAX_WHOLE_DIGITS = 131_072;

  static final int MAX_SCALE = 16_383;

  private static final Set<String> NOT_FINITE =
      Set.of("nan", "inf", "+inf", "-inf", "infinity", "+infinity", "-infinity");

  private final DataType type;
  private final int scale;
  private final boolean strict;

  /** How many digits before the point the fast path takes; negative if it takes no value. */
  private final int plainWholeDigits;

  DecimalText(DataType type, boolean strict) {
    this.strict = strict;
    this.type = type;
    this.scale = type.scale();
    this.plainWholeDigits =
        type.precision() == 0 || scale > Ascii.SAFE_DIGITS
            ? -1
            : Math.min(type.precision() - scale, Ascii.SAFE_DIGITS);
  }

  @Override
  public void parse(byte[] source, int from, int to, Vector out) {
    if (!(type.precision() == 0
        ? parseShort(source, from, to, out)
        : parsePlain(source, from, to, out))) {
      if (strict) {
        Numeral.requireUnrounded(source, from, Ascii.trimEnd(source, from, to));
      }
      Decimals.append(type, parseAny(source, from, to), out);
    }
  }

  /** Takes the values that have every digit of the scale, as programs write them. */
  @Override
  public long parsePlain(byte[] source, int from, int to) {
    int minus = Ascii.minus(source, from, to);
    int first = from + minus;
    int point = scale == 0 ? to : to - scale - 1;
    if (point <= first || point - first > plainWholeDigits || scale > 0 && source[point] != '.') {
      return NOT_PLAIN;
    }
    long whole = Ascii.digits(source, first, point);
    long fraction = scale == 0 ? 0 : Ascii.digits(source, point + 1, to);
    return (whole | fraction) < 0
        ? NOT_PLAIN
        : (whole * Ascii.powerOfTen(scale) + fraction ^ -minus) + minus;
  }

  /** Takes digits, a point and digits, if they need no rounding and cannot overflow. */
  private boolean parsePlain(byte[] source, int from, int to, Vector out) {
    boolean negative = from < to && source[from] == '-';
    int first = negative ? from + 1 : from;
    int point = to - scale - 1;
    if (point < first || source[point] != '.') {
      point = Ascii.skipDigits(source, first, to);
    }
    int fractionDigits = Math.max(0, to - point - 1);
    if (point - first > plainWholeDigits
        || fractionDigits > scale
        || point < to && source[point] != '.') {
      return false;
    }
    long whole = Ascii.digits(source, first, point);
    long fraction = fractionDigits == 0 ? 0 : Ascii.digits(source, point + 1, to);
    if ((whole | fraction) < 0) {
      return false;
    }
    long unit = Ascii.powerOfTen(scale);
    fraction *= Ascii.powerOfTen(scale - fractionDigits);
    long low = whole * unit + fraction;
    if (out instanceof LongVector longs) {
      longs.append(negative ? -low : low);
    } else {
      long high =
          Math.multiplyHigh(whole, unit) + (Long.compareUnsigned(low, fraction) < 0 ? 1 : 0);
      Decimals.appendWide(
          negative ? ~high + (low == 0 ? 1 : 0) : high, negative ? -low : low, (BytesVector) out);
    }
    return true;
  }

  /** Takes a NUMERIC of digits and perhaps a point, if they fit in a long. */
  private static boolean parseShort(byte[] source, int from, int to, Vector out) {
    int first = from < to && source[from] == '-' ? from + 1 : from;
    int point = Ascii.skipDigits(source, first, to);
    int digits = Math.max(0, to - point - 1);
    if (point == first || to - first > Ascii.SAFE_DIGITS || point < to && source[point] != '.') {
      return false;
    }
    long fraction = digits == 0 ? 0 : Ascii.digits(source, point + 1, to);
    if (fraction >= 0) {
      long unscaled = Ascii.digits(source, first, point) * Ascii.powerOfTen(digits) + fraction;
      Decimals.appendNumeric(first == from ? unscaled : -unscaled, digits, (BytesVector) out);
    }
    return fraction >= 0;
  }

  private BigDecimal parseAny(byte[] source, int from, int to) {
    Numeral numeral = Numeral.of(source, from, to);
    if (numeral == null) {
      throw NOT_FINITE.contains(Ascii.phrase(source, from, to))
          ? notFinite()
          : Ascii.badSyntax(SqlState.INVALID_TEXT, DataType.NUMERIC, source, from, to);
    }
    int first = numeral.firstSignificant(source);
    String digits = new String(source, first, numeral.digitsEnd() - first, UTF_8).replace(".", "");
    long givenScale = numeral.scale();
    long wholeDigits = digits.isEmpty() ? 0 : digits.length() - givenScale;
    if (wholeDigits > MAX_WHOLE_DIGITS || type.precision() == 0 && givenScale > MAX_SCALE) {
      throw tooLarge();
    }
    if (type.precision() > 0) {
      // Only one digit past the scale decides the rounding, so a long input costs no more.
      if (wholeDigits > type.precision()) {
        throw Decimals.overflow(type);
      }
      long excess = Math.max(0, givenScale - scale - 1);
      digits = digits.substring(0, (int) Math.max(0, digits.length() - excess));
      givenScale -= excess;
    }
    BigDecimal magnitude =
        digits.isEmpty()
            ? BigDecimal.valueOf(0, (int) Math.max(0, givenScale))
            : new BigDecimal(new BigInteger(digits), (int) givenScale);
    return source[numeral.start()] == '-' ? magnitude.negate() : magnitude;
  }

  static IsochronException notFinite() {
    return SqlState.NOT_SUPPORTED.error(
        "NaN and infinity are not supported for type numeric; use NULL or double precision");
  }

  static IsochronException tooLarge() {
    return SqlState.NUMBER_OUT_OF_RANGE.error("value overflows numeric format");
  }

  @Override
  public boolean mayWriteSlowly() {
    return type.precision() == 0;
  }

  @Override
  public long writingCost(Vector vector, int row) {
    BytesVector values = (BytesVector) vector;
    long bytes = values.length(row);
    // Finding the digits is not linear, and the scale may ask for thousands of zeros.
    return bytes * bytes / Long.BYTES + Bytes.getInt(values.data(), values.start(row));
  }

  @Override
  public void write(Vector vector, int row, ByteSink out) {
    if (!(vector instanceof LongVector longs)) {
      Ascii.write(Decimals.get(type, vector, row).toPlainString(), out);
      return;
    }
    long unscaled = longs.get(row);
    if (unscaled < 0) {
      out.writeByte('-');
    }
    long unit = Ascii.powerOfTen(scale);
    Ascii.writeNumber(Math.abs(unscaled / unit), 1, out);
    if (scale > 0) {
      out.writeByte('.');
      Ascii.writeNumber(Math.abs(unscaled % unit), scale, out);
    }
  }

  @Override
  public boolean hasPlainValues() {
    return !type.holdsBytes();
  }
}
