package io.isochron.executor.window;

import io.isochron.executor.plan.SortKey;
import io.isochron.executor.plan.WindowCall;
import io.isochron.executor.rows.Collation;
import java.util.List;

/** Finds the frame of each row of a partition, one row after another. */
final class Frames {
  private final WindowCall.Frame frame;
  private final Peers current;
  private final Edge start;
  private final Edge end;

  private final Collation rangeOrder;
  private long first;
  private long limit;

  /** One end of the frame, which only ever moves forwards. */
  private final class Edge {
    /** 0 for the first row in the frame, and 1 for the first after it. */
    final int past;

    final Peers peers;
    final RowReader keys;
    final RowReader bounds;
    long row;

    Edge(int past, RowReader marks, RowReader range) {
      this.past = past;
      peers = new Peers(marks);
      boolean isRange = frame.unit() == WindowCall.Unit.RANGE;
      keys = isRange ? range.ofColumn(0) : range;
      bounds = isRange ? range.ofColumn(1 + past) : range;
    }

    long of(long at, long offset) {
      long distance = Math.clamp(offset, first - limit - 1, limit - first) + past;
      return switch (frame.unit()) {
        case ROWS -> Math.clamp(at + distance, first, limit);
        case GROUPS ->
            distance == 1 ? current.at(at).end() : peers.startOf(current.at(at).group() + distance);
        case RANGE -> passBound(bounds.seek(at));
      };
    }

    private long passBound(int bound) {
      for (; row < limit; row++) {
        int key = keys.seek(row);
        if (rangeOrder.compare(keys.page(), key, bounds.page(), bound) >= past) {
          break;
        }
      }
      return row;
    }
  }

  /**
   * The frames of a window with this order, which for a RANGE has one key.
   *
   * @param range reads the values of {@link WindowCall.Frame#range}
   */
  Frames(WindowCall.Frame frame, List<SortKey> order, RowReader marks, RowReader range) {
    this.frame = frame;
    rangeOrder =
        new Collation(
            frame.range().stream().limit(1).map(key -> order.getFirst().map(_ -> key)).toList());
    current = new Peers(marks);
    start = new Edge(0, marks, range);
    end = new Edge(1, marks, range);
  }

  void begin(long from, long to) {
    first = from;
    limit = to;
    current.begin(from, to);
    start.peers.begin(from, to);
    end.peers.begin(from, to);
    start.row = from;
    end.row = from;
  }

  long start(long row) {
    Long offset = frame.start();
    return offset == null ? first : start.of(row, offset);
  }

  /** The row after the frame, which is never before its start. */
  long end(long row, long frameStart) {
    Long offset = frame.end();
    return offset == null ? limit : Math.max(end.of(row, offset), frameStart);
  }
}
