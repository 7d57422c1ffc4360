package io.isochron.loader.export;

import io.isochron.client.Sql;
import io.isochron.client.wire.WireConnection.Field;

/** Puts an apostrophe before what a spreadsheet would run as a formula, or change into a number. */
final class Spreadsheets {
  private static final String UNSAFE_STARTS = "=+-@'.(0123456789 \t\r\n";

  /** A spreadsheet keeps 15 digits. */
  private static final long LARGEST_EXACT = 999_999_999_999_999L;

  private Spreadsheets() {}

  static String name(Field field) {
    return (UNSAFE_STARTS.indexOf(field.name().charAt(0)) < 0 ? "" : "'") + field.name();
  }

  /** The column's values, as SQL. */
  static String values(Field field) {
    String column = Sql.identifier(field.name());
    return switch (field.type().kind()) {
      case TEXT, VARCHAR, CHAR, JSON, JSONB ->
          guarded(
              column,
              "%1$s::text <> '' AND strpos(%2$s, left(%1$s::text, 1)) > 0"
                  .formatted(column, Sql.literal(UNSAFE_STARTS)));
      case BIGINT, DECIMAL ->
          guarded(column, "%1$s > %2$s OR %1$s < -%2$s".formatted(column, LARGEST_EXACT));
      default -> column;
    };
  }

  private static String guarded(String column, String condition) {
    return "CASE WHEN %s THEN '''' ELSE '' END || %s::text".formatted(condition, column);
  }
}
