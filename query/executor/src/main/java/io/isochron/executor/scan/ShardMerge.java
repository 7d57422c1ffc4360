package io.isochron.executor.scan;

import static java.util.Objects.requireNonNull;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeyMerge;
import io.isochron.core.batch.KeyRange;
import io.isochron.executor.fragment.Failure;
import io.isochron.executor.fragment.Pages;
import io.isochron.executor.fragment.ShardRows;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Merges the rows of shards by their first column, which is the key. The error of a row is raised
 * in that row's place: after all the rows of lesser keys, from every shard.
 */
final class ShardMerge implements RowCursor {
  private final List<ShardRows> shards;
  private final BatchCursor merged;

  /** The failure with the least key so far. A shard's is known before any later row is merged. */
  private @Nullable Failure first;

  private boolean reachedFailure;

  ShardMerge(List<ShardRows> shards) {
    this.shards = shards;
    merged = KeyMerge.all(shards.stream().map(this::keyed).toList());
  }

  private BatchCursor keyed(ShardRows shard) {
    return () -> {
      Rows rows = shard.next();
      if (rows != null) {
        return Pages.toBatch(rows.columnRange(1, rows.width())).with(ColumnIds.KEY, rows.column(0));
      }
      Failure failure = shard.failure();
      if (failure != null
          && (first == null || Arrays.compareUnsigned(failure.key(), first.key()) < 0)) {
        first = failure;
      }
      return null;
    };
  }

  @Override
  public @Nullable Rows next() {
    Batch batch = reachedFailure ? null : merged.next();
    if (first == null) {
      return batch == null ? null : new Rows(batch.rows(), batch.vectors());
    }
    // Rows with the failed key itself are its earlier versions.
    byte[] next = KeyRange.ALL.after(requireNonNull(first.key())).from();
    int before = batch == null ? 0 : batch.keys().lowerBound(next);
    if (batch == null || before == 0) {
      throw first.error();
    }
    reachedFailure = before < batch.rows();
    return new Rows(batch.rows(), batch.vectors()).slice(0, before);
  }

  @Override
  public void close() {
    shards.forEach(RowCursor::close);
  }
}
