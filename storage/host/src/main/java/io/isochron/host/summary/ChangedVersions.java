package io.isochron.host.summary;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.ColumnIds;

/** Sorts the versions that began or ended between two deltas, and notes when they did. */
final class ChangedVersions {
  /** The versions that are valid only at the first delta, and only at the last. */
  record Ends(Batch before, Batch after) {}

  private final long first;
  private final long last;
  private long earliest;
  private long latest;

  ChangedVersions(long first, long last) {
    this.first = first;
    this.last = last;
    earliest = last + 1;
    latest = first;
  }

  /** Takes versions with SYS_FROM and SYS_TO, and gives the wanted columns. */
  Ends split(Batch versions, int[] wanted) {
    long[] from = versions.longs(ColumnIds.SYS_FROM).values();
    long[] to = versions.longs(ColumnIds.SYS_TO).values();
    int began = 0;
    int ended = 0;
    for (int row = 0; row < versions.rows(); row++) {
      if (from[row] > first) {
        note(from[row]);
        began++;
      }
      if (to[row] <= last) {
        note(to[row]);
        ended++;
      }
    }
    Batch values = versions.project(wanted);
    if (began == 0 || ended == 0) {
      Batch none = values.slice(0, 0);
      return began == 0 ? new Ends(values, none) : new Ends(none, values);
    }
    return new Ends(values.filter(row -> from[row] <= first), values.filter(row -> to[row] > last));
  }

  private void note(long delta) {
    earliest = Math.min(earliest, delta);
    latest = Math.max(latest, delta);
  }

  /** The last delta whose rows are those of the first. */
  long quietThrough() {
    return earliest - 1;
  }

  /** The first delta whose rows are those of the last. */
  long quietFrom() {
    return latest;
  }
}
