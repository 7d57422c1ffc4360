package io.isochron.coordinator.receipts;

import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.Sharding;
import io.isochron.core.error.SqlState;
import io.isochron.engine.Scan;
import java.util.List;

/** A place that has tables' versions and the records of their deltas. Thread-safe. */
public interface Evidence {
  /** In words, for an error. */
  String name();

  /**
   * The versions that an ordered scan asks for, of all shards together, with the defaults of the
   * scan's last delta filled in.
   */
  BatchCursor versions(Table generation, Scan scan);

  /** The deltas whose rows it holds once more, for reads that end at or before them. Ascending. */
  default List<Long> snapshots(Table generation) {
    return List.of();
  }

  /** The next deltas after one, in order: at most so many, and at least one if there is any. */
  List<DeltaRecord> deltas(long after, int most);

  /** What is stored for one shard. A scan finds a version in any, but a lookup only in its own. */
  static BatchCursor ofShard(Table generation, int shard, BatchCursor versions) {
    Sharding sharding = generation.sharding();
    return versions.map(
        batch -> {
          BytesVector keys = batch.keys();
          for (int row = 0; row < batch.rows(); row++) {
            if (sharding.of(keys, row) != shard) {
              throw SqlState.DAMAGED.error(
                  "shard %d of \"%s\" holds a version that belongs in another"
                      .formatted(shard, generation.name()));
            }
          }
          return batch;
        });
  }
}
