package io.isochron.executor.aggregate;

import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.executor.rows.Rows;
import io.isochron.executor.value.Doubles;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;

/** Correlation, covariance and a regression's line, from exact sums over the pairs without NULL. */
final class Covariance implements Accumulator.Mergeable {
  private static final MathContext DIGITS = MathContext.DECIMAL128;

  private final String name;
  private final DecimalTotals counts = new DecimalTotals();
  private final DecimalTotals notFinite = new DecimalTotals();
  private final DecimalTotals ys = new DecimalTotals();
  private final DecimalTotals xs = new DecimalTotals();
  private final DecimalTotals yys = new DecimalTotals();
  private final DecimalTotals xxs = new DecimalTotals();
  private final DecimalTotals xys = new DecimalTotals();
  private final List<DecimalTotals> all = List.of(counts, notFinite, ys, xs, yys, xxs, xys);

  Covariance(String name) {
    this.name = name;
  }

  @Override
  public void grow(int groups) {}

  @Override
  public void add(int[] groups, Rows arguments, int from, int to) {
    for (int row = from; row < to; row++) {
      if (!arguments.column(0).isNull(row) && !arguments.column(1).isNull(row)) {
        add(
            groups[row],
            Doubles.get(arguments.column(0), row),
            Doubles.get(arguments.column(1), row));
      }
    }
  }

  private void add(int group, double first, double second) {
    counts.add(group, BigDecimal.ONE);
    if (!Double.isFinite(first) || !Double.isFinite(second)) {
      notFinite.add(group, BigDecimal.ONE);
      return;
    }
    BigDecimal y = new BigDecimal(first);
    BigDecimal x = new BigDecimal(second);
    ys.add(group, y);
    xs.add(group, x);
    yys.add(group, y.multiply(y));
    xxs.add(group, x.multiply(x));
    xys.add(group, x.multiply(y));
  }

  @Override
  public void appendResult(int group, Vector out) {
    BigDecimal n = counts.get(group);
    BigDecimal x = xs.get(group);
    BigDecimal y = ys.get(group);
    BigDecimal xx = n.multiply(xxs.get(group)).subtract(x.multiply(x));
    BigDecimal yy = n.multiply(yys.get(group)).subtract(y.multiply(y));
    BigDecimal xy = n.multiply(xys.get(group)).subtract(x.multiply(y));
    BigDecimal divisor =
        switch (name) {
          case "corr" -> xx.multiply(yy).sqrt(DIGITS);
          case "covar_pop" -> n.multiply(n);
          case "covar_samp" -> n.multiply(n.subtract(BigDecimal.ONE));
          case "regr_slope" -> xx;
          default -> n.multiply(xx);
        };
    BigDecimal dividend =
        name.equals("regr_intercept") ? y.multiply(xx).subtract(x.multiply(xy)) : xy;
    if (notFinite.get(group).signum() > 0) {
      ((LongVector) out).append(Double.doubleToLongBits(Double.NaN));
    } else if (divisor.signum() == 0) {
      out.appendNull();
    } else {
      double result = dividend.divide(divisor, DIGITS).doubleValue();
      if (Double.isInfinite(result)) {
        throw Doubles.overflow();
      }
      ((LongVector) out).append(Double.doubleToLongBits(result));
    }
  }

  @Override
  public void save(int group, ByteSink out) {
    all.forEach(totals -> DecimalTotals.write(totals.get(group), out));
  }

  @Override
  public void merge(int group, ByteSource in) {
    all.forEach(totals -> totals.add(group, DecimalTotals.read(in)));
  }

  @Override
  public long byteSize() {
    return all.stream().mapToLong(DecimalTotals::byteSize).sum();
  }
}
