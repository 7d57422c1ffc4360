package io.isochron.cli.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hardwood.InputFile;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowReader;
import dev.hardwood.schema.ColumnSchema;
import io.isochron.cli.wire.WireConnection.Field;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.SignStyle;
import java.time.temporal.ChronoField;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Some row groups of a Parquet file. Its columns are matched with the table's by name. */
final class ParquetRows implements Rows {
  private static final DateTimeFormatter DATE =
      new DateTimeFormatterBuilder()
          .appendValue(ChronoField.YEAR_OF_ERA, 4, 9, SignStyle.NOT_NEGATIVE)
          .appendPattern("-MM-dd")
          .toFormatter(Locale.ROOT);

  /** Rows from {@code first}, counted from 0, which take about {@code bytes} in the file. */
  private record Range(long first, long rows, long bytes) {}

  private final Source source;
  private final Dialect dialect;
  private final List<@Nullable Field> fields;
  private final Range range;
  private final LongConsumer progress;
  private final ParquetFileReader file;
  private final List<ColumnSchema> columns;
  private final @Nullable String[] values;
  private @Nullable RowReader reader;
  private long read;
  private long reported;

  private ParquetRows(
      Source source,
      Dialect dialect,
      List<@Nullable Field> fields,
      Range range,
      LongConsumer progress) {
    this.source = source;
    this.dialect = dialect;
    this.fields = fields;
    this.range = range;
    this.progress = progress;
    values = new String[TableColumns.names(fields).size()];
    file = open(source);
    columns = file.getFileSchema().getColumns();
  }

  /** The library reports a damaged file, or a codec that it lacks, by unchecked exceptions too. */
  private static ParquetFileReader open(Source source) {
    try {
      return ParquetFileReader.open(InputFile.of(source.path()));
    } catch (IOException | RuntimeException e) {
      throw source.unreadable(e);
    }
  }

  /** Up to about {@code wanted} pieces, and at least one. */
  static List<Piece> pieces(Source source, TableColumns table, Dialect dialect, int wanted) {
    List<@Nullable Field> fields;
    List<RowGroup> groups;
    try (ParquetFileReader file = open(source)) {
      fields = fields(source, file, table, dialect);
      groups = file.getFileMetaData().rowGroups();
    } catch (IOException e) {
      throw source.unreadable(e);
    }
    List<Piece> pieces = new ArrayList<>();
    int count = Math.clamp(groups.size(), 1, wanted);
    long first = 0;
    for (int i = 0; i < count; i++) {
      long rows =
          groups.subList(groups.size() * i / count, groups.size() * (i + 1) / count).stream()
              .mapToLong(RowGroup::numRows)
              .sum();
      Range range = new Range(first, rows, source.size() / count);
      if (rows > 0 || first == 0 && i == count - 1) {
        pieces.add(
            new RowPiece(
                source,
                Piece.Form.text(TableColumns.names(fields)),
                progress -> new ParquetRows(source, dialect, fields, range, progress)));
      }
      first += rows;
    }
    return pieces;
  }

  private static List<@Nullable Field> fields(
      Source source, ParquetFileReader file, TableColumns table, Dialect dialect) {
    if (!file.getFileSchema().isFlatSchema()) {
      throw SqlState.NOT_SUPPORTED.error(
          source.name() + " has lists, maps or structs, which no column can hold");
    }
    List<String> names =
        file.getFileSchema().getColumns().stream().map(ColumnSchema::name).toList();
    if (!dialect.columns().isEmpty() && dialect.columns().size() != names.size()) {
      throw SqlState.BAD_COPY_FORMAT.error(
          source.name() + " has the columns " + names + "; --columns must name as many");
    }
    return table.resolve(
        dialect.columns().isEmpty() ? names : dialect.columns(),
        (name, problem) -> SqlState.BAD_COPY_FORMAT.error(source.at("schema", name, problem)));
  }

