package io.isochron.coordinator.write;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.ByShard;
import io.isochron.core.batch.Shards;
import io.isochron.core.run.Spares;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Changes whose rows have been put in order of shard. That is done while they are still in the
 * cache; collecting a shard from many batches later takes only bulk copies.
 */
public final class ShardedBatch {
  private final Batch batch;
  private final int[] starts;
  private final @Nullable Spares<Batch> home;

  private ShardedBatch(Batch changes, @Nullable Spares<Batch> home) {
    ByShard byShard = ByShard.of(changes.keys());
    Batch spare = home == null ? null : home.take();
    batch = changes.select(byShard.rows(), spare);
    starts = byShard.starts();
    this.home = home;
  }

  /** A copy of these changes. */
  public static ShardedBatch of(Batch changes) {
    return new ShardedBatch(changes, null);
  }

  /** A copy in memory that is used again once the rows have been packed. */
  static ShardedBatch of(Batch changes, Spares<Batch> spares) {
    return new ShardedBatch(changes, spares);
  }

  /** The rows, which hold only until they are added to a stream. */
  public Batch batch() {
    return batch;
  }

  /** The shards that have rows in any of these. */
  static int[] shardsOf(List<ShardedBatch> batches) {
    return IntStream.range(0, Shards.COUNT)
        .filter(shard -> batches.stream().anyMatch(batch -> batch.rowsOf(shard) > 0))
        .toArray();
  }

  int start(int shard) {
    return starts[shard];
  }

  int rowsOf(int shard) {
    return starts[shard + 1] - starts[shard];
  }

  /** Nothing may read the rows after this. */
  void release() {
    if (home != null) {
      home.give(batch, batch.byteSize());
    }
  }
}
