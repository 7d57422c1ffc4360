package io.isochron.testkit.engine;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.StoredRow;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * One version of one row. Bytes are held as Latin-1 strings, which compare and sort as bytes do.
 *
 * @param values a Long or a String for each column that is not NULL
 */
record Version(String key, long from, long to, SortedMap<Integer, Object> values) {
  static String text(byte[] bytes) {
    return new String(bytes, ISO_8859_1);
  }

  static byte[] bytes(String text) {
    return text.getBytes(ISO_8859_1);
  }

  Version endedAt(long delta) {
    return new Version(key, from, delta, values);
  }

  /** The values of those of these columns that are not NULL, key and system columns included. */
  SortedMap<Integer, Object> cells(int... ids) {
    SortedMap<Integer, Object> cells = new TreeMap<>();
    for (int id : ids) {
      Object cell =
          switch (id) {
            case ColumnIds.SYS_FROM -> from;
            case ColumnIds.KEY -> key;
            case ColumnIds.SYS_TO -> to;
            default -> values.get(id);
          };
      if (cell != null) {
        cells.put(id, cell);
      }
    }
    return cells;
  }

  StoredRow stored() {
    return StoredRow.of(from, Cells.batch(List.of(values)), 0);
  }
}
