package io.isochron.executor.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Interval;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.time.temporal.IsoFields;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A {@code to_char} template for timestamps and intervals. A pattern that is not supported is
 * refused.
 */
final class TimeTemplate {
  private static final Pattern PART =
      Pattern.compile(
          "\"([^\"\\\\]*+)\"|(FM|fm)?(YYYY|IYYY|YY(?!Y)|MONTH|MON|MM|MI|MS|US|DAY|DY|DDD|DD|HH24|HH12|HH"
              + "|SS(?!SS)|AM|PM|IW|ID(?!DD)|Q|Month|Mon|Day|Dy|D"
              + "|yyyy|iyyy|yy(?!y)|month|mon|mm|mi|ms|us|day|dy|ddd|dd|hh24|hh12|hh"
              + "|ss(?!ss)|am|pm|iw|id(?!dd)|q|d)|([^A-Za-z\"\\\\]|T(?![HhMmZz]))");
  private static final int NAME_WIDTH = "September".length();

  /** A pattern, or with {@code plain} a text that is printed as it is. */
  private record Part(String text, boolean plain, boolean padded) {}

  private final List<Part> parts = new ArrayList<>();

  TimeTemplate(String template) {
    Matcher part = PART.matcher(template);
    for (int at = 0; at < template.length(); at = part.end()) {
      if (!part.region(at, template.length()).lookingAt()) {
        throw SqlState.NOT_SUPPORTED.error(
            "the to_char pattern at \"%s\" is not supported; put plain text in double quotes"
                .formatted(template.substring(at)));
      }
      String pattern = part.group(3);
      boolean padded = part.group(2) == null;
      String plain = Objects.requireNonNullElse(part.group(1), part.group());
      parts.add(new Part(pattern == null ? plain : pattern, pattern == null, padded));
    }
  }

  String print(long local) {
    LocalDateTime time = LocalDateTime.of(1970, 1, 1, 0, 0).plus(local, ChronoUnit.MICROS);
    return join(part -> print(part.text, part.padded, time));
  }

  String print(Interval span) {
    return join(part -> print(part.text, part.padded, span));
  }

  private String join(Function<Part, String> printer) {
    return parts.stream()
        .map(part -> part.plain ? part.text : printer.apply(part))
        .collect(Collectors.joining());
  }

  /** Each field carries its own sign, and hours are not carried into days. */
  private static String print(String pattern, boolean padded, Interval span) {
    long seconds = span.micros() / 1_000_000;
    long hours = seconds / 3600;
    long fraction = span.micros() % 1_000_000;
    return switch (pattern.toUpperCase(Locale.ROOT)) {
      case "YYYY" -> signed(span.months() / 12, padded ? 4 : 1);
      case "MM" -> signed(span.months() % 12, padded ? 2 : 1);
      case "DD" -> signed(span.days(), padded && span.days() >= 0 ? 2 : 1);
      case "HH24" -> signed(hours, padded ? 2 : 1);
      case "MI" -> signed(seconds / 60 % 60, padded ? 2 : 1);
      case "SS" -> signed(seconds % 60, padded ? 2 : 1);
      case "MS" -> signed(fraction / 1000, fraction <= -1000 ? 2 : 3);
      case "US" -> signed(fraction, fraction < 0 ? 5 : 6);
      default ->
          throw SqlState.NOT_SUPPORTED.error(
              "the to_char pattern %s is not supported for an interval; use YYYY, MM, DD, HH24, MI, SS, MS or US"
                  .formatted(pattern));
    };
  }

  private static String signed(long value, int width) {
    return (value < 0 ? "-" : "") + number(Math.abs(value), width);
  }

  private static String print(String pattern, boolean padded, LocalDateTime time) {
    int two = padded ? 2 : 1;
    return switch (pattern.toUpperCase(Locale.ROOT)) {
      case "YYYY" -> number(inEra(time.getYear()), padded ? 4 : 1);
      case "IYYY" -> number(inEra(time.get(IsoFields.WEEK_BASED_YEAR)), padded ? 4 : 1);
      case "YY" -> number(inEra(time.getYear()) % 100, two);
      case "Q" -> number(time.get(IsoFields.QUARTER_OF_YEAR), 1);
      case "MM" -> number(time.getMonthValue(), two);
      case "IW" -> number(time.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR), two);
      case "DDD" -> number(time.getDayOfYear(), padded ? 3 : 1);
      case "DD" -> number(time.getDayOfMonth(), two);
      case "D" -> number(time.getDayOfWeek().getValue() % 7 + 1, 1);
      case "ID" -> number(time.getDayOfWeek().getValue(), 1);
      case "HH24" -> number(time.getHour(), two);
      case "HH12", "HH" -> number((time.getHour() + 11) % 12 + 1, two);
      case "MI" -> number(time.getMinute(), two);
      case "SS" -> number(time.getSecond(), two);
      case "MS" -> number(time.getNano() / 1_000_000, 3);
      case "US" -> number(time.getNano() / 1000, 6);
      case "AM", "PM" -> word(time.getHour() < 12 ? "AM" : "PM", pattern, false);
      case "MONTH" -> word(time.getMonth().name(), pattern, padded);
      case "MON" -> word(time.getMonth().name().substring(0, 3), pattern, false);
      case "DAY" -> word(time.getDayOfWeek().name(), pattern, padded);
      case "DY" -> word(time.getDayOfWeek().name().substring(0, 3), pattern, false);
      default -> throw new IllegalArgumentException(pattern);
    };
  }

  private static int inEra(int year) {
    return year > 0 ? year : 1 - year;
  }

  private static String number(long value, int width) {
    String digits = Long.toString(value);
    return "0".repeat(Math.max(0, width - digits.length())) + digits;
  }

  /** The word in the letter case of its pattern. */
  private static String word(String word, String pattern, boolean padded) {
    byte[] cased =
        TextFunctions.recased(
            word.getBytes(UTF_8),
            Character.isUpperCase(pattern.charAt(0)),
            Character.isUpperCase(pattern.charAt(1)));
    return new String(cased, UTF_8) + (padded ? " ".repeat(NAME_WIDTH - word.length()) : "");
  }
}
