package io.isochron.pgvalues;

import static java.util.Objects.requireNonNull;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Moments;
import java.time.LocalDate;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A date with an optional time, zone and era, in the spellings of PostgreSQL's manual. This is the
 * general and slow reader; {@link IsoDates} reads the usual spelling.
 */
final class WrittenMoment {
  private static final String MONTHS = "jan feb mar apr may jun jul aug sep oct nov dec";
  private static final String MONTH =
      "(?<month>jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?|apr(?:il)?|may|june?|july?|aug(?:ust)?"
          + "|sep(?:t(?:ember)?)?|oct(?:ober)?|nov(?:ember)?|dec(?:ember)?)";
  private static final String WEEKDAY =
      "(?:(?:(?:mon|tues|wednes|thurs|fri|satur|sun)day|mon|tues?|wed|thu(?:rs?)?|fri|sat|sun)[\\s,]+)?";
  private static final String GAP = "(?:[-/]|[\\s,]+)";

  private static final List<Pattern> DATES =
      Stream.of(
              "(?<year>\\d{3,9})(?<gap>[-/.])(?<month>\\d\\d?)\\k<gap>(?<day>\\d\\d?)",
              "(?<month>\\d\\d?)(?<gap>[-/.])(?<day>\\d\\d?)\\k<gap>(?<year>\\d{1,9})",
              "(?<year>\\d{4}|\\d{2})(?<month>\\d\\d)(?<day>\\d\\d)",
              "(?<year>\\d{3,9})" + GAP + MONTH + GAP + "(?<day>\\d\\d?)",
              "(?<day>\\d\\d?)" + GAP + MONTH + GAP + "(?<year>\\d{1,9})",
              MONTH + GAP + "(?<day>\\d\\d?)" + GAP + "(?<year>\\d{1,9})")
          .map(date -> Pattern.compile(WEEKDAY + date + "(?![-\\d:])"))
          .toList();
  private static final List<Pattern> TIMES =
      Stream.of(
              "(\\d{1,9}):(\\d\\d?)(?::(\\d\\d?)(\\.\\d*)?)?",
              "(\\d\\d)(\\d\\d)(?:(\\d\\d)(\\.\\d+)?)?")
          .map(
              time ->
                  Pattern.compile("(?:[\\s,]+|\\s*t\\s*)" + time + "(?!\\d)(?:\\s*([ap])m\\b)?"))
          .toList();
  private static final Pattern TIME_FIRST = Pattern.compile("t?(\\d+:|\\d{4}(\\d\\d)?(\\.\\d+)?$)");
  private static final Pattern ERA = Pattern.compile("\\s*(bc|ad)\\b");
  private static final List<Pattern> OFFSETS =
      Stream.of("(\\d{1,9}):(\\d\\d?)(?::(\\d\\d?))?", "(\\d\\d?)(\\d\\d)?()")
          .map(offset -> Pattern.compile("\\s*([-+])\\s*" + offset + "(?![\\d:])"))
          .toList();
  private static final Pattern ZONE_NAME = Pattern.compile("\\s*([a-z][-+\\w/]*)");

  private final String typeName;
  private final String quoted;
  private final String text;
  private int position;

  private long day;
  private long time;
  private boolean hasTime;
  private @Nullable ZoneId zone;
  private @Nullable String zoneName;

  /** Reads a time, which may have a date before it and a zone after it. */
  static long timeOfDay(byte[] source, int from, int to) {
    String phrase = Ascii.phrase(source, from, to).replace("allballs", "00:00");
    boolean hasDate = !TIME_FIRST.matcher(phrase).lookingAt();
    WrittenMoment moment =
        new WrittenMoment(
            "time", Ascii.quoted(source, from, to), hasDate ? phrase : "2000-01-01 " + phrase);
    if (!moment.hasTime) {
      throw moment.badSyntax();
    }
    return moment.time;
  }

  WrittenMoment(String typeName, byte[] source, int from, int to) {
    this(typeName, Ascii.quoted(source, from, to), Ascii.phrase(source, from, to));
  }

  private WrittenMoment(String typeName, String quoted, String text) {
    this.typeName = typeName;
    this.quoted = quoted;
    this.text = text;
    switch (text) {
      case "epoch" -> zone = ZoneOffset.UTC;
      case "infinity", "+infinity", "-infinity" -> throw IsoDates.infinite();
      case "now", "today", "tomorrow", "yesterday" ->
          throw SqlState.NOT_SUPPORTED.error(
              "the value " + quoted + " is not supported; use now() or current_date");
      default -> read();
    }
  }

  /** Days since 1970. */
  long day() {
    return day;
  }

