package io.isochron.executor.function;

import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType.Kind;
import io.isochron.executor.value.Numerics;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.LongSupplier;

/** {@code width_bucket}: in which of some equal ranges a value lies. */
final class Buckets {
  private Buckets() {}

  static void addTo(Overloads table) {
    table.add(
        "width_bucket",
        List.of(Kind.DECIMAL, Kind.DECIMAL, Kind.DECIMAL, Kind.INTEGER),
        Kind.INTEGER,
        in ->
            in.toLongs(
                row -> {
                  BigDecimal low = in.decimal(1, row);
                  BigDecimal value = in.decimal(0, row).subtract(low);
                  BigDecimal width = in.decimal(2, row).subtract(low);
                  long count = in.integer(3, row);
                  return bucket(
                      width.signum(),
                      value.signum(),
                      value.compareTo(width),
                      count,
                      () ->
                          Numerics.wholeQuotient(value.multiply(BigDecimal.valueOf(count)), width)
                              .longValue());
                }));
    table.add(
        "width_bucket",
        List.of(Kind.DOUBLE, Kind.DOUBLE, Kind.DOUBLE, Kind.INTEGER),
        Kind.INTEGER,
        in ->
            in.toLongs(
                row ->
                    ofDoubles(
                        in.real(0, row), in.real(1, row), in.real(2, row), in.integer(3, row))));
  }

  private static long ofDoubles(double value, double low, double high, long count) {
    if (Double.isNaN(value) || !Double.isFinite(low) || !Double.isFinite(high)) {
      throw SqlState.INVALID_WIDTH_BUCKET.error(
          "the operand must be a number, and the bounds finite");
    }
    double share =
        Double.isFinite(high - low)
            ? (value - low) / (high - low)
            : (value / 2 - low / 2) / (high / 2 - low / 2);
    return bucket(
        (int) Math.signum(high - low),
        (int) Math.signum(value - low),
        (int) Math.signum(value - high),
        count,
        () -> Math.min((long) (count * share), count - 1));
  }

  /** The signs are those of high - low, value - low and value - high. */
  private static long bucket(
      int direction, int fromLow, int fromHigh, long count, LongSupplier before) {
    if (count <= 0) {
      throw SqlState.INVALID_WIDTH_BUCKET.error("count must be greater than zero");
    } else if (direction == 0) {
      throw SqlState.INVALID_WIDTH_BUCKET.error("lower bound cannot equal upper bound");
    } else if (fromLow * direction < 0) {
      return 0;
    } else if (fromHigh * direction < 0) {
      return before.getAsLong() + 1;
    } else if (count == Integer.MAX_VALUE) {
      throw SqlState.NUMBER_OUT_OF_RANGE.error("integer out of range");
    }
    return count + 1;
  }
}
