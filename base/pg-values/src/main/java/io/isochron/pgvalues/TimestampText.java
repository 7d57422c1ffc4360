package io.isochron.pgvalues;

import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Moments;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;

/** Timestamps. One without time zone checks and drops a zone that the text gives. */
final class TimestampText implements ValueFormat, PlainNumbers {
  private static final int PLAIN_LENGTH = IsoDates.DATE_LENGTH + 1 + IsoDates.TIME_LENGTH;

  private final boolean zoned;
  private final ZoneId session;
  private final ZoneId zone;
  private final boolean strict;

  /** Even UTC is refused, since the column's other times may be those of the session's zone. */
  private final boolean dropsNoOffset;

  TimestampText(boolean zoned, ZoneId zone, boolean strict) {
    this.strict = strict;
    this.zoned = zoned;
    session = zoned ? zone : ZoneOffset.UTC;
    this.zone = zoned ? zone.normalized() : ZoneOffset.UTC;
    dropsNoOffset = strict && !zoned && !zone.normalized().equals(ZoneOffset.UTC);
  }

  @Override
  public void parse(byte[] source, int from, int to, Vector out) {
    long micros = parsePlain(source, from, to);
    ((LongVector) out).append(micros == NOT_PLAIN ? parseAny(source, from, to) : micros);
  }

  @Override
  public long parsePlain(byte[] source, int from, int to) {
    if (to - from < PLAIN_LENGTH) {
      return NOT_PLAIN;
    }
    int gap = from + IsoDates.DATE_LENGTH;
    int timeEnd = from + PLAIN_LENGTH;
    if (timeEnd < to && source[timeEnd] == '.') {
      timeEnd = Ascii.skipDigits(source, timeEnd + 1, to);
    }
    long day = IsoDates.parseDate(source, from);
    long time = IsoDates.parseTime(source, gap + 1, timeEnd);
    if (day == NOT_PLAIN || time == NOT_PLAIN || source[gap] != ' ' && source[gap] != 'T') {
      return NOT_PLAIN;
    }
    long local = day * Moments.DAY + time;
    if (timeEnd == to) {
      return !zoned ? local : isInDoubt(local) ? NOT_PLAIN : toUtc(local, zone);
    }
    long offset = IsoDates.parseOffset(source, timeEnd, to);
    if (offset == NOT_PLAIN || dropsNoOffset || strict && !zoned && offset != 0) {
      return NOT_PLAIN;
    }
    return zoned ? local - offset * Moments.SECOND : local;
  }

  private long parseAny(byte[] source, int from, int to) {
    if (strict && !endsWithDateOrMinute(source, from, to)) {
      throw DateText.notStrict(source, from, to);
    }
    WrittenMoment moment =
        new WrittenMoment(zoned ? "timestamp with time zone" : "timestamp", source, from, to);
    if (moment.day() >= Moments.FIRST_DAY - 1 && moment.day() <= Moments.LAST_TIMESTAMP_DAY + 1) {
      long local = moment.day() * Moments.DAY + moment.time();
      long micros = zoned ? toUtc(local, moment.zone(session, local)) : local;
      if (zoned && isInDoubt(local)) {
        throw DateText.notStrict(source, from, to);
      }
      if (IsoDates.isTimestamp(micros)) {
        return micros;
      }
    }
    throw SqlState.DATETIME_OUT_OF_RANGE.error(
        "timestamp out of range: " + Ascii.quoted(source, from, to));
  }

  private static boolean endsWithDateOrMinute(byte[] source, int from, int to) {
    int rest = to - from - IsoDates.DATE_LENGTH;
    return (rest == 0
            || rest == " 12:34".length() && source[to - 3] == ':' && Ascii.isDigit(source[to - 5]))
        && IsoDates.parseDate(source, from) != NOT_PLAIN;
  }

  private static LocalDateTime clock(long local) {
    return LocalDateTime.ofEpochSecond(Math.floorDiv(local, Moments.SECOND), 0, ZoneOffset.UTC);
  }

  private boolean isInDoubt(long local) {
    return strict
        && !(zone instanceof ZoneOffset)
        && zone.getRules().getTransition(clock(local)) != null;
  }

  /** A time that the clocks skipped or showed twice takes the later of its two readings. */
  private static long toUtc(long local, ZoneId zone) {
    if (zone instanceof ZoneOffset fixed) {
      return local - fixed.getTotalSeconds() * Moments.SECOND;
    }
    LocalDateTime time = clock(local);
    ZoneOffsetTransition change = zone.getRules().getTransition(time);
    return toUtc(
        local,
        change == null || change.isGap()
            ? zone.getRules().getOffset(time)
            : change.getOffsetAfter());
  }

  @Override
  public void write(Vector vector, int row, ByteSink out) {
    long micros = ((LongVector) vector).get(row);
    int offset =
        (zone instanceof ZoneOffset fixed
                ? fixed
                : zone.getRules()
                    .getOffset(Instant.ofEpochSecond(Math.floorDiv(micros, Moments.SECOND))))
            .getTotalSeconds();
    long local = micros + offset * Moments.SECOND;
    long day = Math.floorDiv(local, Moments.DAY);
    IsoDates.writeDate(day, out);
    out.writeByte(' ');
    IsoDates.writeTime(Math.floorMod(local, Moments.DAY), out);
    if (zoned) {
      IsoDates.writeOffset(offset, out);
    }
    IsoDates.writeEra(day, out);
  }
}
