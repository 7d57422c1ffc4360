package io.isochron.executor.aggregate;

import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.DataType.Kind;
import io.isochron.core.schema.Decimals;
import io.isochron.executor.value.Doubles;
import io.isochron.executor.value.Numerics;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.BitSet;

/** Variance and standard deviation, from the exact sums of the values and of their squares. */
final class Spread extends Counted {
  private final DataType input;
  private final boolean ofSample;
  private final boolean root;
  private final DecimalTotals sums = new DecimalTotals();
  private final DecimalTotals squares = new DecimalTotals();
  private final BitSet notFinite = new BitSet();

  Spread(DataType input, boolean ofSample, boolean root) {
    super(256);
    this.input = input;
    this.ofSample = ofSample;
    this.root = root;
  }

  @Override
  void growState(int groups) {}

  @Override
  void addValues(int[] groups, Vector values, int from, int to) {
    boolean doubles = input.kind() == Kind.DOUBLE;
    for (int row = from; row < to; row++) {
      if (doubles && !Double.isFinite(Doubles.get(values, row))) {
        notFinite.set(groups[row]);
      } else if (!values.isNull(row)) {
        BigDecimal value =
            doubles ? new BigDecimal(Doubles.get(values, row)) : Decimals.get(input, values, row);
        sums.add(groups[row], value);
        squares.add(groups[row], value.multiply(value));
      }
    }
  }

  @Override
  void appendResult(int group, long count, Vector out) {
    if (ofSample && count == 1) {
      out.appendNull();
      return;
    }
    BigDecimal n = BigDecimal.valueOf(count);
    BigDecimal dividend = n.multiply(squares.get(group)).subtract(sums.get(group).pow(2));
    BigDecimal divisor = n.multiply(ofSample ? n.subtract(BigDecimal.ONE) : n);
    if (input.kind() == Kind.DOUBLE) {
      double variance =
          notFinite.get(group)
              ? Double.NaN
              : dividend.divide(divisor, MathContext.DECIMAL128).doubleValue();
      if (Double.isInfinite(variance)) {
        throw Doubles.overflow();
      }
      ((LongVector) out).append(Double.doubleToLongBits(root ? Math.sqrt(variance) : variance));
    } else {
      BigDecimal variance =
          dividend.signum() == 0 ? BigDecimal.ZERO : Numerics.divide(dividend, divisor);
      Decimals.append(
          DataType.NUMERIC, root ? Numerics.sqrt(variance, variance.scale()) : variance, out);
    }
  }

  @Override
  void saveState(int group, ByteSink out) {
    out.writeByte(notFinite.get(group) ? 1 : 0);
    DecimalTotals.write(sums.get(group), out);
    DecimalTotals.write(squares.get(group), out);
  }

  @Override
  void mergeState(int group, ByteSource in) {
    if (in.readByte() != 0) {
      notFinite.set(group);
    }
    sums.add(group, DecimalTotals.read(in));
    squares.add(group, DecimalTotals.read(in));
  }
}
