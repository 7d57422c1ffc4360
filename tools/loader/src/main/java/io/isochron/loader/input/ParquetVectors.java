package io.isochron.loader.input;

import dev.hardwood.Validity;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.reader.ColumnReader;
import dev.hardwood.schema.ColumnSchema;
import io.isochron.client.wire.WireConnection.Field;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Moments;
import java.time.LocalDate;
import org.jspecify.annotations.Nullable;

/**
 * Makes vectors of a table's column straight from batches of a Parquet column, where the values
 * need no more than another unit. It gives up at any that {@link ParquetColumn} has to look at.
 */
final class ParquetVectors {
  private static final long LAST_DAY = LocalDate.of(9999, 12, 31).toEpochDay();

  /** How a batch's values are fetched. */
  private enum Fetch {
    INTS,
    LONGS,
    BIG_ENDIAN,
    DOUBLES,
    BOOLEANS,
    STRINGS
  }

  private final Fetch fetch;

  // A stored number within the bounds is multiplied, or else divided without a remainder.
  private final long least;
  private final long greatest;
  private final long factor;
  private final long divisor;

  private ParquetVectors(Fetch fetch, long least, long greatest, long factor, long divisor) {
    this.fetch = fetch;
    this.least = least;
    this.greatest = greatest;
    this.factor = factor;
    this.divisor = divisor;
  }

  /** Null if the column has to be read value by value. */
  static @Nullable ParquetVectors of(
      ColumnSchema schema, ParquetOrigin origin, Field field, Dialect dialect) {
    DataType type = field.type();
    if (!field.canBePacked()) {
      return null;
    }
    if (schema.logicalType() == null && schema.type() == PhysicalType.DOUBLE) {
      return type.kind() == DataType.Kind.DOUBLE ? scaled(Fetch.DOUBLES, 1) : null;
    }
    if (schema.logicalType() == null && schema.type() == PhysicalType.BOOLEAN) {
      return type.kind() == DataType.Kind.BOOLEAN ? scaled(Fetch.BOOLEANS, 1) : null;
    }

    UsualValues usual = UsualValues.of(schema, origin, field, dialect);
    if (usual == null) {
      return null;
    }
    return switch (usual.stored) {
      case INT -> ofNumber(Fetch.INTS, usual.spelling.scale(), field);
      case LONG -> ofNumber(Fetch.LONGS, usual.spelling.scale(), field);
      case BIG_ENDIAN -> ofNumber(Fetch.BIG_ENDIAN, usual.spelling.scale(), field);
      case DAYS -> new ParquetVectors(Fetch.INTS, UsualValues.FIRST_DAY, LAST_DAY, 1, 1);
      case MILLIS -> ofTime(1000);
      case MICROS -> ofTime(1);
      // The greatest long stands for infinity, and is no whole number of microseconds.
      case NANOS ->
          new ParquetVectors(
              Fetch.LONGS, UsualValues.FIRST_DAY * Moments.DAY * 1000, Long.MAX_VALUE, 1, 1000);
      case STRING -> scaled(Fetch.STRINGS, 1);
      case INT96 -> null;
    };
  }

  private static ParquetVectors scaled(Fetch fetch, long factor) {
    return new ParquetVectors(fetch, Long.MIN_VALUE / factor, Long.MAX_VALUE / factor, factor, 1);
  }

  private static @Nullable ParquetVectors ofNumber(Fetch fetch, int scale, Field field) {
    DataType type = field.type();
    boolean isExact = TableColumns.isWhole(field) || type.kind() == DataType.Kind.DECIMAL;
    return isExact && !type.holdsBytes() && type.scale() >= scale
        ? scaled(fetch, Math.powExact(10L, type.scale() - scale))
        : null;
  }

  private static ParquetVectors ofTime(long micros) {
    long day = Moments.DAY / micros;
    return new ParquetVectors(
        Fetch.LONGS, UsualValues.FIRST_DAY * day, (LAST_DAY + 1) * day - 1, micros, 1);
  }

