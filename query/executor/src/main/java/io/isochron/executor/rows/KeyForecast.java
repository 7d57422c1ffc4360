package io.isochron.executor.rows;

import java.util.function.IntConsumer;

/** Has a hash table make room for all its rows at once, if hardly any of the first share a key. */
public final class KeyForecast {
  private static final int TELLING_ROWS = 2000;

  private final long allRows;
  private final IntConsumer reserve;
  private long seen;

  public KeyForecast(long allRows, IntConsumer reserve) {
    this.allRows = allRows;
    this.reserve = reserve;
  }

  /** Hears that some more rows have been added, and how many keys the table now has. */
  public void note(int rows, int keys) {
    boolean wasEarly = seen < TELLING_ROWS;
    seen += rows;
    // Among n rows of k equally likely keys, about n² / 2k are repeats.
    if (wasEarly && seen >= TELLING_ROWS && (seen - keys) * allRows <= seen * seen) {
      reserve.accept((int) allRows);
    }
  }
}
