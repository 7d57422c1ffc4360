package io.isochron.loader.input;

import static io.isochron.core.error.Invariants.invariant;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.loader.input.Dialect.DateOrder;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Respells dates and times for COPY, which would take every 03/04 for March, guess the century,
 * count UTC+2 westward, and drop a time, a zone or digits that the column has no room for.
 */
final class Dates {
  private static final int MONTHS = 12;
  private static final int LONGEST = 100;
  private static final String ISO_TIME = "0000-00-00 00:00:00";

  /** Spreadsheets and most databases put these years in the 1900s, and PostgreSQL in the 2000s. */
  private static final Pattern DISPUTED_YEAR = Pattern.compile("[56]\\d");

  private static final Pattern WEEKDAY =
      Pattern.compile(
          "(?i)(?:(?:mon|tues|wednes|thurs|fri|satur|sun)day|mon|tues?|wed|thu(?:rs?)?|fri|sat|sun)[\\s,]+");
  private static final Pattern SHORT_FIRST =
      Pattern.compile(
          ("(?:" + WEEKDAY + ")?")
              + "(\\d\\d?)([-/. ]) ?(\\d\\d?|\\p{Alpha}{3,9})\\2 ?(\\d{4}|\\d\\d?)(?![\\d:])(?:\\.(?!\\d))?(.*)");
  private static final String MONTH = "(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*";
  private static final String GAP = "(?:[-/.]|[\\s,]+)";

  /** The dates that go to COPY. A named group is a year that lacks its century. */
  private static final Pattern DATE =
      Pattern.compile(
          ("(?i)(?:" + WEEKDAY + ")?")
              + ("(?:\\d{4}_(?:\\d\\d?|[a-z]+)_\\d\\d?|\\d{5,9}-\\d\\d-\\d\\d|\\d{8}|(?:\\d\\d?_[a-z]+|[a-z]+_\\d\\d?)_\\d{4}"
                      + "|(?<packed>\\d\\d)\\d{4}|\\d\\d?_[a-z]+_(?<dayFirst>\\d\\d?)|[a-z]+_\\d\\d?_(?<monthFirst>\\d\\d?))(?![\\d:])")
                  .replace("[a-z]+", MONTH)
                  .replace("_", GAP));

  private static final Pattern DASH_BEFORE_TIME =
      Pattern.compile("^\\s+[-\u2013\u2014]\\s+(?=\\d\\d?:\\d\\d)");
  private static final Pattern UTC_BEFORE_OFFSET =
      Pattern.compile("(?i)(?<![/a-z])(?:utc?|gmt)\\s*([-+])\\s*(?=\\d)");

  /** COPY counts a number after any other word westward too, and takes IST for Israel's time. */
  private static final Pattern DOUBTFUL_ZONE = Pattern.compile("(?i)ist|[a-z]+[-+]?\\d+");

  private static final Pattern NANOSECONDS = Pattern.compile("\\.\\d{6}0*[1-9]");
  private static final Pattern AFTER_DATE =
      Pattern.compile(
          "(?is)(?:\\s*(?:bc|ad)\\b)?"
              + "(?:(?:[\\s,]+|\\s*t\\s*)(?<time>(?:\\d+(?::\\d\\d?){1,2}|\\d{4}(?:\\d\\d)?)(?:\\.\\d*)?(?:\\s*[ap]m\\b)?))?"
              + "(?:\\s*(?:bc|ad)\\b)?\\s*(?<zone>.*?)\\s*(?:\\b(?:bc|ad))?");
  private static final Pattern ORDINAL =
      Pattern.compile("(?<=\\d)(?:st|nd|rd|th)\\b|(?<=\\p{Alpha}{3})\\.");
  private static final Pattern MIDNIGHT = Pattern.compile("(?i)[0:.]+(?:\\s*am)?|12[0:.]+\\s*am");
  private static final Pattern NO_OFFSET = Pattern.compile("(?i)(?:z|utc|gmt|[-+]\\s*[0:]+)?");

  private static final Pattern CLOCK =
      Pattern.compile("(?i)allballs|t?[\\d:.]+\\s*(?:[ap]m\\s*)?(?<utc>z|utc|gmt|\\+[0:]+)?");
  private static final Pattern ISO_DAY = Pattern.compile("\\d{4,}-\\d\\d-\\d\\d");

  /** A time, a dash, and either an offset or a second time. After a T it is always an offset. */
  private static final Pattern SPAN =
      Pattern.compile(
          "(?i)[\\s,]+(?<from>\\d\\d?)(?<colon>:?)\\d\\d(?<seconds>:?\\d\\d(?:\\.\\d*)?)?(?:\\s*[ap]m)?(?<gap>\\s*)"
              + "[-\u2212](?<end>(?<to>\\d\\d?)(?<minutes>:?\\d\\d)?)(?<endSeconds>:\\d\\d)?\\s*(?<half>[ap]m\\b)?(?:\\s*[a-z].*)?");

