package io.isochron.engine;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A GROUP BY over all of a copy's rows that no value can make fail, and in which two values are
 * equal only if their bytes are. So any engine that computes it gives the executor's own answer.
 *
 * @param keys the ids of the columns to group by, which may be those of the primary key
 */
public record Aggregation(List<Integer> keys, List<Measure> measures) {
  /** An engine gives up beyond so many groups, or at a key of more than so many bytes. */
  public static final int MOST_GROUPS = 16_000;

  public static final int MOST_KEY_BYTES = 64;

  /**
   * The count of a column's values that are not NULL. That of KEY counts the rows.
   *
   * @param summed whether their sum is wanted too; they are then integers or decimals
   */
  public record Measure(int column, boolean summed) {}

  /**
   * The groups, in any order. None is empty.
   *
   * @param counts for each measure, its count in each group
   * @param sums likewise, at the column's scale; 0 where there is none or it is not wanted
   */
  public record Totals(
      int groups, List<Vector> keys, List<LongVector> counts, List<List<BigDecimal>> sums) {
    /** False if these were read up to one past a limit, and have reached that. */
    public boolean areWithinLimits() {
      return groups <= MOST_GROUPS
          && keys.stream()
              .allMatch(
                  key ->
                      !(key instanceof BytesVector bytes)
                          || IntStream.range(0, groups)
                              .allMatch(row -> bytes.length(row) <= MOST_KEY_BYTES));
    }
  }
}
