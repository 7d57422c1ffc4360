package io.isochron.loader.input;

import io.isochron.client.wire.WireConnection.Field;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How one CSV file is laid out.
 *
 * @param firstLine where the rows begin, from 1
 * @param fields the column for each cell of a row, or null where there is none
 * @param header its cells, or none if there is no header
 * @param trim whether blanks around unquoted text are padding
 * @param quotesAll whether even numbers and dates are quoted, so that NULL may be written {@code
 *     ""}
 * @param hasNullRows whether a row of empty cells is one of NULLs, as in an export
 */
record CsvLayout(
    char delimiter,
    long firstLine,
    List<@Nullable Field> fields,
    List<String> header,
    boolean trim,
    boolean quotesAll,
    boolean hasNullRows) {

  boolean emptyLineIsRow() {
    return hasNullRows && fields.size() == 1;
  }

  /**
   * What the cells of a further header would be. There are none if some column is not text, for
   * then no header can pass for a row.
   */
  List<String> headerWords() {
    for (Field field : fields) {
      if (field != null && !TableColumns.isText(field)) {
        return List.of();
      }
    }
    List<String> words = new ArrayList<>(header);
    if (!header.isEmpty() || fields.size() > 1) {
      words.addAll(TableColumns.names(fields));
    }
    return words;
  }
}
