package io.isochron.executor.aggregate;

import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.executor.value.Doubles;
import java.math.BigInteger;
import java.util.Arrays;

/**
 * The exact sum of doubles: a whole number of 2^-1074, which every double is, in 32-bit digits that
 * are kept in longs so that carries can wait. Only the digits that have been touched take room.
 */
final class DoubleTotal {
  private static final int DIGIT_BITS = 32;
  private static final long DIGIT_MASK = (1L << DIGIT_BITS) - 1;
  private static final int FRACTION_BITS = 52;
  private static final int LEAST_EXPONENT = -1074;
  private static final int ADDITIONS_BETWEEN_CARRIES = 1 << 30;

  private long[] digits = new long[0];
  private int lowest;
  private int additions;

  /** The IEEE sum of the zeros, infinities and NaNs, in which order cannot matter either. */
  private double special = -0.0;

  void add(double value) {
    if (value == 0 || !Double.isFinite(value)) {
      special += value;
      return;
    }
    special += 0.0; // Only a sum of nothing but -0.0 is -0.0.
    long bits = Double.doubleToRawLongBits(value);
    int exponent = (int) (bits >>> FRACTION_BITS) & 0x7FF;
    long significand = bits & (1L << FRACTION_BITS) - 1 | (exponent == 0 ? 0 : 1L << FRACTION_BITS);
    int position = Math.max(exponent - 1, 0);
    int shift = position % DIGIT_BITS;
    long sign = bits >> 63 | 1;
    int at = cover(position / DIGIT_BITS, 3);
    long above = significand >>> DIGIT_BITS - shift;
    digits[at] += sign * (significand << shift & DIGIT_MASK);
    digits[at + 1] += sign * (above & DIGIT_MASK);
    digits[at + 2] += sign * (above >>> DIGIT_BITS);
    countAddition();
  }

  private void add(BigInteger whole, int first) {
    BigInteger magnitude = whole.abs();
    int count = Math.ceilDiv(magnitude.bitLength(), DIGIT_BITS);
    int at = count == 0 ? 0 : cover(first, count);
    for (int i = 0; i < count; i++) {
      digits[at + i] +=
          whole.signum() * (magnitude.shiftRight(DIGIT_BITS * i).longValue() & DIGIT_MASK);
    }
    countAddition();
  }

  private void countAddition() {
    if (++additions == ADDITIONS_BETWEEN_CARRIES) {
      BigInteger whole = whole();
      Arrays.fill(digits, 0);
      additions = 0;
      add(whole, lowest);
    }
  }

  /** Makes room for some digits, and returns where the first of them lies in the array. */
  private int cover(int first, int count) {
    if (digits.length == 0) {
      lowest = first;
    }
    if (first < lowest || first + count > lowest + digits.length) {
      int newLowest = Math.min(first, lowest);
      long[] wider = new long[Math.max(first + count, lowest + digits.length) - newLowest];
      System.arraycopy(digits, 0, wider, lowest - newLowest, digits.length);
      digits = wider;
      lowest = newLowest;
    }
    return first - lowest;
  }

  /** The sum in units of the lowest digit. */
  private BigInteger whole() {
    BigInteger whole = BigInteger.ZERO;
    for (int i = digits.length - 1; i >= 0; i--) {
      whole = whole.shiftLeft(DIGIT_BITS).add(BigInteger.valueOf(digits[i]));
    }
    return whole;
  }

  /** The nearest double. Overflow is an error. */
  double rounded() {
    if (!Double.isFinite(special)) {
      return special;
    }
    BigInteger whole = whole();
    if (whole.signum() == 0) {
      return special;
    }
    // Keeps 62 bits, the last of which tells whether any below it is set, so that ties stay ties.
    int dropped = Math.max(whole.abs().bitLength() - 62, 0);
    long top =
        whole.abs().shiftRight(dropped).longValue() | (whole.getLowestSetBit() < dropped ? 1 : 0);
    double sum =
        Math.scalb((double) (whole.signum() * top), dropped + DIGIT_BITS * lowest + LEAST_EXPONENT);
    if (Double.isInfinite(sum)) {
      throw Doubles.overflow();
    }
    return sum;
  }

  void save(ByteSink out) {
    out.writeLong(Double.doubleToLongBits(special));
    out.writeUnsigned(lowest);
    out.writeSized(whole().toByteArray());
  }

  void merge(ByteSource in) {
    special += Double.longBitsToDouble(in.readLong());
    int first = (int) in.readUnsigned();
    add(new BigInteger(in.readSized()), first);
  }

  /** Right only if all the values were of one {@link #kindOf}, as IEEE sums have no inverse. */
  void subtract(ByteSource in) {
    in.skip(Long.BYTES);
    int first = (int) in.readUnsigned();
    add(new BigInteger(in.readSized()).negate(), first);
  }

  /** Tells apart -0.0, NaN, each infinity, and all other values. */
  static long kindOf(double value) {
    return value != 0 && Double.isFinite(value) ? 0 : Double.doubleToLongBits(value);
  }
}
