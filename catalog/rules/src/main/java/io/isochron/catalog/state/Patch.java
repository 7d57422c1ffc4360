package io.isochron.catalog.state;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.util.List;

/**
 * Says of a stream that it named only some of a table's columns. Its rows are whole all the same,
 * with the other values taken from the committed table.
 *
 * @param kept the ids of the columns that it left out, ascending
 */
public record Patch(int table, List<Integer> kept) {
  public static final int MOST_IN_A_WRITE = 50_000;

  public static IsochronException tooMany() {
    return SqlState.LIMIT_EXCEEDED.error(
        "a write may have at most %d large or joined statements that name only some columns"
            .formatted(MOST_IN_A_WRITE));
  }
}
