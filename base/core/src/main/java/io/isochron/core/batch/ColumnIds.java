package io.isochron.core.batch;

import java.util.Arrays;

/**
 * Columns are known by permanent ids. An even id holds longs and an odd id holds bytes, so stored
 * rows can be read, merged and copied without a schema.
 */
public final class ColumnIds {
  /** The delta from which a version is valid. */
  public static final int SYS_FROM = 0;

  /** The primary key, encoded by {@code KeyCodec}. Key columns are stored nowhere else. */
  public static final int KEY = 1;

  /** The delta that replaced or deleted a version, or {@link #CURRENT}. Never NULL. */
  public static final int SYS_TO = 2;

  /** In a batch of changes, {@link #UPSERT} or {@link #DELETE}. Never NULL. */
  public static final int OP = 4;

  /** Ids from here on are users' columns. */
  public static final int FIRST_VALUE = 6;

  /** The {@link #SYS_TO} of a version that nothing has replaced. */
  public static final long CURRENT = Long.MAX_VALUE;

  public static final long UPSERT = 0;
  public static final long DELETE = 1;

  private ColumnIds() {}

  /** The id of the nth column that a table ever had, counting from 0. */
  public static int of(int nth, boolean holdsBytes) {
    return FIRST_VALUE + 2 * nth + (holdsBytes ? 1 : 0);
  }

  /** The inverse of {@link #of}. */
  public static int nth(int id) {
    return (id - FIRST_VALUE) / 2;
  }

  public static boolean holdsBytes(int id) {
    return (id & 1) == 1;
  }

  /** In ascending ids, the place of the first that is a user's column, or their length. */
  public static int firstValue(int[] ids) {
    int place = 0;
    while (place < ids.length && ids[place] < FIRST_VALUE) {
      place++;
    }
    return place;
  }

  public static Vector newVector(int id, int capacity) {
    return holdsBytes(id) ? new BytesVector(capacity) : new LongVector(capacity);
  }

  /** The ids in either array, ascending. */
  public static int[] union(int[] some, int... others) {
    if (Arrays.equals(some, others)) {
      return some;
    }
    int[] all = Arrays.copyOf(some, some.length + others.length);
    System.arraycopy(others, 0, all, some.length, others.length);
    Arrays.sort(all);
    int count = 0;
    for (int id : all) {
      if (count == 0 || id != all[count - 1]) {
        all[count++] = id;
      }
    }
    return count == all.length ? all : Arrays.copyOf(all, count);
  }
}
