package io.isochron.executor.function;

import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType.Kind;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A {@code to_char} template for numbers: FM, digits, separators and a point. Any other is refused.
 */
final class NumberTemplate {
  private static final Pattern FORM =
      Pattern.compile("(?i)(FM)?([90][90,G]*+)(?<=[90])(?:[.D]([90]++))?");

  /** PostgreSQL prints no more of a double. */
  private static final int DOUBLE_DIGITS = 15;

  private final boolean padded;
  private final String whole;
  private final String fraction;
  private final int wholeDigits;

  private NumberTemplate(String template) {
    Matcher form = FORM.matcher(template);
    if (!form.matches()) {
      throw SqlState.NOT_SUPPORTED.error(
          "the to_char template \"%s\" is not supported; use FM, 9, 0, a comma and a point"
              .formatted(template));
    }
    padded = form.group(1) == null;
    whole = form.group(2);
    fraction = Objects.requireNonNullElse(form.group(3), "");
    wholeDigits = (int) whole.chars().filter(Character::isDigit).count();
  }

  static void addTo(Overloads table) {
    for (Kind kind : List.of(Kind.INTEGER, Kind.BIGINT, Kind.DECIMAL, Kind.DOUBLE)) {
      table.add(
          "to_char",
          List.of(kind, Kind.TEXT),
          Kind.TEXT,
          in -> {
            IntFunction<NumberTemplate> templates = in.template(1, NumberTemplate::new);
            return in.toTexts(
                row ->
                    switch (kind) {
                      case DOUBLE -> templates.apply(row).print(in.real(0, row));
                      case DECIMAL -> templates.apply(row).print(in.decimal(0, row));
                      default -> templates.apply(row).print(BigDecimal.valueOf(in.integer(0, row)));
                    });
          });
    }
  }

  private String print(double value) {
    if (!Double.isFinite(value) || wholeDigits + fraction.length() > DOUBLE_DIGITS) {
      throw SqlState.NOT_SUPPORTED.error(
          "to_char of a double precision that is not finite, or to over 15 digits, is not supported");
    }
    return print(
        new BigDecimal(value).setScale(fraction.length(), RoundingMode.HALF_EVEN),
        Math.copySign(1, value) < 0);
  }

  private String print(BigDecimal value) {
    BigDecimal rounded = value.setScale(fraction.length(), RoundingMode.HALF_UP);
    return print(rounded, rounded.signum() < 0);
  }

  private String print(BigDecimal rounded, boolean negative) {
    String[] parts = (rounded.abs().toPlainString() + ".").split("\\.", -1);
    boolean overflows = parts[0].length() > wholeDigits;
    String before = overflows ? "#".repeat(wholeDigits) : parts[0];
    String after = overflows ? "#".repeat(fraction.length()) : parts[1];
    while (!padded && after.endsWith("0") && after.length() > fraction.lastIndexOf('0') + 1) {
      after = after.substring(0, after.length() - 1);
    }
    String shown = wholePart(before.equals("0") && !after.isEmpty() ? "" : before);
    String sign = negative ? "-" : padded ? " " : "";
    return (padded ? " ".repeat(whole.length() - shown.length()) : "")
        + sign
        + shown
        + (fraction.isEmpty() ? "" : "." + after);
  }

  /** The digits with their separators, and zeros from the template's first 0 on. */
  private String wholePart(String digits) {
    StringBuilder out = new StringBuilder();
    int place = 0;
    for (int i = 0; i < whole.length(); i++) {
      char mark = whole.charAt(i);
      if (!Character.isDigit(mark)) {
        out.append(out.isEmpty() ? "" : ",");
        continue;
      }
      int at = digits.length() - wholeDigits + place++;
      if (at >= 0) {
        out.append(digits.charAt(at));
      } else if (mark == '0' || !out.isEmpty()) {
        out.append('0');
      }
    }
    return out.toString();
  }
}
