package io.isochron.executor.aggregate;

import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.executor.value.Doubles;
import java.util.ArrayList;
import java.util.List;

/** The sum or mean of doubles, from their exact sum rounded once. */
final class DoubleSum extends Counted implements Accumulator.Invertible {
  private final boolean mean;
  private final boolean real;
  private final List<DoubleTotal> totals = new ArrayList<>();

  DoubleSum(boolean mean, boolean real) {
    super(96);
    this.real = real;
    this.mean = mean;
  }

  @Override
  void growState(int groups) {
    while (totals.size() < groups) {
      totals.add(new DoubleTotal());
    }
  }

  @Override
  void addValues(int[] groups, Vector values, int from, int to) {
    for (int row = from; row < to; row++) {
      if (!values.isNull(row)) {
        totals.get(groups[row]).add(Doubles.get(values, row));
      }
    }
  }

  @Override
  void appendResult(int group, long count, Vector out) {
    double sum = totals.get(group).rounded();
    // PostgreSQL begins a mean, but not a sum, with 0.0.
    ((LongVector) out)
        .append(
            Double.doubleToLongBits(mean ? (0.0 + sum) / count : real ? Doubles.toReal(sum) : sum));
  }

  @Override
  void saveState(int group, ByteSink out) {
    totals.get(group).save(out);
  }

  @Override
  void mergeState(int group, ByteSource in) {
    totals.get(group).merge(in);
  }

  @Override
  public void subtract(int group, ByteSource in) {
    if (subtractCount(group, in)) {
      totals.get(group).subtract(in);
    }
  }
}
