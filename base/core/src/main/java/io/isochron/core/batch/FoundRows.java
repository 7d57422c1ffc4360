package io.isochron.core.batch;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;

/**
 * The rows of a list of keys, which may be found in any order. If they grow too large, it gives up
 * the later keys, but never the first. One thread.
 */
public final class FoundRows {
  /** The most that several rows take. It is a little more than the longest row. */
  public static final int MOST_BYTES = 9 << 20;

  private StoredRow[] rows;
  private long bytes;

  /** So many keys, with no row yet. */
  public FoundRows(int keys) {
    rows = new StoredRow[keys];
    Arrays.fill(rows, StoredRow.ABSENT);
  }

  /** The rows of the first of so many keys, found one after another. */
  public static List<StoredRow> inTurn(int keys, IntFunction<StoredRow> find) {
    FoundRows found = new FoundRows(keys);
    for (int key = 0; found.wants(key); key++) {
      found.set(key, find.apply(key));
    }
    return found.rows();
  }

  /** Whether there is a key at this place, which has not been given up. */
  public boolean wants(int key) {
    return key < rows.length;
  }

  public void set(int key, StoredRow row) {
    if (!wants(key)) {
      return;
    }
    bytes += row.values().length - rows[key].values().length;
    rows[key] = row;
    while (bytes > MOST_BYTES && rows.length > 1) {
      // Halving bounds the rows that are read in vain, whatever their order.
      rows = Arrays.copyOf(rows, rows.length / 2);
      bytes = StoredRow.bytesOf(rows());
    }
  }

  /** One for each key that it still wants. */
  public List<StoredRow> rows() {
    return Arrays.asList(rows);
  }
}
