package io.isochron.executor.fragment;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.executor.rows.Selection;
import io.isochron.executor.value.ValueOrder;
import org.jspecify.annotations.Nullable;

/** Folds the versions that began or ended between two deltas into one change for each key. */
final class NetChanges {
  private NetChanges() {}

  /** Ordered versions, less those between each key's first and last, which may be millions. */
  static BatchCursor withoutPassing(BatchCursor versions, long after) {
    BatchCursor thinned =
        new BatchCursor() {
          private @Nullable Batch ahead;

          @Override
          public @Nullable Batch next() {
            Batch batch = ahead != null ? ahead : versions.next();
            if (batch == null) {
              return null;
            }
            ahead = versions.next();
            BytesVector keys = batch.keys();
            LongVector starts = batch.longs(ColumnIds.SYS_FROM);
            int last = batch.rows() - 1;
            boolean goesOn = ahead != null && keys.compare(last, ahead.keys(), 0) == 0;
            return batch.filter(
                row ->
                    starts.get(row) <= after
                        || (row == last ? !goesOn : keys.compare(row, keys, row + 1) != 0));
          }
        };
    // Mapping drops the batches that came out empty.
    return thinned.map(batch -> batch).onClose(versions::close);
  }

  /**
   * A key that has a row at the end is an upsert of that row. One that had a row only at the start
   * is a delete. One that came and went, or ends with the values it began with, is left out.
   *
   * @param versions in order, whole, with the first and the last of each key
   */
  static Batch of(Batch versions, long after) {
    BytesVector keys = versions.keys();
    LongVector starts = versions.longs(ColumnIds.SYS_FROM);
    LongVector ends = versions.longs(ColumnIds.SYS_TO);
    int[] lastVersions = new int[versions.rows()];
    LongVector deltas = new LongVector(versions.rows());
    LongVector ops = new LongVector(versions.rows());
    for (int first = 0, row = 0; row < versions.rows(); row++) {
      if (row + 1 == versions.rows() || keys.compare(row, keys, row + 1) != 0) {
        boolean lives = ends.get(row) == ColumnIds.CURRENT;
        boolean lived = starts.get(first) <= after;
        if (lives && lived ? differ(versions, first, row) : lives || lived) {
          lastVersions[ops.size()] = row;
          deltas.append(lives ? starts.get(row) : ends.get(row));
          ops.append(lives ? ColumnIds.UPSERT : ColumnIds.DELETE);
        }
        first = row + 1;
      }
    }
    Batch changes = versions.select(lastVersions, 0, ops.size());
    Selection upserts = new Selection(ops.size()).keep(row -> ops.get(row) == ColumnIds.UPSERT);
    Vector[] vectors = changes.vectors().clone();
    for (int i = 0; upserts.size() < ops.size() && i < vectors.length; i++) {
      if (changes.ids()[i] >= ColumnIds.FIRST_VALUE) {
        vectors[i] = upserts.spread(upserts.of(vectors[i]));
      }
    }
    return new Batch(ops.size(), changes.ids(), vectors)
        .with(ColumnIds.SYS_FROM, deltas)
        .with(ColumnIds.OP, ops);
  }

  private static boolean differ(Batch versions, int one, int other) {
    for (int i = ColumnIds.firstValue(versions.ids()); i < versions.ids().length; i++) {
      Vector column = versions.vectors()[i];
      if (column.isNull(one) != column.isNull(other)
          || ValueOrder.STORED.compare(column, one, column, other) != 0) {
        return true;
      }
    }
    return false;
  }
}
