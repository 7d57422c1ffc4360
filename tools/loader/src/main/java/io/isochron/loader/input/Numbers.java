package io.isochron.loader.input;

import io.isochron.client.wire.WireConnection.Field;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.loader.input.Dialect.DecimalMark;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Respells the numbers of a load for COPY: with groups of digits, a decimal comma, a currency sign,
 * or an accountant's minus. What is none of these is left for COPY to judge.
 */
final class Numbers {
  private static final int LONGEST = 100;
  private static final Pattern AROUND =
      Pattern.compile(
          "(\\()?([-+\u2212])?(\\p{Sc})?\\h?([-\u2212])?([\\d.,][\\d.,'\u2019\\h]*?)([eE][-+]?\\d+)?\\h?(\\p{Sc})?([-\u2212])?(\\))?");

  /** A dash in place of the cents, as in 450,- */
  private static final Pattern NO_CENTS =
      Pattern.compile("(?<=\\d[.,])\\h?[-\u2010-\u2015\u2212]{1,2}(?=\\h?\\p{Sc}?\\)?$)");

  private static final Pattern SHORTENED = Pattern.compile("-?\\d(?:[.,](\\d+))?[eE]\\+(\\d\\d)");
  private static final Pattern UNGROUPED =
      Pattern.compile("[^\\d.,]*(?:\\d{4}|\\d{1,3}['\u2019\\h]\\d)");
  private static final int LEAST_SHORTENED_EXPONENT = 11;
  private static final Pattern WITH_POINT = digits(',', '.');
  private static final Pattern WITH_COMMA = digits('.', ',');

  private final @Nullable DecimalMark stated;
  private final Notation notation;

  Numbers(@Nullable DecimalMark stated, Notation notation) {
    this.stated = stated;
    this.notation = notation;
  }

