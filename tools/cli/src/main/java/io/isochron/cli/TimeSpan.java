package io.isochron.cli;

import io.isochron.core.error.SqlState;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A span such as {@code 30s} or {@code 5min}. A bare number is seconds. */
final class TimeSpan {
  private TimeSpan() {}

  static Duration parse(String text) {
    Matcher span = Pattern.compile("([0-9]{1,6}) ?(ms|s|m|min|h|)").matcher(text);
    if (!span.matches()) {
      throw SqlState.INVALID_PARAMETER.error(
          "\"" + text + "\" is not a time such as 500ms, 30s, 5min or 1h");
    }
    long count = Long.parseLong(span.group(1));
    return switch (span.group(2)) {
      case "ms" -> Duration.ofMillis(count);
      case "m", "min" -> Duration.ofMinutes(count);
      case "h" -> Duration.ofHours(count);
      default -> Duration.ofSeconds(count);
    };
  }
}
