package io.isochron.loader.input;

import io.isochron.client.wire.WireConnection.Field;
import io.isochron.core.schema.DataType;
import java.util.function.BiFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Intervals such as {@code 1,5 hours}, each of whose amounts is read as a cell's number would be.
 */
final class Intervals {
  /** Digits with marks between them, other than the seconds of a clock time. */
  private static final Pattern AMOUNT =
      Pattern.compile("(?<![\\d.,:])\\d++(?:[.,]\\d++){1,9}+(?![:.,])");

  private Intervals() {}

  /** With each amount respelt. ISO's form has no groups of digits, and is left to COPY. */
  static String map(Field column, String interval, BiFunction<String, Field, String> respell) {
    if (interval.startsWith("P")) {
      return interval;
    }
    Field amount = new Field(column.name(), DataType.DOUBLE);
    return AMOUNT
        .matcher(interval)
        .replaceAll(it -> Matcher.quoteReplacement(respell.apply(it.group(), amount)));
  }
}
