package io.isochron.core.packed;

import io.isochron.core.bytes.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * The same rows of several packed vectors. Where those have the same NULLs, it works out only once
 * where the rows' values lie. It keeps its room from one choice of rows to the next. One thread.
 */
public final class RowSelection {
  int count;

  /** Where the selected values are among those packed, as of the last {@link #among}. */
  int[] indexes = new int[0];

  // The rows as a list, as a bit for each, or both.
  private int[] rows = new int[0];
  private boolean listed;
  private long @Nullable [] bits;

  private @Nullable Presence source;
  private @Nullable Presence selected;

  /** Has no rows until it is given some. */
  public RowSelection() {}

  /** The first {@code count} of these rows. */
  public RowSelection(int[] rows, int count) {
    this.rows = rows;
    this.count = count;
    listed = true;
  }

  /** Takes the rows whose bits are set, of which none may lie past the vectors' end. */
  public void choose(long[] chosen) {
    bits = chosen;
    listed = false;
    source = null;
    count = 0;
    for (long word : chosen) {
      count += Long.bitCount(word);
    }
  }

  public int count() {
    return count;
  }

  /** An array that begins with the rows. */
  public int[] rows() {
    if (!listed && bits != null) {
      rows = rows.length < count ? new int[bits.length * Long.SIZE] : rows;
      for (int word = 0, next = 0; word < bits.length; word++) {
        next = Presence.list(bits[word], word * Long.SIZE, rows, next);
      }
      listed = true;
    }
    return rows;
  }

  /** Which of the rows are not NULL. */
  Presence among(Presence presence) {
    if (source == null || selected == null || !source.isLike(presence)) {
      indexes = indexes.length < count ? new int[Bytes.grown(indexes.length, count)] : indexes;
      source = presence.copy();
      selected =
          bits == null
              ? presence.select(rows, count, indexes)
              : presence.select(bits, count, indexes);
    }
    return selected;
  }
}
