package io.isochron.sql;

import io.isochron.core.schema.DataType;
import io.isochron.executor.plan.Plan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A change of one row, planned for many runs at once. Every row of these plans ends with the
 * columns of its run: its number, and then its parameters. Rows keep the order of their runs.
 *
 * <p>The caller runs {@code first}, adds what {@code lookup} finds, and gives that to {@code rest}.
 * Either plan reads its rows as the system view {@link #GIVEN}.
 *
 * @param distinct the columns of {@code first} that say which row a run changes. A run that repeats
 *     them needs the earlier one's outcome, and so cannot go with it. Null if it could
 */
public record ManyRuns(
    List<DataType> runTypes,
    Plan first,
    @Nullable List<Integer> distinct,
    @Nullable Lookup lookup,
    Planned.Change rest) {
  public static final String GIVEN = "runs";

  /**
   * Finds the row whose key lies in the {@code distinct} columns. The scan's columns go before
   * those of the run.
   *
   * @param keepsAbsent whether a key with no row gets NULLs, or else is left out
   */
  public record Lookup(Plan.TableScan scan, boolean keepsAbsent) {}
}
