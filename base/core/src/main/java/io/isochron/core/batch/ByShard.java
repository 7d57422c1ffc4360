package io.isochron.core.batch;

/** The row numbers of some keys, grouped by shard, and in their first order within each shard. */
public record ByShard(int[] rows, int[] starts) {
  public static ByShard of(BytesVector keys, Sharding sharding) {
    short[] shards = new short[keys.size()];
    int[] starts = new int[sharding.count() + 1];
    for (int row = 0; row < shards.length; row++) {
      shards[row] = (short) sharding.of(keys, row);
      starts[shards[row] + 1]++;
    }
    for (int shard = 0; shard < sharding.count(); shard++) {
      starts[shard + 1] += starts[shard];
    }
    int[] next = starts.clone();
    int[] rows = new int[shards.length];
    for (int row = 0; row < shards.length; row++) {
      rows[next[shards[row]]++] = row;
    }
    return new ByShard(rows, starts);
  }

  public int start(int shard) {
    return starts[shard];
  }

  public int end(int shard) {
    return starts[shard + 1];
  }
}
