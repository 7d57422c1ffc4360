package io.isochron.executor.value;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Decimals;
import java.util.stream.LongStream;

/**
 * Reads and writes, without making a BigDecimal, the decimals whose unscaled value fits in a long.
 * Nearly all do, even in a column whose type allows 38 digits or any number.
 */
public final class SmallDecimals {
  /** Stands for a value that needs a BigDecimal. Every operation here passes it on. */
  public static final long TOO_LARGE = Long.MIN_VALUE;

  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> power * 10).limit(DataType.MAX_LONG_DIGITS + 1).toArray();

  private SmallDecimals() {}

  /** For an exponent from 0 to 18. */
  public static long powerOfTen(int exponent) {
    return POWERS_OF_TEN[exponent];
  }

  /** The unscaled value of an integer or a decimal that is not NULL. */
  public static long unscaled(DataType type, Vector vector, int row) {
    if (vector instanceof LongVector longs) {
      return longs.get(row);
    }
    BytesVector strings = (BytesVector) vector;
    byte[] data = strings.data();
    int at = strings.start(row);
    if (type.precision() > 0) {
      long low = Bytes.getBigEndian(data, at + Long.BYTES);
      return (Bytes.getBigEndian(data, at) ^ Long.MIN_VALUE) == low >> 63 ? low : TOO_LARGE;
    }
    int length = strings.end(row) - at - Integer.BYTES;
    if (length > Long.BYTES) {
      return TOO_LARGE;
    }
    // Bytes past the value are shifted out, and reading them keeps this to one load.
    return Bytes.prefix(data, at + Integer.BYTES, data.length) >> Long.SIZE - Byte.SIZE * length;
  }

  /** The scale of an integer or a decimal that is not NULL. */
  public static int scale(DataType type, Vector vector, int row) {
    return type.precision() == 0 && vector instanceof BytesVector strings
        ? Bytes.getInt(strings.data(), strings.start(row))
        : type.scale();
  }

  public static long add(long one, long other) {
    long sum = one + other;
    return one == TOO_LARGE || other == TOO_LARGE || ((one ^ sum) & (other ^ sum)) < 0
        ? TOO_LARGE
        : sum;
  }

  public static long multiply(long one, long other) {
    long product = one * other;
    return one == TOO_LARGE || other == TOO_LARGE || Math.multiplyHigh(one, other) != product >> 63
        ? TOO_LARGE
        : product;
  }

  /** Adds digits after the point, or takes them away and rounds half away from zero. */
  public static long rescale(long unscaled, int digits) {
    if (digits == 0) {
      return unscaled;
    }
    if (unscaled == TOO_LARGE || Math.abs(digits) >= POWERS_OF_TEN.length) {
      return TOO_LARGE;
    }
    long power = POWERS_OF_TEN[Math.abs(digits)];
    return digits > 0 ? multiply(unscaled, power) : unscaled / power + unscaled % power * 2 / power;
  }

  /** As {@link Decimals#append}, but returns false, having done nothing, if that is needed. */
  public static boolean tryAppend(DataType type, long unscaled, int scale, Vector out) {
    long value = type.precision() == 0 ? unscaled : rescale(unscaled, type.scale() - scale);
    if (value == TOO_LARGE) {
      return false;
    }
    if (out instanceof LongVector longs) {
      if (Math.abs(value) >= POWERS_OF_TEN[type.precision()]) {
        return false;
      }
      longs.append(value);
    } else if (type.precision() > 0) {
      Decimals.appendWide(value >> 63, value, (BytesVector) out);
    } else {
      Decimals.appendNumeric(value, scale, (BytesVector) out);
    }
    return true;
  }
}
