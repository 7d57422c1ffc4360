package io.isochron.executor.rows;

import io.isochron.core.batch.LongVector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The numbers of a {@link KeyTable}'s keys in an array, where those are longs that lie close. */
final class DenseKeys {
  /** Up to these sizes the array is about as large as the hash table. */
  private static final int PLACES_A_KEY = 16;

  private static final int FREE_PLACES = 1024;

  private final long least;

  /** By distance from the least key. The last is for all values out of range. */
  private final int[] numbers;

  private DenseKeys(long least, int span) {
    this.least = least;
    numbers = new int[span + 1];
    Arrays.fill(numbers, KeyTable.ABSENT);
  }

  /** Null if the keys are too far apart, or one may be NULL. */
  static @Nullable DenseKeys of(LongVector keys, int[] numbers) {
    if (numbers.length == 0 || keys.mayHaveNulls()) {
      return null;
    }
    long least = Long.MAX_VALUE;
    long greatest = Long.MIN_VALUE;
    for (int row = 0; row < numbers.length; row++) {
      least = Math.min(least, keys.get(row));
      greatest = Math.max(greatest, keys.get(row));
    }
    long most = Math.min(FREE_PLACES + (long) PLACES_A_KEY * numbers.length, 1 << 17);
    if (Long.compareUnsigned(greatest - least, most) >= 0) {
      return null;
    }
    DenseKeys dense = new DenseKeys(least, (int) (greatest - least + 1));
    for (int row = 0; row < numbers.length; row++) {
      dense.numbers[(int) (keys.get(row) - least)] = numbers[row];
    }
    return dense;
  }

  int[] find(LongVector keys, int count) {
    long[] values = keys.values();
    int[] found = new int[count];
    long span = numbers.length - 1L;
    for (int row = 0; row < count; row++) {
      long distance = values[row] - least;
      long inRange = (~distance & distance - span) >> 63;
      found[row] = numbers[(int) (span + (distance - span & inRange))];
    }
    Rows.forEachNull(keys, row -> found[row] = KeyTable.ABSENT);
    return found;
  }

  long byteSize() {
    return (long) Integer.BYTES * numbers.length;
  }
}
