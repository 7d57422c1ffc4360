package io.isochron.executor.aggregate;

import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Interval;
import java.math.BigDecimal;

/** The sum or mean of intervals. Only the total can overflow, so order cannot matter. */
final class SpanSum extends Counted implements Accumulator.Invertible {
  private static final int PARTS = 3;

  private final boolean mean;

  /** For each group in turn, its months, days and microseconds. */
  private final DecimalTotals parts = new DecimalTotals();

  SpanSum(boolean mean) {
    super(PARTS * 48);
    this.mean = mean;
  }

  @Override
  void growState(int groups) {}

  @Override
  void addValues(int[] groups, Vector values, int from, int to) {
    for (int row = from; row < to; row++) {
      if (!values.isNull(row)) {
        Interval span = Interval.get(values, row);
        parts.add(PARTS * groups[row], BigDecimal.valueOf(span.months()));
        parts.add(PARTS * groups[row] + 1, BigDecimal.valueOf(span.days()));
        parts.add(PARTS * groups[row] + 2, BigDecimal.valueOf(span.micros()));
      }
    }
  }

  @Override
  void appendResult(int group, long count, Vector out) {
    Interval sum;
    try {
      sum =
          new Interval(
              parts.get(PARTS * group).intValueExact(),
              parts.get(PARTS * group + 1).intValueExact(),
              parts.get(PARTS * group + 2).longValueExact());
    } catch (ArithmeticException e) {
      throw SqlState.DATETIME_OUT_OF_RANGE.error("interval out of range", e);
    }
    (mean ? sum.scaled(part -> part / count) : sum).appendTo(out);
  }

  @Override
  void saveState(int group, ByteSink out) {
    for (int i = 0; i < PARTS; i++) {
      DecimalTotals.write(parts.get(PARTS * group + i), out);
    }
  }

  @Override
  void mergeState(int group, ByteSource in) {
    for (int i = 0; i < PARTS; i++) {
      parts.add(PARTS * group + i, DecimalTotals.read(in));
    }
  }

  @Override
  public void subtract(int group, ByteSource in) {
    if (subtractCount(group, in)) {
      for (int i = 0; i < PARTS; i++) {
        parts.add(PARTS * group + i, DecimalTotals.read(in).negate());
      }
    }
  }
}
