package io.isochron.loader.input;

import java.util.HashMap;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * Remembers how the days of one column were read, since a large file has few and reading one is
 * slow. It covers a day in digits, alone or before a time such as 17:05 or 17:05:30.
 */
final class KnownDays {
  private static final int MOST = 1 << 13;
  private static final int LONGEST_DAY = "25/01/2027".length();

  private final boolean withTimes;
  private final Map<String, String> days = new HashMap<>();

  /** {@code withTimes} says that the reading of a day cannot depend on its time's digits. */
  KnownDays(boolean withTimes) {
    this.withTimes = withTimes;
  }

  /** What {@code reader} makes of a value. It may be spared one whose day it has seen spelt so. */
  String read(String value, UnaryOperator<String> reader) {
    int end = 0;
    while (end < value.length() && value.charAt(end) >= '-' && value.charAt(end) <= '9') {
      end++;
    }
    String time = value.substring(end);
    if (end > LONGEST_DAY || !(time.isEmpty() || withTimes && isTime(time))) {
      return reader.apply(value);
    }
    String key = value.substring(0, end) + ' ' + time.length();
    String day = days.get(key);
    if (day != null) {
      return day + time;
    }
    String read = reader.apply(value);
    if (days.size() == MOST) {
      days.clear();
    }
    if (read.endsWith(time)) {
      days.put(key, read.substring(0, read.length() - time.length()));
    }
    return read;
  }

  private static boolean isTime(String time) {
    return time.length() == 6 && Dates.hasShape(time, " 00:00")
        || time.length() == 9 && Dates.hasShape(time, " 00:00:00");
  }
}
