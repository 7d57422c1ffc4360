package io.isochron.loader.input;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.reader.RowReader;
import dev.hardwood.schema.ColumnSchema;
import io.isochron.client.wire.WireConnection.Field;
import io.isochron.core.batch.LongVector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.pgvalues.Utf8;
import io.isochron.pgvalues.ValueFormats;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.SignStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.time.temporal.Temporal;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Spells the values of one Parquet column as COPY reads them for the table's column. The rules are
 * those for a cell of a CSV file: what could be read in two ways, or would lose a part, is refused.
 */
final class ParquetColumn {
  private static final DateTimeFormatter DATE =
      new DateTimeFormatterBuilder()
          .appendValue(ChronoField.YEAR_OF_ERA, 4, 9, SignStyle.NOT_NEGATIVE)
          .appendPattern("-MM-dd")
          .toFormatter(Locale.ROOT);

  private final ColumnSchema schema;
  private final ParquetOrigin origin;
  private final Field field;
  private final DataType.Kind kind;
  private final Dialect dialect;
  private final Notation notation;
  private final Numbers numbers;
  private final Supplier<String> place;
  private final @Nullable UsualValues usual;

  ParquetColumn(
      ColumnSchema schema,
      ParquetOrigin origin,
      Field field,
      Dialect dialect,
      Notation notation,
      Supplier<String> place) {
    this.schema = schema;
    this.origin = origin;
    this.field = field;
    this.dialect = dialect;
    kind = field.type().kind();
    this.notation = notation;
    this.place = place;
    numbers = new Numbers(dialect.decimal(), notation);
    usual = UsualValues.of(schema, origin, field, dialect);
  }

  /** Writes a value that is not NULL, if it needs no closer look. */
  boolean writeIfUsual(RowReader row, int index, ByteSink out) {
    return usual != null && usual.write(row, index, out);
  }

  String name() {
    return field.name();
  }

  /** The text of a value that is not NULL in the file; null if it stands for NULL all the same. */
  @Nullable String text(RowReader row, int index) {
    boolean isBytes = schema.type() == PhysicalType.BYTE_ARRAY && !isDecimal(schema);
    Object value = isBytes ? row.getBinary(index) : row.getValue(index);
    if (value instanceof Temporal && !(value instanceof LocalTime)) {
      require(isMoment());
      requireFinite(row, index);
    }
    return switch (value) {
      case byte[] bytes -> ofBytes(bytes);
      case String text -> ofCell(text);
      case UUID uuid when kind == DataType.Kind.BYTEA -> "\\x" + uuid.toString().replace("-", "");
      case UUID uuid -> {
        require(kind == DataType.Kind.UUID);
        yield uuid.toString();
      }
      case Number number -> {
        require(kind != DataType.Kind.BYTEA && kind != DataType.Kind.UUID);
        yield isMoment() ? tidyMoment(ofNumber(number)) : ofNumber(number);
      }
      case LocalDate date -> ofDate(date);
      case LocalDateTime time -> ofClockTime(time);
      case Instant instant ->
          schema.type() == PhysicalType.INT96 ? ofInt96(instant) : ofUtc(instant);
      case Boolean truth -> {
        require(kind == DataType.Kind.BOOLEAN);
        yield truth.toString();
      }
      case LocalTime time -> {
        require(kind == DataType.Kind.TIME);
        if (kind == DataType.Kind.TIME && !time.equals(time.truncatedTo(ChronoUnit.MICROS))) {
          throw Dates.hasNanoseconds(time.toString());
        }
        yield DateTimeFormatter.ISO_LOCAL_TIME.format(time);
      }
      default ->
          throw SqlState.NOT_SUPPORTED.error(
              "no column can hold Parquet's " + schema.logicalType());
    };
  }

  static boolean isDecimal(ColumnSchema schema) {
    return schema.logicalType() instanceof LogicalType.DecimalType;
  }

  /** Text takes a value of any type, as it does in a cast. */
  private void require(boolean columnFits) {
    if (!columnFits && !TableColumns.isText(field)) {
      throw mismatch();
    }
  }

  private IsochronException mismatch() {
    return SqlState.TYPE_MISMATCH.error(
        "Parquet's %s has no reading as %s; convert it where the file is written, or change the column's type"
            .formatted(
                Objects.requireNonNullElse(schema.logicalType(), schema.type()), field.type()));
  }

