package io.isochron.executor.aggregate;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.schema.DataType;
import io.isochron.executor.rows.Rows;
import io.isochron.executor.value.ValueOrder;
import java.util.Arrays;

/** The least or greatest value. Of equal ones that look different, always the same one. */
final class Extreme implements Accumulator.Mergeable {
  private final ValueOrder order;
  private final int sign;

  /** Each value that has been some group's best. It is compacted when most no longer are. */
  private Vector candidates;

  /** For each group, its row in the candidates. Row 0 is NULL. */
  private int[] best = new int[0];

  private long compactAt = 1 << 16;

  private Extreme(DataType type, int sign) {
    this.order = ValueOrder.of(type);
    this.sign = sign;
    candidates = type.newVector(1);
    candidates.appendNull();
  }

  static Extreme least(DataType type) {
    return new Extreme(type, -1);
  }

  static Extreme greatest(DataType type) {
    return new Extreme(type, 1);
  }

  @Override
  public void grow(int groups) {
    best = Arrays.copyOf(best, groups);
  }

  @Override
  public void add(int[] groups, Rows arguments, int from, int to) {
    Vector values = arguments.column(0);
    for (int row = from; row < to; row++) {
      if (!values.isNull(row)) {
        offer(groups[row], values, row);
      }
    }
  }

  private void offer(int group, Vector values, int row) {
    int held = best[group];
    if (held != 0 && lead(values, row, candidates, held) <= 0) {
      return;
    }
    if (held != 0 && candidates instanceof LongVector longs) {
      longs.values()[held] = ((LongVector) values).get(row);
      return;
    }
    best[group] = candidates.size();
    candidates.append(values, row);
    if (held != 0 && candidates.byteSize() > compactAt) {
      compact();
    }
  }

  private void compact() {
    Vector kept = candidates.emptyLike(1);
    kept.appendNull();
    for (int group = 0; group < best.length; group++) {
      if (best[group] != 0) {
        kept.append(candidates, best[group]);
        best[group] = kept.size() - 1;
      }
    }
    candidates = kept;
    compactAt = Math.max(compactAt, 2 * kept.byteSize());
  }

  @Override
  public void appendResult(int group, Vector out) {
    out.append(candidates, best[group]);
  }

  @Override
  public void save(int group, ByteSink out) {
    if (best[group] != 0) {
      write(candidates, best[group], out);
    }
  }

  static void write(Vector values, int row, ByteSink out) {
    switch (values) {
      case LongVector longs -> out.writeSigned(longs.get(row));
      case BytesVector strings -> out.writeSized(strings.get(row));
    }
  }

  /** What {@link #write} wrote, as a vector of one row. */
  static Vector read(boolean holdsBytes, ByteSource in) {
    return holdsBytes ? BytesVector.of(in.readSized()) : LongVector.filled(in.readSigned(), 1);
  }

  /** An accumulator of the same function from which rows can be subtracted. */
  TopValues invertible() {
    return new TopValues(this::lead, candidates.emptyLike(0));
  }

  /** Positive if the one value is the better, and 0 only if the two are stored alike. */
  private int lead(Vector one, int row, Vector other, int otherRow) {
    int lead = order.compare(one, row, other, otherRow);
    return sign * (lead != 0 ? lead : ValueOrder.STORED.compare(one, row, other, otherRow));
  }

  @Override
  public void merge(int group, ByteSource in) {
    if (in.remaining() > 0) {
      offer(group, read(candidates instanceof BytesVector, in), 0);
    }
  }

  @Override
  public long byteSize() {
    return candidates.byteSize() + (long) Integer.BYTES * best.length;
  }
}
