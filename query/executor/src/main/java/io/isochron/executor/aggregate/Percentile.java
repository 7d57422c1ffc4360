package io.isochron.executor.aggregate;

import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.executor.rows.Rows;
import io.isochron.executor.rows.Selection;
import io.isochron.executor.value.Doubles;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * {@code percentile_cont} and {@code percentile_disc}, over sorted values and a constant fraction.
 */
final class Percentile implements Accumulator {
  /** The values of a group, in order. */
  interface Sorted {
    Vector between(long from, long to);
  }

  private final DataType type;
  private final boolean continuous;
  private @Nullable Vector[] values = new Vector[0];
  private volatile double fraction;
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
      if (counts(arguments, row)) {
        Vector sorted = Objects.requireNonNullElseGet(values[groups[row]], () -> type.newVector(1));
        values[groups[row]] = sorted;
        sorted.append(arguments.column(0), row);
        bytes += Rows.byteSize(arguments.column(0), row);
      }
    }
  }

  /** Notes a row's fraction, and says whether its value counts. Any thread may call it. */
  private boolean counts(Rows arguments, int row) {
    if (arguments.column(1).isNull(row)) {
      return false;
    }
    double given = Doubles.get(arguments.column(1), row);
    if (!(given >= 0 && given <= 1)) {
      throw SqlState.NUMBER_OUT_OF_RANGE.error(
          "percentile value " + given + " is not between 0 and 1");
    }
    if (fraction != given) {
      fraction = given;
    }
    return !arguments.column(0).isNull(row);
  }

  /** The values among these arguments that count, for a caller that sorts them itself. */
  Rows counted(Rows arguments) {
    return new Selection(arguments.count())
        .keep(row -> counts(arguments, row))
        .of(arguments.columnRange(0, 1));
  }

  @Override
  public void appendResult(int group, Vector out) {
    Vector held = Objects.requireNonNullElseGet(values[group], () -> type.newVector(0));
    Rows all = new Rows(held.size(), held);
    appendResult(all.count(), (from, to) -> all.slice((int) from, (int) to).column(0), out);
  }

  /** Appends the result for so many values. */
  void appendResult(long count, Sorted sorted, Vector out) {
    if (count == 0) {
      out.appendNull();
    } else if (continuous) {
      double place = fraction * (count - 1);
      Vector around = sorted.between((long) place, (long) Math.ceil(place) + 1);
      double low = Doubles.get(around, 0);
      double high = Doubles.get(around, around.size() - 1);
      double part = place - Math.floor(place);
      ((LongVector) out)
          .append(Double.doubleToLongBits(part == 0 ? low : low + part * (high - low)));
    } else {
      long place = Math.max(0, (long) Math.ceil(fraction * count) - 1);
      out.append(sorted.between(place, place + 1), 0);
    }
  }

  @Override
  public long byteSize() {
    return 2 * bytes + 64L * values.length;
  }
}
