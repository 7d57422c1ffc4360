package io.isochron.loader.input;

import io.isochron.client.wire.WireConnection.Field;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A spreadsheet keeps 15 digits of a number, and writes zeros for the rest. One long number that
 * ends otherwise clears its column; other values say nothing.
 */
final class RoundedNumbers {
  private static final int SHORTEST = 17;
  private static final Pattern LONG = Pattern.compile("[1-9]\\d+");
  private static final Pattern ROUNDED = Pattern.compile("\\d{15}0+");

  private static final class Column {
    boolean isCleared;
    long rounded;
    long firstLine;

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
      Field field = fields.get(i);
      columns[i] = new Column();
      columns[i].isCleared = field == null || field.type().kind() == DataType.Kind.DOUBLE;
    }
  }

  void take(Cells row) {
    for (int i = 0; i < Math.min(row.size(), columns.length); i++) {
      Column column = columns[i];
      if (column.isCleared || row.get(i).length() < SHORTEST) {
        continue;
      }
      String cell = Cells.strip(row.get(i));
      if (cell.length() >= SHORTEST && cell.charAt(0) <= '9' && LONG.matcher(cell).matches()) {
        column.isCleared = !ROUNDED.matcher(cell).matches();
        column.isFull |= !cell.startsWith("00", 13);
        column.firstLine = column.rounded++ == 0 ? row.line() : column.firstLine;
      }
    }
  }

  /** Whether further rows could show that a column is rounded whose numbers so far look so. */
  boolean areSuspected() {
    return Arrays.stream(columns).anyMatch(it -> !it.isCleared && it.isFull);
  }

  void requireNone() {
    for (int i = 0; i < columns.length; i++) {
      Column column = columns[i];
      Field field = fields.get(i);
      if (field != null && !column.isCleared && column.isFull && column.rounded > 1) {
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
