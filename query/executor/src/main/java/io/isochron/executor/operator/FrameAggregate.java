package io.isochron.executor.operator;

import io.isochron.core.batch.Vector;
import io.isochron.executor.aggregate.Accumulator;
import io.isochron.executor.aggregate.Accumulators;
import io.isochron.executor.plan.WindowCall;
import io.isochron.executor.rows.Rows;
import java.util.function.LongConsumer;

/**
 * An aggregate over each row's frame. A frame that only grows is added to; one that slides is added
 * up afresh, since an exact sum of doubles or a minimum cannot take a row back.
 */
final class FrameAggregate implements Windows.Computation {
  private final WindowCall.Aggregated window;
  private final Rows arguments;
  private final LongConsumer onGrowth;
  private final int[] oneGroup;

  /** {@code onGrowth} hears of the bytes of each result. */
  FrameAggregate(WindowCall.Aggregated window, Rows arguments, LongConsumer onGrowth) {
    this.window = window;
    this.arguments = arguments;
    this.onGrowth = onGrowth;
    oneGroup = new int[arguments.count()];
  }

  @Override
  public void append(Partition partition, Vector out) {
    WindowCall.Frame frame = window.frame();
    int size = partition.size();
    // A frame that runs to the end grows if the rows are taken backwards.
    boolean backwards = frame.end() == null && Accumulators.isMergeable(window.call());
    Vector results = window.type().newVector(size);
    int[] resultOfRow = new int[size];
    Accumulator accumulator = null;
    int from = 0;
    int to = 0;
    for (int i = 0; i < size; i++) {
      int row = backwards ? size - 1 - i : i;
      int start = partition.first() + partition.frameStart(frame, row);
      int end = partition.first() + partition.frameEnd(frame, row);
      if (accumulator == null || start != from || end != to) {
        if (accumulator == null || start > from || end < to) {
          accumulator = Accumulators.create(window.call());
          accumulator.grow(1);
          from = start;
          to = start;
        }
        accumulator.add(oneGroup, arguments, start, from);
        accumulator.add(oneGroup, arguments, to, end);
        accumulator.appendResult(0, results);
        from = start;
        to = end;
      }
      resultOfRow[row] = results.size() - 1;
      onGrowth.accept(Rows.byteSize(results, resultOfRow[row]));
    }
    out.appendRows(results, resultOfRow, 0, size);
  }
}
