package io.isochron.pgvalues;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.util.HexFormat;
import java.util.Locale;
import java.util.stream.LongStream;

/** Digits, blanks and words in ASCII, which the text formats share. */
final class Ascii {
  /** Every number of this many digits fits in a long. */
  static final int SAFE_DIGITS = 18;

  /** No date, time or interval is longer, which bounds the work that a pattern can do. */
  private static final int LONGEST_PHRASE = 256;

  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> power * 10).limit(SAFE_DIGITS + 1).toArray();
  private static final byte[] HEX = "0123456789abcdef".getBytes(UTF_8);

  private Ascii() {}

  static long powerOfTen(int exponent) {
    return POWERS_OF_TEN[exponent];
  }

  /** The value of 1 to 18 digits, or -1 if the range holds anything else. */
  static long digits(byte[] source, int from, int to) {
    int length = to - from;
    if (length <= 0 || length > SAFE_DIGITS) {
      return -1;
    }
    if (length <= Long.BYTES && to >= Long.BYTES) {
      return digitsBefore(source, to, length);
    }
    if (length <= 2 * Long.BYTES && to >= 2 * Long.BYTES) {
      long high = digitsBefore(source, to - Long.BYTES, length - Long.BYTES);
      long low = digitsBefore(source, to, Long.BYTES);
      return high * 100_000_000 + low | (high | low) >> 63;
    }
    return digitsOneByOne(source, from, to);
  }

  /** Reads the word that ends with 1 to 8 digits, with zeros in place of what comes before them. */
  private static long digitsBefore(byte[] source, int to, int length) {
    long word = Bytes.getLong(source, to - Long.BYTES) ^ Words.repeat('0');
    return Words.eightDigits(word & -1L << Long.SIZE - Byte.SIZE * length);
  }

  /** 1 if the range begins with a minus, and else 0. */
  static int minus(byte[] source, int from, int to) {
    return from < to ? (source[from] & 0xFF ^ '-') - 1 >>> 31 : 0;
  }

  private static long digitsOneByOne(byte[] source, int from, int to) {
    long value = 0;
    for (int at = from; at < to; at++) {
      if (!isDigit(source[at])) {
        return -1;
      }
      value = value * 10 + source[at] - '0';
    }
    return value;
  }

  static boolean isDigit(int character) {
    return character >= '0' && character <= '9';
  }

  static boolean isSign(int character) {
    return character == '-' || character == '+';
  }

  static boolean isSpace(int character) {
    return character == ' ' || character >= '\t' && character <= '\r';
  }

  /** The value of a hexadecimal digit, or -1. */
  static int hexDigit(int character) {
    return HexFormat.isHexDigit(character) ? HexFormat.fromHexDigit(character) : -1;
  }

  static int skipDigits(byte[] source, int from, int to) {
    int at = from;
    if (from <= source.length - Long.BYTES) {
      long others = Words.notDigits(Bytes.getLong(source, from) ^ Words.repeat('0'));
      at += Math.clamp(to - from, 0, Long.numberOfTrailingZeros(others) / Byte.SIZE);
      if (others != 0) {
        return at;
      }
    }
    while (at < to && isDigit(source[at])) {
      at++;
    }
    return at;
  }

  static int trimStart(byte[] source, int from, int to) {
    int at = from;
    while (at < to && isSpace(source[at])) {
      at++;
    }
    return at;
  }

  static int trimEnd(byte[] source, int from, int to) {
    int at = to;
    while (at > from && isSpace(source[at - 1])) {
      at--;
    }
    return at;
  }

  /** The range trimmed and in lower case; empty if it is too long to be a date or a keyword. */
  static String phrase(byte[] source, int from, int to) {
    int start = trimStart(source, from, to);
    int length = trimEnd(source, start, to) - start;
    return length > LONGEST_PHRASE
        ? ""
        : new String(source, start, length, US_ASCII).toLowerCase(Locale.ROOT);
  }

  static void write(String text, ByteSink out) {
    int at = out.extend(text.length());
    byte[] bytes = out.array();
    for (int i = 0; i < text.length(); i++) {
      bytes[at + i] = (byte) text.charAt(i);
    }
  }

  /** Writes a number with at least {@code width} digits. */
  static void writeNumber(long value, int width, ByteSink out) {
    if (width == 2 && value >= 0 && value < 100) { // Most parts of dates, times and amounts.
      int at = out.extend(2);
      int tens = (int) value / 10;
      out.array()[at] = (byte) ('0' + tens);
      out.array()[at + 1] = (byte) ('0' + (int) value - 10 * tens);
      return;
    }
    if (value < 0) {
      out.writeByte('-');
    }
    // Counting below zero covers Long.MIN_VALUE too.
    long rest = value < 0 ? value : -value;
    int length = 1;
    while (length <= SAFE_DIGITS && rest <= -POWERS_OF_TEN[length]) {
      length++;
    }
    int first = out.extend(Math.max(length, width));
    byte[] bytes = out.array();
    int at = out.size() - 1;
    for (; rest < -Integer.MAX_VALUE; at--, rest /= 10) {
      bytes[at] = (byte) ('0' - rest % 10);
    }
    // The quick compiler, which a load runs under, makes a call of each division of longs.
    for (long small = -rest, tenth; at >= first; at--, small = tenth) {
      tenth = small * 0xCCCCCCCDL >>> 35;
      bytes[at] = (byte) ('0' + small - 10 * tenth);
    }
  }

  static void writeHex(byte[] source, int from, int to, ByteSink out) {
    int at = out.extend(2 * (to - from));
    byte[] bytes = out.array();
    for (int i = from; i < to; i++) {
      bytes[at++] = HEX[source[i] >> 4 & 0xF];
      bytes[at++] = HEX[source[i] & 0xF];
    }
  }

  /** The range in double quotes, for a message. Bad UTF-8 is reported first, as PostgreSQL does. */
  static String quoted(byte[] source, int from, int to) {
    Utf8.validate(source, from, to);
    return '"' + Utf8.excerpt(source, from, to) + '"';
  }

  static IsochronException badSyntax(SqlState state, Object type, byte[] source, int from, int to) {
    return state.error("invalid input syntax for type " + type + ": " + quoted(source, from, to));
  }
}