  /** DuckDB writes infinity, and pandas a missing time, as a number at the end of the range. */
  private void requireFinite(RowReader row, int index) {
    boolean atEnd =
        switch (schema.type()) {
          case INT32 -> Math.abs((long) row.getInt(index)) >= Integer.MAX_VALUE;
          case INT64 ->
              row.getLong(index) == Long.MAX_VALUE || row.getLong(index) <= -Long.MAX_VALUE;
          default -> false;
        };
    if (atEnd) {
      throw SqlState.DATETIME_OUT_OF_RANGE.error(
          "this value stands for infinity or for no time at all; write NULL or a real date");
    }
  }

  /** Bytes are taken as they are only if the file does not call them text. */
  private @Nullable String ofBytes(byte[] bytes) {
    LogicalType type = schema.logicalType();
    boolean isText =
        type instanceof LogicalType.StringType
            || type instanceof LogicalType.EnumType
            || type instanceof LogicalType.JsonType;
    if (!isText && kind == DataType.Kind.BYTEA) {
      return "\\x" + HexFormat.of().formatHex(bytes);
    }
    if (!isText && type != null) {
      throw mismatch();
    }
    if (!isText && kind == DataType.Kind.UUID && bytes.length == 16) {
      return HexFormat.of().formatHex(bytes);
    }
    return ofCell(decode(bytes));
  }

  private @Nullable String ofCell(String cell) {
    if (!dialect.asWritten()) {
      Numbers.requireUnrounded(Cells.strip(cell), field);
    }
    if (TableColumns.isText(field) || kind == DataType.Kind.BYTEA) {
      return cell.equals(dialect.nullText()) ? null : cell;
    }
    String value = Cells.strip(cell);
    if (value.isEmpty() || value.equals(dialect.nullText())) {
      return null;
    }
    if (isMoment() || kind == DataType.Kind.TIME || kind == DataType.Kind.INTERVAL) {
      return ofWritten(value, field);
    }
    if (kind == DataType.Kind.ARRAY) {
      return MomentArrays.map(field, value, this::ofWritten);
    }
    if (kind == DataType.Kind.JSON) {
      return cell;
    }
    if (TableColumns.isNumber(field) && value.indexOf('.') >= 0) {
      notation.takeForPoint(value, place);
    }
    if (TableColumns.isWhole(field) && value.endsWith("0") && value.matches("-?\\d+\\.0+")) {
      return numbers.tidyWhole(value, field);
    }
    // Only a stated mark respells a number.
    return dialect.decimal() == null
        ? numbers.requireFraction(value, field)
        : switch (kind) {
          case SMALLINT, INTEGER, BIGINT -> numbers.tidyWhole(value, field);
          case DECIMAL, DOUBLE -> numbers.tidy(value, field);
          default -> value;
        };
  }

  private String ofWritten(String moment, Field column) {
    if (column.type().kind() == DataType.Kind.INTERVAL) {
      return Intervals.map(
          column, moment, dialect.decimal() == null ? numbers::requireFraction : numbers::tidy);
    }
    notation.witness(column, moment, place);
    return TableColumns.isMoment(column)
        ? Dates.tidy(moment, column.type().kind(), dialect, () -> null)
        : Dates.requireClockAlone(moment, dialect);
  }

  private String ofNumber(Number value) {
    boolean unsigned =
        schema.logicalType() instanceof LogicalType.IntType whole && !whole.isSigned();
    boolean toDouble = kind == DataType.Kind.DOUBLE;
    return switch (value) {
      case Long number when unsigned -> Long.toUnsignedString(number);
      case Integer number when unsigned -> Integer.toUnsignedString(number);
      case Byte number when unsigned -> String.valueOf(Byte.toUnsignedInt(number));
      case Short number when unsigned -> String.valueOf(Short.toUnsignedInt(number));
      case Float number when toDouble -> String.valueOf(number.doubleValue());
      case Float number -> ofFloating(number, 0x1p24, DataType.REAL);
      case Double number when !toDouble -> ofFloating(number, 0x1p53, DataType.DOUBLE);
      case BigDecimal number ->
          (TableColumns.isWhole(field) || isMoment() ? number.stripTrailingZeros() : number)
              .toPlainString();
      default -> value.toString();
    };
  }

