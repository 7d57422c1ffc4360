package io.isochron.executor.function;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.DataType.Kind;
import io.isochron.core.schema.Interval;
import io.isochron.core.schema.Moments;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.temporal.IsoFields;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** The units that {@code extract} and {@code date_trunc} know. Times are on a zone's clocks. */
enum TimeField {
  MICROSECOND(1, "microseconds us usec usecs"),
  MILLISECOND(1000, "milliseconds ms msec msecs"),
  SECOND(Moments.SECOND, "seconds s sec secs"),
  MINUTE(Moments.MINUTE, "minutes m min mins"),
  HOUR(Moments.HOUR, "hours h hr hrs"),
  DAY(0, "days d"),
  WEEK(0, "weeks w"),
  MONTH(0, "months mon mons"),
  QUARTER(0, "qtr"),
  YEAR(0, "years y yr yrs"),
  DECADE(0, "decades dec decs"),
  CENTURY(0, "centuries c cent"),
  MILLENNIUM(0, "millennia mil mils"),
  DOW(0, "dow"),
  ISODOW(0, "isodow"),
  DOY(0, "doy"),
  ISOYEAR(0, "isoyear"),
  EPOCH(0, "epoch"),
  TIMEZONE(0, "timezone"),
  TIMEZONE_HOUR(0, "timezone_h"),
  TIMEZONE_MINUTE(0, "timezone_m");

  private static final Map<String, TimeField> NAMED = new HashMap<>();
  private static final int MICRO_DIGITS = 6;

  static {
    for (TimeField field : values()) {
      NAMED.put(field.toString(), field);
      Stream.of(field.aliases.split(" ", -1)).forEach(alias -> NAMED.put(alias, field));
    }
  }

  /** The length of a unit that is part of the time of day, else 0. */
  private final long micros;

  private final String aliases;

  TimeField(long micros, String aliases) {
    this.micros = micros;
    this.aliases = aliases;
  }

  static TimeField named(String name) {
    TimeField field = NAMED.get(name.toLowerCase(Locale.ROOT));
    if (field == null) {
      throw unrecognized(name);
    }
    return field;
  }

  boolean isWithinDay() {
    return micros > 0;
  }

  /** This field of a DATE. */
  BigDecimal ofDate(long day) {
    return BigDecimal.valueOf(
        this == EPOCH ? day * (Moments.DAY / Moments.SECOND) : ofDay(day, DataType.DATE));
  }

  /**
   * This field of a timestamp of either type, which {@code local} shows on the session's clocks.
   */
  BigDecimal ofTimestamp(long stored, long local, DataType type) {
    if (type.kind() == Kind.TIMESTAMPTZ && name().startsWith("TIMEZONE")) {
      long offset = local - stored;
      return this == TIMEZONE
          ? BigDecimal.valueOf(offset / Moments.SECOND)
          : (this == TIMEZONE_HOUR ? HOUR : MINUTE).ofTime(offset);
    }
    if (this == EPOCH) {
      return BigDecimal.valueOf(stored, MICRO_DIGITS);
    }
    return isWithinDay()
        ? ofTime(Moments.timeOfDay(local))
        : BigDecimal.valueOf(ofDay(Moments.day(local), type));
  }

  BigDecimal ofTimeOfDay(long time) {
    if (this != EPOCH && !isWithinDay()) {
      throw unsupported(DataType.TIME);
    }
    return this == EPOCH ? BigDecimal.valueOf(time, MICRO_DIGITS) : ofTime(time);
  }

  BigDecimal ofSpan(Interval span) {
    if (isWithinDay()) {
      return ofTime(span.micros());
    }
    int years = span.months() / 12;
    int months = span.months() % 12;
    if (this == EPOCH) {
      // A year counts as 365.25 days.
      long hours =
          (years * 1461L + 4L * ((long) months * Interval.DAYS_IN_MONTH + span.days())) * 6;
      return BigDecimal.valueOf(hours * 3600).add(BigDecimal.valueOf(span.micros(), MICRO_DIGITS));
    }
    return BigDecimal.valueOf(
        switch (this) {
          case DAY -> span.days();
          case MONTH -> months;
          case QUARTER -> span.months() < 0 ? months / 3 - 1 : months / 3 + 1;
          case YEAR -> years;
          case DECADE -> years / 10;
          case CENTURY -> years / 100;
          case MILLENNIUM -> years / 1000;
          default -> throw unsupported(DataType.INTERVAL);
        });
  }

