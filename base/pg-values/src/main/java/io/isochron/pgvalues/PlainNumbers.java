package io.isochron.pgvalues;

import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;

/** A format of values that are longs, with a quick reading of their usual spelling. */
interface PlainNumbers extends PlainValues {
  long NOT_PLAIN = Long.MIN_VALUE;

  /** What {@link ValueFormat#parse} would append, or {@link #NOT_PLAIN} to leave it to that. */
  long parsePlain(byte[] source, int from, int to);

  @Override
  default int parsePlain(Cells cells, int from, int to, Vector out) {
    int shift = ((LongVector) out).extend(to - from) - from;
    long[] values = ((LongVector) out).values();
    byte[] text = cells.text;
    int[] starts = cells.starts;
    int[] ends = cells.ends;
    int step = cells.step;

    int cell = from;
    for (int field = cells.place(cell); cell < to; cell++, field += step) {
      int start = starts[field];
      int end = ends[field];
      if (cells.isNull(start, end)) {
        values[shift + cell] = 0;
        cells.addNull(shift + cell);
        continue;
      }
      if (start < 0) {
        break;
      }

      // Naming the commonest formats lets the compiler inline them, which a call to any would not.
      long value =
          switch (this) {
            case IntegerText format -> format.parsePlain(text, start, end);
            case DecimalText format -> format.parsePlain(text, start, end);
            case DateText format -> format.parsePlain(text, start, end);
            case TimestampText format -> format.parsePlain(text, start, end);
            default -> parsePlain(text, start, end);
          };
      if (value == NOT_PLAIN) {
        break;
      }
      values[shift + cell] = value;
    }
    out.truncate(shift + cell);
    return cell;
  }
}
