package io.isochron.executor.value;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.DataType.Kind;
import io.isochron.core.schema.Decimals;
import io.isochron.core.schema.Interval;
import io.isochron.pgvalues.Json;
import java.util.Arrays;

/** An order on the values of one type. Neither value may be NULL. */
@FunctionalInterface
public interface ValueOrder {
  /** By the stored form. */
  ValueOrder STORED =
      (one, row, other, otherRow) ->
          one instanceof LongVector longs
              ? Long.compare(longs.get(row), ((LongVector) other).get(otherRow))
              : ((BytesVector) one).compare(row, (BytesVector) other, otherRow);

  int compare(Vector one, int row, Vector other, int otherRow);

  /** Whether equal values of this type can look different, as 1.0 and 1.00 or 0.0 and -0.0 do. */
  static boolean isLoose(DataType type) {
    return type.kind() == Kind.DOUBLE
        || type.kind() == Kind.INTERVAL
        || type.kind() == Kind.JSONB
        || type.equals(DataType.NUMERIC)
        || type.equals(DataType.BPCHAR)
        || type.isArray() && isLoose(type.element());
  }

  /** Whether {@link #STORED} is SQL's order for this type. */
  static boolean sortsAsStored(DataType type) {
    return !isLoose(type) && type.scalar().kind() != Kind.ENUM;
  }

  /** The order of SQL's comparisons. */
  static ValueOrder of(DataType type) {
    if (sortsAsStored(type)) {
      return STORED;
    }
    return switch (type.kind()) {
      case DOUBLE ->
          (one, row, other, otherRow) ->
              Long.compare(
                  Doubles.sortable(((LongVector) one).get(row)),
                  Doubles.sortable(((LongVector) other).get(otherRow)));
      case INTERVAL ->
          (one, row, other, otherRow) ->
              Interval.get(one, row).compareTo(Interval.get(other, otherRow));
      case DECIMAL -> ValueOrder::compareNumerics;
      case ENUM -> new EnumOrder(type);
      default -> by(SortBytes.of(type));
    };
  }

  /** An order that may differ from SQL's, but finds the same values equal. */
  static ValueOrder forEquality(DataType type) {
    ValueOrder order = of(type);
    return type.kind() != Kind.JSONB
        ? order
        : (one, row, other, otherRow) ->
            Json.at(one, row).mayEqual(Json.at(other, otherRow))
                ? order.compare(one, row, other, otherRow)
                : 1;
  }

  private static ValueOrder by(SortBytes bytes) {
    return (one, row, other, otherRow) -> {
      ByteSink both = new ByteSink();
      bytes.write(one, row, both);
      int middle = both.size();
      bytes.write(other, otherRow, both);
      return Arrays.compareUnsigned(both.array(), 0, middle, both.array(), middle, both.size());
    };
  }

  private static int compareNumerics(Vector one, int row, Vector other, int otherRow) {
    DataType type = DataType.NUMERIC;
    int gap = SmallDecimals.scale(type, one, row) - SmallDecimals.scale(type, other, otherRow);
    long left = SmallDecimals.rescale(SmallDecimals.unscaled(type, one, row), Math.max(-gap, 0));
    long right =
        SmallDecimals.rescale(SmallDecimals.unscaled(type, other, otherRow), Math.max(gap, 0));
    return left == SmallDecimals.TOO_LARGE || right == SmallDecimals.TOO_LARGE
        ? Decimals.get(type, one, row).compareTo(Decimals.get(type, other, otherRow))
        : Long.compare(left, right);
  }
}
