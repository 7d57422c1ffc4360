package io.isochron.cli.input;

import io.isochron.cli.input.Dialect.DecimalMark;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Respells the numbers of one column for COPY: with groups of digits, a decimal comma, a currency
 * sign, or an accountant's minus. What is none of these is left for COPY to judge.
 */
final class Numbers {
  private static final int LONGEST = 100;
  private static final Pattern AROUND =
      Pattern.compile(
          "(\\()?([-+\u2212])?(\\p{Sc})?\\h?([-\u2212])?([\\d.,][\\d.,'\u2019\\h]*?)([eE][-+]?\\d+)?\\h?(\\p{Sc})?([-\u2212])?(\\))?");
  private static final Pattern WITH_POINT = digits(',', '.');
  private static final Pattern WITH_COMMA = digits('.', ',');

  private final @Nullable DecimalMark stated;
  private final Function<String, @Nullable DecimalMark> settle;
  private @Nullable String currency;

  /** {@code settle} is asked about a number that could be read under either mark. */
  Numbers(@Nullable DecimalMark stated, Function<String, @Nullable DecimalMark> settle) {
    this.stated = stated;
    this.settle = settle;
  }

  /** Groups are of three digits, or of two before the last as in India. */
  private static Pattern digits(char grouping, char mark) {
    return Pattern.compile(
        "(?<whole>\\d*|[1-9]\\d{0,2}(?<gap>[%c'\u2019\\h])(?:(?:\\d{3}\\k<gap>)*|(?:\\d\\d\\k<gap>)*)\\d{3})(?:[%c](?<fraction>\\d*))?"
            .formatted(grouping, mark));
  }

  private static @Nullable String read(String digits, DecimalMark mark) {
    Matcher parts = (mark == DecimalMark.POINT ? WITH_POINT : WITH_COMMA).matcher(digits);
    if (!parts.matches()) {
      return null;
    }
    String whole =
        parts.group("gap") == null
            ? parts.group("whole")
            : parts.group("whole").replace(parts.group("gap"), "");
    return parts.group("fraction") == null ? whole : whole + "." + parts.group("fraction");
  }

  /** The mark, if the number can be read under only one. */
  static Optional<DecimalMark> markShown(String value) {
    if (value.length() > LONGEST || value.indexOf('.') < 0 && value.indexOf(',') < 0) {
      return Optional.empty();
    }
    Matcher around = AROUND.matcher(value);
    boolean point = around.matches() && read(around.group(5), DecimalMark.POINT) != null;
    boolean comma = around.matches() && read(around.group(5), DecimalMark.COMMA) != null;
    return point == comma
        ? Optional.empty()
        : Optional.of(point ? DecimalMark.POINT : DecimalMark.COMMA);
  }

  /**
   * As {@link #tidy}, and drops a fraction of zeros, as programs that hold numbers as doubles
   * write.
   */
  String tidyWhole(String value) {
    String number = tidy(value);
    int point = number.indexOf('.');
    if (point <= 0 || !number.substring(point + 1).chars().allMatch(digit -> digit == '0')) {
      return number;
    }
    if (stated == null && value.endsWith(".000") && markShown(value).isEmpty()) {
      throw ambiguous(value);
    }
    return number.substring(0, point);
  }

  String tidy(String value) {
    Matcher around = isPlain(value) || value.length() > LONGEST ? null : AROUND.matcher(value);
    if (around == null
        || !around.matches()
        || (around.group(1) == null) != (around.group(9) == null)) {
      return value;
    }
    List<String> signs = Stream.of(1, 2, 4, 8).map(around::group).filter(Objects::nonNull).toList();
    String number = signs.size() > 1 ? null : respell(around.group(5), value);
    if (number == null) {
      return value;
    }
    requireOneCurrency(around.group(3), value);
    requireOneCurrency(around.group(7), value);
    return (signs.isEmpty() || signs.contains("+") ? "" : "-")
        + number
        + Objects.toString(around.group(6), "");
  }

  /** Digits, with at most a point that cannot be taken for anything else. */
  private boolean isPlain(String value) {
    int point = value.indexOf('.');
    for (int at = value.startsWith("-") ? 1 : 0; at < value.length(); at++) {
      if (at != point && (value.charAt(at) < '0' || value.charAt(at) > '9')) {
        return false;
      }
    }
    return point < 0
        || stated == DecimalMark.POINT
        || stated == null && value.length() - point != 4;
  }

  private @Nullable String respell(String digits, String value) {
    String point = read(digits, DecimalMark.POINT);
    String comma = read(digits, DecimalMark.COMMA);
    if (stated != null) {
      String number = stated == DecimalMark.POINT ? point : comma;
      if (number == null) {
        throw SqlState.INVALID_TEXT.error(
            "\"%s\" is not a number under --decimal %s"
                .formatted(value, stated.name().toLowerCase(Locale.ROOT)));
      }
      return number;
    }
    if (point == null || comma == null || point.equals(comma)) {
      return point == null ? comma : point;
    }
    DecimalMark mark = settle.apply(digits);
    if (mark == null) {
      throw ambiguous(value);
    }
    return mark == DecimalMark.POINT ? point : comma;
  }

  private static IsochronException ambiguous(String value) {
    return SqlState.INVALID_TEXT.error(
        "\"%s\" may have a fraction or be in thousands; name the decimal mark with --decimal point or --decimal comma"
            .formatted(value));
  }

  private void requireOneCurrency(@Nullable String sign, String value) {
    currency = currency == null ? sign : currency;
    if (sign != null && !sign.equals(currency)) {
      throw SqlState.INVALID_TEXT.error(
          "\"%s\" follows amounts in %s; give the currency a column of its own"
              .formatted(value, currency));
    }
  }
}
