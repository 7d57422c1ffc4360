package io.isochron.executor.window;

/** Walks forwards over the groups of one partition's rows that its order cannot tell apart. */
final class Peers {
  // How a row stands to the one before it.
  static final long PEER = 0;
  static final long NEW_GROUP = 1;
  static final long NEW_PARTITION = 2;

  private static final long UNKNOWN = -1;

  private final RowReader marks;
  private long limit;
  private long group;
  private long start;
  private long end;

  Peers(RowReader marks) {
    this.marks = marks.another();
  }

  /** Goes to the first group of the partition with the rows {@code from} up to {@code to}. */
  void begin(long from, long to) {
    limit = to;
    group = 0;
    start = from;
    end = UNKNOWN;
  }

  /** Goes on to the group of a row. */
  Peers at(long row) {
    while (end() <= row) {
      step();
    }
    return this;
  }

  /** Goes on to a group, and returns its first row; or the partition's end, if there is none. */
  long startOf(long wanted) {
    while (group < wanted && start < limit) {
      step();
    }
    return start;
  }

  /** Counts from 0. */
  long group() {
    return group;
  }

  long start() {
    return start;
  }

  long end() {
    if (end == UNKNOWN) {
      end = start + 1;
      while (end < limit && marks.longAt(end, 0) == PEER) {
        end++;
      }
    }
    return end;
  }

  private void step() {
    start = end();
    end = UNKNOWN;
    group++;
  }
}
