package io.isochron.pgvalues;

import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Moments;

/** A time or a timestamp that keeps fewer than six digits of a second. */
record RoundedTime<F extends ValueFormat & PlainNumbers>(DataType type, F exact)
    implements ValueFormat, PlainNumbers {
  static <F extends ValueFormat & PlainNumbers> ValueFormat of(DataType type, F exact) {
    return type.secondDigits() == DataType.MAX_SECOND_DIGITS
        ? exact
        : new RoundedTime<>(type, exact);
  }

  @Override
  public void parse(byte[] source, int from, int to, Vector out) {
    exact.parse(source, from, to, out);
    LongVector times = (LongVector) out;
    long rounded = Moments.rounded(times.get(times.size() - 1), type);
    times.truncate(times.size() - 1);
    times.append(Moments.timestamp(0, rounded));
  }

  @Override
  public long parsePlain(byte[] source, int from, int to) {
    long micros = exact.parsePlain(source, from, to);
    return micros == NOT_PLAIN ? NOT_PLAIN : Moments.rounded(micros, type);
  }

  @Override
  public void write(Vector vector, int row, ByteSink out) {
    exact.write(vector, row, out);
  }
}