  /** Groups are of three digits, or between commas of two before the last, as in India. */
  private static Pattern digits(char grouping, char mark) {
    return Pattern.compile(
        "(?<whole>\\d*|[1-9]\\d{0,2}(?<gap>[%c'\u2019\\h])(?:(?:\\d{3}\\k<gap>)*|(?<=,)(?:\\d\\d,)*)\\d{3})(?:[%c](?<fraction>\\d*))?"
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

  private static Matcher around(String value) {
    return AROUND.matcher(NO_CENTS.matcher(value).replaceFirst("00"));
  }

  /** Whether a value has the form of a number, under either mark. */
  static boolean looksLikeOne(String value) {
    return value.length() <= LONGEST && value.indexOf('\t') < 0 && around(value).matches();
  }

  /** The mark, if the number can be read under only one. */
  static @Nullable DecimalMark markShown(String value) {
    if (value.length() > LONGEST || value.indexOf('.') < 0 && value.indexOf(',') < 0) {
      return null;
    }
    int only = onlyMark(value);
    if (only >= 0) {
      boolean point = value.charAt(only) == '.';
      return mayBeGroups(value, only) ? null : point ? DecimalMark.POINT : DecimalMark.COMMA;
    }
    Matcher around = around(value);
    boolean matches = around.matches();
    boolean point = matches && read(around.group(5), DecimalMark.POINT) != null;
    boolean comma = matches && read(around.group(5), DecimalMark.COMMA) != null;
    return point == comma ? null : point ? DecimalMark.POINT : DecimalMark.COMMA;
  }

  /** Where the point or comma is in digits that have one and perhaps a minus; else -1. */
  private static int onlyMark(String value) {
    int at = Math.max(value.indexOf('.'), value.indexOf(','));
    return at >= 0 && isDigits(value, at) ? at : -1;
  }

  /** Whether such digits have the form of 1.234. */
  private static boolean mayBeGroups(String value, int mark) {
    int first = value.startsWith("-") ? 1 : 0;
    return value.length() - mark == 4
        && mark > first
        && mark - first <= 3
        && value.charAt(first) != '0';
  }

  /** Numbers with a currency sign and numbers without come from different sources. */
  static String spelling(String value) {
    for (int at = 0; at < value.length(); at++) {
      if (Character.getType(value.charAt(at)) == Character.CURRENCY_SYMBOL) {
        return "money";
      }
    }
    return "";
  }

  /** Whether the mark may be mere ornament, as in 450.-, which is also written beside 1.250. */
  static boolean lacksCents(String value) {
    return value.length() <= LONGEST && onlyMark(value) < 0 && NO_CENTS.matcher(value).find();
  }

  /** Whether a number of a thousand or more has neither points nor commas between its groups. */
  static boolean isUngrouped(String value) {
    int mark = onlyMark(value);
    if (mark >= 0 || isDigits(value, mark)) {
      return (mark < 0 ? value.length() : mark) - (value.startsWith("-") ? 1 : 0) > 3;
    }
    return value.length() <= LONGEST && UNGROUPED.matcher(value).lookingAt();
  }

  /** Refuses a long number that a spreadsheet has cut to its first digits, such as 3.40123E+17. */
  static void requireUnrounded(String value, Field column) {
    if (!value.regionMatches(true, value.length() - 4, "E+", 0, 2)
        || column.type().kind() == DataType.Kind.DOUBLE) {
      return;
    }
    Matcher parts = SHORTENED.matcher(value);
    int exponent = parts.matches() ? Integer.parseInt(parts.group(2)) : 0;
    if (exponent >= LEAST_SHORTENED_EXPONENT
        && Objects.toString(parts.group(1), "").length() < exponent) {
      throw SqlState.INVALID_TEXT.error(
          "\"%s\" has lost its last digits, as in a spreadsheet; export it as text, or %s"
              .formatted(value, Lookalikes.WAY_OUT));
    }
  }

  /**
   * As {@link #tidy}, and drops a fraction of zeros, as programs that hold numbers as doubles
   * write.
   */
  String tidyWhole(String value, Field column) {
    String number = tidy(value, column);
    int point = number.indexOf('.');
    if (point <= 0 || !number.substring(point + 1).chars().allMatch(digit -> digit == '0')) {
      return number;
    }
    if (stated == null && value.contains(".000") && markShown(value) == null) {
      throw ambiguous(value);
    }
    return number.substring(0, point);
  }

  String tidy(String value, Field column) {
    int only = onlyMark(value);
    if (only < 0 && isDigits(value, only) || value.length() > LONGEST) {
      return value;
    }
    if (only >= 0 && isFraction(value, only)) {
      return value.replace(',', '.');
    }
    Matcher around = around(value);
    if (!around.matches()) {
      Signs.requireNone(value);
      return value;
    }
    if ((around.group(1) == null) != (around.group(9) == null)) {
      return value;
    }
    List<String> signs = Stream.of(1, 2, 4, 8).map(around::group).filter(Objects::nonNull).toList();
    boolean dangling = around.group(8) != null && around.group(5).matches(".*[.,]\\h*");
    String number = signs.size() > 1 || dangling ? null : respell(around, value, column);
    if (number == null) {
      return value;
    }
    requireOneCurrency(around.group(3), value, column);
    requireOneCurrency(around.group(7), value, column);
    return (signs.isEmpty() || signs.contains("+") ? "" : "-")
        + number
        + Objects.toString(around.group(6), "");
  }

  /** Whether the only mark among digits cannot be taken for anything but the decimal mark. */
  private boolean isFraction(String value, int mark) {
    return stated == null
        ? !mayBeGroups(value, mark)
        : (stated == DecimalMark.POINT) == (value.charAt(mark) == '.');
  }

  private static boolean isDigits(String value, int point) {
    for (int at = value.startsWith("-") ? 1 : 0; at < value.length(); at++) {
      if (at != point && (value.charAt(at) < '0' || value.charAt(at) > '9')) {
        return false;
      }
    }
    return true;
  }

  private @Nullable String respell(Matcher around, String value, Field column) {
    String digits = around.group(5);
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
    DecimalMark mark = notation.markFor(column, value, pointIsLikely(around, column));
    if (mark == null) {
      throw ambiguous(value);
    }
    return mark == DecimalMark.POINT ? point : comma;
  }

  /**
   * Most currencies are written with a point between thousands somewhere. A leading pound is not. A
   * leading dollar may be a peso, so it needs a column that has room for three decimals.
   */
  private boolean pointIsLikely(Matcher around, Field column) {
    return around.group(7) == null
        && switch (around.group(3)) {
          case null -> notation.trustsPoints() || !mayHoldThousands(column);
          case "\u00A3" -> true;
          case "$" -> column.type().scale() >= 3;
          default -> false;
        };
  }

  /**
   * Whether 1.250 may well be 1250 in this column. It is not in one that keeps three decimals, or
   * that has no room for a thousand. COPY itself refuses it for an integer.
   */
  static boolean mayHoldThousands(Field column) {
    DataType type = column.type();
    return switch (type.kind()) {
      case DOUBLE, INTERVAL -> true;
      case DECIMAL ->
          type.precision() == 0 || type.scale() < 3 && type.precision() - type.scale() > 3;
      case ARRAY -> type.element().kind() == DataType.Kind.INTERVAL;
      default -> false;
    };
  }

  /** Returns a number as it is, unless its point may stand between thousands. */
  String requireFraction(String value, Field column) {
    int point = value.indexOf('.');
    if (mayHoldThousands(column)
        && point >= 0
        && value.length() - point == 4
        && markShown(value) == null
        && looksLikeOne(value)
        && notation.markFor(column, value, notation.trustsPoints()) != DecimalMark.POINT) {
      throw ambiguous(value);
    }
    return value;
  }

  private static IsochronException ambiguous(String value) {
    return SqlState.INVALID_TEXT.error(
        "\"%s\" may have a fraction or be in thousands; name the decimal mark with --decimal point or --decimal comma"
            .formatted(value));
  }

  private void requireOneCurrency(@Nullable String sign, String value, Field column) {
    if (sign == null) {
      return;
    }
    Signs.requireWholeUnit(sign, value);
    String currency = notation.currency(column, sign);
    if (!sign.equals(currency)) {
      throw SqlState.INVALID_TEXT.error(
          "\"%s\" follows amounts in %s; give the currency a column of its own"
              .formatted(value, currency));
    }
  }
}
