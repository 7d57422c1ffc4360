package io.isochron.pgvalues;

import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Moments;

/** The types that are one big-endian number. Dates and timestamps count from 2000-01-01. */
final class NumberBinary implements ValueFormat, PlainNumbers {

  private final DataType type;
  private final int width;
  private final long epoch;
  private final boolean isReal;

  // Values in this range are what was sent, plus the epoch.
  private final long least;
  private final long greatest;

  NumberBinary(DataType type) {
    this.type = type;
    this.width = PgTypes.size(type);
    this.isReal = type.equals(DataType.REAL);
    this.epoch =
        switch (type.kind()) {
          case DATE -> Moments.POSTGRES_EPOCH_DAY;
          case TIMESTAMP, TIMESTAMPTZ -> Moments.POSTGRES_EPOCH_DAY * Moments.DAY;
          default -> 0;
        };
    long[] range =
        switch (type.kind()) {
          case BOOLEAN -> new long[] {0, 1};
          case TIME -> new long[] {0, Moments.DAY};
          case DATE -> new long[] {Moments.FIRST_DAY, Moments.LAST_DAY};
          case TIMESTAMP, TIMESTAMPTZ ->
              new long[] {
                Moments.FIRST_DAY * Moments.DAY, Moments.LAST_TIMESTAMP_DAY * Moments.DAY
              };
          default -> new long[] {Long.MIN_VALUE, Long.MAX_VALUE};
        };
    least = range[0];
    greatest = range[1];
  }

  @Override
  public void parse(byte[] source, int from, int to, Vector out) {
    BigEndian.requireLength(type, width, to - from);
    long sent = BigEndian.read(source, from, width);
    long value =
        switch (type.kind()) {
          case BOOLEAN -> sent == 0 ? 0 : 1;
          case DOUBLE ->
              Double.doubleToLongBits(
                  isReal ? Float.intBitsToFloat((int) sent) : Double.longBitsToDouble(sent));
          case DATE -> date(sent);
          case TIME -> time(sent);
          case TIMESTAMP, TIMESTAMPTZ -> timestamp(sent);
          default -> sent;
        };
    ((LongVector) out).append(value);
  }

  @Override
  public long parsePlain(byte[] source, int from, int to) {
    long value = to - from == width ? BigEndian.read(source, from, width) + epoch : NOT_PLAIN;
    return value >= least && value <= greatest ? value : NOT_PLAIN;
  }

  private static long time(long sent) {
    if (sent < 0 || sent > Moments.DAY) {
      throw Moments.outOfRange("time");
    }
    return sent;
  }

  private long date(long sent) {
    if (sent == Integer.MIN_VALUE || sent == Integer.MAX_VALUE) {
      throw IsoDates.infinite();
    }
    if (sent + epoch < Moments.FIRST_DAY || sent + epoch > Moments.LAST_DAY) {
      throw SqlState.DATETIME_OUT_OF_RANGE.error("date out of range");
    }
    return sent + epoch;
  }

  private long timestamp(long sent) {
    if (sent == Long.MIN_VALUE || sent == Long.MAX_VALUE) {
      throw IsoDates.infinite();
    }
    // A sum that wraps around lies far below the first day.
    if (!IsoDates.isTimestamp(sent + epoch)) {
      throw SqlState.DATETIME_OUT_OF_RANGE.error("timestamp out of range");
    }
    return sent + epoch;
  }

  @Override
  public void write(Vector vector, int row, ByteSink out) {
    long value = ((LongVector) vector).get(row);
    BigEndian.write(
        isReal ? Float.floatToIntBits((float) Double.longBitsToDouble(value)) : value - epoch,
        width,
        out);
  }

  @Override
  public boolean hasPlainValues() {
    return type.kind() != DataType.Kind.DOUBLE;
  }
}