  private BigDecimal ofTime(long time) {
    return switch (this) {
      case HOUR -> BigDecimal.valueOf(time / micros);
      case MINUTE -> BigDecimal.valueOf(time / micros % 60);
      default ->
          BigDecimal.valueOf(
              time % Moments.MINUTE, this == SECOND ? MICRO_DIGITS : this == MILLISECOND ? 3 : 0);
    };
  }

  private long ofDay(long day, DataType type) {
    LocalDate date = LocalDate.ofEpochDay(day);
    return switch (this) {
      case DAY -> date.getDayOfMonth();
      case WEEK -> date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
      case MONTH -> date.getMonthValue();
      case QUARTER -> (date.getMonthValue() + 2) / 3;
      case YEAR -> withoutZero(date.getYear());
      case DECADE -> Math.floorDiv(date.getYear(), 10);
      case CENTURY -> withoutZero(Math.ceilDiv(date.getYear(), 100));
      case MILLENNIUM -> withoutZero(Math.ceilDiv(date.getYear(), 1000));
      case DOW -> date.getDayOfWeek().getValue() % 7;
      case ISODOW -> date.getDayOfWeek().getValue();
      case DOY -> date.getDayOfYear();
      case ISOYEAR -> withoutZero(date.get(IsoFields.WEEK_BASED_YEAR));
      default -> throw unsupported(type);
    };
  }

  /** The calendar goes from 1 BC, which is -1, straight to AD 1. */
  private static int withoutZero(int number) {
    return number > 0 ? number : number - 1;
  }

  /** The start of the unit that a time lies in. */
  long truncate(long local, DataType type) {
    if (isWithinDay()) {
      return local - Math.floorMod(local, micros);
    }
    LocalDate date = LocalDate.ofEpochDay(Moments.day(local));
    int year = date.getYear();
    LocalDate start =
        switch (this) {
          case DAY -> date;
          case WEEK -> date.minusDays(date.getDayOfWeek().getValue() - 1L);
          case MONTH -> date.withDayOfMonth(1);
          case QUARTER -> date.with(IsoFields.DAY_OF_QUARTER, 1);
          case YEAR -> date.withDayOfYear(1);
          case DECADE -> LocalDate.ofYearDay(year - Math.floorMod(year, 10), 1);
          case CENTURY -> LocalDate.ofYearDay(year - Math.floorMod(year - 1, 100), 1);
          case MILLENNIUM -> LocalDate.ofYearDay(year - Math.floorMod(year - 1, 1000), 1);
          case DOW, ISODOW, DOY, ISOYEAR, EPOCH -> throw unrecognized(toString());
          default -> throw unsupported(type);
        };
    return Moments.timestamp(start.toEpochDay(), 0);
  }

  private static IsochronException unrecognized(String name) {
    return SqlState.INVALID_PARAMETER.error("unit \"" + name + "\" not recognized");
  }

  private IsochronException unsupported(DataType type) {
    return SqlState.NOT_SUPPORTED.error("unit \"" + this + "\" not supported for type " + type);
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** A value of this field as a double, rounded at the steps at which PostgreSQL rounds it. */
  double rounded(BigDecimal value) {
    if (this == EPOCH) {
      return value.movePointRight(MICRO_DIGITS).doubleValue() / Moments.SECOND;
    }
    if (this != SECOND && this != MILLISECOND) {
      return value.doubleValue();
    }
    long perSecond = this == SECOND ? 1 : 1000;
    long micros = value.movePointRight(this == SECOND ? MICRO_DIGITS : 3).longValue();
    long whole = micros / Moments.SECOND * perSecond;
    return whole + micros % Moments.SECOND / ((double) Moments.SECOND / perSecond);
  }
}