  private static final Pattern WESTERN_OFFSET =
      Pattern.compile("(?:0\\d|1[0-2])(?::?00)?|0[2349]:?30");

  /**
   * How a date that begins with its day or month is written. A program writes all its dates alike.
   *
   * @param form its separator, and whether it has a weekday, a time, seconds, AM or PM, and a zone
   * @param padding two bits for each of the first two numbers: it has a leading zero, or lacks one
   */
  record Spelling(String form, int padding) {
    /** Whether a union of paddings has some number both with a leading zero and without. */
    static boolean isMixed(int padding) {
      return (padding & padding >> 1 & 0b0101) != 0;
    }
  }

  private Dates() {}

  /** All other dates have one spelling, which settles nothing. */
  static Spelling spelling(String value) {
    Matcher date =
        mayBeginWithDayOrMonth(value) ? SHORT_FIRST.matcher(withoutOrnaments(value)) : null;
    if (date == null || !date.matches() || !isNumber(date.group(3))) {
      return new Spelling("", 0);
    }
    String rest = withoutDash(date.group(5));
    Matcher after = afterDate(rest);
    String time = after.group("time");
    String form =
        (date.start(1) > 0 ? "weekday " : "")
            + date.group().substring(date.end(1), date.start(3))
            + (time == null
                ? ""
                : rest.substring(0, after.start("time")).strip()
                    + "time"
                    + time.replaceAll("(?i)[^:m]", ""))
            + (after.group("zone").isEmpty() ? "" : " zone");
    return new Spelling(form, padding(date.group(1)) | padding(date.group(3)) << 2);
  }

  private static int padding(String number) {
    return number.length() == 1 ? 0b10 : number.startsWith("0") ? 0b01 : 0;
  }

  private static String withoutDash(String rest) {
    return DASH_BEFORE_TIME.matcher(rest).replaceFirst(" ");
  }

  private static Matcher afterDate(String rest) {
    Matcher parts = AFTER_DATE.matcher(rest);
    invariant(parts.matches(), "every part after a date is optional");
    return parts;
  }

  /** The order, if the date can be read in only one. */
  static @Nullable DateOrder orderShown(String value) {
    if (!mayBeginWithDayOrMonth(value)) {
      return null;
    }
    Matcher date = SHORT_FIRST.matcher(withoutOrnaments(value));
    if (!date.matches() || !isNumber(date.group(3)) || date.group(4).length() < 4) {
      return null;
    }
    boolean dayFirst = Integer.parseInt(date.group(1)) > MONTHS;
    boolean daySecond = Integer.parseInt(date.group(3)) > MONTHS;
    return dayFirst == daySecond ? null : dayFirst ? DateOrder.DMY : DateOrder.MDY;
  }

  private static boolean mayBeginWithDayOrMonth(String value) {
    return value.length() <= LONGEST && !hasShape(value, "000");
  }

  /** Whether a value begins with this shape, in which a zero stands for any digit. */
  static boolean hasShape(String value, String shape) {
    boolean same = value.length() >= shape.length();
    for (int at = 0; same && at < shape.length(); at++) {
      char next = value.charAt(at);
      same = shape.charAt(at) == '0' ? next >= '0' && next <= '9' : next == shape.charAt(at);
    }
    return same;
  }

  private static String withoutOrnaments(String value) {
    for (int at = 0; at < value.length(); at++) {
      if (value.charAt(at) > ':') {
        return ORDINAL.matcher(value.replace('\u00A0', ' ').replace('\u202F', ' ')).replaceAll("");
      }
    }
    return value;
  }

