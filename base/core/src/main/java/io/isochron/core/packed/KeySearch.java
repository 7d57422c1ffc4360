package io.isochron.core.packed;

import java.util.List;

/**
 * Searches batches that are sorted by KEY for one key. The chunks of one write mostly spread their
 * keys alike, so each search starts as far through its batch as the last one ended. One thread.
 */
public final class KeySearch {
  private final byte[] key;

  /** The share of the last batch's rows that are below the key. */
  private double place = 0.5;

  /** What prefetching has read, so that the compiler keeps those reads. */
  @SuppressWarnings("UnusedVariable")
  private int fetched;

  public KeySearch(byte[] key) {
    this.key = key;
  }

  /** Has the processor load the likely part of every batch at once, and not one after the other. */
  public void prefetch(List<PackedBatch> batches) {
    if (batches.size() > 2) {
      in(batches.get(batches.size() / 2));
      int sum = 0;
      for (PackedBatch batch : batches) {
        int guess = guess(batch);
        int spread = spread(batch);
        sum += batch.touchKeys(Math.max(0, guess - spread), Math.min(batch.rows(), guess + spread));
      }
      fetched = sum;
    }
  }

  /** As {@link PackedBatch#find}. */
  public int in(PackedBatch batch) {
    PackedVector keys = batch.keys();
    int rows = batch.rows();
    int step = spread(batch);
    int low = guess(batch);
    int high = low;
    for (; low > 0 && keys.compare(low - 1, key) >= 0; step *= 4) {
      high = low - 1;
      low = Math.max(0, low - step);
    }
    for (; high < rows && keys.compare(high, key) < 0; step *= 4) {
      low = high + 1;
      high = (int) Math.min(rows, (long) high + step);
    }
    int row = keys.lowerBound(key, low, high);
    place = (double) row / Math.max(1, rows);
    return row < rows && keys.compare(row, key) == 0 ? row : -row - 1;
  }

  private int guess(PackedBatch batch) {
    return (int) (place * batch.rows());
  }

  /** About how far a key's place differs between two random samples of this size. */
  private static int spread(PackedBatch batch) {
    return 1 + (int) Math.sqrt(batch.rows());
  }
}
