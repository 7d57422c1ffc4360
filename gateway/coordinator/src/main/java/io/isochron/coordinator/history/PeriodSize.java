package io.isochron.coordinator.history;

import io.isochron.catalog.state.ColdRange;
import org.jspecify.annotations.Nullable;

/**
 * How large a period must be to be closed.
 *
 * @param leastRows for a table's first periods. Fewer would save a read nothing.
 * @param times how many times the rows, and the bytes, of its snapshot
 */
public record PeriodSize(long leastRows, int times) {
  public static final PeriodSize USUAL = new PeriodSize(1 << 16, 10);

  /** The least size doubles after so many, or a small, busy table would fill the catalog. */
  private static final int PERIODS_A_DOUBLING = 200;

  private static final int MOST_DOUBLINGS = 10;

  /** This size for a table that has closed so many periods. */
  PeriodSize after(int periods) {
    return new PeriodSize(
        leastRows << Math.min(MOST_DOUBLINGS, periods / PERIODS_A_DOUBLING), times);
  }

  /** Whether a period of this size could be closed by a snapshot like another, or by any at all. */
  boolean suffices(long rows, long bytes, @Nullable ColdRange snapshot) {
    return rows >= leastRows
        && (snapshot == null
            || rows >= times * snapshot.rows() && bytes >= times * snapshot.bytes());
  }
}
