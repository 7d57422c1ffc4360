package io.isochron.loader.input;

import io.isochron.client.wire.WireConnection.Field;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Judges a file's first rows as one delimiter splits them, where no header shows which is meant.
 *
 * @param fields the column for each cell, or null for one that is left out
 */
record DelimiterTrial(List<@Nullable Field> fields) {
  /** False only if at least half of the rows could not be loaded, so a bad row decides nothing. */
  boolean passes(List<Cells> rows) {
    return rows.isEmpty() || 2 * rows.stream().filter(this::mayBeRow).count() > rows.size();
  }

  private boolean mayBeRow(Cells row) {
    for (int i = 0; i < Math.max(row.size(), fields.size()); i++) {
      Field field = i < fields.size() ? fields.get(i) : TableColumns.OPERATION;
      if (i >= row.size() || field != null && !mayBeValue(Cells.strip(row.get(i)), field)) {
        return false;
      }
    }
    return true;
  }

  /** Only a cell that has another delimiter in it speaks against this one. */
  private static boolean mayBeValue(String cell, Field field) {
    if (cell.chars().noneMatch(mark -> CsvHead.DELIMITERS.indexOf(mark) >= 0)) {
      return true;
    }
    return switch (field.type().kind()) {
      case TEXT, VARCHAR, CHAR, BYTEA, JSON, JSONB, ARRAY -> true;
      case DATE, TIMESTAMP, TIMESTAMPTZ -> Dates.looksLikeOne(cell);
      case INTERVAL ->
          cell.chars().noneMatch(mark -> mark != ',' && CsvHead.DELIMITERS.indexOf(mark) >= 0);
      default -> TableColumns.isNumber(field) && Numbers.looksLikeOne(cell);
    };
  }
}
