package io.isochron.gateway.settings;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.pgvalues.TimeZones;
import java.time.Duration;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads the values of settings, and gives each its one way of being shown. */
public final class SettingValues {
  private static final int MAX_TEXT_CHARACTERS = 1000;
  private static final Pattern SPAN =
      Pattern.compile("\\s*(\\d{1,12}(?:\\.\\d{1,9})?)\\s*([a-z]*)\\s*");
  private static final Pattern HOURS = Pattern.compile("[+-]?\\d{1,2}(\\.\\d{1,2})?");

  private record Unit(String name, long millis) {}

  private static final List<Unit> UNITS =
      List.of(
          new Unit("d", 86_400_000),
          new Unit("h", 3_600_000),
          new Unit("min", 60_000),
          new Unit("s", 1000),
          new Unit("ms", 1));

  private SettingValues() {}

  static String shortText(String value) {
    if (value.length() > MAX_TEXT_CHARACTERS) {
      throw SqlState.INVALID_PARAMETER.error("it is over " + MAX_TEXT_CHARACTERS + " characters");
    }
    return value;
  }

  static UnaryOperator<String> numberOr(String word) {
    return value ->
        value.equalsIgnoreCase(word) ? word : number(value, "a whole number or '" + word + "'");
  }

  static String wholeNumber(String value) {
    return number(value, "a whole number");
  }

  private static String number(String value, String expected) {
    if (!value.matches("\\d{1,18}")) {
      throw invalid(value, expected);
    }
    return Long.toString(Long.parseLong(value));
  }

  static UnaryOperator<String> only(String spellings, String meaning) {
    Pattern pattern = Pattern.compile(spellings, Pattern.CASE_INSENSITIVE);
    return value -> {
      if (!pattern.matcher(shortText(value)).matches()) {
        throw SqlState.NOT_SUPPORTED.error("only '" + meaning + "' is supported");
      }
      return meaning;
    };
  }

  static String onOrOff(String value) {
    return switch (value.toLowerCase(Locale.ROOT)) {
      case "on", "true", "yes", "1" -> "on";
      case "off", "false", "no", "0" -> "off";
      default -> throw invalid(value, "on or off");
    };
  }

  static UnaryOperator<String> either(String one, String other) {
    return value -> {
      String lower = value.toLowerCase(Locale.ROOT);
      if (!lower.equals(one) && !lower.equals(other)) {
        throw invalid(value, one + " or " + other);
      }
      return lower;
    };
  }

  static String isolation(String value) {
    return switch (value.toLowerCase(Locale.ROOT)) {
      case "read uncommitted", "read committed", "repeatable read" ->
          value.toLowerCase(Locale.ROOT);
      case "serializable" ->
          throw SqlState.NOT_SUPPORTED.error("use 'repeatable read', which is snapshot isolation");
      default -> throw invalid(value, "an isolation level");
    };
  }

  public static String span(String value) {
    long millis = parseSpan(value).toMillis();
    Unit unit = UNITS.stream().filter(it -> millis % it.millis == 0).findFirst().orElseThrow();
    return millis == 0 ? "0" : millis / unit.millis + unit.name;
  }

  /** A number of milliseconds, or of the unit that follows it. */
  public static Duration parseSpan(String value) {
    Matcher span = SPAN.matcher(value);
    if (span.matches()) {
      String name = span.group(2).isEmpty() ? "ms" : span.group(2);
      for (Unit unit : UNITS) {
        long millis = Math.round(Double.parseDouble(span.group(1)) * unit.millis);
        if (unit.name.equals(name) && millis <= Integer.MAX_VALUE) {
          return Duration.ofMillis(millis);
        }
      }
    }
    throw invalid(value, "a time of up to 24 days, in ms, s, min, h or d");
  }

  static String zone(String value) {
    return parseZone(value) instanceof ZoneOffset ? value : parseZone(value).getId();
  }

  /**
   * As in PostgreSQL, a plain number counts hours east, and an offset in POSIX form counts west.
   */
  static ZoneId parseZone(String value) {
    if (HOURS.matcher(value).matches()) {
      int seconds = (int) Math.round(3600 * Double.parseDouble(value));
      if (Math.abs(seconds) <= ZoneOffset.MAX.getTotalSeconds()) {
        return ZoneOffset.ofTotalSeconds(seconds);
      }
    }
    ZoneId named = TimeZones.named(value);
    if (named == null) {
      throw invalid(value, "a time zone such as 'Europe/Oslo'");
    }
    return named;
  }

  private static IsochronException invalid(String value, String wanted) {
    return SqlState.INVALID_PARAMETER.error("\"" + shortText(value) + "\" is not " + wanted);
  }

  /** Whole numbers with commas between them, or none. */
  static String numbers(String value) {
    return value.isEmpty()
        ? value
        : Stream.of(value.split(",", -1))
            .map(it -> wholeNumber(it.strip()))
            .collect(Collectors.joining(","));
  }
}
