package io.isochron.loader.input;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.util.regex.Pattern;

/** Which signs beside a number may be dropped, because they leave its amount as it is. */
final class Signs {
  /**
   * The signs of whole units of money. Unicode's class of currency signs also has the cent, the
   * mill, the pfennig and other parts of units.
   */
  private static final String WHOLE_UNITS =
      "$\u00A3\u00A5\u058F\u060B\u09F3\u0E3F\u17DB\u20A1\u20A3\u20A4\u20A6\u20A8\u20A9\u20AA\u20AB\u20AC\u20AD\u20AE"
          + "\u20B1\u20B2\u20B4\u20B5\u20B8\u20B9\u20BA\u20BC\u20BD\u20BE\u20BF\u20C0\uFDFC\uFF04\uFFE1\uFFE5\uFFE6";

  /** A digit, and anything that is no part of a number as COPY reads it; but not #DIV/0!. */
  private static final Pattern WITH_UNIT =
      Pattern.compile("(?s)(?!#)(?=.*\\d).*[\\p{L}\\p{So}\\p{Sc}%\u2030\u2031<>~&&[^eE]].*");

  private Signs() {}

  static void requireWholeUnit(String sign, String value) {
    if (!WHOLE_UNITS.contains(sign)) {
      throw changesAmount(value);
    }
  }

  /** Names the cause for 12%, 3k, 75p or 5 kg, where COPY would only call the syntax invalid. */
  static void requireNone(String value) {
    if (WITH_UNIT.matcher(value).matches()) {
      throw changesAmount(value);
    }
  }

  private static IsochronException changesAmount(String value) {
    return SqlState.INVALID_TEXT.error(
        "\"%s\" has a sign, a unit or a word that may change its amount; write the number alone, in the column's unit"
            .formatted(value));
  }
}
