package io.isochron.loader.input;

import io.isochron.client.wire.WireConnection.Field;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The rows of a CSV file, tidied: what a person would read in each cell, or an error. */
final class CsvRows implements Rows {
  private static final Set<String> LIKE_NULL =
      Set.of("null", "\\n", "n/a", "#n/a", "na", "none", "nil", "nat", "-");

  private final CsvFile file;
  private final Dialect dialect;
  private final CsvLayout layout;
  private final Notation notation;
  private final Lookalikes lookalikes;
  private final RoundedNumbers rounded;
  private final Chunks chunks;
  private final CsvRecords records;
  private final @Nullable String[] values;
  private final Numbers numbers;
  private final Map<String, KnownDays> days = new HashMap<>();
  private final boolean anyTyped;
  private long line;

  // The last lines with blanks around text, and around another value; 0 for none.
  private long paddedText;
  private long paddedValue;

  CsvRows(CsvFile file, Notation notation, LongConsumer progress) {
    this.notation = notation;
    lookalikes = new Lookalikes(file);
    rounded = new RoundedNumbers(file.source, file.layout.fields());
    this.file = file;
    dialect = file.dialect;
    layout = file.layout;
    values = new String[TableColumns.names(layout.fields()).size()];
    numbers = new Numbers(dialect.decimal(), notation);
    anyTyped = layout.fields().stream().anyMatch(it -> it != null && !TableColumns.isText(it));
    chunks = new Chunks(file.source, 0, progress);
    try {
      records = file.records(chunks);
    } catch (IsochronException e) {
      chunks.close();
      throw e;
    }
  }

  @Override
  public @Nullable String @Nullable [] next() {
    Cells row = records.next();
    while (row != null && (isBlank(row) || repeatsHeader(row))) {
      lookalikes.end();
      row = records.next();
    }
    if (row == null) {
      lookalikes.end();
      rounded.requireNone();
      return null;
    }
    line = row.line();
    if (file.quotesMayBeText()) {
      requireNoSwallowedRows(row);
    }
    if (dialect.trim() == null && !layout.trim()) {
      requireNoLatePadding(row);
    }
    int count = 0;
    for (int i = 0; i < Math.max(row.size(), layout.fields().size()); i++) {
      Field field = i < layout.fields().size() ? layout.fields().get(i) : null;
      if (field != null) {
        String value = value(row, i, field);
        values[count++] = value;
        if (value != null && !dialect.asWritten()) {
          rounded.take(i, value, line);
        }
      } else if (i < row.size() && !Cells.strip(row.get(i)).isEmpty() && !isLeftOut(i)) {
        throw SqlState.BAD_COPY_FORMAT.error(
            file.source.at(
                place(),
                String.valueOf(i + 1),
                "no column is named for this cell; quote a cell that has the separator in it, or name every column with --columns, using - for one to leave out"));
      }
    }
    if (!dialect.asWritten()) {
      lookalikes.check(row, values);
    }
    return values;
  }

  private void requireNoSwallowedRows(Cells row) {
    for (int i = row.quoted().nextSetBit(0); i >= 0; i = row.quoted().nextSetBit(i + 1)) {
      String cell = row.get(i);
      if ((cell.indexOf('\n') >= 0 || cell.indexOf('\r') >= 0)
          && cell.chars().filter(it -> it == layout.delimiter()).count()
              >= layout.fields().size() - 1) {
        throw SqlState.BAD_COPY_FORMAT.error(
            file.source.at(
                place(),
                String.valueOf(i + 1),
                "the lines up to the next quote may be one cell or further rows; use --quotes doubled for one cell, or --quotes none if quotes are text"));
      }
    }
  }

  /** The first rows showed no padding, but any other row may. */
  private void requireNoLatePadding(Cells row) {
    for (int i = 0; i < Math.min(row.size(), layout.fields().size()); i++) {
      Field field = layout.fields().get(i);
      if (field == null || !row.isPadded(i) || TableColumns.isJson(field)) {
        continue;
      }
      if (TableColumns.isText(field)) {
        paddedText = line;
      } else {
        paddedValue = line;
      }
    }
    if (paddedText > 0 && paddedValue > 0) {
      throw SqlState.BAD_COPY_FORMAT.error(
          file.source.at(
              "line " + paddedText,
              "",
              "the blanks around its text may be padding, as those around a value on line %d are; use --trim or --no-trim"
                  .formatted(paddedValue)));
    }
  }

  private boolean isLeftOut(int index) {
    return index < dialect.columns().size();
  }

