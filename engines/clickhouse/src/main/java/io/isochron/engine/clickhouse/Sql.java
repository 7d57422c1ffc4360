package io.isochron.engine.clickhouse;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;

/** Values and names as SQL. Every byte but a letter, a digit or an underscore goes in as hex. */
final class Sql {
  private Sql() {}

  static String literal(byte[] bytes) {
    return escaped('\'', bytes);
  }

  static String literal(String text) {
    return literal(text.getBytes(UTF_8));
  }

  static String name(String name) {
    return escaped('`', name.getBytes(UTF_8));
  }

  private static String escaped(char quote, byte[] bytes) {
    StringBuilder out = new StringBuilder().append(quote);
    for (byte each : bytes) {
      if (each == '_' || each > 0 && Character.isLetterOrDigit(each)) {
        out.append((char) each);
      } else {
        HexFormat.of().toHexDigits(out.append("\\x"), each);
      }
    }
    return out.append(quote).toString();
  }
}
