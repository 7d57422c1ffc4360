package io.isochron.loader.input;

import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.reader.RowReader;
import dev.hardwood.schema.ColumnSchema;
import io.isochron.client.wire.WireConnection.Field;
import io.isochron.core.batch.LongVector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Moments;
import io.isochron.pgvalues.ValueFormat;
import io.isochron.pgvalues.ValueFormats;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/**
 * Writes those values of a Parquet column that raise no doubt straight into COPY's text, with no
 * object between. Each comes out as {@link ParquetColumn} would spell it, which takes all others.
 */
final class UsualValues {
  /** Between these days every writer's calendar is the same, and no value stands for infinity. */
  static final long FIRST_DAY = LocalDate.of(1900, 1, 2).toEpochDay();

  private static final long LAST_DAY = LocalDate.of(2262, 1, 1).toEpochDay();

  /** How a value is fetched. */
  enum Stored {
    INT,
    LONG,
    BIG_ENDIAN,
    DAYS,
    MILLIS,
    MICROS,
    NANOS,
    INT96,
    STRING
  }

  final Stored stored;
  final DataType spelling;
  private final ValueFormat format;
  private final LongVector value = new LongVector(1);

  private UsualValues(Stored stored, DataType spelling) {
    this.stored = stored;
    this.spelling = spelling;
    format = ValueFormats.text(spelling, ZoneOffset.UTC);
    value.append(0);
  }

  /** Null if every value of this column needs a closer look. */
  static @Nullable UsualValues of(
      ColumnSchema schema, ParquetOrigin origin, Field field, Dialect dialect) {
    DataType.Kind kind = field.type().kind();
    boolean utc = dialect.zone().normalized().equals(ZoneOffset.UTC);
    Stored whole =
        switch (schema.type()) {
          case INT32 -> Stored.INT;
          case INT64 -> Stored.LONG;
          default -> null;
        };
    return switch (schema.logicalType()) {
      case null ->
          schema.type() != PhysicalType.INT96
              ? ofInteger(whole, field)
              : origin.int96IsInstant(dialect.zone())
                  ? ofTime(Stored.INT96, true, kind, utc)
                  : null;
      case LogicalType.IntType type when type.isSigned() -> ofInteger(whole, field);
      case LogicalType.DecimalType type
          when kind == DataType.Kind.DECIMAL && type.precision() <= DataType.MAX_LONG_DIGITS ->
          new UsualValues(
              whole == null ? Stored.BIG_ENDIAN : whole,
              DataType.decimal(DataType.MAX_LONG_DIGITS, type.scale()));
      case LogicalType.DateType _ when kind == DataType.Kind.DATE ->
          new UsualValues(Stored.DAYS, DataType.DATE);
      case LogicalType.TimestampType type when whole == Stored.LONG ->
          ofTime(Stored.valueOf(type.unit().name()), type.isAdjustedToUTC(), kind, utc);
      case LogicalType.StringType _ when TableColumns.isText(field) && dialect.nullText() == null ->
          new UsualValues(Stored.STRING, DataType.TEXT);
      default -> null;
    };
  }

  private static @Nullable UsualValues ofInteger(@Nullable Stored whole, Field field) {
    return whole != null && TableColumns.isNumber(field)
        ? new UsualValues(whole, DataType.BIGINT)
        : null;
  }

  private static @Nullable UsualValues ofTime(
      Stored stored, boolean isInstant, DataType.Kind kind, boolean utc) {
    boolean zoned = kind == DataType.Kind.TIMESTAMPTZ;
    return (zoned || kind == DataType.Kind.TIMESTAMP) && (utc || zoned == isInstant)
        ? new UsualValues(stored, zoned && isInstant ? DataType.TIMESTAMPTZ : DataType.TIMESTAMP)
        : null;
  }

  /** Writes a value that is not NULL; or writes nothing and returns false. */
  boolean write(RowReader row, int index, ByteSink out) {
    return switch (stored) {
      case INT -> number(row.getInt(index), out);
      case LONG -> number(row.getLong(index), out);
      case BIG_ENDIAN -> bigEndian(row.getBinary(index), out);
      case DAYS -> isUsualDay(row.getInt(index)) && number(row.getInt(index), out);
      case MILLIS -> {
        long millis = row.getLong(index);
        yield isUsualDay(millis / (Moments.DAY / 1000)) && number(millis * 1000, out);
      }
      case MICROS -> time(row.getLong(index), out);
      case NANOS -> row.getLong(index) % 1000 == 0 && time(row.getLong(index) / 1000, out);
      case INT96 -> instant(row.getTimestamp(index), out);
      case STRING -> string(row.getBinary(index), out);
    };
  }

  private boolean number(long number, ByteSink out) {
    value.values()[0] = number;
    format.write(value, 0, out);
    return true;
  }

  private boolean bigEndian(byte[] bytes, ByteSink out) {
    long number = bytes.length == 0 ? 0 : bytes[0];
    for (int at = 1; at < bytes.length; at++) {
      if (number << Byte.SIZE >> Byte.SIZE != number) {
        return false;
      }
      number = number << Byte.SIZE | bytes[at] & 0xFF;
    }
    return number(number, out);
  }

  private static boolean isUsualDay(long day) {
    return day >= FIRST_DAY && day <= LAST_DAY;
  }

  private boolean time(long micros, ByteSink out) {
    return isUsualDay(micros / Moments.DAY) && number(micros, out);
  }

  private boolean instant(Instant instant, ByteSink out) {
    long seconds = instant.getEpochSecond();
    return isUsualDay(seconds / (Moments.DAY / Moments.SECOND))
        && instant.getNano() % 1000 == 0
        && number(seconds * Moments.SECOND + instant.getNano() / 1000, out);
  }

  /** A rounded number has a plus sign. COPY checks that the bytes are UTF-8. */
  private static boolean string(byte[] bytes, ByteSink out) {
    for (byte each : bytes) {
      if (each == '+' || each == '\\' || each >= 0 && each <= '\r') {
        return false;
      }
    }
    out.write(bytes);
    return true;
  }
}