  /** Blanks in quotes are text, and so are those in a full row of a file that is not padded. */
  private boolean isBlank(Cells row) {
    if (row.filled() > 0 || layout.hasNullRows() && row.size() == layout.fields().size()) {
      return false;
    }
    boolean hasBlanks = !String.join("", row.values()).isEmpty();
    return (row.quoted().isEmpty() || layout.quotesAll())
        && (!hasBlanks || layout.trim() || row.size() != layout.fields().size());
  }

  /** As where files have been joined. With nothing but text, it could as well be a row. */
  private boolean repeatsHeader(Cells row) {
    List<String> header = layout.header();
    return anyTyped
        && row.size() == header.size()
        && Cells.strip(row.get(0)).equalsIgnoreCase(Cells.strip(header.getFirst()))
        && IntStream.range(1, row.size())
            .allMatch(i -> TableColumns.fold(row.get(i)).equals(TableColumns.fold(header.get(i))));
  }

  private @Nullable String value(Cells row, int index, Field field) {
    if (index >= row.size()) {
      throw SqlState.BAD_COPY_FORMAT.error(
          file.source.at(
              place(),
              field.name(),
              "the row ends after %d of %d cells; complete it, or remove it if it is a note or a total"
                  .formatted(row.size(), layout.fields().size())));
    }
    records.requireDecoded(row, index, field.name());
    try {
      if (!dialect.asWritten()) {
        Numbers.requireUnrounded(Cells.strip(row.get(index)), field);
      }
      if (!TableColumns.isText(field)) {
        String typed = typed(Cells.strip(row.get(index)), field);
        // JSON keeps its text, blanks and all.
        if (typed == null || !field.type().equals(DataType.JSON)) {
          return typed;
        }
      }
      return text(row.get(index), row.quoted().get(index));
    } catch (IsochronException e) {
      if (e.state() != SqlState.INVALID_TEXT
          && e.state() != SqlState.INVALID_DATETIME
          && e.state() != SqlState.DATETIME_OUT_OF_RANGE) {
        throw e; // From the notation, and so with its own place.
      }
      throw e.state().error(file.source.at(place(), field.name(), e.getMessage()), e);
    }
  }

  private @Nullable String text(String cell, boolean quoted) {
    if (!quoted) {
      String text = layout.trim() ? Cells.strip(cell) : cell;
      return text.isEmpty() || text.equals(dialect.nullText()) ? null : text;
    }
    if (!cell.isEmpty()) {
      return layout.quotesAll() && cell.equals(dialect.nullText()) ? null : cell;
    }
    if (dialect.emptyIsNull() == null && layout.quotesAll()) {
      throw SqlState.INVALID_TEXT.error(
          "every cell is quoted, so \"\" may be NULL or empty text; say which with --empty null or --empty text");
    }
    return Boolean.TRUE.equals(dialect.emptyIsNull()) ? null : cell;
  }

  private @Nullable String typed(String value, Field field) {
    if (value.isEmpty() || value.equals(dialect.nullText())) {
      return null;
    }
    if (isLikeNull(value) && !(value.equals("null") && TableColumns.isJson(field))) {
      // The same word in a column of text could not be told from a value.
      throw SqlState.INVALID_TEXT.error(
          "\"%1$s\" is not of type %2$s; if it stands for NULL in every column, use --null '%1$s'"
              .formatted(value, field.type()));
    }
    return TableColumns.isMoment(field)
        ? days.computeIfAbsent(
                field.name(), _ -> new KnownDays(Dates.takesAnyTime(field.type().kind(), dialect)))
            .read(value, it -> tidy(it, field))
        : tidy(value, field);
  }

  private String tidy(String value, Field field) {
    notation.witness(field, value, () -> file.source.at(place(), field.name()));
    return switch (field.type().kind()) {
      case SMALLINT, INTEGER, BIGINT -> numbers.tidyWhole(value, field);
      case DECIMAL, DOUBLE -> numbers.tidy(value, field);
      case DATE, TIMESTAMP, TIMESTAMPTZ ->
          Dates.tidy(value, field.type().kind(), dialect, () -> notation.orderFor(field, value));
      case TIME -> Dates.requireClockAlone(value, dialect);
      case INTERVAL -> Intervals.map(field, value, this::tidy);
      case ARRAY -> MomentArrays.map(field, value, this::tidy);
      default -> value;
    };
  }

  static boolean isLikeNull(String value) {
    return value.length() <= 4 && LIKE_NULL.contains(value.toLowerCase(Locale.ROOT));
  }

  @Override
  public String place() {
    return "line " + line;
  }

  @Override
  public long digest() {
    return chunks.digest();
  }

  @Override
  public void close() {
    chunks.close();
  }
}
