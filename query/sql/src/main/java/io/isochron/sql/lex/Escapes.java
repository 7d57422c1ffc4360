package io.isochron.sql.lex;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.error.SqlState;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The backslash escapes of {@code E'...'} strings. */
final class Escapes {
  private static final Pattern ESCAPE =
      Pattern.compile(
          "\\\\(?:(?<octal>[0-7]{1,3})|x(?<hex>\\p{XDigit}{1,2})"
              + "|u(?<high>[dD][89abAB]\\p{XDigit}{2})\\\\u(?<low>[dD][c-fC-F]\\p{XDigit}{2})"
              + "|(?<point>u\\p{XDigit}{4}|U\\p{XDigit}{8})|(?<other>.))",
          Pattern.DOTALL);

  private Escapes() {}

  static String decode(String escaped) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream(escaped.length());
    Matcher escape = ESCAPE.matcher(escaped);
    int from = 0;
    for (; escape.find(); from = escape.end()) {
      bytes.writeBytes(escaped.substring(from, escape.start()).getBytes(UTF_8));
      if (escape.group("octal") != null) {
        bytes.write(Integer.parseInt(escape.group("octal"), 8));
      } else if (escape.group("hex") != null) {
        bytes.write(Integer.parseInt(escape.group("hex"), 16));
      } else {
        bytes.writeBytes(character(escape).getBytes(UTF_8));
      }
    }
    bytes.writeBytes(escaped.substring(from).getBytes(UTF_8));
    try {
      String text = UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes.toByteArray())).toString();
      if (text.indexOf(0) >= 0) {
        throw SqlState.INVALID_UTF8.error("invalid byte sequence for encoding \"UTF8\": 0x00");
      }
      return text;
    } catch (CharacterCodingException e) {
      throw SqlState.INVALID_UTF8.error("invalid byte sequence for encoding \"UTF8\"", e);
    }
  }

  private static String character(Matcher escape) {
    if (escape.group("high") != null) {
      return Character.toString(
          Character.toCodePoint(
              (char) Integer.parseInt(escape.group("high"), 16),
              (char) Integer.parseInt(escape.group("low"), 16)));
    }
    if (escape.group("point") != null) {
      long point = Long.parseLong(escape.group("point").substring(1), 16);
      if (point == 0 || point > Character.MAX_CODE_POINT || (point >> 11) == 0x1B) {
        throw SqlState.SYNTAX_ERROR.error("invalid Unicode escape value");
      }
      return Character.toString((int) point);
    }
    return switch (escape.group("other")) {
      case "b" -> "\b";
      case "f" -> "\f";
      case "n" -> "\n";
      case "r" -> "\r";
      case "t" -> "\t";
      case "u", "U" -> throw SqlState.INVALID_ESCAPE.error("invalid Unicode escape");
      case String other -> other;
    };
  }
}
