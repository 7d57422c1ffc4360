package io.isochron.engine.columns;

import io.isochron.core.batch.LongVector;
import java.util.Arrays;

/** A column that holds one delta in every row, lent to one batch after another. */
public final class DeltaColumn {
  private final long delta;
  private final LongVector vector = new LongVector(0);

  public DeltaColumn(long delta) {
    this.delta = delta;
  }

  public LongVector of(int rows) {
    vector.truncate(0);
    vector.extend(rows);
    Arrays.fill(vector.values(), 0, rows, delta);
    return vector;
  }
}
