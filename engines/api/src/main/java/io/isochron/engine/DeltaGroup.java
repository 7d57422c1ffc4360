package io.isochron.engine;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeySort;
import io.isochron.core.batch.LongVector;
import java.util.Arrays;
import java.util.List;

/**
 * Several small deltas, folded into their net effect.
 *
 * @param lastChanges for each key, its last change, with that change's delta as SYS_FROM
 * @param since for each of those keys, the first delta that changed it
 * @param ended the versions that both began and ended among the deltas
 */
public record DeltaGroup(long first, long last, Batch lastChanges, LongVector since, Batch ended) {
  public static DeltaGroup of(List<Copy.Delta> deltas) {
    Batch changes = Batch.concat(deltas.stream().map(Copy.Delta::changes).toList());
    long[] from = new long[changes.rows()];
    int filled = 0;
    for (Copy.Delta delta : deltas) {
      Arrays.fill(from, filled, filled + delta.changes().rows(), delta.delta());
      filled += delta.changes().rows();
    }
    changes = changes.with(ColumnIds.SYS_FROM, new LongVector(from, from.length));
    BytesVector keys = changes.keys();
    LongVector ops = changes.longs(ColumnIds.OP);
    int[] order = KeySort.order(keys);

    int[] lastRows = new int[order.length];
    int[] endedRows = new int[order.length];
    LongVector since = new LongVector(order.length);
    LongVector ends = new LongVector(0);
    for (int i = 0, firstOfKey = 0; i < order.length; i++) {
      int row = order[i];
      if (i + 1 == order.length || keys.compare(row, keys, order[i + 1]) != 0) {
        lastRows[since.size()] = row;
        since.append(from[order[firstOfKey]]);
        firstOfKey = i + 1;
      } else if (ops.get(row) == ColumnIds.UPSERT) {
        endedRows[ends.size()] = row;
        ends.append(from[order[i + 1]]);
      }
    }
    return new DeltaGroup(
        deltas.getFirst().delta(),
        deltas.getLast().delta(),
        changes.select(lastRows, 0, since.size()),
        since,
        changes
            .without(ColumnIds.OP)
            .select(endedRows, 0, ends.size())
            .with(ColumnIds.SYS_TO, ends));
  }
}
