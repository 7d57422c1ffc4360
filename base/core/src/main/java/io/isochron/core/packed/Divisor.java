package io.isochron.core.packed;

/** Divides exactly by multiplying with an inverse (Hacker's Delight, sections 10-16 and 17). */
public record Divisor(long value, long inverse, int shift, long largestQuotient) {
  private static final Divisor ONE = of(1);

  /** The step of so many values is nearly always that of all. */
  private static final int GLANCE = 16;

  private static Divisor of(long value) {
    int shift = Long.numberOfTrailingZeros(value);
    long odd = value >>> shift;
    long inverse = odd;
    for (int correctBits = 3; correctBits < Long.SIZE; correctBits *= 2) {
      inverse *= 2 - odd * inverse;
    }
    return new Divisor(value, inverse, shift, Long.divideUnsigned(-1, value));
  }

  /** The greatest common divisor of the first {@code count} values' distances from their least. */
  public static Divisor commonStep(long[] values, int count, long min, long range) {
    long guess = range > 0 ? range : 1;
    for (int i = 0; i < Math.min(count, GLANCE) && guess > 1; i++) {
      guess = gcd(guess, values[i] - min);
    }
    if (guess == 1) {
      return ONE;
    }
    Divisor step = of(guess);
    if (count <= GLANCE || step.surelyDividesAll(values, count, min)) {
      return step;
    }
    for (int i = GLANCE; i < count && step.value > 1; i++) {
      if (!step.divides(values[i] - min)) {
        step = of(gcd(step.value, values[i] - min));
      }
    }
    return step;
  }

  /** A loop with no branch, which the compiler can vectorize. */
  private boolean surelyDividesAll(long[] values, int count, long min) {
    long quotients = 0;
    for (int i = 0; i < count; i++) {
      quotients |= divide(values[i] - min);
    }
    return Long.compareUnsigned(quotients, largestQuotient) <= 0;
  }

  private static long gcd(long one, long other) {
    return other == 0 ? one : gcd(other, one % other);
  }

  public long divide(long multiple) {
    return Long.rotateRight(multiple * inverse, shift);
  }

  private boolean divides(long number) {
    return Long.compareUnsigned(divide(number), largestQuotient) <= 0;
  }
}
