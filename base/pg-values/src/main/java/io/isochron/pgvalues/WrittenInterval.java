package io.isochron.pgvalues;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Interval;
import io.isochron.core.schema.Moments;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** An interval in PostgreSQL's words, in SQL's {@code 1-2 3 04:05:06}, or in ISO 8601. */
final class WrittenInterval {
  /** Each unit is a number of months, of days or of microseconds. */
  private enum Unit {
    MILLENNIUM(12_000, 0, 0, "mils?|millenni(um|a)"),
    CENTURY(1200, 0, 0, "c|cent|centur(y|ies)"),
    DECADE(120, 0, 0, "decs?|decades?"),
    YEAR(12, 0, 0, "y|yrs?|years?"),
    MONTH(1, 0, 0, "mons?|months?"),
    WEEK(0, 7, 0, "w|weeks?"),
    DAY(0, 1, 0, "d|days?"),
    HOUR(0, 0, Moments.HOUR, "h|hrs?|hours?"),
    MINUTE(0, 0, Moments.MINUTE, "m|mins?|minutes?"),
    SECOND(0, 0, Moments.SECOND, "s|secs?|seconds?"),
    MILLISECOND(0, 0, 1000, "ms|msecs?|mseconds?|milliseconds?"),
    MICROSECOND(0, 0, 1, "us|usecs?|useconds?|microseconds?");

    final int months;
    final int days;
    final long micros;
    final String names;

    Unit(int months, int days, long micros, String names) {
      this.months = months;
      this.days = days;
      this.micros = micros;
      this.names = names;
    }
  }

  private static final String NUMBER = "(?:\\d+\\.?\\d*|\\.\\d+)";
  private static final Pattern ISO =
      Pattern.compile(
          "p(?=.)(?:Ny)?(?:Nm)?(?:Nw)?(?:Nd)?(?:t(?:Nh)?(?:Nm)?(?:Ns)?)?"
              .replace("N", "(-?" + NUMBER + ")"));
  private static final List<Unit> ISO_UNITS = List.copyOf(EnumSet.range(Unit.YEAR, Unit.SECOND));
  private static final Pattern PART =
      Pattern.compile(
          "[\\s,@]*(?:(?<sign>[-+])\\s*)?(?:(?<years>\\d+)-(?<months>\\d++)(?!-)"
              + "|(?<first>\\d+):(?<second>\\d+)(?::(?<third>\\d+))?(?<fraction>\\.\\d+)?"
              + ("|(?<amount>"
                  + NUMBER
                  + ")(?:\\s*(?<unit>[a-z](?![a-z])|[a-z]++(?![-+\\d])))?)(?![.:])"));
  private static final Pattern CLOCK_FOLLOWS = Pattern.compile("\\s+[-+]?\\d+:.*", Pattern.DOTALL);

  private final String quoted;
  private final Set<Unit> seen = EnumSet.noneOf(Unit.class);
  private BigDecimal months = BigDecimal.ZERO;
  private BigDecimal days = BigDecimal.ZERO;
  private BigDecimal micros = BigDecimal.ZERO;

  WrittenInterval(byte[] source, int from, int to) {
    quoted = Ascii.quoted(source, from, to);
    String text = Ascii.phrase(source, from, to);
    Matcher iso = ISO.matcher(text);
    if (iso.matches()) {
      for (int group = 1; group <= iso.groupCount(); group++) {
        if (iso.group(group) != null) {
          add(new BigDecimal(iso.group(group)), ISO_UNITS.get(group - 1));
        }
      }
    } else if (text.endsWith(" ago")) {
      readParts(text.substring(0, text.length() - " ago".length()).stripTrailing(), true);
    } else {
      readParts(text, false);
    }
  }

  Interval value() {
    if (months.toBigInteger().bitLength() >= Integer.SIZE
        || days.toBigInteger().bitLength() >= Integer.SIZE
        || micros.toBigInteger().bitLength() >= Long.SIZE) {
      throw fieldOutOfRange();
    }
    return new Interval(months.intValue(), days.intValue(), micros.longValue());
  }

