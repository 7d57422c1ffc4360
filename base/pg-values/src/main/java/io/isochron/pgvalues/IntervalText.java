package io.isochron.pgvalues;

import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.schema.Interval;

/** Intervals, printed under IntervalStyle postgres. */
final class IntervalText implements ValueFormat {
  @Override
  public void parse(byte[] source, int from, int to, Vector out) {
    new WrittenInterval(source, from, to).value().appendTo(out);
  }

  @Override
  public void write(Vector vector, int row, ByteSink out) {
    Interval interval = Interval.get(vector, row);
    long previous = writePart(interval.months() / 12, " year", 0, out);
    previous = writePart(interval.months() % 12, " mon", previous, out);
    previous = writePart(interval.days(), " day", previous, out);
    if (interval.micros() != 0 || previous == 0) {
      beginPart(interval.micros(), previous, out);
      if (interval.micros() < 0) {
        out.writeByte('-');
      }
      IsoDates.writeTime(interval.micros(), out);
    }
  }

  /** Returns the last amount written, or 0 if there is none yet. */
  private static long writePart(long amount, String unit, long previous, ByteSink out) {
    if (amount == 0) {
      return previous;
    }
    beginPart(amount, previous, out);
    Ascii.writeNumber(amount, 1, out);
    Ascii.write(amount == 1 ? unit : unit + "s", out);
    return amount;
  }

  private static void beginPart(long amount, long previous, ByteSink out) {
    if (previous != 0) {
      Ascii.write(previous < 0 && amount > 0 ? " +" : " ", out);
    }
  }
}
