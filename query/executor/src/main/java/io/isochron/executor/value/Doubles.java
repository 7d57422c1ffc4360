package io.isochron.executor.value;

import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;

/** DOUBLE PRECISION values in longs. */
public final class Doubles {
  private Doubles() {}

  public static double get(Vector vector, int row) {
    return Double.longBitsToDouble(((LongVector) vector).get(row));
  }

  /** A long that sorts as PostgreSQL sorts the value: -0.0 equals 0.0, and NaN is the greatest. */
  public static long sortable(long bits) {
    return bits < 0 ? -(bits & Long.MAX_VALUE) : bits;
  }

  public static IsochronException overflow() {
    return SqlState.NUMBER_OUT_OF_RANGE.error("value out of range: overflow");
  }

  public static IsochronException underflow() {
    return SqlState.NUMBER_OUT_OF_RANGE.error("value out of range: underflow");
  }

  /** The nearest value that a REAL holds. */
  public static double toReal(double value) {
    float real = (float) value;
    if (Double.isFinite(value) && Float.isInfinite(real) || real == 0 && value != 0) {
      throw SqlState.NUMBER_OUT_OF_RANGE.error("value is out of range for type real");
    }
    return real;
  }
}
