package io.isochron.executor.window;

import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.executor.plan.WindowCall;

/**
 * An aggregate over each row's frame. An exact sum of doubles or a minimum cannot take a row back,
 * so a frame that slides is kept in two parts: a front, whose every tail is known, and a back that
 * only grows. When the front is used up, the whole frame becomes the front.
 */
final class FrameAggregate implements Computation {
  /** A frame of no more rows is quicker to add up afresh. */
  private static final int SHORT_FRAME = 32;

  private final Frames frames;
  private final Growth growth;
  private final Fold back;
  private final Fold both;
  private final Tails front;
  private final ByteSink backState = new ByteSink(16);

  // The last frame: its front, and then its back.
  private long from;
  private long middle;
  private long to;

  FrameAggregate(WindowCall.Aggregated window, RowReader arguments, Frames frames, Growth growth) {
    this.frames = frames;
    this.growth = growth;
    back = new Fold(window.call(), arguments, growth);
    both = back.another();
    front = new Tails(back.another(), growth.states());
  }

  @Override
  public void begin(long first, long end) {
    frames.begin(first, end);
    from = first;
    emptyBackAt(first);
  }

  @Override
  public void append(long first, long end, Vector out) {
    for (long row = first; row < end; row++) {
      long start = frames.start(row);
      long stop = frames.end(row, start);
      if (start == from && stop == to && row > first) {
        out.append(out, out.size() - 1);
      } else {
        slideTo(start, stop);
        whole().appendResult(out);
      }
      growth.appended(out);
    }
  }

  private void slideTo(long start, long stop) {
    if (start > middle && back.isMergeable() && stop - start > SHORT_FRAME) {
      front.cover(start, stop);
      emptyBackAt(stop);
    } else if (start > middle) {
      emptyBackAt(start);
    }
    back.add(to, stop);
    from = start;
    to = stop;
  }

  private void emptyBackAt(long row) {
    back.clear();
    middle = row;
    to = row;
  }

  private Fold whole() {
    if (from == middle) {
      return back;
    }
    both.clear();
    front.addTo(both, from);
    backState.truncate(0);
    back.save(backState);
    both.merge(backState, 0);
    return both;
  }
}
