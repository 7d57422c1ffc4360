package io.isochron.loader.input;

import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.reader.RowReader;
import dev.hardwood.schema.ColumnSchema;
import io.isochron.client.wire.WireConnection.Field;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.pgvalues.Utf8;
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
import java.util.HexFormat;
import java.util.Locale;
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
  private final Field field;
  private final DataType.Kind kind;
  private final Dialect dialect;
  private final Notation notation;
  private final Numbers numbers;
  private final Supplier<String> place;

  ParquetColumn(
      ColumnSchema schema,
      Field field,
      Dialect dialect,
      Notation notation,
      Supplier<String> place) {
    this.schema = schema;
    this.field = field;
    this.dialect = dialect;
    kind = field.type().kind();
    this.notation = notation;
    this.place = place;
    numbers = new Numbers(dialect.decimal(), notation);
  }

  String name() {
    return field.name();
  }

  /** The text of a value that is not NULL in the file; null if it stands for NULL all the same. */
  @Nullable String text(RowReader row, int index) {
    boolean isBytes =
        schema.type() == PhysicalType.BYTE_ARRAY
            && !(schema.logicalType() instanceof LogicalType.DecimalType);
    return switch (isBytes ? row.getBinary(index) : row.getValue(index)) {
      case byte[] bytes -> ofBytes(bytes);
      case String text -> ofCell(text);
      case UUID uuid ->
          kind == DataType.Kind.BYTEA ? "\\x" + uuid.toString().replace("-", "") : uuid.toString();
      case Number number -> isMoment() ? tidyMoment(ofNumber(number)) : ofNumber(number);
      case LocalDate date -> moment(date, "");
      case LocalDateTime time -> ofTime(time, "");
      case Instant instant -> ofInstant(instant);
      case Boolean truth -> truth.toString();
      case LocalTime time -> DateTimeFormatter.ISO_LOCAL_TIME.format(time);
      default ->
          throw SqlState.NOT_SUPPORTED.error(
              "no column can hold Parquet's " + schema.logicalType());
    };
  }

  /** Bytes are taken as they are only if the file does not call them text. */
  private @Nullable String ofBytes(byte[] bytes) {
    if (schema.logicalType() == null && kind == DataType.Kind.BYTEA) {
      return "\\x" + HexFormat.of().formatHex(bytes);
    }
    if (schema.logicalType() == null && kind == DataType.Kind.UUID && bytes.length == 16) {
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
    if (isMoment()) {
      notation.witness(field, value, place);
      return tidyMoment(value);
    }
    if (TableColumns.isNumber(field) && value.indexOf('.') >= 0) {
      notation.takeForPoint(value, place);
    }
    if (TableColumns.isWhole(field) && value.endsWith("0") && value.matches("-?\\d+\\.0+")) {
      return numbers.tidyWhole(value, field);
    }
    // No pass over the file looks for its decimal mark, so only a stated one is made use of.
    return dialect.decimal() == null
        ? value
        : switch (kind) {
          case SMALLINT, INTEGER, BIGINT -> numbers.tidyWhole(value, field);
          case DECIMAL, DOUBLE -> numbers.tidy(value, field);
          default -> value;
        };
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
      case Float number when isExactlyWhole(number, 0x1p24) -> String.valueOf(number.longValue());
      case Double number when !toDouble && isExactlyWhole(number, 0x1p53) ->
          String.valueOf(number.longValue());
      case Float number when keepsDigits() && isPast(number, 0x1p24) -> throw rounded(number);
      case Double number when keepsDigits() && isPast(number, 0x1p53) -> throw rounded(number);
      case BigDecimal number ->
          (TableColumns.isWhole(field) || isMoment() ? number.stripTrailingZeros() : number)
              .toPlainString();
      default -> value.toString();
    };
  }

  private boolean keepsDigits() {
    return !dialect.asWritten() && (kind == DataType.Kind.DECIMAL || TableColumns.isText(field));
  }

  private static boolean isPast(double number, double limit) {
    return Double.isFinite(number) && Math.abs(number) >= limit;
  }

  private static IsochronException rounded(Number number) {
    return SqlState.INVALID_TEXT.error(
        "%s is too large for a floating-point number to have kept its last digits; write it as an integer or as text, or %s"
            .formatted(number, Lookalikes.WAY_OUT));
  }

  /** From {@code limit} on, a number may be what another was rounded to. */
  private static boolean isExactlyWhole(double number, double limit) {
    return Math.abs(number) < limit && number == Math.rint(number);
  }

  /** A column that keeps no zone gets what the clocks showed in the load's. */
  private String ofInstant(Instant instant) {
    if (kind != DataType.Kind.TIMESTAMP && kind != DataType.Kind.DATE) {
      return ofTime(LocalDateTime.ofInstant(instant, ZoneOffset.UTC), "+00");
    }
    LocalDateTime shown = LocalDateTime.ofInstant(instant, dialect.zone());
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
    return kind == DataType.Kind.DATE
        || kind == DataType.Kind.TIMESTAMP
        || kind == DataType.Kind.TIMESTAMPTZ;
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
