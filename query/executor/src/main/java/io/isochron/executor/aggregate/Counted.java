package io.isochron.executor.aggregate;

import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.executor.rows.Rows;

/** An accumulator that skips NULLs, counts the other values, and gives NULL if there are none. */
abstract class Counted implements Accumulator.Mergeable {
  private final Count counts = new Count();
  private final int bytesPerGroup;
  private int groups;

  Counted(int bytesPerGroup) {
    this.bytesPerGroup = bytesPerGroup;
  }

  abstract void growState(int groups);

  /** As {@link #add}. The values may hold NULLs. */
  abstract void addValues(int[] groups, Vector values, int from, int to);

  /** Called only for a group with values, as are {@link #saveState} and {@link #mergeState}. */
  abstract void appendResult(int group, long count, Vector out);

  abstract void saveState(int group, ByteSink out);

  abstract void mergeState(int group, ByteSource in);

  @Override
  public final void grow(int groups) {
    this.groups = groups;
    counts.grow(groups);
    growState(groups);
  }

  @Override
  public final void add(int[] groups, Rows arguments, int from, int to) {
    counts.add(groups, arguments, from, to);
    addValues(groups, arguments.column(0), from, to);
  }

  @Override
  public final void appendResult(int group, Vector out) {
    if (counts.get(group) == 0) {
      out.appendNull();
    } else {
      appendResult(group, counts.get(group), out);
    }
  }

  @Override
  public final void save(int group, ByteSink out) {
    counts.save(group, out);
    if (counts.get(group) > 0) {
      saveState(group, out);
    }
  }

  @Override
  public final void merge(int group, ByteSource in) {
    long before = counts.get(group);
    counts.merge(group, in);
    if (counts.get(group) > before) {
      mergeState(group, in);
    }
  }

  /** Subtracts a saved count, and returns whether a state follows it. */
  final boolean subtractCount(int group, ByteSource in) {
    long before = counts.get(group);
    counts.subtract(group, in);
    return counts.get(group) < before;
  }

  @Override
  public long byteSize() {
    return counts.byteSize() + (long) bytesPerGroup * groups;
  }
}
