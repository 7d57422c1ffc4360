package io.isochron.engine.columns;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import java.util.Arrays;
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

  /** The rows whose number, of which none is negative, lies between two, both included. */
  public static Picked within(Batch batch, LongVector numbers, long least, long most) {
    long[] values = numbers.values();
    long[] bits = new long[Math.ceilDiv(batch.rows(), Long.SIZE)];
    for (int i = 0; i < bits.length; i++) {
      long word = 0;
      for (int row = i * Long.SIZE, end = Math.min(batch.rows(), row + Long.SIZE);
          row < end;
          row++) {
        word |= ~(values[row] - least | most - values[row]) >>> 63 << row;
      }
      bits[i] = word;
    }
    return of(batch, bits);
  }

  /** Those of these that are not NULL in a column. */
  Picked withValueIn(Vector column) {
    long[] kept = new long[Math.ceilDiv(batch.rows(), Long.SIZE)];
    Arrays.setAll(kept, i -> column.presentBits(i * Long.SIZE) & (bits == null ? -1 : bits[i]));
    return of(batch, kept);
  }

  private static Picked of(Batch batch, long[] bits) {
    int count = 0;
    for (long word : bits) {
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
