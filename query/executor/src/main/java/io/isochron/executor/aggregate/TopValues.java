package io.isochron.executor.aggregate;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.executor.rows.Rows;
import io.isochron.executor.value.ValueOrder;
import java.util.Arrays;
import java.util.function.ObjLongConsumer;

/**
 * The least or greatest value, with its runners-up and how often each occurs, so that it is still
 * known after most deletions. Its saved state begins as that of {@link Extreme}, which can merge
 * it.
 *
 * <p>A group's places hold every one of its values down to some value, best first. The values that
 * are worse than that are only counted.
 */
final class TopValues implements Accumulator.Invertible {
  private static final int PLACES = 8;

  private final ValueOrder lead;

  /** The values that have a place, and strings that have lost theirs since the last compaction. */
  private Vector pool;

  private long compactAt = 1 << 16;

  // For each place of each group in turn: its row in the pool, and how often that value occurs.
  private int[] rows = new int[0];
  private long[] times = new long[0];

  // For each group: the places in use, and the count of the worse values.
  private int[] sizes = new int[0];
  private long[] worse = new long[0];

  private boolean exhausted;

  /** {@code lead} is positive for the better value. The pool is empty. */
  TopValues(ValueOrder lead, Vector pool) {
    this.lead = lead;
    this.pool = pool;
  }

  @Override
  public void grow(int groups) {
    rows = Arrays.copyOf(rows, PLACES * groups);
    times = Arrays.copyOf(times, PLACES * groups);
    sizes = Arrays.copyOf(sizes, groups);
    worse = Arrays.copyOf(worse, groups);
  }

  @Override
  public void add(int[] groups, Rows arguments, int from, int to) {
    Vector values = arguments.column(0);
    for (int row = from; row < to; row++) {
      if (!values.isNull(row)) {
        offer(groups[row], values, row, 1);
      }
    }
  }

  /** A value's place in a group; or if it has none, -1 less the place that it would take. */
  private int find(int group, Vector values, int row) {
    for (int place = sizes[group] - 1; place >= 0; place--) {
      int ahead = lead.compare(values, row, pool, rows[PLACES * group + place]);
      if (ahead <= 0) {
        return ahead == 0 ? place : -1 - (place + 1);
      } else if (place == PLACES - 1 && lead.compare(values, row, pool, rows[PLACES * group]) > 0) {
        break; // As every value is, where they rise with the key.
      }
    }
    return -1;
  }

  private void offer(int group, Vector values, int row, long count) {
    int found = find(group, values, row);
    int place = -1 - found;
    if (found >= 0) {
      times[PLACES * group + found] += count;
    } else if (place == PLACES || place == sizes[group] && worse[group] > 0) {
      worse[group] += count;
    } else {
      insert(group, place, values, row, count);
    }
  }

  private void insert(int group, int place, Vector values, int row, long count) {
    int stored = pool.size();
    if (sizes[group] == PLACES && pool instanceof LongVector longs) {
      stored = rows[PLACES * group + PLACES - 1];
      longs.values()[stored] = ((LongVector) values).get(row);
    } else {
      pool.append(values, row);
    }
    shorten(group, PLACES - 1);
    int at = PLACES * group + place;
    move(at, at + 1, sizes[group]++ - place);
    rows[at] = stored;
    times[at] = count;
    if (pool.byteSize() > compactAt) {
      compact();
    }
  }

  private void move(int from, int to, int places) {
    System.arraycopy(rows, from, rows, to, places);
    System.arraycopy(times, from, times, to, places);
  }

  /** Leaves a group at most so many places, and only counts the values of the others. */
  private void shorten(int group, int places) {
    while (sizes[group] > places) {
      worse[group] += times[PLACES * group + --sizes[group]];
    }
  }

  private void compact() {
    Vector kept = pool.emptyLike(sizes.length);
    for (int at = 0; at < rows.length; at++) {
      if (at % PLACES < sizes[at / PLACES]) {
        kept.append(pool, rows[at]);
        rows[at] = kept.size() - 1;
      }
    }
    pool = kept;
    compactAt = Math.max(compactAt, 2 * kept.byteSize());
  }

  @Override
  public void appendResult(int group, Vector out) {
    if (sizes[group] == 0) {
      out.appendNull();
    } else {
      out.append(pool, rows[PLACES * group]);
    }
  }

  /** Each value with its count and whether another follows; then the count of the worse ones. */
  @Override
  public void save(int group, ByteSink out) {
    int end = PLACES * group + sizes[group];
    for (int at = PLACES * group; at < end; at++) {
      Extreme.write(pool, rows[at], out);
      out.writeUnsigned(2 * times[at] + (at + 1 < end ? 1 : 0));
    }
    if (sizes[group] > 0) {
      out.writeUnsigned(worse[group]);
    }
  }

  @Override
  public void merge(int group, ByteSource in) {
    long below = read(group, in, (value, count) -> offer(group, value, 0, count));
    worse[group] += below;
  }

  @Override
  public void subtract(int group, ByteSource in) {
    long below = read(group, in, (value, count) -> take(group, value, count));
    worse[group] -= below;
    exhausted |= sizes[group] == 0 && worse[group] > 0;
  }

  private void take(int group, Vector value, long count) {
    int place = find(group, value, 0);
    int at = PLACES * group + place;
    if (place < 0) {
      worse[group] -= count;
    } else if (times[at] == count) {
      move(at + 1, at, --sizes[group] - place);
    } else {
      times[at] -= count;
    }
  }

  /**
   * Passes on each place of a saved state, and returns the count of its worse values. Those may lie
   * anywhere below its last place, so the group loses its own places there.
   */
  private long read(int group, ByteSource in, ObjLongConsumer<Vector> action) {
    while (in.remaining() > 0) {
      Vector value = Extreme.read(pool instanceof BytesVector, in);
      long word = in.readUnsigned();
      action.accept(value, word / 2);
      if (word % 2 == 0) {
        long below = in.readUnsigned();
        int found = find(group, value, 0);
        shorten(group, below == 0 ? PLACES : found >= 0 ? found + 1 : -1 - found);
        return below;
      }
    }
    return 0;
  }

  @Override
  public boolean isExhausted() {
    return exhausted;
  }

  @Override
  public long byteSize() {
    return pool.byteSize() + (long) (Integer.BYTES + Long.BYTES) * (rows.length + sizes.length);
  }
}