  /** {@code settle} is asked about a date that could be read in either order. */
  static String tidy(
      String value, DataType.Kind kind, Dialect dialect, Supplier<@Nullable DateOrder> settle) {
    DateOrder stated = dialect.dateOrder();
    if (isIso(value)
        || isIsoTime(value, kind, dialect)
        || value.chars().noneMatch(Character::isDigit)) {
      return value;
    }
    if (value.length() > LONGEST) {
      throw unreadable(value.substring(0, LONGEST) + "...");
    }
    String text = withoutOrnaments(value);
    Matcher shortFirst = SHORT_FIRST.matcher(text);
    if (shortFirst.matches()) {
      DateOrder order = order(shortFirst, value, stated, settle);
      requireOneCentury(shortFirst.group(order == DateOrder.YMD ? 1 : 4), dialect, value);
      text =
          text.substring(0, shortFirst.start(1))
              + yearFirst(shortFirst, order)
              + shortFirst.group(5);
      if (isIso(text) || isIsoTime(text, kind, dialect)) {
        return text;
      }
    }
    Matcher date = DATE.matcher(text);
    if (!date.lookingAt()) {
      throw unreadable(value);
    }
    if (date.group("packed") != null && stated != DateOrder.YMD
        || date.group("dayFirst") != null && (stated == null || stated == DateOrder.YMD)
        || date.group("monthFirst") != null && stated == null) {
      throw ambiguous(value);
    }
    for (String year : List.of("packed", "dayFirst", "monthFirst")) {
      requireOneCentury(date.group(year), dialect, value);
    }
    requireItsWeekday(date.group(), value);
    String rest = withoutDash(text.substring(date.end()));
    if (mayBeSpan(ISO_DAY.matcher(value).lookingAt(), rest)) {
      throw timeOrZone(value);
    }
    Matcher offset = UTC_BEFORE_OFFSET.matcher(rest.replace('\u2212', '-'));
    if (offset.find()) {
      boolean hasTime = rest.substring(0, offset.start()).chars().anyMatch(Character::isDigit);
      rest = offset.replaceFirst(hasTime ? " $1" : " 00:00$1");
    }
    requireRoomFor(date.group(), rest, kind, dialect, value);
    return date.group() + rest;
  }

  private static void requireOneCentury(@Nullable String year, Dialect dialect, String value) {
    if (year != null && !dialect.asWritten() && DISPUTED_YEAR.matcher(year).matches()) {
      throw SqlState.INVALID_DATETIME.error(
          "\"%1$s\" may be in 19%2$s or 20%2$s; write the whole year, or give --as-written for 20%2$s"
              .formatted(value, year));
    }
  }

  /** COPY drops a weekday unread, though a wrong one shows that the date is not what it seems. */
  private static void requireItsWeekday(String date, String value) {
    if (WEEKDAY.matcher(date).lookingAt()) {
      LocalDate day = LocalTimes.clock(date).toLocalDate();
      if (!day.getDayOfWeek().name().regionMatches(true, 0, date, 0, 3)) {
        throw SqlState.INVALID_DATETIME.error(
            "\"%s\" is read as %s, which is another day of the week; correct the date or --date-order"
                .formatted(value, day));
      }
    }
  }

  /** Whether what follows a date may be from one time to another, as 08:00-12:00 is. */
  private static boolean mayBeSpan(boolean afterIsoDay, String rest) {
    Matcher span = SPAN.matcher(rest);
    if (!span.matches()) {
      return false;
    }
    if (span.group("half") != null || ":00".equals(span.group("endSeconds"))) {
      return true;
    }
    if (span.group("seconds") != null) {
      return false;
    }
    String minutes = span.group("minutes");
    if (afterIsoDay && (minutes != null || span.group("to").length() == 2)) {
      return !WESTERN_OFFSET.matcher(span.group("end")).matches();
    }
    boolean later = Integer.parseInt(span.group("to")) >= Integer.parseInt(span.group("from"));
    if (minutes == null) {
      return later;
    }
    boolean writtenAlike = minutes.startsWith(":") != span.group("colon").isEmpty();
    return writtenAlike && (later || span.group("gap").isEmpty());
  }

  private static IsochronException timeOrZone(String value) {
    return SqlState.INVALID_DATETIME.error(
        "what follows the dash in \"%s\" may be a time or a zone; write it as 2027-01-25 10:30, or with a zone as 2027-01-25 10:30-05"
            .formatted(value));
  }

  /** Refuses what follows a date if the column would drop it, or if it may be meant otherwise. */
  private static void requireRoomFor(
      String day, String rest, DataType.Kind kind, Dialect dialect, String value) {
    Matcher parts = afterDate(rest);
    String time = parts.group("time");
    String zone = parts.group("zone");
    boolean shifts = !NO_OFFSET.matcher(zone).matches();
    if (shifts && (zone.startsWith("- ") || time == null && zone.startsWith("-"))) {
      throw timeOrZone(value);
    }
    if (kind == DataType.Kind.DATE && time != null && !MIDNIGHT.matcher(time).matches()) {
      throw SqlState.INVALID_DATETIME.error(
          "\"%s\" has a time, which a DATE would drop; remove it, or make the column a TIMESTAMP"
              .formatted(value));
    }
    if (kind == DataType.Kind.TIMESTAMP && (shifts || utcIsForeign(dialect) && !zone.isEmpty())) {
      throw SqlState.INVALID_DATETIME.error(
          "\"%s\" has a zone, which a TIMESTAMP would drop; remove it, or make the column a TIMESTAMPTZ"
              .formatted(value));
    }
    if (kind == DataType.Kind.TIMESTAMPTZ && DOUBTFUL_ZONE.matcher(zone).matches()) {
      throw SqlState.INVALID_DATETIME.error(
          "\"%s\" may mean more than one zone; write an offset such as +05:30, or a name such as Asia/Kolkata"
              .formatted(value));
    }
    if (time != null && NANOSECONDS.matcher(time).find()) {
      throw hasNanoseconds(value);
    }
    if (kind == DataType.Kind.TIMESTAMPTZ
        && !dialect.asWritten()
        && (time != null || !zone.isEmpty())) {
      LocalTimes.requireOneInstant(day + rest, zone, dialect.zone());
    }
  }

