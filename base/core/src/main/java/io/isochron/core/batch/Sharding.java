package io.isochron.core.batch;

import io.isochron.core.bytes.Hash;

/**
 * Which of a table's shards a key belongs to: the top six bits of the hash of the key, or of its
 * first few columns.
 */
public final class Sharding {
  public static final Sharding BY_WHOLE_KEY = new Sharding(new int[0]);

  /** The width of a column that ends in two zero bytes, with each zero inside followed by a one. */
  public static final int TERMINATED = 0;

  private final int[] widths;

  /** Shards by the leading columns that have these widths in a key. */
  public Sharding(int[] widths) {
    this.widths = widths;
  }

  /** The shard of a key, or of a prefix that has the columns that decide it. */
  public int of(byte[] key) {
    return of(key, 0, key.length);
  }

  public int of(BytesVector keys, int row) {
    return of(keys.data(), keys.start(row), keys.end(row));
  }

  public int of(byte[] data, int from, int to) {
    int end = widths.length == 0 ? to : endOfColumns(data, from, to);
    return (int) (Hash.of(data, from, end - from) >>> 58);
  }

  private int endOfColumns(byte[] data, int from, int to) {
    int at = from;
    for (int width : widths) {
      at = endOfColumn(data, at, to, width);
    }
    return at;
  }

  /** Where a key's column of some width ends. That is past {@code to} if it is cut short. */
  public static int endOfColumn(byte[] data, int from, int to, int width) {
    if (width != TERMINATED) {
      return from + width;
    }
    int at = from;
    while (at + 1 < to && (data[at] != 0 || data[at + 1] != 0)) {
      at++;
    }
    return at + 2;
  }
}
