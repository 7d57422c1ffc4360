package io.isochron.coordinator.write;

import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.KeyRange;
import io.isochron.core.batch.KeyedRow;
import io.isochron.core.batch.StoredRow;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The last change that some finished statements of a write made to each key of a table, with a
 * delete as an absent row. Later statements do not show. Thread-safe; its calls may block.
 */
public interface StagedRows extends AutoCloseable {
  /** Stands for the delta of a row that has none yet. */
  long UNCOMMITTED = Long.MAX_VALUE;

  boolean isEmpty();

  /** False only if it has no change in this range of a shard. */
  boolean mayTouch(int shard, KeyRange range);

  /** For each key, in any order, its last change; null if it has none. */
  List<@Nullable StoredRow> find(BytesVector keys);

  /** The changes in a range of keys, if they are at hand. */
  Optional<List<KeyedRow>> atHand(KeyRange range);

  /** The changes in a range of a shard, in key order, with KEY, OP and some value columns. */
  BatchCursor changes(int shard, KeyRange range, int[] valueIds);

  @Override
  default void close() {}
}
