package io.isochron.pgvalues;

import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Interval;
import java.nio.ByteBuffer;

/** Microseconds, days, then months. */
final class IntervalBinary implements ValueFormat {
  @Override
  public void parse(byte[] source, int from, int to, Vector out) {
    BigEndian.requireLength(DataType.INTERVAL, Interval.BYTES, to - from);
    ByteBuffer in = ByteBuffer.wrap(source, from, Interval.BYTES);
    long micros = in.getLong();
    int days = in.getInt();
    new Interval(in.getInt(), days, micros).appendTo(out);
  }

  @Override
  public void write(Vector vector, int row, ByteSink out) {
    Interval interval = Interval.get(vector, row);
    BigEndian.write(interval.micros(), Long.BYTES, out);
    BigEndian.write(interval.days(), Integer.BYTES, out);
    BigEndian.write(interval.months(), Integer.BYTES, out);
  }
}