  private static boolean utcIsForeign(Dialect dialect) {
    return !dialect.asWritten() && !dialect.zone().normalized().equals(ZoneOffset.UTC);
  }

  /** Returns a value for a TIME, unless the column would drop a part of it. */
  static String requireClockAlone(String value, Dialect dialect) {
    Matcher clock = CLOCK.matcher(value);
    if (!clock.matches() || clock.group("utc") != null && utcIsForeign(dialect)) {
      throw SqlState.INVALID_DATETIME.error(
          "\"%s\" is not one time of day, and a TIME would drop a second one, a zone or a date; write it as 10:30"
              .formatted(value));
    }
    if (NANOSECONDS.matcher(value).find()) {
      throw hasNanoseconds(value);
    }
    return value;
  }

  static IsochronException hasNanoseconds(String value) {
    return SqlState.INVALID_DATETIME.error(
        "\"%s\" has nanoseconds, which the column would drop; write the file in microseconds, or make the column TEXT"
            .formatted(value));
  }

  /** Whether a value begins as a date does. */
  static boolean looksLikeOne(String value) {
    String text = value.length() > LONGEST ? "" : withoutOrnaments(value);
    return SHORT_FIRST.matcher(text).matches() || DATE.matcher(text).lookingAt();
  }

  /** A date, or one with whole seconds. COPY checks the digits. */
  private static boolean isIso(String value) {
    return (value.length() == 10 || value.length() == 19 && value.endsWith(" 00:00:00"))
        && value.charAt(4) == '-'
        && value.charAt(7) == '-'
        && isNumber(value);
  }

  /** A time in whole seconds that names no zone, for a column in which it has one reading. */
  private static boolean isIsoTime(String value, DataType.Kind kind, Dialect dialect) {
    return value.length() == ISO_TIME.length()
        && hasShape(value, ISO_TIME)
        && takesAnyTime(kind, dialect);
  }

  /** Whether every time of day that names no zone has one reading in such a column. */
  static boolean takesAnyTime(DataType.Kind kind, Dialect dialect) {
    return kind == DataType.Kind.TIMESTAMP
        || kind == DataType.Kind.TIMESTAMPTZ && dialect.zone().getRules().isFixedOffset();
  }

  private static DateOrder order(
      Matcher date,
      String value,
      @Nullable DateOrder stated,
      Supplier<@Nullable DateOrder> settle) {
    boolean fullYear = date.group(4).length() == 4;
    if (!isNumber(date.group(3)) && (fullYear || stated == DateOrder.MDY)) {
      return DateOrder.DMY;
    }
    if (stated != null && !(fullYear && stated == DateOrder.YMD)) {
      return stated;
    }
    if (!fullYear) {
      throw ambiguous(value);
    }
    if (Integer.parseInt(date.group(1)) == Integer.parseInt(date.group(3))) {
      return DateOrder.DMY;
    }
    return Optional.ofNullable(orderShown(date.group()))
        .or(() -> Optional.ofNullable(settle.get()))
        .orElseThrow(() -> ambiguous(value));
  }

  private static String yearFirst(Matcher date, DateOrder order) {
    String year = date.group(order == DateOrder.YMD ? 1 : 4);
    int number = Integer.parseInt(year);
    return (year.length() == 4 ? year : String.valueOf(number + (number < 70 ? 2000 : 1900)))
        + "-"
        + date.group(order == DateOrder.MDY ? 1 : 3)
        + "-"
        + date.group(
            switch (order) {
              case DMY -> 1;
              case MDY -> 3;
              case YMD -> 4;
            });
  }

  private static boolean isNumber(String part) {
    return Character.isDigit(part.charAt(0));
  }

  private static IsochronException ambiguous(String value) {
    return SqlState.INVALID_DATETIME.error(
        "\"%s\" can be read as more than one date; name the order with --date-order dmy, mdy or ymd"
            .formatted(value));
  }

  private static IsochronException unreadable(String value) {
    return SqlState.INVALID_DATETIME.error(
        "\"%s\" is not a date in any spelling that is known here; write it as 2027-01-25"
            .formatted(value));
  }
}
