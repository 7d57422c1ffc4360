package io.isochron.executor.scan;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.executor.exchange.ChunkStore;
import io.isochron.executor.exchange.Parts;
import io.isochron.executor.exchange.Spool;
import io.isochron.executor.exchange.Task;
import io.isochron.executor.fragment.Work;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a table gives for a GROUP BY: the partial groups of its first shards, and the rows of the
 * others. A shard's groups arrive all at once, so where they prove too many for that, and hence for
 * grouping there to pay, that shard and the rest stream their rows instead.
 */
public record PartialGroups(Parts partial, Parts raw, boolean hasRaw) {
  /** Those of some scans, after some that are known already. */
  static PartialGroups of(List<Rows> known, ShardScans scans, Task task) {
    ChunkStore store = new ChunkStore(task);
    Spool partial = new Spool();
    try {
      known.forEach(batch -> partial.add(batch, store));
      int shard = 0;
      try (Parts shards = scans.byShard()) {
        for (; shard < scans.shardCount(); shard++) {
          List<Rows> batches = groupsOf(shards.open(shard, task));
          if (batches == null) {
            break;
          }
          batches.forEach(batch -> partial.add(batch, store));
        }
      }
      return new PartialGroups(
          partial.drainParts(task).onClose(store::close),
          shard == scans.shardCount() ? Parts.none() : scans.withoutWork(shard).byShard(),
          shard < scans.shardCount());
    } catch (RuntimeException e) {
      store.close();
      throw e;
    }
  }

  /** Null if they are too many, for the node or for what this gateway has left. */
  private static @Nullable List<Rows> groupsOf(RowCursor shard) {
    List<Rows> batches = new ArrayList<>();
    try {
      shard.drain(batches::add);
    } catch (IsochronException e) {
      if (e.state() == SqlState.OUT_OF_MEMORY) {
        return null;
      }
      throw e;
    }
    return batches.stream().anyMatch(Work.Group::isTooMany) ? null : batches;
  }
}
