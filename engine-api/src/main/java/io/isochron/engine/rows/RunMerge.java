package io.isochron.engine.rows;

import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeyRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The entries of several runs, in order of key and then delta. A version that its own run does not
 * end is ended here by the key's next entry.
 */
final class RunMerge extends Entries {
  /** Whether the entry in hand is the first of its key. */
  boolean firstOfKey;

  private boolean lastOfKey = true;
  private final byte @Nullable [] endKey;

  /** The cursors from {@code head} on have an entry in hand, and are sorted by it. */
  private final RunCursor[] cursors;

  private int head;

  RunMerge(List<Run> runs, KeyRange keys) {
    endKey = keys.to();
    cursors = new RunCursor[runs.size()];
    head = cursors.length;
    for (Run run : runs) {
      RunCursor cursor = new RunCursor(run);
      cursor.skipTo(keys.from());
      if (cursor.advance()) {
        cursors[--head] = cursor;
        sink(cursor);
      }
    }
  }

  @Override
  protected boolean advance() {
    if (head == cursors.length) {
      return false;
    }
    RunCursor least = cursors[head];
    if (endKey != null && least.compareKey(endKey, 0, endKey.length) >= 0) {
      return false;
    }
    long prefix = least.prefix;
    take(least);
    if (least.advance()) {
      sink(least);
    } else {
      head++;
    }
    firstOfKey = lastOfKey;
    lastOfKey =
        head == cursors.length
            || cursors[head].prefix != prefix
            || compare(cursors[head], this) != 0;
    if (!lastOfKey && to == ColumnIds.CURRENT) {
      to = cursors[head].from;
    }
    return true;
  }

  /** Moves the cursor at the head to its place. Runs are few, and the largest mostly stays put. */
  private void sink(RunCursor cursor) {
    int place = head;
    for (; place + 1 < cursors.length && precedes(cursors[place + 1], cursor); place++) {
      cursors[place] = cursors[place + 1];
    }
    if (place != head) {
      cursors[place] = cursor;
    }
  }

  private static boolean precedes(RunCursor one, RunCursor other) {
    if (one.prefix != other.prefix) {
      return one.prefix < other.prefix;
    }
    int order = compare(one, other);
    return order != 0 ? order < 0 : one.from < other.from;
  }

  /** Compares keys whose prefixes are equal. */
  private static int compare(Entries one, Entries other) {
    int length = one.keyEnd - one.keyStart;
    return length <= Long.BYTES
        ? length - (other.keyEnd - other.keyStart)
        : one.compareKey(other.data, other.keyStart, other.keyEnd);
  }
}
