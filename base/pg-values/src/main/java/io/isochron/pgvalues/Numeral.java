package io.isochron.pgvalues;

import io.isochron.core.bytes.Bytes;
import io.isochron.core.error.SqlState;
import org.jspecify.annotations.Nullable;

/**
 * Where the parts of a number such as {@code -12.50e3} lie in some bytes.
 *
 * @param start the sign, or the first digit
 * @param point the decimal point, or {@code digitsEnd} if there is none
 */
record Numeral(int start, int digitsStart, int point, int digitsEnd, int end, long exponent) {
  /** Stands for any larger exponent: no value has that many digits. */
  private static final long HUGE_EXPONENT = 1L << 40;

  /** Reads a number between optional blanks; null if the range holds anything else. */
  static @Nullable Numeral of(byte[] source, int from, int to) {
    int start = Ascii.trimStart(source, from, to);
    int end = Ascii.trimEnd(source, start, to);
    int first = start < end && Ascii.isSign(source[start]) ? start + 1 : start;
    int point = Ascii.skipDigits(source, first, end);
    boolean hasPoint = point < end && source[point] == '.';
    int digitsEnd = hasPoint ? Ascii.skipDigits(source, point + 1, end) : point;
    if (digitsEnd - first == (hasPoint ? 1 : 0)) {
      return null;
    }
    long exponent = 0;
    if (digitsEnd < end) {
      int sign = digitsEnd + 1;
      int at = sign < end && Ascii.isSign(source[sign]) ? sign + 1 : sign;
      if ((source[digitsEnd] | 0x20) != 'e'
          || at == end
          || Ascii.skipDigits(source, at, end) < end) {
        return null;
      }
      for (; at < end; at++) {
        exponent = Math.min(exponent * 10 + source[at] - '0', HUGE_EXPONENT);
      }
      exponent = source[sign] == '-' ? -exponent : exponent;
    }
    return new Numeral(start, first, point, digitsEnd, end, exponent);
  }

  /** The digits after the point once the exponent has moved it; negative if zeros must follow. */
  long scale() {
    return Math.max(0, digitsEnd - point - 1) - exponent;
  }

  /** The first digit that is not 0, or {@code digitsEnd}. */
  int firstSignificant(byte[] source) {
    int at = digitsStart;
    while (at < digitsEnd && (at == point || source[at] == '0')) {
      at++;
    }
    return at;
  }

  /** Refuses what ends as 3.40123E+17 does, which is how a spreadsheet shortens a long number. */
  static void requireUnrounded(byte[] source, int from, int to) {
    if (mayBeRounded(source, from, to)) {
      throw SqlState.INVALID_TEXT.error(
          Ascii.quoted(source, from, to) + " may be a rounded number, which STRICT refuses");
    }
  }

  static boolean mayBeRounded(byte[] source, int from, int to) {
    return to >= 4
        && (short) (Bytes.getInt(source, to - 4) | 0x20) == ('+' << Byte.SIZE | 'e')
        && to - from > 4;
  }
}
