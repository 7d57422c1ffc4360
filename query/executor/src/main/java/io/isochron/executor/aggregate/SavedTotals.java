package io.isochron.executor.aggregate;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.bytes.ByteSink;
import java.math.BigDecimal;
import java.util.List;

/**
 * Counts and exact sums that an engine has made, as {@link Count} and {@link ExactSum} save them.
 */
public final class SavedTotals {
  private SavedTotals() {}

  public static BytesVector of(LongVector counts, List<BigDecimal> sums, boolean summed) {
    ByteSink out = new ByteSink();
    int[] offsets = new int[counts.size() + 1];
    for (int group = 0; group < counts.size(); group++) {
      out.writeUnsigned(counts.get(group));
      if (summed && counts.get(group) > 0) {
        ExactSum.save(sums.get(group), out);
      }
      offsets[group + 1] = out.size();
    }
    return new BytesVector(out.array(), offsets, counts.size());
  }
}