  /** Reads the reader's batch into a vector, in place of what that held. False if it gives up. */
  boolean read(ColumnReader reader, int rows, Vector out) {
    out.truncate(0);
    byte[] nulls = nulls(reader.getLeafValidity(), rows);
    boolean isUsual =
        out instanceof BytesVector strings
            ? readStrings(reader, nulls, strings)
            : readNumbers(reader, nulls, (LongVector) out);
    if (isUsual && reader.getLeafValidity().hasNulls()) {
      out.markNulls(nulls);
    }
    return isUsual;
  }

  /** A one for each row that is NULL. */
  private static byte[] nulls(Validity validity, int rows) {
    byte[] nulls = new byte[rows];
    if (validity.hasNulls()) {
      long[] present = validity.words();
      for (int row = 0; row < rows; row++) {
        nulls[row] = (byte) ((~present[row >>> 6] >>> row) & 1);
      }
    }
    return nulls;
  }

  private boolean readNumbers(ColumnReader reader, byte[] nulls, LongVector out) {
    int rows = nulls.length;
    var _ = out.extend(rows);
    long[] values = out.values();
    switch (fetch) {
      case INTS -> widen(reader.getInts(), rows, values);
      case LONGS -> System.arraycopy(reader.getLongs(), 0, values, 0, rows);
      case DOUBLES -> {
        double[] doubles = reader.getDoubles();
        for (int row = 0; row < rows; row++) {
          values[row] = Double.doubleToLongBits(doubles[row]);
        }
      }
      case BOOLEANS -> {
        boolean[] truths = reader.getBooleans();
        for (int row = 0; row < rows; row++) {
          values[row] = truths[row] ? 1 : 0;
        }
      }
      case BIG_ENDIAN, STRINGS -> {
        if (!readBigEndian(reader, nulls, values)) {
          return false;
        }
      }
    }
    return multiply(values, nulls) && (divisor == 1 || divide(values, rows));
  }

  private static void widen(int[] ints, int rows, long[] values) {
    for (int row = 0; row < rows; row++) {
      values[row] = ints[row];
    }
  }

  private boolean multiply(long[] values, byte[] nulls) {
    long min = 0;
    long max = 0;
    for (int row = 0; row < nulls.length; row++) {
      long value = values[row] & (nulls[row] - 1L);
      min = Math.min(min, value);
      max = Math.max(max, value);
      values[row] = value * factor;
    }
    return min >= least && max <= greatest;
  }

  private boolean divide(long[] values, int rows) {
    long remainders = 0;
    for (int row = 0; row < rows; row++) {
      remainders |= values[row] % divisor;
      values[row] /= divisor;
    }
    return remainders == 0;
  }

  private static boolean readBigEndian(ColumnReader reader, byte[] nulls, long[] values) {
    byte[] bytes = reader.getBinaryValues();
    int[] starts = reader.getBinaryStarts();
    int[] ends = reader.getBinaryEnds();
    for (int row = 0; row < nulls.length; row++) {
      int end = nulls[row] == 0 ? ends[row] : starts[row];
      long number = end == starts[row] ? 0 : bytes[starts[row]];
      for (int at = starts[row] + 1; at < end; at++) {
        if ((number << Byte.SIZE) >> Byte.SIZE != number) {
          return false;
        }
        number = (number << Byte.SIZE) | (bytes[at] & 0xFF);
      }
      values[row] = number;
    }
    return true;
  }

  /** The gateway checks that they are UTF-8. A rounded number ends as 3.4E+17 does. */
  private static boolean readStrings(ColumnReader reader, byte[] nulls, BytesVector out) {
    byte[] bytes = reader.getBinaryValues();
    int[] starts = reader.getBinaryStarts();
    int[] ends = reader.getBinaryEnds();
    for (int row = 0; row < nulls.length; row++) {
      int present = nulls[row] - 1;
      int start = starts[row] & present;
      int end = ends[row] & present;
      if ((end - start > 4 && bytes[end - 3] == '+' && (bytes[end - 4] | 0x20) == 'e')
          || out.byteSize() > ParquetPiece.MOST_BLOCK_BYTES) {
        return false;
      }
      out.append(bytes, start, end - start);
    }
    return true;
  }
}
