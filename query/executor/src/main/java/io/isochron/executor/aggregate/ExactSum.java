package io.isochron.executor.aggregate;

import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.DataType.Kind;
import io.isochron.core.schema.Decimals;
import io.isochron.executor.value.Numerics;
import io.isochron.executor.value.SmallDecimals;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;

/** The sum or mean of integers or decimals: 128 bits a group, and a BigDecimal for what is more. */
final class ExactSum extends Counted implements Accumulator.Invertible {
  private final DataType input;
  private final DataType result;
  private final boolean mean;

  // A group's total is (carries * 2^64 + sums) / 10^scales + rest.
  private long[] sums = new long[0];
  private long[] carries = new long[0];
  private int[] scales = new int[0];
  private final DecimalTotals rest = new DecimalTotals();

  ExactSum(DataType input, DataType result, boolean mean) {
    super(2 * Long.BYTES + Integer.BYTES);
    this.input = input;
    this.result = result;
    this.mean = mean;
  }

  @Override
  void growState(int groups) {
    int before = sums.length;
    sums = Arrays.copyOf(sums, groups);
    carries = Arrays.copyOf(carries, groups);
    scales = Arrays.copyOf(scales, groups);
    Arrays.fill(scales, before, groups, input.scale());
  }

  @Override
  void addValues(int[] groups, Vector values, int from, int to) {
    if (values instanceof LongVector longs) {
      long[] terms = longs.values(); // A NULL reads as 0.
      for (int row = from; row < to; row++) {
        add(groups[row], terms[row]);
      }
      return;
    }
    for (int row = from; row < to; row++) {
      if (!values.isNull(row)) {
        long unscaled = SmallDecimals.unscaled(input, values, row);
        if (!tryAdd(groups[row], unscaled, SmallDecimals.scale(input, values, row))) {
          rest.add(groups[row], Decimals.get(input, values, row));
        }
      }
    }
  }

  private void add(int group, long term) {
    long before = sums[group];
    long sum = before + term;
    sums[group] = sum;
    if (((before ^ sum) & (term ^ sum)) < 0) {
      carries[group] += Long.signum(term);
    }
  }

  private boolean tryAdd(int group, long unscaled, int scale) {
    if (scale > scales[group]) {
      if ((sums[group] | carries[group]) != 0) {
        rest.add(group, inWords(group));
      }
      sums[group] = 0;
      carries[group] = 0;
      scales[group] = scale;
    }
    long term = SmallDecimals.rescale(unscaled, scales[group] - scale);
    if (term == SmallDecimals.TOO_LARGE) {
      return false;
    }
    add(group, term);
    return true;
  }

  private BigDecimal inWords(int group) {
    BigInteger high = BigInteger.valueOf(carries[group]).shiftLeft(Long.SIZE);
    return new BigDecimal(high.add(BigInteger.valueOf(sums[group])), scales[group]);
  }

  private BigDecimal total(int group) {
    return inWords(group).add(rest.get(group));
  }

  private boolean isSmall(int group) {
    return carries[group] == 0 && rest.isUnused(group);
  }

  @Override
  void appendResult(int group, long count, Vector out) {
    if (mean) {
      Decimals.append(result, Numerics.divide(total(group), BigDecimal.valueOf(count)), out);
    } else if (result.kind() == Kind.BIGINT && isSmall(group)) {
      ((LongVector) out).append(sums[group]);
    } else if (result.kind() == Kind.BIGINT) {
      if (total(group).toBigInteger().bitLength() >= Long.SIZE) {
        throw SqlState.NUMBER_OUT_OF_RANGE.error("bigint out of range");
      }
      ((LongVector) out).append(total(group).longValue());
    } else if (!isSmall(group)
        || !SmallDecimals.tryAppend(result, sums[group], scales[group], out)) {
      Decimals.append(result, Numerics.checked(total(group)), out);
    }
  }

  @Override
  void saveState(int group, ByteSink out) {
    if (isSmall(group)) {
      out.writeByte(0);
      out.writeUnsigned(scales[group]);
      out.writeSigned(sums[group]);
    } else {
      save(total(group), out);
    }
  }

  static void save(BigDecimal total, ByteSink out) {
    out.writeByte(1);
    DecimalTotals.write(total, out);
  }

  @Override
  void mergeState(int group, ByteSource in) {
    addSaved(group, in, false);
  }

  /** The scale stays the greatest that the group ever had. */
  @Override
  public void subtract(int group, ByteSource in) {
    if (subtractCount(group, in)) {
      addSaved(group, in, true);
      shrink(group);
    }
  }

  /** Brings a total that fits a long again back into one. */
  private void shrink(int group) {
    if (!isSmall(group)) {
      BigDecimal total = total(group);
      if (total.unscaledValue().bitLength() < Long.SIZE) {
        sums[group] = total.unscaledValue().longValue();
        carries[group] = 0;
        scales[group] = total.scale();
        rest.clear(group);
      }
    }
  }

  private void addSaved(int group, ByteSource in, boolean negated) {
    if (in.readByte() != 0) {
      BigDecimal total = DecimalTotals.read(in);
      rest.add(group, negated ? total.negate() : total);
      return;
    }
    int scale = (int) in.readUnsigned();
    long unscaled = in.readSigned();
    if (unscaled == Long.MIN_VALUE || !tryAdd(group, negated ? -unscaled : unscaled, scale)) {
      BigDecimal total = BigDecimal.valueOf(unscaled, scale);
      rest.add(group, negated ? total.negate() : total);
    }
  }

  @Override
  public long byteSize() {
    return super.byteSize() + rest.byteSize();
  }
}
