package io.isochron.executor.aggregate;

import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.executor.rows.Rows;
import java.util.Arrays;

/** Counts rows, or those whose argument is not NULL. */
final class Count implements Accumulator.Invertible {
  private long[] counts = new long[0];

  long get(int group) {
    return counts[group];
  }

  @Override
  public void grow(int groups) {
    counts = Arrays.copyOf(counts, groups);
  }

  @Override
  public void add(int[] groups, Rows arguments, int from, int to) {
    long[] out = counts;
    if (arguments.width() == 0 || !arguments.column(0).mayHaveNulls()) {
      for (int row = from; row < to; row++) {
        out[groups[row]]++;
      }
    } else {
      Vector values = arguments.column(0);
      for (int row = from; row < to; row++) {
        out[groups[row]] += values.isNull(row) ? 0 : 1;
      }
    }
  }

  @Override
  public void appendResult(int group, Vector out) {
    ((LongVector) out).append(counts[group]);
  }

  @Override
  public void save(int group, ByteSink out) {
    out.writeUnsigned(counts[group]);
  }

  @Override
  public void merge(int group, ByteSource in) {
    counts[group] += in.readUnsigned();
  }

  @Override
  public void subtract(int group, ByteSource in) {
    counts[group] -= in.readUnsigned();
  }

  @Override
  public long byteSize() {
    return (long) Long.BYTES * counts.length;
  }
}
