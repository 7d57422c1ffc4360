package io.isochron.sql.statement;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.sql.lex.Lexer;

/** The names that PostgreSQL makes up for indexes, which are never too long to be written. */
public final class IndexNames {
  private IndexNames() {}

  /** The name of a table's primary key, and of its index. */
  public static String ofKey(String table) {
    return of(table, "", "pkey");
  }

  /** Joins the parts, and first shortens the longer of the table's and the columns' to fit. */
  public static String of(String table, String columns, String suffix) {
    int room = Lexer.MAX_NAME_BYTES - suffix.length() - (columns.isEmpty() ? 1 : 2);
    int tableBytes = table.getBytes(UTF_8).length;
    int columnBytes = columns.getBytes(UTF_8).length;
    while (tableBytes + columnBytes > room) {
      if (tableBytes > columnBytes) {
        tableBytes--;
      } else {
        columnBytes--;
      }
    }
    return cut(table, tableBytes)
        + (columns.isEmpty() ? "" : "_" + cut(columns, columnBytes))
        + "_"
        + suffix;
  }

  private static String cut(String text, int mostBytes) {
    byte[] bytes = text.getBytes(UTF_8);
    int end = mostBytes;
    while (end < bytes.length && (bytes[end] & 0xC0) == 0x80) {
      end--;
    }
    return new String(bytes, 0, end, UTF_8);
  }
}
