package io.isochron.core.batch;

/** The parts that every table has; {@link Sharding} says which a key is in. */
public final class Shards {
  public static final int COUNT = 64;

  private Shards() {}

  /**
   * A shard's bit in a mask. Were there more shards than bits, several would share one, so a mask
   * may name too many shards but never too few.
   */
  public static long bit(int shard) {
    return 1L << (shard % Long.SIZE);
  }
}
