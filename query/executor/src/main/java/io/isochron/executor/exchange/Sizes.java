package io.isochron.executor.exchange;

import io.isochron.executor.rows.Rows;

/**
 * The sizes at which operators change their method. The order of rows can depend on them, so every
 * gateway uses {@link #STANDARD}, whatever its memory and its cores.
 *
 * @param leaf the most {@link #weight} that one task sorts or hashes at a time
 * @param fewRows the most rows that are not worth handing to other threads
 */
public record Sizes(long leaf, int fewRows) {
  public static final Sizes STANDARD = new Sizes(8 << 20, 1 << 15);

  /** About what a hash table or a sort keeps beside each row. */
  private static final int BYTES_A_ROW = 24;

  /** What an operator needs to hold these rows. It does not depend on how they are batched. */
  public static long weight(long rows, long bytes) {
    return bytes + BYTES_A_ROW * rows;
  }

  public static long weight(Rows rows) {
    return weight(rows.count(), rows.byteSize());
  }

  /** The most weight of a join's table that all its tasks share. */
  public long sharedTable() {
    return 2 * leaf;
  }

  /** The memory that comes with a task: a leaf, its copy in order, and its keys. */
  public long taskBytes() {
    return 3 * leaf;
  }

  /** The weight from which a query counts as a report, and waits for its turn. */
  long report() {
    return leaf / 4;
  }
}
