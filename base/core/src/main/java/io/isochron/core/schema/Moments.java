package io.isochron.core.schema;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;

/** Dates and timestamps as numbers: their range, their calendar and their zones. */
public final class Moments {
  public static final long SECOND = 1_000_000;
  public static final long MINUTE = 60 * SECOND;
  public static final long HOUR = 60 * MINUTE;
  public static final long DAY = 24 * HOUR;

  /** 2000-01-01, from which PostgreSQL counts. */
  public static final long POSTGRES_EPOCH_DAY = 10_957;

  public static final long FIRST_DAY = LocalDate.of(-4713, 11, 24).toEpochDay();
  public static final long LAST_DAY = LocalDate.of(5_874_897, 12, 31).toEpochDay();

  /** Thirty years short of PostgreSQL's, which counts from 2000 where we count from 1970. */
  public static final long LAST_TIMESTAMP_DAY = LocalDate.of(294_246, 12, 31).toEpochDay();

  private Moments() {}

  /** The day, or an error if it is not a DATE. */
  public static long checkedDate(long day) {
    if (day < FIRST_DAY || day > LAST_DAY) {
      throw outOfRange("date");
    }
    return day;
  }

  /** The timestamp that lies {@code micros} after the start of a day, or an error. */
  public static long timestamp(long day, long micros) {
    long whole = day + Math.floorDiv(micros, DAY);
    if (whole < FIRST_DAY || whole > LAST_TIMESTAMP_DAY) {
      throw outOfRange("timestamp");
    }
    return whole * DAY + Math.floorMod(micros, DAY);
  }

  /**
   * A time with only the digits of its type. As in PostgreSQL, a half goes away from the year 2000.
   */
  public static long rounded(long micros, DataType type) {
    if (type.precision() == 0) {
      return micros;
    }
    long unit = Math.powExact(10L, DataType.MAX_SECOND_DIGITS - type.secondDigits());
    boolean halfGoesUp = type.kind() == DataType.Kind.TIME || micros >= POSTGRES_EPOCH_DAY * DAY;
    return Math.floorDiv(micros + (halfGoesUp ? unit : unit - 1) / 2, unit) * unit;
  }

  public static long day(long micros) {
    return Math.floorDiv(micros, DAY);
  }

  public static long timeOfDay(long micros) {
    return Math.floorMod(micros, DAY);
  }

  /** What the zone's clocks show at an instant. */
  public static long toLocal(long instant, ZoneId zone) {
    ZoneOffset offset =
        zone instanceof ZoneOffset fixed
            ? fixed
            : zone.getRules().getOffset(Instant.ofEpochSecond(Math.floorDiv(instant, SECOND)));
    return instant + offset.getTotalSeconds() * SECOND;
  }

  /** The instant at which the zone's clocks show a time; the later one where that is in doubt. */
  public static long toInstant(long local, ZoneId zone) {
    LocalDateTime time =
        LocalDateTime.ofEpochSecond(Math.floorDiv(local, SECOND), 0, ZoneOffset.UTC);
    long second = time.atZone(zone).withLaterOffsetAtOverlap().toEpochSecond();
    return timestamp(0, second * SECOND + Math.floorMod(local, SECOND));
  }

  public static IsochronException outOfRange(String type) {
    return SqlState.DATETIME_OUT_OF_RANGE.error(type + " out of range");
  }
}