  private void readParts(String text, boolean ago) {
    Matcher part = PART.matcher(text);
    int position = 0;
    do {
      if (!part.region(position, text.length()).lookingAt()) {
        throw badSyntax();
      }
      position = part.end();
      BigDecimal sign = BigDecimal.valueOf("-".equals(part.group("sign")) != ago ? -1 : 1);
      if (part.group("years") != null) {
        add(sign.multiply(new BigDecimal(part.group("years"))), Unit.YEAR);
        add(sign.multiply(below(12, part.group("months"))), Unit.MONTH);
      } else if (part.group("first") != null) {
        addClock(sign, part);
      } else {
        Unit unit = unitOf(part.group("unit"), text.substring(position));
        add(sign.multiply(new BigDecimal(part.group("amount"))), unit);
      }
    } while (position < text.length());
  }

  /** Two numbers are hours and minutes, unless a fraction makes them minutes and seconds. */
  private void addClock(BigDecimal sign, Matcher part) {
    String fraction = Objects.requireNonNullElse(part.group("fraction"), "");
    List<String> fields = new ArrayList<>(List.of(part.group("first"), part.group("second")));
    if (part.group("third") != null) {
      fields.add(part.group("third"));
    } else {
      fields.add(fraction.isEmpty() ? 2 : 0, "0");
    }
    add(sign.multiply(new BigDecimal(fields.get(0))), Unit.HOUR);
    add(sign.multiply(below(60, fields.get(1))), Unit.MINUTE);
    add(sign.multiply(below(61, fields.get(2) + fraction)), Unit.SECOND);
  }

  /** A number with no unit is days before a time, and seconds at the end. */
  private Unit unitOf(@Nullable String name, String rest) {
    if (name != null) {
      return Arrays.stream(Unit.values())
          .filter(unit -> name.matches(unit.names))
          .findFirst()
          .orElseThrow(this::badSyntax);
    } else if (rest.isEmpty()) {
      return Unit.SECOND;
    } else if (CLOCK_FOLLOWS.matcher(rest).matches()) {
      return Unit.DAY;
    }
    throw badSyntax();
  }

  private BigDecimal below(int limit, String number) {
    BigDecimal value = new BigDecimal(number);
    if (value.compareTo(BigDecimal.valueOf(limit)) >= 0) {
      throw fieldOutOfRange();
    }
    return value;
  }

  /** A part of a year rounds to months; a part of a month or a day spills into the next unit. */
  private void add(BigDecimal amount, Unit unit) {
    if (!seen.add(unit)) {
      throw badSyntax();
    }
    BigDecimal inMonths = times(amount, unit.months);
    if (unit != Unit.MONTH) {
      inMonths = inMonths.setScale(0, RoundingMode.HALF_EVEN);
    }
    BigDecimal inDays =
        times(amount, unit.days).add(times(fraction(inMonths), Interval.DAYS_IN_MONTH));
    BigDecimal inMicros = times(amount, unit.micros).add(times(fraction(inDays), Moments.DAY));
    months = months.add(inMonths.setScale(0, RoundingMode.DOWN));
    days = days.add(inDays.setScale(0, RoundingMode.DOWN));
    micros = micros.add(inMicros.setScale(0, RoundingMode.HALF_DOWN));
  }

  private static BigDecimal times(BigDecimal amount, long factor) {
    return amount.multiply(BigDecimal.valueOf(factor));
  }

  private static BigDecimal fraction(BigDecimal amount) {
    return amount.remainder(BigDecimal.ONE);
  }

  private IsochronException badSyntax() {
    return SqlState.INVALID_DATETIME.error("invalid input syntax for type interval: " + quoted);
  }

  private IsochronException fieldOutOfRange() {
    return SqlState.INTERVAL_OUT_OF_RANGE.error("interval field value out of range: " + quoted);
  }
}
