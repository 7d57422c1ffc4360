package io.isochron.core.batch;

import io.isochron.core.bytes.Hash;

/**
 * Which of a table's shards a key belongs to: the top bits of a number that follows from the hash
 * of the key, or of its first few columns. So a shard of one count is two neighbours of twice that
 * count.
 */
public final class Sharding {
  public static final Sharding DEFAULT = new Sharding(new int[0], Shards.DEFAULT);

  /** The width of a column that ends in two zero bytes, with each zero inside followed by a one. */
  public static final int TERMINATED = 0;

  private static final long TOP_SIX_BITS = -1L << 58;
  private static final long MIXER = 0x9E3779B97F4A7C15L;

  private final int[] widths;
  private final int count;

  /** Shards by the leading columns that have these widths in a key. */
  public Sharding(int[] widths, int count) {
    this.widths = widths;
    this.count = count;
  }

  public static Sharding byWholeKey(int count) {
    return count == DEFAULT.count ? DEFAULT : new Sharding(DEFAULT.widths, count);
  }

  public int count() {
    return count;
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
    long hash = Hash.of(data, from, end - from);
    // Engines rely on the other 58 bits to vary within a shard, so further bits are mixed from all.
    return (int) Math.unsignedMultiplyHigh(hash & TOP_SIX_BITS | hash * MIXER >>> 6, count);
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
