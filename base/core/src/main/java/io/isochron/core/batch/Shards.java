package io.isochron.core.batch;

/** The parts that every table has; {@link Sharding} says which a key is in. */
public final class Shards {
  public static final int COUNT = 64;

  private Shards() {}
}
