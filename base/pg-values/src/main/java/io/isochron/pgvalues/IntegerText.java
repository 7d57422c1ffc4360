package io.isochron.pgvalues;

import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;

/** Decimal digits with an optional sign, between optional blanks. */
record IntegerText(DataType type, long max) implements ValueFormat, PlainNumbers {
  @Override
  public void parse(byte[] source, int from, int to, Vector out) {
    long plain = parsePlain(source, from, to);
    ((LongVector) out).append(plain == NOT_PLAIN ? parseAny(source, from, to) : plain);
  }

  @Override
  public long parsePlain(byte[] source, int from, int to) {
    int minus = Ascii.minus(source, from, to);
    long digits = Ascii.digits(source, from + minus, to);
    return (digits | max - digits) < 0 ? NOT_PLAIN : (digits ^ -minus) + minus;
  }

  private long parseAny(byte[] source, int from, int to) {
    int start = Ascii.trimStart(source, from, to);
    int first = start < to && Ascii.isSign(source[start]) ? start + 1 : start;
    int end = Ascii.skipDigits(source, first, to);
    boolean negative = first > start && source[start] == '-';
    // Counting below zero covers the least value too.
    long least = negative ? -max - 1 : -max;
    long value = 0;
    for (int at = first; at < end; at++) {
      int digit = source[at] - '0';
      if (value < Long.MIN_VALUE / 10 || value * 10 < least + digit) {
        throw SqlState.NUMBER_OUT_OF_RANGE.error(
            "value " + Ascii.quoted(source, from, to) + " is out of range for type " + type);
      }
      value = value * 10 - digit;
    }
    if (end == first || Ascii.trimStart(source, end, to) != to) {
      throw Ascii.badSyntax(SqlState.INVALID_TEXT, type, source, from, to);
    }
    return negative ? value : -value;
  }

  @Override
  public void write(Vector vector, int row, ByteSink out) {
    Ascii.writeNumber(((LongVector) vector).get(row), 1, out);
  }
}
