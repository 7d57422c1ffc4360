package io.isochron.pgvalues;

import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Moments;

/** Dates. A time or a zone after the date is checked and dropped. */
final class DateText implements ValueFormat, PlainNumbers {
  private final boolean strict;

  DateText(boolean strict) {
    this.strict = strict;
  }

  static IsochronException notStrict(byte[] source, int from, int to) {
    return SqlState.INVALID_DATETIME.error(
        Ascii.quoted(source, from, to)
            + " is not exactly a value of its column in ISO's spelling, which STRICT asks for");
  }

  @Override
  public void parse(byte[] source, int from, int to, Vector out) {
    long day = parsePlain(source, from, to);
    ((LongVector) out).append(day == NOT_PLAIN ? parseAny(source, from, to) : day);
  }

  @Override
  public long parsePlain(byte[] source, int from, int to) {
    return to - from == IsoDates.DATE_LENGTH ? IsoDates.parseDate(source, from) : NOT_PLAIN;
  }

  private long parseAny(byte[] source, int from, int to) {
    if (strict) {
      throw notStrict(source, from, to);
    }
    long day = new WrittenMoment("date", source, from, to).day();
    if (day < Moments.FIRST_DAY || day > Moments.LAST_DAY) {
      throw SqlState.DATETIME_OUT_OF_RANGE.error(
          "date out of range: " + Ascii.quoted(source, from, to));
    }
    return day;
  }

  @Override
  public void write(Vector vector, int row, ByteSink out) {
    long day = ((LongVector) vector).get(row);
    IsoDates.writeDate(day, out);
    IsoDates.writeEra(day, out);
  }
}
