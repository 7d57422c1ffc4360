package io.isochron.executor.operator;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.LongVector;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Interval;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import java.time.ZoneId;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** The rows of {@code generate_series}. */
public final class Series implements RowCursor {
  private final long stop;
  private final boolean rises;
  private final LongUnaryOperator step;
  private long next;
  private boolean ended;

  private Series(long start, long stop, int direction, LongUnaryOperator step) {
    if (direction == 0) {
      throw SqlState.INVALID_PARAMETER.error("step size cannot equal zero");
    }
    this.next = start;
    this.stop = stop;
    this.step = step;
    rises = direction > 0;
  }

  public static Series ofNumbers(long start, long stop, long step) {
    return new Series(start, stop, Long.signum(step), it -> it + step);
  }

  /** Each step starts from the last value, so a month after 31 January stays on the 28th. */
  public static Series ofTimes(long start, long stop, Interval step, ZoneId zone) {
    return new Series(
        start,
        stop,
        Integer.signum(step.compareTo(new Interval(0, 0, 0))),
        it -> step.addTo(it, zone));
  }

  @Override
  public @Nullable Rows next() {
    LongVector values = new LongVector(0);
    while (!ended && values.size() < Batch.ROWS && (rises ? next <= stop : next >= stop)) {
      long value = next;
      values.append(value);
      next = step.applyAsLong(value);
      ended = rises ? next <= value : next >= value; // As when a number wraps round.
    }
    return values.size() == 0 ? null : new Rows(values.size(), values);
  }
}