  /** From {@code limit} on, a number may be what another was rounded to. */
  private String ofFloating(Number value, double limit, DataType type) {
    double number = value.doubleValue();
    boolean exact = Math.abs(number) < limit;
    if (!exact && Double.isFinite(number) && !dialect.asWritten()) {
      throw rounded(value);
    }
    if (TableColumns.isText(field)) {
      LongVector bits = new LongVector(1);
      bits.append(Double.doubleToLongBits(number));
      ByteSink out = new ByteSink();
      ValueFormats.text(type, ZoneOffset.UTC).write(bits, 0, out);
      return new String(out.array(), 0, out.size(), US_ASCII);
    }
    if (!Double.isFinite(number) || number != Math.rint(number)) {
      return value.toString();
    }
    return exact ? String.valueOf((long) number) : new BigDecimal(value.toString()).toPlainString();
  }

  private static IsochronException rounded(Number number) {
    return SqlState.INVALID_TEXT.error(
        "%s is too large for a floating-point number to have kept its last digits; write it as an integer or as text, or %s"
            .formatted(number, Lookalikes.WAY_OUT));
  }

  private String ofDate(LocalDate date) {
    if (!dialect.asWritten()) {
      origin.requireOneCalendar(date);
    }
    return moment(date, "");
  }

  private String ofClockTime(LocalDateTime time) {
    if (!dialect.asWritten()) {
      origin.requireOneCalendarForClock(time.toLocalDate());
    }
    return ofTime(time, "");
  }

  private String ofUtc(Instant instant) {
    if (!dialect.asWritten()) {
      origin.requireOneCalendar(instant, false);
    }
    return ofInstant(instant);
  }

  private String ofInt96(Instant instant) {
    if (origin.int96IsClockTime()) {
      return ofTime(LocalDateTime.ofInstant(instant, ZoneOffset.UTC), "");
    }
    if (!dialect.asWritten()) {
      origin.requireOneCalendar(instant, true);
      origin.requireOneZone(instant, dialect.zone(), kind == DataType.Kind.TIMESTAMPTZ);
    }
    return ofInstant(instant);
  }

  /**
   * A column that keeps no zone gets what the clocks showed in the load's; text, their offset too.
   */
  private String ofInstant(Instant instant) {
    if (kind == DataType.Kind.TIMESTAMPTZ) {
      return ofTime(LocalDateTime.ofInstant(instant, ZoneOffset.UTC), "+00");
    }
    LocalDateTime shown = LocalDateTime.ofInstant(instant, dialect.zone());
    if (TableColumns.isText(field)) {
      String offset = dialect.zone().getRules().getOffset(instant).getId();
      return ofTime(shown, offset.equals("Z") ? "+00" : offset.replaceFirst(":00$", ""));
    }
    if (dialect.zone().getRules().getValidOffsets(shown).size() > 1) {
      throw SqlState.INVALID_DATETIME.error(
          "the clocks in %s showed %s twice, and only a TIMESTAMPTZ can tell which is meant; make the column one"
              .formatted(dialect.zone(), moment(shown, "")));
    }
    return ofTime(shown, "");
  }

  private String ofTime(LocalDateTime time, String offset) {
    String text = moment(time, offset);
    if (isMoment() && !time.equals(time.truncatedTo(ChronoUnit.MICROS))) {
      throw Dates.hasNanoseconds(text);
    }
    if (kind == DataType.Kind.TIMESTAMPTZ && offset.isEmpty() && !dialect.asWritten()) {
      LocalTimes.requireShownOnce(time, dialect.zone(), text);
    }
    return kind == DataType.Kind.DATE ? tidyMoment(text) : text;
  }

  private boolean isMoment() {
    return TableColumns.isMoment(field);
  }

  private String tidyMoment(String text) {
    return Dates.tidy(text, kind, dialect, () -> null);
  }

  private static String moment(LocalDateTime time, String offset) {
    // For whole seconds toString writes what the formatter does, in a fraction of its time.
    LocalTime clock = time.toLocalTime();
    boolean isUsual = clock.getNano() == 0 && clock.getSecond() > 0;
    return moment(
        time.toLocalDate(),
        " "
            + (isUsual ? clock.toString() : DateTimeFormatter.ISO_LOCAL_TIME.format(clock))
            + offset);
  }

  private static String moment(LocalDate date, String time) {
    boolean isUsual = date.getYear() >= 1 && date.getYear() <= 9999;
    return (isUsual ? date.toString() : DATE.format(date))
        + time
        + (date.getYear() < 1 ? " BC" : "");
  }

  private static String decode(byte[] bytes) {
    try {
      return Utf8.decode(bytes, 0, bytes.length);
    } catch (IsochronException e) {
      throw SqlState.INVALID_UTF8.error(
          "the bytes are not text in UTF-8; make the column a BYTEA", e);
    }
  }
}
