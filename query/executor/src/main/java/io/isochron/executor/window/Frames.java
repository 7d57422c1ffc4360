package io.isochron.executor.window;

import io.isochron.executor.plan.WindowCall;

/** Finds the frame of each row of a partition, one row after another. */
final class Frames {
  private final WindowCall.Frame frame;
  private final Peers current;
  private final Peers starts;
  private final Peers ends;
  private long first;
  private long limit;

  Frames(WindowCall.Frame frame, RowReader marks) {
    this.frame = frame;
    current = new Peers(marks);
    starts = new Peers(marks);
    ends = new Peers(marks);
  }

  void begin(long from, long to) {
    first = from;
    limit = to;
    current.begin(from, to);
    starts.begin(from, to);
    ends.begin(from, to);
  }

  long start(long row) {
    Long offset = frame.start();
    return offset == null ? first : boundary(starts, row, offset, 0);
  }

  /** The row after the frame, which is never before its start. */
  long end(long row, long start) {
    Long offset = frame.end();
    return offset == null ? limit : Math.max(boundary(ends, row, offset, 1), start);
  }

  private long boundary(Peers peers, long row, long offset, int past) {
    long distance = Math.clamp(offset, first - limit - 1, limit - first) + past;
    return switch (frame.unit()) {
      case ROWS -> Math.clamp(row + distance, first, limit);
      case GROUPS ->
          distance == 1 ? current.at(row).end() : peers.startOf(current.at(row).group() + distance);
    };
  }
}
