package io.isochron.executor.window;

import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Bytes;
import io.isochron.executor.aggregate.Accumulator;
import io.isochron.executor.aggregate.Accumulators;
import io.isochron.executor.plan.AggregateCall;
import io.isochron.executor.rows.Rows;
import java.util.Arrays;

/** One aggregate of some of a window's rows, which can be begun afresh cheaply. */
final class Fold {
  /** Making an accumulator costs more than a short frame, so each serves so many as its groups. */
  private static final int GROUPS = 256;

  private static final int MOST_STALE_BYTES = 1 << 20;

  private final AggregateCall call;
  private final RowReader arguments;
  private final Growth growth;
  private Accumulator accumulator;
  private int group;
  private int[] groups = {};

  Fold(AggregateCall call, RowReader arguments, Growth growth) {
    this.call = call;
    this.arguments = arguments;
    this.growth = growth;
    accumulator = newAccumulator(call);
  }

  private static Accumulator newAccumulator(AggregateCall call) {
    Accumulator accumulator = Accumulators.create(call);
    accumulator.grow(GROUPS);
    return accumulator;
  }

  /** An empty fold of the same call. */
  Fold another() {
    return new Fold(call, arguments.another(), growth);
  }

  /** Whether it can {@link #save} and {@link #merge}. */
  boolean isMergeable() {
    return accumulator instanceof Accumulator.Mergeable;
  }

  void clear() {
    if (++group == GROUPS || accumulator.byteSize() > MOST_STALE_BYTES) {
      accumulator = newAccumulator(call);
      group = 0;
    }
  }

  void add(long from, long to) {
    for (long row = from; row < to; ) {
      int at = arguments.seek(row);
      Rows page = arguments.page();
      int count = (int) Math.min(to - row, page.count() - at);
      groups = groups.length < page.count() ? new int[page.count()] : groups;
      Arrays.fill(groups, at, at + count, group);
      accumulator.add(groups, page, at, at + count);
      growth.read(count);
      row += count;
    }
  }

  /** The length goes first, since a state may be empty, as that of a minimum of no values is. */
  void save(ByteSink out) {
    int at = out.extend(Integer.BYTES);
    ((Accumulator.Mergeable) accumulator).save(group, out);
    Bytes.setInt(out.array(), at, out.size() - at - Integer.BYTES);
  }

  /** Adds the state that was saved at a place. */
  void merge(ByteSink states, int at) {
    int from = at + Integer.BYTES;
    ((Accumulator.Mergeable) accumulator)
        .merge(
            group, new ByteSource(states.array(), from, from + Bytes.getInt(states.array(), at)));
  }

  void appendResult(Vector out) {
    accumulator.appendResult(group, out);
  }
}
