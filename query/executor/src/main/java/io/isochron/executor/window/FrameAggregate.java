package io.isochron.executor.window;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.executor.aggregate.Accumulator;
import io.isochron.executor.aggregate.Accumulators;
import io.isochron.executor.plan.WindowCall;
import io.isochron.executor.rows.Rows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * An aggregate over each row's frame. A frame that only grows is added to; one that slides is added
 * up afresh, since an exact sum of doubles or a minimum cannot take a row back.
 */
final class FrameAggregate implements Computation {
  /** Making an accumulator costs more than a short frame, so each serves so many as its groups. */
  private static final int GROUPS = 256;

  private static final int MOST_STALE_BYTES = 1 << 20;

  private final WindowCall.Aggregated window;
  private final RowReader arguments;
  private final Frames frames;
  private final Growth growth;

  /** A frame that runs to the end grows if the rows are taken backwards. */
  private final boolean backwards;

  private Accumulator accumulator;
  private int group = -1;
  private int[] groups = {};

  // The rows that the group has.
  private long from;
  private long to;

  private long limit;

  /** Going backwards, the state of the partition's last rows: one batch of them, two, and so on. */
  private final List<byte[]> tails = new ArrayList<>();

  FrameAggregate(WindowCall.Aggregated window, RowReader arguments, Frames frames, Growth growth) {
    this.window = window;
    this.arguments = arguments;
    this.growth = growth;
    this.frames = frames;
    accumulator = newAccumulator(window);
    backwards =
        window.frame().start() != null
            && window.frame().end() == null
            && accumulator instanceof Accumulator.Mergeable;
  }

  private static Accumulator newAccumulator(WindowCall.Aggregated window) {
    Accumulator accumulator = Accumulators.create(window.call());
    accumulator.grow(GROUPS);
    return accumulator;
  }

  @Override
  public void begin(long first, long end) {
    frames.begin(first, end);
    limit = end;
    tails.clear();
    restart(backwards ? end : first);
    while (backwards && from - first >= Batch.ROWS) {
      cover(from - Batch.ROWS, end);
      ByteSink state = new ByteSink(16);
      ((Accumulator.Mergeable) accumulator).save(group, state);
      tails.add(state.toArray());
    }
  }

  @Override
  public void append(long first, long end, Vector out) {
    if (backwards) {
      appendBackwards(first, (int) (end - first), out);
      return;
    }
    for (long row = first; row < end; row++) {
      long start = frames.start(row);
      long stop = frames.end(row, start);
      if (start > from) {
        restart(start);
      } else if (stop == to && row > first) {
        out.append(out, out.size() - 1);
        growth.appended(out);
        continue;
      }
      cover(start, stop);
      accumulator.appendResult(group, out);
      growth.appended(out);
    }
  }

  private void appendBackwards(long first, int count, Vector out) {
    long[] starts = new long[count];
    for (int i = 0; i < count; i++) {
      starts[i] = frames.start(first + i);
    }
    int batches = (int) ((limit - starts[count - 1]) / Batch.ROWS);
    restart(limit);
    if (batches > 0) {
      ((Accumulator.Mergeable) accumulator).merge(group, new ByteSource(tails.get(batches - 1)));
      from = limit - (long) batches * Batch.ROWS;
    }
    Vector results = window.type().newVector(count);
    int[] reversed = new int[count];
    for (int i = count - 1; i >= 0; i--) {
      cover(starts[i], limit);
      reversed[i] = results.size();
      accumulator.appendResult(group, results);
      growth.appended(results);
    }
    out.appendRows(results, reversed, 0, count);
  }

  /** Begins an empty group at a row. */
  private void restart(long row) {
    if (++group == GROUPS || accumulator.byteSize() > MOST_STALE_BYTES) {
      accumulator = newAccumulator(window);
      group = 0;
    }
    from = row;
    to = row;
  }

  /** Widens the group to these rows. */
  private void cover(long start, long end) {
    add(start, from);
    add(to, end);
    from = start;
    to = end;
  }

  private void add(long start, long end) {
    for (long row = start; row < end; ) {
      int at = arguments.seek(row);
      Rows page = arguments.page();
      int count = (int) Math.min(end - row, page.count() - at);
      groups = groups.length < page.count() ? new int[page.count()] : groups;
      Arrays.fill(groups, at, at + count, group);
      accumulator.add(groups, page, at, at + count);
      growth.read(count);
      row += count;
    }
  }
}
