package io.isochron.pgvalues;

import static io.isochron.pgvalues.PlainNumbers.NOT_PLAIN;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Moments;
import java.time.LocalDate;
import java.time.Year;

/** Dates and times in their plain ISO 8601 spelling. */
final class IsoDates {

  static final int DATE_LENGTH = "2027-01-05".length();
  static final int TIME_LENGTH = "12:00:00".length();

  // The first eight bytes of each, with zeros for digits.
  private static final long DATE_SHAPE = Bytes.getLong("0000-00-".getBytes(UTF_8), 0);
  private static final long TIME_SHAPE = Bytes.getLong("00:00:00".getBytes(UTF_8), 0);

  private static final int FRACTION_DIGITS = 6;
  private static final int[] DAYS_BEFORE_MONTH = {
    0, 31, 59, 90, 120, 151, 181, 212, 243, 273, 304, 334, 365
  };
  private static final long DAY_OF_YEAR_ONE = LocalDate.of(1, 1, 1).toEpochDay();

  private IsoDates() {}

  /** The day since 1970 of the {@code YYYY-MM-DD} at {@code at}. */
  static long parseDate(byte[] source, int at) {
    long head = Bytes.getLong(source, at) ^ DATE_SHAPE;
    long tail = (Bytes.getLong(source, at + 2) ^ Words.repeat('0')) >>> 48;
    long pairs = pairs(head);
    int year = ((int) pairs & 0xFF) * 100 + ((int) (pairs >>> 16) & 0xFF);
    int month = (int) (pairs >>> 40) & 0xFF;
    int day = (int) pairs(tail) & 0xFF;
    long wrong = Words.notDigits(head) | Words.notDigits(tail) | head & 0xFF0000FF00000000L;
    if (wrong != 0 || year < 1 || month < 1 || month > 12) {
      return NOT_PLAIN;
    }
    int before = DAYS_BEFORE_MONTH[month - 1];
    if (day < 1 || day > DAYS_BEFORE_MONTH[month] - before && !(day == 29 && Year.isLeap(year))) {
      return NOT_PLAIN;
    }
    // The last year whose February is over.
    int past = year + (month - 3 >> 31);
    int leapDays = past / 4 - past / 100 + past / 400;
    return DAY_OF_YEAR_ONE + 365L * (year - 1) + leapDays + before + day - 1;
  }

  /** The microseconds since midnight of the {@code HH:MM:SS[.ffffff]} that fills the range. */
  static long parseTime(byte[] source, int from, int to) {
    long clock = Bytes.getLong(source, from) ^ TIME_SHAPE;
    long pairs = pairs(clock);
    long hour = pairs & 0xFF;
    long minute = pairs >>> 24 & 0xFF;
    long second = pairs >>> 48 & 0xFF;
    long wrong = Words.notDigits(clock) | clock & 0x0000FF0000FF0000L;
    if (wrong != 0 || (23 - hour | 59 - minute | 59 - second) < 0) {
      return NOT_PLAIN;
    }
    long micros = ((hour * 60 + minute) * 60 + second) * Moments.SECOND;
    int point = from + TIME_LENGTH;
    if (point == to) {
      return micros;
    }
    int digits = to - point - 1;
    long fraction = Ascii.digits(source, point + 1, to);
    return source[point] != '.' || fraction < 0 || digits > FRACTION_DIGITS
        ? NOT_PLAIN
        : micros + fraction * Ascii.powerOfTen(FRACTION_DIGITS - digits);
  }

  /** The seconds east of UTC of the {@code Z}, {@code +HH} or {@code +HH:MM} in the range. */
  static long parseOffset(byte[] source, int from, int to) {
    if (to - from == 1 && source[from] == 'Z') {
      return 0;
    }
    boolean withMinutes = to - from == "+00:00".length() && source[from + 3] == ':';
    if (!Ascii.isSign(source[from]) || !withMinutes && to - from != "+00".length()) {
      return NOT_PLAIN;
    }
    int hours = twoDigits(source, from + 1);
    int minutes = withMinutes ? twoDigits(source, from + 4) : 0;
    if ((hours | minutes | 15 - hours | 59 - minutes) < 0) {
      return NOT_PLAIN;
    }
    return (hours * 60L + minutes) * (source[from] == '-' ? -60 : 60);
  }

  /** In each byte, the number that its digit makes with the next. */
  private static long pairs(long digits) {
    return digits * 10 + (digits >>> Byte.SIZE);
  }

  /** Negative unless both bytes are digits. */
  private static int twoDigits(byte[] source, int at) {
    int tens = source[at] - '0';
    int ones = source[at + 1] - '0';
    return tens * 10 + ones | (tens | ones | 9 - tens | 9 - ones) >> 31;
  }

  static boolean isTimestamp(long micros) {
    long day = Math.floorDiv(micros, Moments.DAY);
    return day >= Moments.FIRST_DAY && day <= Moments.LAST_TIMESTAMP_DAY;
  }

  static IsochronException infinite() {
    return SqlState.NOT_SUPPORTED.error(
        "infinite dates and timestamps are not supported; use NULL or a date such as 9999-12-31");
  }

  /** Writes the year within its era; {@link #writeEra} must follow the rest of the value. */
  static void writeDate(long day, ByteSink out) {
    LocalDate date = LocalDate.ofEpochDay(day);
    Ascii.writeNumber(date.getYear() > 0 ? date.getYear() : 1 - date.getYear(), 4, out);
    out.writeByte('-');
    Ascii.writeNumber(date.getMonthValue(), 2, out);
    out.writeByte('-');
    Ascii.writeNumber(date.getDayOfMonth(), 2, out);
  }

  static void writeEra(long day, ByteSink out) {
    if (day < DAY_OF_YEAR_ONE) {
      Ascii.write(" BC", out);
    }
  }

  /** Writes a span of time without its sign, and its fraction without trailing zeros. */
  static void writeTime(long micros, ByteSink out) {
    Ascii.writeNumber(Math.abs(micros / Moments.HOUR), 2, out);
    out.writeByte(':');
    Ascii.writeNumber(Math.abs(micros / Moments.MINUTE % 60), 2, out);
    out.writeByte(':');
    Ascii.writeNumber(Math.abs(micros / Moments.SECOND % 60), 2, out);
    long fraction = Math.abs(micros % Moments.SECOND);
    if (fraction != 0) {
      int digits = FRACTION_DIGITS;
      for (; fraction % 10 == 0; fraction /= 10) {
        digits--;
      }
      out.writeByte('.');
      Ascii.writeNumber(fraction, digits, out);
    }
  }

  static void writeOffset(int seconds, ByteSink out) {
    out.writeByte(seconds < 0 ? '-' : '+');
    int rest = Math.abs(seconds);
    Ascii.writeNumber(rest / 3600, 2, out);
    if (rest % 3600 != 0) {
      out.writeByte(':');
      Ascii.writeNumber(rest / 60 % 60, 2, out);
    }
    if (rest % 60 != 0) {
      out.writeByte(':');
      Ascii.writeNumber(rest % 60, 2, out);
    }
  }
}
