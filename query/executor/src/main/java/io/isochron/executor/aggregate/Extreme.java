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
    if (held != 0) {
      int lead = order.compare(values, row, candidates, held);
      if (sign * (lead != 0 ? lead : ValueOrder.STORED.compare(values, row, candidates, held))
          <= 0) {
        return;
      }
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
      switch (candidates) {
        case LongVector longs -> out.writeSigned(longs.get(best[group]));
        case BytesVector strings -> out.writeSized(strings.get(best[group]));
      }
    }
  }

  @Override
  public void merge(int group, ByteSource in) {
    if (in.remaining() > 0) {
      Vector value =
          candidates instanceof LongVector
              ? LongVector.filled(in.readSigned(), 1)
              : BytesVector.of(in.readSized());
      offer(group, value, 0);
    }
  }

  @Override
  public long byteSize() {
    return candidates.byteSize() + (long) Integer.BYTES * best.length;
  }
}
