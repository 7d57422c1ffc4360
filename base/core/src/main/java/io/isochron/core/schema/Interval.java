package io.isochron.core.schema;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.function.DoubleUnaryOperator;

/** An INTERVAL, with its arithmetic. Spans compare as if a month were 30 days of 24 hours. */
public record Interval(int months, int days, long micros) implements Comparable<Interval> {
  public static final int DAYS_IN_MONTH = 30;

  public static final int BYTES = 16;
  private static final double SECONDS_IN_DAY = 86_400;

  public static Interval get(Vector vector, int row) {
    byte[] data = ((BytesVector) vector).data();
    int at = ((BytesVector) vector).start(row);
    return new Interval(
        Bytes.getInt(data, at + 12), Bytes.getInt(data, at + 8), Bytes.getLong(data, at));
  }

  public void appendTo(Vector out) {
    int at = ((BytesVector) out).appendRoom(BYTES);
    byte[] data = ((BytesVector) out).data();
    Bytes.setLong(data, at, micros);
    Bytes.setInt(data, at + 8, days);
    Bytes.setInt(data, at + 12, months);
  }

  /** The time from one timestamp to another, in days and less. */
  public static Interval between(long from, long to) {
    try {
      long micros = Math.subtractExact(to, from);
      return new Interval(0, (int) (micros / Moments.DAY), micros % Moments.DAY);
    } catch (ArithmeticException e) {
      throw outOfRange(e);
    }
  }

  /** The time from one timestamp to another on the zone's clocks, in months, days and less. */
  public static Interval age(long from, long to, ZoneId zone) {
    if (to < from) {
      return age(/* from= */ to, /* to= */ from, zone).negated();
    }
    long start = Moments.toLocal(from, zone);
    long end = Moments.toLocal(to, zone);
    LocalDate first = LocalDate.ofEpochDay(Moments.day(start));
    LocalDate last = LocalDate.ofEpochDay(Moments.day(end));
    long time = Moments.timeOfDay(end) - Moments.timeOfDay(start);
    int days = last.getDayOfMonth() - first.getDayOfMonth() - (time < 0 ? 1 : 0);
    int months =
        12 * (last.getYear() - first.getYear()) + last.getMonthValue() - first.getMonthValue();
    // A borrowed month has as many days as the one in which the time began.
    return days < 0
        ? new Interval(months - 1, days + first.lengthOfMonth(), Moments.timeOfDay(time))
        : new Interval(months, days, Moments.timeOfDay(time));
  }

  public Interval plus(Interval other) {
    try {
      return new Interval(
          Math.addExact(months, other.months),
          Math.addExact(days, other.days),
          Math.addExact(micros, other.micros));
    } catch (ArithmeticException e) {
      throw outOfRange(e);
    }
  }

  public Interval negated() {
    try {
      return new Interval(
          Math.negateExact(months), Math.negateExact(days), Math.negateExact(micros));
    } catch (ArithmeticException e) {
      throw outOfRange(e);
    }
  }

  /** Multiplies or divides each part. Fractions of months become days, and of days, time. */
  public Interval scaled(DoubleUnaryOperator scale) {
    double newMonths = scale.applyAsDouble(months);
    double newDays = scale.applyAsDouble(days);
    double spareDays = toSixPlaces(newMonths % 1 * DAYS_IN_MONTH);
    double spareSeconds = toSixPlaces((newDays % 1 + spareDays % 1) * SECONDS_IN_DAY);
    double allDays =
        (double) (long) newDays + (long) spareDays + (long) (spareSeconds / SECONDS_IN_DAY);
    double newMicros =
        Math.rint(
            scale.applyAsDouble((double) micros) + spareSeconds % SECONDS_IN_DAY * Moments.SECOND);
    if (!(Math.abs(newMonths) < 0x1p31
        && Math.abs(allDays) < 0x1p31
        && Math.abs(newMicros) < 0x1p63)) {
      throw Moments.outOfRange("interval");
    }
    return new Interval((int) newMonths, (int) allDays, (long) newMicros);
  }

  private static double toSixPlaces(double value) {
    return Math.rint(value * 1e6) / 1e6;
  }

  /** The timestamp moved by the months and then the days on the zone's clocks, then by the time. */
  public long addTo(long timestamp, ZoneId zone) {
    long moved = timestamp;
    if (months != 0) {
      long local = Moments.toLocal(moved, zone);
      long day = LocalDate.ofEpochDay(Moments.day(local)).plusMonths(months).toEpochDay();
      moved = Moments.toInstant(Moments.timestamp(day, Moments.timeOfDay(local)), zone);
    }
    if (days != 0) {
      moved = Moments.toInstant(Moments.timestamp(days, Moments.toLocal(moved, zone)), zone);
    }
    return Moments.timestamp(
        Moments.day(moved) + Moments.day(micros),
        Moments.timeOfDay(moved) + Moments.timeOfDay(micros));
  }

  /** The length in whole days; {@link Moments#timeOfDay} of the microseconds is the rest. */
  public long wholeDays() {
    return (long) months * DAYS_IN_MONTH + days + Moments.day(micros);
  }

  @Override
  public int compareTo(Interval other) {
    int order = Long.compare(wholeDays(), other.wholeDays());
    return order != 0
        ? order
        : Long.compare(Moments.timeOfDay(micros), Moments.timeOfDay(other.micros));
  }

  private static IsochronException outOfRange(ArithmeticException cause) {
    return SqlState.DATETIME_OUT_OF_RANGE.error("interval out of range", cause);
  }
}