  /** Microseconds since midnight, up to and including a whole day. */
  long time() {
    return time;
  }

  /** The zone that the text gives, or else the session's. */
  ZoneId zone(ZoneId session, long local) {
    if (zoneName != null) {
      return requireNonNull(TimeZones.inValue(zoneName, session)).at(local);
    }
    return zone == null ? session : zone;
  }

  private void read() {
    Matcher date = next(DATES);
    if (date == null) {
      throw badSyntax();
    }
    Matcher era = next(List.of(ERA));
    Matcher clock = next(TIMES);
    if (clock != null) {
      time = timeOf(clock);
      hasTime = true;
    }
    era = era == null ? next(List.of(ERA)) : era;
    readZone();
    era = era == null ? next(List.of(ERA)) : era;
    if (position < text.length()) {
      throw badSyntax();
    }
    day = dayOf(date, era != null && era.group(1).equals("bc"));
  }

  /** Moves past the first of the patterns that matches here. */
  private @Nullable Matcher next(List<Pattern> patterns) {
    for (Pattern pattern : patterns) {
      Matcher matcher = pattern.matcher(text).region(position, text.length());
      if (matcher.lookingAt()) {
        position = matcher.end();
        return matcher;
      }
    }
    return null;
  }

  private long dayOf(Matcher date, boolean beforeChrist) {
    int year = Integer.parseInt(date.group("year"));
    if (date.group("year").length() <= 2 && !beforeChrist) {
      year += year < 70 ? 2000 : 1900;
    }
    String monthText = date.group("month");
    int month =
        Ascii.isDigit(monthText.charAt(0))
            ? Integer.parseInt(monthText)
            : MONTHS.indexOf(monthText.substring(0, 3)) / 4 + 1;
    int dayOfMonth = Integer.parseInt(date.group("day"));
    int isoYear = beforeChrist ? 1 - year : year;
    if (year < 1
        || year > Year.MAX_VALUE
        || month < 1
        || month > 12
        || !YearMonth.of(isoYear, month).isValidDay(dayOfMonth)) {
      throw fieldOutOfRange();
    }
    return LocalDate.of(isoYear, month, dayOfMonth).toEpochDay();
  }

  private long timeOf(Matcher clock) {
    long hour = number(clock, 1);
    int minute = number(clock, 2);
    int second = number(clock, 3);
    String half = clock.group(5);
    if (minute > 59 || second > 60 || half != null && hour > 12) {
      throw fieldOutOfRange();
    }
    if (half != null) {
      hour = hour % 12 + (half.equals("p") ? 12 : 0);
    }
    long micros = ((hour * 60 + minute) * 60 + second) * Moments.SECOND;
    if (clock.group(4) != null) {
      micros += (long) Math.rint(Double.parseDouble("0" + clock.group(4)) * Moments.SECOND);
    }
    if (micros > Moments.DAY) {
      throw fieldOutOfRange();
    }
    return micros;
  }

  private void readZone() {
    Matcher offset = next(OFFSETS);
    if (offset != null) {
      if (number(offset, 2) > 15 || number(offset, 3) > 59 || number(offset, 4) > 59) {
        throw SqlState.INVALID_TIME_ZONE_OFFSET.error(
            "time zone displacement out of range: " + quoted);
      }
      int seconds = (number(offset, 2) * 60 + number(offset, 3)) * 60 + number(offset, 4);
      zone = ZoneOffset.ofTotalSeconds(offset.group(1).equals("-") ? -seconds : seconds);
      return;
    }
    Matcher name = next(List.of(ZONE_NAME));
    if (name != null) {
      zoneName = name.group(1);
      // PostgreSQL reads some names before an offset, as in "t05" or "jan-3", as no zone at all.
      if (TimeZones.inValue(zoneName, ZoneOffset.UTC) == null
          || zoneName.matches("(?!utc|gmt)[a-z]+[-+]?\\d+")) {
        throw name.group(1).contains("/")
            ? SqlState.INVALID_PARAMETER.error("time zone \"" + name.group(1) + "\" not recognized")
            : badSyntax();
      }
    }
  }

  private static int number(Matcher matcher, int group) {
    String digits = matcher.group(group);
    return digits == null || digits.isEmpty() ? 0 : Integer.parseInt(digits);
  }

  private IsochronException badSyntax() {
    return SqlState.INVALID_DATETIME.error(
        "invalid input syntax for type " + typeName + ": " + quoted);
  }

  private IsochronException fieldOutOfRange() {
    return SqlState.DATETIME_OUT_OF_RANGE.error("date/time field value out of range: " + quoted);
  }
}
