package io.isochron.pgvalues;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.bytes.Bytes;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.util.Arrays;
import java.util.HexFormat;

/** Checks that bytes are what a text value may hold: well-formed UTF-8 with no zero byte. */
public final class Utf8 {
  private static final int QUOTED_CHARACTERS = 100;

  private Utf8() {}

  /** The number of characters in a range, or error 22021. */
  public static int validate(byte[] source, int from, int to) {
    int characters = countIfValid(source, from, to);
    if (characters < 0) {
      throw malformed(source, ~characters, to);
    }
    return characters;
  }

  /** The number of characters in a range, or the complement of the place of its first bad byte. */
  static int countIfValid(byte[] source, int from, int to) {
    int characters = 0;
    int at = from;
    while (at < to) {
      if (to - at >= Long.BYTES && Words.notAscii(Bytes.getLong(source, at)) == 0) {
        at += Long.BYTES;
        characters += Long.BYTES;
      } else {
        int length = source[at] > 0 ? 1 : wellFormedLength(source, at, to);
        if (length < 0) {
          return ~at;
        }
        at += length;
        characters++;
      }
    }
    return characters;
  }

  /**
   * Whether a range would pass {@link #validate}, given the marks of its bytes that are not ASCII.
   */
  static boolean isValid(byte[] source, int from, int to, Marks notAscii) {
    int length = to - from;
    for (int at = notAscii.next(0, length); at < length; ) {
      int bytes = wellFormedLength(source, from + at, to);
      if (bytes < 0) {
        return false;
      }
      at = notAscii.next(at + bytes, length);
    }
    return true;
  }

  /** The range as a string, or error 22021. */
  public static String decode(byte[] source, int from, int to) {
    validate(source, from, to);
    return new String(source, from, to - from, UTF_8);
  }

  /** The start of any bytes, fit to be shown in a message. */
  public static String excerpt(byte[] source, int from, int to) {
    int shown = Math.min(to - from, 4 * (QUOTED_CHARACTERS + 1));
    String text = new String(source, from, shown, UTF_8).replace('\0', '\uFFFD');
    return text.codePointCount(0, text.length()) <= QUOTED_CHARACTERS
        ? text
        : text.substring(0, text.offsetByCodePoints(0, QUOTED_CHARACTERS)) + "...";
  }

  private static IsochronException malformed(byte[] source, int at, int to) {
    int length = wellFormedLength(source, at, to);
    HexFormat hex = HexFormat.ofDelimiter(" ").withPrefix("0x");
    return SqlState.INVALID_UTF8.error(
        "invalid byte sequence for encoding \"UTF8\": "
            + hex.formatHex(source, at, Math.min(at - length, to)));
  }

  /**
   * The length that a sequence's first byte gives, negated unless it follows table 3-7 of the
   * Unicode standard: no overlong form, surrogate or value past U+10FFFF.
   */
  private static int wellFormedLength(byte[] source, int at, int to) {
    int lead = source[at] & 0xFF;
    int length = lead < 0xC0 || lead >= 0xF8 ? 1 : lead < 0xE0 ? 2 : lead < 0xF0 ? 3 : 4;
    boolean valid = lead >= 0xC2 && lead <= 0xF4 && length <= to - at;
    int least = lead == 0xE0 ? 0xA0 : lead == 0xF0 ? 0x90 : 0x80;
    int most = lead == 0xED ? 0x9F : lead == 0xF4 ? 0x8F : 0xBF;
    for (int i = 1; valid && i < length; i++, least = 0x80, most = 0xBF) {
      int next = source[at + i] & 0xFF;
      valid = next >= least && next <= most;
    }
    return valid ? length : -length;
  }

  /** Where text ends, less the blanks at its end. */
  public static int withoutPadding(byte[] source, int from, int to) {
    int end = to;
    while (end > from && source[end - 1] == ' ') {
      end--;
    }
    return end;
  }

  public static byte[] withoutPadding(byte[] text) {
    return Arrays.copyOf(text, withoutPadding(text, 0, text.length));
  }
}
