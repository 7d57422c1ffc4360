package io.isochron.executor.rows;

import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import java.util.function.IntPredicate;

/** Some rows of a batch, in order. It narrows in place. */
public final class Selection {
  private final int[] rows;
  private int size;

  /** Every one of so many rows. */
  public Selection(int count) {
    rows = new int[count];
    for (int row = 0; row < count; row++) {
      rows[row] = row;
    }
    size = count;
  }

  private Selection(int[] rows, int size) {
    this.rows = rows;
    this.size = size;
  }

  public Selection copy() {
    return new Selection(rows.clone(), size);
  }

  public int size() {
    return size;
  }

  /** The row that is selected at this position. */
  public int get(int position) {
    return rows[position];
  }

  /** Keeps the positions that pass. The test may call {@link #get} with the one it is given. */
  public Selection keep(IntPredicate position) {
    int kept = 0;
    for (int i = 0; i < size; i++) {
      boolean passes = position.test(i);
      rows[kept] = rows[i];
      kept += passes ? 1 : 0;
    }
    size = kept;
    return this;
  }

  /** Keeps the positions at which a BOOLEAN vector, of this selection's size, is true. */
  public void keepTrue(LongVector answers) {
    long[] values = answers.values();
    int kept = 0;
    for (int i = 0; i < size; i++) {
      rows[kept] = rows[i];
      kept += (int) values[i];
    }
    size = kept;
  }

  public Vector of(Vector values) {
    return size == rows.length ? values : values.select(rows, size);
  }

  public Rows of(Rows batch) {
    return size == rows.length ? batch : batch.select(rows, size);
  }

  /** The inverse of {@link #of(Vector)}: the values at their rows, and NULL at every other. */
  public Vector spread(Vector values) {
    Vector out = values.emptyLike(rows.length);
    for (int i = 0; i < size; i++) {
      if (rows[i] > out.size()) {
        out.appendNulls(rows[i] - out.size());
      }
      out.append(values, i);
    }
    out.appendNulls(rows.length - out.size());
    return out;
  }
}
