package io.isochron.executor.function;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.bytes.Hash;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType.Kind;
import io.isochron.executor.value.Doubles;
import java.util.List;

/**
 * Chooses the rows of a TABLESAMPLE by a hash of the key and the seed. So a seed picks the same
 * keys on every engine and at every delta.
 */
public final class Samples {
  /** Takes the key, the percentage and the seed. Only the planner calls it. */
  public static final String FUNCTION = "table.sample";

  private Samples() {}

  static void addTo(Overloads table) {
    table.add(
        FUNCTION,
        List.of(Kind.BYTEA, Kind.DOUBLE, Kind.DOUBLE),
        Kind.BOOLEAN,
        in -> in.toBooleans(row -> isChosen(in.bytes(0), row, in.real(1, row), in.real(2, row))));
  }

  private static boolean isChosen(BytesVector keys, int row, double percentage, double seed) {
    if (!(percentage >= 0 && percentage <= 100)) {
      throw SqlState.INVALID_SAMPLE_SIZE.error("sample percentage must be between 0 and 100");
    }
    long hash =
        Hash.of(
            Hash.of(keys.data(), keys.start(row), keys.length(row)),
            Doubles.sortable(Double.doubleToLongBits(seed)),
            0);
    return (hash >>> 11) * 0x1p-53 < percentage / 100;
  }
}