  @Override
  public @Nullable String @Nullable [] next() {
    if (read == range.rows) {
      return null;
    }
    try {
      reader =
          reader != null
              ? reader
              : file.buildRowReader().skip(range.first).head(range.rows).build();
      if (!reader.hasNext()) {
        throw new IOException("it has fewer rows than its footer says");
      }
      reader.next();
      read++;
      for (int i = 0, count = 0; i < fields.size(); i++) {
        Field field = fields.get(i);
        if (field != null) {
          values[count++] = reader.isNull(i) ? null : value(reader, i, field);
        }
      }
    } catch (IsochronException e) {
      throw e;
    } catch (IOException | RuntimeException e) {
      throw source.unreadable(e);
    }
    if (read % 4096 == 0 || read == range.rows) {
      long due = (long) ((double) range.bytes * read / range.rows);
      progress.accept(due - reported);
      reported = due;
    }
    return values;
  }

  private String value(RowReader row, int index, Field field) {
    ColumnSchema column = columns.get(index);
    DataType.Kind kind = field.type().kind();
    boolean isString =
        column.type() == PhysicalType.BYTE_ARRAY
            && !(column.logicalType() instanceof LogicalType.DecimalType);
    try {
      Object value = isString ? row.getBinary(index) : row.getValue(index);
      String text = text(value, column, kind);
      boolean temporal =
          kind == DataType.Kind.DATE
              || kind == DataType.Kind.TIMESTAMP
              || kind == DataType.Kind.TIMESTAMPTZ;
      // Only text can be read in two ways, and only a DATE drops part of one of Parquet's moments.
      return temporal && (isString || kind == DataType.Kind.DATE || value instanceof Number)
          ? Dates.tidy(Cells.strip(text), kind, dialect.dateOrder(), () -> null)
          : text;
    } catch (IsochronException e) {
      throw e.state().error(source.at(place(), field.name(), e.getMessage()), e);
    }
  }

  private static String text(Object value, ColumnSchema column, DataType.Kind kind) {
    boolean unsigned =
        column.logicalType() instanceof LogicalType.IntType whole && !whole.isSigned();
    return switch (value) {
      case byte[] bytes when kind == DataType.Kind.BYTEA -> "\\x" + HexFormat.of().formatHex(bytes);
      case byte[] bytes when kind == DataType.Kind.UUID && bytes.length == 16 ->
          HexFormat.of().formatHex(bytes);
      case byte[] bytes -> decode(bytes);
      case Long number when unsigned -> Long.toUnsignedString(number);
      case Integer number when unsigned -> Integer.toUnsignedString(number);
      case Byte number when unsigned -> String.valueOf(Byte.toUnsignedInt(number));
      case Short number when unsigned -> String.valueOf(Short.toUnsignedInt(number));
      case Float number when kind == DataType.Kind.DOUBLE -> String.valueOf(number.doubleValue());
      case Double number
          when kind != DataType.Kind.DOUBLE
              && Math.abs(number) < 1L << 53
              && number == Math.rint(number) ->
          String.valueOf(number.longValue());
      case BigDecimal number -> number.toPlainString();
      case LocalDate date -> moment(date, "");
      case LocalDateTime time -> moment(time, "");
      case Instant time -> moment(LocalDateTime.ofInstant(time, ZoneOffset.UTC), "+00");
      case Number _, Boolean _, UUID _, LocalTime _, String _ -> value.toString();
      default ->
          throw SqlState.NOT_SUPPORTED.error(
              "no column can hold Parquet's " + column.logicalType());
    };
  }

  private static String moment(LocalDateTime time, String offset) {
    return moment(time.toLocalDate(), " " + DateTimeFormatter.ISO_LOCAL_TIME.format(time) + offset);
  }

  private static String moment(LocalDate date, String time) {
    return DATE.format(date) + time + (date.getYear() < 1 ? " BC" : "");
  }

  private static String decode(byte[] bytes) {
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException e) {
      throw SqlState.INVALID_UTF8.error(
          "the bytes are not text in UTF-8; make the column a BYTEA", e);
    }
  }

  @Override
  public String place() {
    return "row " + (range.first + read);
  }

  @Override
  public long digest() {
    return range.first == 0 ? source.digest() : 0;
  }

  @Override
  public void close() {
    try {
      file.close();
    } catch (IOException e) {
      throw source.unreadable(e);
    }
  }
}
