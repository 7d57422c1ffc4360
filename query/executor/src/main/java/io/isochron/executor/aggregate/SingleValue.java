package io.isochron.executor.aggregate;

import io.isochron.core.batch.Vector;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.executor.rows.Rows;
import java.util.BitSet;

/** The value of a group's only row, which is what a scalar subquery becomes under a join. */
public final class SingleValue implements Accumulator {
  private final Extreme values;
  private final BitSet seen = new BitSet();

  SingleValue(DataType type) {
    values = Extreme.least(type);
  }

  public static IsochronException secondRow() {
    return SqlState.CARDINALITY_VIOLATION.error(
        "more than one row returned by a subquery used as an expression");
  }

  @Override
  public void grow(int groups) {
    values.grow(groups);
  }

  @Override
  public void add(int[] groups, Rows arguments, int from, int to) {
    for (int row = from; row < to; row++) {
      if (seen.get(groups[row])) {
        throw secondRow();
      }
      seen.set(groups[row]);
    }
    values.add(groups, arguments, from, to);
  }

  @Override
  public void appendResult(int group, Vector out) {
    values.appendResult(group, out);
  }

  @Override
  public long byteSize() {
    return values.byteSize();
  }
}
