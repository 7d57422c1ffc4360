package io.isochron.loader.input;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.loader.input.Dialect.DateOrder;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Respells dates and times for COPY, which would take every 03/04 for March, guess the century, and
 * drop a time or a zone that the column has no room for.
 */
final class Dates {
  private static final int MONTHS = 12;
  private static final int LONGEST = 100;
  private static final Pattern SHORT_FIRST =
      Pattern.compile(
          "(?:\\p{Alpha}{3,9},? )?(\\d\\d?)([-/. ]) ?(\\d\\d?|\\p{Alpha}{3,9})\\2 ?(\\d{4}|\\d\\d)\\.?((?:[ ,T].*)?)");
  private static final Pattern FULL_YEAR =
      Pattern.compile(
          "(?<![\\d:.])\\d{4}(?:\\d{4}|\\d)?\\d?\\d?(?!\\d)|\\d{1,2}\\.\\d{1,2}\\.\\d{4}");
  private static final Pattern SIX_DIGITS = Pattern.compile("\\d{6}(?:[ T].*)?");
  private static final Pattern ORDINAL =
      Pattern.compile("(?<=\\d)(?:st|nd|rd|th)\\b|(?<=\\p{Alpha}{3})\\.");
  private static final Pattern CLOCK =
      Pattern.compile(
          "(?i)(?:(?<=[\\s,t])\\d\\d?:\\d\\d?(?::\\d\\d?)?|(?<=\\dt|[-/\\d]{8}\\s)\\d{4}(?:\\d\\d)?)(?:\\.\\d*)?(?:\\s*[ap]m)?");
  private static final Pattern MIDNIGHT = Pattern.compile("(?i)[0:.]+(?:\\s*am)?|12[0:.]+\\s*am");
  private static final Pattern NO_OFFSET =
      Pattern.compile("(?i)\\s*(?:z|utc|gmt|[-+][0:]+)?\\s*(?:bc|ad)?");

  private Dates() {}

  /** The order, if the date can be read in only one. */
  static @Nullable DateOrder orderShown(String value) {
    if (value.length() > LONGEST || isIso(value)) {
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

  private static String withoutOrnaments(String value) {
    return ORDINAL.matcher(value.replace('\u00A0', ' ').replace('\u202F', ' ')).replaceAll("");
  }

  /** {@code settle} is asked about a date that could be read in either order. */
  static String tidy(
      String value,
      DataType.Kind kind,
      @Nullable DateOrder stated,
      Supplier<@Nullable DateOrder> settle) {
    if (value.length() > LONGEST || isIso(value)) {
      return value;
    }
    String text = withoutOrnaments(value);
    Matcher date = SHORT_FIRST.matcher(text);
    if (date.matches()) {
      text = yearFirst(date, order(date, value, stated, settle)) + date.group(5);
    } else if (SIX_DIGITS.matcher(text).matches()
        ? stated != DateOrder.YMD
        : stated == null && lacksCentury(text)) {
      throw ambiguous(value);
    }
    Matcher clock = CLOCK.matcher(text);
    if (kind != DataType.Kind.TIMESTAMPTZ && clock.find()) {
      if (kind == DataType.Kind.DATE && !MIDNIGHT.matcher(clock.group()).matches()) {
        throw SqlState.INVALID_DATETIME.error(
            "\"%s\" has a time, which a DATE would drop; remove it, or make the column a TIMESTAMP"
                .formatted(value));
      }
      if (kind == DataType.Kind.TIMESTAMP
          && !NO_OFFSET.matcher(text.substring(clock.end())).matches()) {
        throw SqlState.INVALID_DATETIME.error(
            "\"%s\" has a zone, which a TIMESTAMP would drop; remove it, or make the column a TIMESTAMPTZ"
                .formatted(value));
      }
    }
    return text;
  }

  /** A date, or one with whole seconds. COPY checks the digits. */
  private static boolean isIso(String value) {
    return (value.length() == 10 || value.length() == 19 && value.endsWith(" 00:00:00"))
        && value.charAt(4) == '-'
        && value.charAt(7) == '-'
        && isNumber(value);
  }

  private static boolean lacksCentury(String text) {
    return text.chars().anyMatch(Character::isDigit) && !FULL_YEAR.matcher(text).find();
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
}
