package io.isochron.executor.aggregate;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.schema.Elements;
import io.isochron.executor.function.Allowance;
import io.isochron.executor.rows.Rows;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** {@code array_agg}. It follows the order of its input, so it runs in the gateway alone. */
final class Gathered implements Accumulator {
  private @Nullable ByteSink[] arrays = new ByteSink[0];
  private long bytes;

  @Override
  public void grow(int groups) {
    arrays = Arrays.copyOf(arrays, groups);
  }

  @Override
  public void add(int[] groups, Rows arguments, int from, int to) {
    for (int row = from; row < to; row++) {
      ByteSink array = Objects.requireNonNullElseGet(arrays[groups[row]], () -> new ByteSink(16));
      arrays[groups[row]] = array;
      bytes -= array.size();
      Elements.write(arguments.column(0), row, array);
      bytes += array.size();
      Allowance.checkSize(array.size());
    }
  }

  @Override
  public void appendResult(int group, Vector out) {
    ByteSink array = arrays[group];
    if (array == null) {
      out.appendNull();
    } else {
      ((BytesVector) out).append(array.array(), 0, array.size());
    }
  }

  @Override
  public long byteSize() {
    return 2 * bytes + 64L * arrays.length;
  }
}
