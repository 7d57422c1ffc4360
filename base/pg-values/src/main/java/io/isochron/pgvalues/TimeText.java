package io.isochron.pgvalues;

import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import java.util.regex.Pattern;

/**
 * Times of day. A date before one, and a zone after it, are checked and dropped.
 *
 * @param strict whether to refuse them instead
 */
record TimeText(boolean strict) implements ValueFormat, PlainNumbers {
  private static final Pattern CLOCK_ALONE =
      Pattern.compile("\\d\\d?:\\d\\d(:\\d\\d(\\.\\d{1,6}0*)?)?( ?[ap]m)?");

  @Override
  public void parse(byte[] source, int from, int to, Vector out) {
    long micros = parsePlain(source, from, to);
    if (micros == NOT_PLAIN) {
      if (strict && !CLOCK_ALONE.matcher(Ascii.phrase(source, from, to)).matches()) {
        throw DateText.notStrict(source, from, to);
      }
      micros = WrittenMoment.timeOfDay(source, from, to);
    }
    ((LongVector) out).append(micros);
  }

  @Override
  public long parsePlain(byte[] source, int from, int to) {
    return to - from < IsoDates.TIME_LENGTH ? NOT_PLAIN : IsoDates.parseTime(source, from, to);
  }

  @Override
  public void write(Vector vector, int row, ByteSink out) {
    IsoDates.writeTime(((LongVector) vector).get(row), out);
  }
}
