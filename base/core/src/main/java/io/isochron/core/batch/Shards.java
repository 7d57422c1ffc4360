package io.isochron.core.batch;

/** How many parts a table has; {@link Sharding} says which a key is in. */
public final class Shards {
  public static final int DEFAULT = 64;
  public static final int MOST = 1024;

  private Shards() {}

  public static boolean isValidCount(int count) {
    return Integer.bitCount(count) == 1 && count > 0 && count <= MOST;
  }

  /**
   * A shard's bit in a mask. Where there are more shards than bits, several share one, so a mask
   * may name too many shards but never too few.
   */
  public static long bit(int shard) {
    return 1L << (shard % Long.SIZE);
  }
}
