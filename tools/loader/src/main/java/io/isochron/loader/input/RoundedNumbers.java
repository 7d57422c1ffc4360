package io.isochron.loader.input;

import io.isochron.client.wire.WireConnection.Field;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A spreadsheet keeps 15 digits of a number, and writes zeros for the rest. One long number that
 * ends otherwise clears its column; other values say nothing.
 */
final class RoundedNumbers {
  static final int KEPT_DIGITS = 15;

  /** One in ten ids ends in a zero, so that alone is no evidence. */
  private static final int LEAST_ZEROS = 2;

  private static final class Column {
    boolean isCleared;
    @Nullable String first;
    long firstLine;

    /** After the kept digits. A number that comes again shows nothing new. */
    long zeros;

    /** Whether some number uses its 14th or 15th digit, as a round amount would not. */
    boolean isFull;
  }

  private final Source source;
  private final List<@Nullable Field> fields;
  private final Column[] columns;

  RoundedNumbers(Source source, List<@Nullable Field> fields) {
    this.source = source;
    this.fields = fields;
    columns = new Column[fields.size()];
    for (int i = 0; i < columns.length; i++) {
      columns[i] = new Column();
      columns[i].isCleared = !mayHoldIds(fields.get(i));
    }
  }

  private static boolean mayHoldIds(@Nullable Field field) {
    return field != null
        && (TableColumns.isText(field)
            || TableColumns.isJson(field)
            || field.type().kind() == DataType.Kind.BIGINT
            || field.type().kind() == DataType.Kind.DECIMAL);
  }

  boolean follows(int index) {
    return index < columns.length && !columns[index].isCleared;
  }

  /** Takes a value as COPY would read it. */
  void take(int index, String value, long line) {
    if (!follows(index) || value.length() <= KEPT_DIGITS) {
      return;
    }
    String digits = digitsOf(Cells.strip(value));
    if (digits.length() > KEPT_DIGITS) {
      Column column = columns[index];
      column.isCleared = skip(digits, KEPT_DIGITS, '0') < digits.length();
      column.isFull |= !digits.startsWith("00", KEPT_DIGITS - 2);
      column.zeros += digits.equals(column.first) ? 0 : digits.length() - KEPT_DIGITS;
      if (column.first == null) {
        column.first = digits;
        column.firstLine = line;
      }
    }
  }

  /** Those of a whole number, without what a cell's format adds. Empty for any other value. */
  private static String digitsOf(String value) {
    int start = skip(value, value.startsWith("-") || value.startsWith("+") ? 1 : 0, '0');
    int end = skip(value, start, '9');
    int rest = value.startsWith(".", end) ? skip(value, end + 1, '0') : end;
    return rest == value.length() ? value.substring(start, end) : "";
  }

  /** Where the digits up to {@code highest} end. */
  private static int skip(String text, int from, char highest) {
    int at = from;
    while (at < text.length() && text.charAt(at) >= '0' && text.charAt(at) <= highest) {
      at++;
    }
    return at;
  }

  /** Whether some column is rounded, or further rows could show that. */
  boolean areSuspected() {
    for (Column column : columns) {
      if (!column.isCleared && column.isFull) {
        return true;
      }
    }
    return false;
  }

  void requireNone() {
    for (int i = 0; i < columns.length; i++) {
      Column column = columns[i];
      Field field = fields.get(i);
      if (field != null && !column.isCleared && column.isFull && column.zeros >= LEAST_ZEROS) {
        throw SqlState.BAD_COPY_FORMAT.error(
            source.at(
                "line " + column.firstLine,
                field.name(),
                "these numbers end in zeros after 15 digits, as if a spreadsheet had rounded them; export them as text, or "
                    + Lookalikes.WAY_OUT));
      }
    }
  }
}
