package io.isochron.pgvalues;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Decimals;
import io.isochron.core.schema.Moments;
import java.util.UUID;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Tells a type's values from the other longs or bytes that a vector could hold. */
sealed interface ValueBounds {
  /** The first row that holds no value of the type, or -1. */
  int firstOutside(Vector column);

  /** Null for a type whose values only its parser can vouch for. */
  static @Nullable ValueBounds of(DataType type) {
    boolean isBare = type.precision() == 0 && type.scale() == 0;
    return switch (type.kind()) {
      case BOOLEAN -> isBare ? new Range(0, 1) : null;
      case SMALLINT -> isBare ? new Range(Short.MIN_VALUE, Short.MAX_VALUE) : null;
      case INTEGER -> isBare ? new Range(Integer.MIN_VALUE, Integer.MAX_VALUE) : null;
      case BIGINT -> isBare ? new Range(Long.MIN_VALUE, Long.MAX_VALUE) : null;
      case DATE -> isBare ? new Range(Moments.FIRST_DAY, Moments.LAST_DAY) : null;
      case TIMESTAMP, TIMESTAMPTZ ->
          isBare
              ? new Range(
                  Moments.FIRST_DAY * Moments.DAY,
                  (Moments.LAST_TIMESTAMP_DAY + 1) * Moments.DAY - 1)
              : null;
      case DOUBLE -> isBare ? new Doubles() : null;
      case DECIMAL -> type.precision() == 0 ? null : ofDecimal(type);
      case TEXT -> isBare ? new Characters(Integer.MAX_VALUE) : null;
      case VARCHAR ->
          type.scale() == 0 ? new Characters(isBare ? Integer.MAX_VALUE : type.precision()) : null;
      case UUID -> isBare ? new Octets(2 * Long.BYTES, 2 * Long.BYTES) : null;
      case BYTEA -> isBare ? new Octets(0, Integer.MAX_VALUE) : null;
      default -> null;
    };
  }

  private static ValueBounds ofDecimal(DataType type) {
    if (type.holdsBytes()) {
      return new WideDecimals(type);
    }
    long greatest = Ascii.powerOfTen(type.precision()) - 1;
    return new Range(-greatest, greatest);
  }

  private static int first(Vector column, IntPredicate isOutside) {
    for (int row = 0; row < column.size(); row++) {
      if (!column.isNull(row) && isOutside.test(row)) {
        return row;
      }
    }
    return -1;
  }

  /** Longs between two, which include the 0 that a NULL reads as. */
  record Range(long least, long greatest) implements ValueBounds {
    @Override
    public int firstOutside(Vector column) {
      long[] values = ((LongVector) column).values();
      long min = 0;
      long max = 0;
      for (int row = 0, rows = column.size(); row < rows; row++) {
        min = Math.min(min, values[row]);
        max = Math.max(max, values[row]);
      }
      return min >= least && max <= greatest
          ? -1
          : first(column, row -> values[row] < least || values[row] > greatest);
    }
  }

  /** Any bits, but only one NaN. */
  record Doubles() implements ValueBounds {
    @Override
    public int firstOutside(Vector column) {
      long[] bits = ((LongVector) column).values();
      return first(
          column, row -> Double.doubleToLongBits(Double.longBitsToDouble(bits[row])) != bits[row]);
    }
  }

  record WideDecimals(DataType type) implements ValueBounds {
    @Override
    public int firstOutside(Vector column) {
      return first(
          column,
          row ->
              ((BytesVector) column).length(row) != Decimals.WIDE_BYTES
                  || Decimals.get(type, column, row).precision() > type.precision());
    }
  }

  record Octets(int fewest, int most) implements ValueBounds {
    @Override
    public int firstOutside(Vector column) {
      BytesVector strings = (BytesVector) column;
      return first(column, row -> strings.length(row) < fewest || strings.length(row) > most);
    }
  }

  record Characters(int most) implements ValueBounds {
    @Override
    public int firstOutside(Vector column) {
      BytesVector strings = (BytesVector) column;
      int[] offsets = strings.offsets();
      int longest = 0;
      for (int row = 0, rows = column.size(); row < rows; row++) {
        longest = Math.max(longest, offsets[row + 1] - offsets[row]);
      }
      int end = offsets[column.size()];
      boolean isAscii = Utf8.countIfValid(strings.data(), offsets[0], end) == end - offsets[0];
      return isAscii && longest <= most ? -1 : first(column, row -> isOutside(strings, row));
    }

    private boolean isOutside(BytesVector strings, int row) {
      int characters = Utf8.countIfValid(strings.data(), strings.start(row), strings.end(row));
      return characters < 0 || characters > most;
    }
  }
}
