package io.isochron.executor.aggregate;

import static java.util.Objects.requireNonNull;

import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Bytes;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A BigDecimal for each group, which takes no room until one is not zero. */
final class DecimalTotals {
  private @Nullable BigDecimal[] totals = new BigDecimal[0];

  boolean isUnused(int group) {
    return group >= totals.length || totals[group] == null;
  }

  BigDecimal get(int group) {
    return isUnused(group) ? BigDecimal.ZERO : requireNonNull(totals[group]);
  }

  void add(int group, BigDecimal value) {
    if (group >= totals.length) {
      totals = Arrays.copyOf(totals, Bytes.grown(totals.length, group + 1L));
    }
    totals[group] = get(group).add(value);
  }

  void clear(int group) {
    if (group < totals.length) {
      totals[group] = null;
    }
  }

  long byteSize() {
    return 96L * totals.length;
  }

  static void write(BigDecimal value, ByteSink out) {
    out.writeSigned(value.scale());
    out.writeSized(value.unscaledValue().toByteArray());
  }

  static BigDecimal read(ByteSource in) {
    int scale = (int) in.readSigned();
    return new BigDecimal(new BigInteger(in.readSized()), scale);
  }
}
