package io.isochron.engine.rows;

import io.isochron.core.bytes.Hash;
import io.isochron.engine.Scan;
import java.util.Arrays;
import java.util.List;

/**
 * The entries of the keys that a scan's deltas changed, as {@link RunMerge} gives them. Runs from
 * before those deltas are read only where such a key may lie.
 */
final class ChangedKeys extends Entries {
  private final Scan scan;
  private final RunMerge recent;
  private final List<RunCursor> olderNewestFirst;

  /** Whether the merge's entry in hand is still to be given, after the older one that it ends. */
  private boolean owed;

  /**
   * Finds the version that each recent key had before in the older runs.
   *
   * @param older current runs with no entry after the scan's first delta, oldest first
   */
  ChangedKeys(Scan scan, List<Run> recent, List<Run> older) {
    this.scan = scan;
    this.recent = new RunMerge(recent, scan.keys());
    olderNewestFirst = older.reversed().stream().map(RunCursor::new).toList();
  }

  @Override
  protected boolean advance() {
    if (!owed) {
      if (!recent.advance()) {
        return false;
      }
      long before = recent.firstOfKey ? 0 : from;
      boolean isFirstChange =
          before <= scan.first() && scan.first() < recent.from && recent.from <= scan.last();
      owed = isFirstChange && takeOlder(before);
      if (owed) {
        return true;
      }
    }
    owed = false;
    take(recent);
    return true;
  }

  /** Takes the key's last entry in the older runs, if that is later than a delta. */
  private boolean takeOlder(long after) {
    byte[] key = Arrays.copyOfRange(recent.data, recent.keyStart, recent.keyEnd);
    long hash = Hash.of(key);
    for (RunCursor cursor : olderNewestFirst) {
      if (cursor.find(key, hash, scan.first())) {
        take(cursor);
        to = recent.from;
        return from > after;
      }
    }
    return false;
  }
}
