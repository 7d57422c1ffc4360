package io.isochron.engine.columns;

import io.isochron.core.batch.Batch;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Some rows of a batch, which have not been copied out of it.
 *
 * @param bits one for each row, or null if all are picked
 */
public record Picked(Batch batch, long @Nullable [] bits, int count) {
  public static Picked all(Batch batch) {
    return new Picked(batch, null, batch.rows());
  }

  public static Picked where(Batch batch, IntPredicate test) {
    long[] bits = new long[Math.ceilDiv(batch.rows(), Long.SIZE)];
    int count = 0;
    for (int i = 0; i < bits.length; i++) {
      long word = 0;
      for (int row = i * Long.SIZE, end = Math.min(batch.rows(), row + Long.SIZE);
          row < end;
          row++) {
        word |= (test.test(row) ? 1L : 0L) << row;
      }
      bits[i] = word;
      count += Long.bitCount(word);
    }
    return count == batch.rows() ? all(batch) : new Picked(batch, bits, count);
  }

  /** Lists the rows, in an array that has room for them. */
  void list(int[] rows) {
    for (int row = 0, next = 0; next < count; row++) {
      rows[next] = row;
      next += has(row);
    }
  }

  int first() {
    int row = 0;
    while (has(row) == 0) {
      row++;
    }
    return row;
  }

  int last() {
    int row = batch.rows() - 1;
    while (has(row) == 0) {
      row--;
    }
    return row;
  }

  private int has(int row) {
    return bits == null ? 1 : (int) (bits[row >>> 6] >>> row) & 1;
  }
}
