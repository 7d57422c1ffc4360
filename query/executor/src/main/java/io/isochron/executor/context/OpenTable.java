package io.isochron.executor.context;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.KeyedRow;
import io.isochron.core.batch.StoredRow;
import io.isochron.engine.Scan;
import io.isochron.engine.fragment.PageCursor;
import java.util.List;
import java.util.Optional;

/** A table at the deltas that a statement reads it at. */
public interface OpenTable {
  /** The oldest retained delta for HISTORY, the first argument for CHANGES, else {@link #last}. */
  long first();

  long last();

  /** For each key, in any shard, its version at {@link #last}. Keys are distinct and ascending. */
  List<StoredRow> lookup(BytesVector keys);

  /**
   * The rows by shard and then by key, with their wanted columns; or nothing, if a scan is needed.
   */
  default Optional<List<KeyedRow>> fewRows(FewRows wanted) {
    return Optional.empty();
  }

  /**
   * Starts a program over one shard in the background, and returns at once. It should read ahead a
   * little, since all the shards are opened before the first is read. Pages of an unordered scan
   * must all come from one attempt. Another thread may read and close the result.
   */
  PageCursor scan(int shard, Scan scan, byte[] program);

  /**
   * The kept results of a materialized view's program over some shards, where nodes have them.
   *
   * @param bytesAShard about the most that the result may take, for each shard that it covers
   */
  default ViewSummaries summaries(
      String view, List<Integer> shards, Scan scan, byte[] program, long bytesAShard) {
    return new ViewSummaries(List.of(), shards);
  }
}
