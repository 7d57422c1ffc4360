package io.isochron.executor.aggregate;

import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.executor.rows.Rows;
import io.isochron.executor.value.Doubles;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * {@code percentile_cont} and {@code percentile_disc}, over sorted values and a constant fraction.
 */
final class Percentile implements Accumulator {
  private final DataType type;
  private final boolean continuous;
  private @Nullable Vector[] values = new Vector[0];
  private @Nullable Double fraction;
  private long bytes;

  Percentile(DataType type, boolean continuous) {
    this.type = type;
    this.continuous = continuous;
  }

  @Override
  public void grow(int groups) {
    values = Arrays.copyOf(values, groups);
  }

  @Override
  public void add(int[] groups, Rows arguments, int from, int to) {
    for (int row = from; row < to; row++) {
      if (arguments.column(1).isNull(row)) {
        continue;
      }
      fraction = Doubles.get(arguments.column(1), row);
      if (!(fraction >= 0 && fraction <= 1)) {
        throw SqlState.NUMBER_OUT_OF_RANGE.error(
            "percentile value " + fraction + " is not between 0 and 1");
      }
      if (!arguments.column(0).isNull(row)) {
        Vector sorted = Objects.requireNonNullElseGet(values[groups[row]], () -> type.newVector(1));
        values[groups[row]] = sorted;
        sorted.append(arguments.column(0), row);
        bytes += Rows.byteSize(arguments.column(0), row);
      }
    }
  }

  @Override
  public void appendResult(int group, Vector out) {
    Vector sorted = values[group];
    if (sorted == null || fraction == null) {
      out.appendNull();
    } else if (continuous) {
      double place = fraction * (sorted.size() - 1);
      double low = Doubles.get(sorted, (int) place);
      double high = Doubles.get(sorted, (int) Math.ceil(place));
      double part = place - Math.floor(place);
      ((LongVector) out)
          .append(Double.doubleToLongBits(part == 0 ? low : low + part * (high - low)));
    } else {
      out.append(sorted, Math.max(0, (int) Math.ceil(fraction * sorted.size()) - 1));
    }
  }

  @Override
  public long byteSize() {
    return 2 * bytes + 64L * values.length;
  }
}
