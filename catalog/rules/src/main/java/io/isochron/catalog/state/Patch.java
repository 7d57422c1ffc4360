package io.isochron.catalog.state;

import io.isochron.core.bytes.Since;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.util.List;

/**
 * Says of a stream that it named only some of a table's columns, or that its rows depend on the
 * write's others in another way. Its rows are whole all the same, with the other values taken from
 * the committed table.
 *
 * @param kept the ids of the columns that it left out, ascending; none if its rows are final as
 *     they are
 * @param generatesKeys whether it left out the key, so that each of its rows must be a new one
 * @param isConditional whether each upsert counts only if it does not lower the table's {@code
 *     newer_by}
 * @param leftOut how many such upserts it has left out by itself
 */
public record Patch(
    int table,
    List<Integer> kept,
    @Since(4) boolean generatesKeys,
    @Since(5) boolean isConditional,
    @Since(5) long leftOut) {
  public static final int MOST_IN_A_WRITE = 50_000;

  public Patch(int table, List<Integer> kept) {
    this(table, kept, false);
  }

  public Patch(int table, List<Integer> kept, boolean generatesKeys) {
    this(table, kept, generatesKeys, false, 0);
  }

  public static IsochronException tooMany() {
    return SqlState.LIMIT_EXCEEDED.error(
        "a write may have at most %d large or joined statements that name only some columns"
            .formatted(MOST_IN_A_WRITE));
  }
}
