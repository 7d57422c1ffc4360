package io.isochron.engine.postgres;

import io.isochron.core.batch.KeyRange;
import io.isochron.engine.Scan;
import io.isochron.engine.server.Layout;
import java.util.HexFormat;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Conditions as SQL. COPY takes no parameters, so values go in as decimal or hexadecimal digits,
 * and never as text.
 */
final class Conditions {
  private Conditions() {}

  static String within(KeyRange range) {
    return between("sys_key", range.from(), "<", range.to());
  }

  static String among(byte[][] indexKeys) {
    return Stream.of(indexKeys)
        .map(Conditions::literal)
        .collect(Collectors.joining(", ", "sys_key = ANY (ARRAY[", "]::bytea[])"));
  }

  /** A bound, where PostgreSQL is sure to compare as we do; else a condition that all rows pass. */
  static String passing(Scan.Bound bound, Layout layout) {
    return layout.values().stream()
        .filter(field -> field.id() == bound.column())
        .findAny()
        .map(
            field ->
                switch (bound) {
                  case Scan.LongBound(_, long min, long max) -> onLongs(field, min, max);
                  case Scan.BytesBound(_, byte[] min, byte[] max) -> onBytes(field, min, max);
                })
        .orElse("true");
  }

  private static String onLongs(Layout.Field field, long min, long max) {
    String column = Columns.quoted(field.name());
    String number =
        switch (field.type().kind()) {
          case SMALLINT, INTEGER, BIGINT -> column;
          case BOOLEAN -> column + "::int";
          case DECIMAL -> column + " * 1e" + field.type().scale();
          case DATE -> column + " - date '1970-01-01'";
          default -> null;
        };
    return number == null ? "true" : number + " BETWEEN " + min + " AND " + max;
  }

  private static String onBytes(Layout.Field field, byte[] min, byte @Nullable [] max) {
    String bytes =
        switch (field.type().kind()) {
          case BYTEA -> Columns.quoted(field.name());
          case VARCHAR, TEXT -> "textsend(" + Columns.quoted(field.name()) + ")";
          case UUID -> "uuid_send(" + Columns.quoted(field.name()) + ")";
          default -> null;
        };
    return bytes == null ? "true" : between(bytes, min, "<=", max);
  }

  private static String between(String bytes, byte[] min, String below, byte @Nullable [] max) {
    return bytes
        + " >= "
        + literal(min)
        + (max == null ? "" : " AND " + bytes + " " + below + " " + literal(max));
  }

  private static String literal(byte[] bytes) {
    return "E'\\\\x" + HexFormat.of().formatHex(bytes) + "'::bytea";
  }
}
