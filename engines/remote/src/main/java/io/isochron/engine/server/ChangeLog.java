package io.isochron.engine.server;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeySort;
import io.isochron.core.batch.LongVector;
import io.isochron.engine.Copy;
import io.isochron.engine.Scan;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * History as changes that are only ever added: batches with KEY, SYS_FROM, OP and values, ordered
 * by key and then by SYS_FROM. A version ends at its key's next change, so an apply reads nothing.
 */
public final class ChangeLog {
  private ChangeLog() {}

  /** The changes of one delta. */
  public static Batch at(long delta, Batch changes) {
    return changes.with(ColumnIds.SYS_FROM, LongVector.filled(delta, changes.rows()));
  }

  /** The changes of some small deltas, which are given oldest first. */
  public static Batch of(List<Copy.Delta> deltas) {
    Batch all = Batch.concat(deltas.stream().map(it -> at(it.delta(), it.changes())).toList());
    return all.select(KeySort.order(all.keys()), 0, all.rows());
  }

  /** The changes that leave these versions, which come as {@link Store#fill} is given them. */
  public static BatchCursor leaving(BatchCursor versions) {
    return new BatchCursor() {
      private boolean begun;
      private @Nullable Batch ahead;

      @Override
      public @Nullable Batch next() {
        Batch batch = begun ? ahead : versions.next();
        begun = true;
        if (batch == null) {
          return null;
        }
        ahead = versions.next();
        return leaving(batch, ahead);
      }
    };
  }

  /** A version that ends where no other begins needs a delete after it. */
  private static Batch leaving(Batch versions, @Nullable Batch following) {
    LongVector to = versions.longs(ColumnIds.SYS_TO);
    int[] rows = new int[2 * versions.rows()];
    LongVector deltas = new LongVector(versions.rows());
    LongVector ops = new LongVector(versions.rows());
    LongVector from = versions.longs(ColumnIds.SYS_FROM);
    for (int row = 0; row < versions.rows(); row++) {
      rows[ops.size()] = row;
      deltas.append(from.get(row));
      ops.append(ColumnIds.UPSERT);
      boolean isLast = row + 1 == versions.rows();
      if (to.get(row) != ColumnIds.CURRENT
          && !isReplaced(versions, row, isLast ? following : versions, isLast ? 0 : row + 1)) {
        rows[ops.size()] = versions.rows() + row;
        deltas.append(to.get(row));
        ops.append(ColumnIds.DELETE);
      }
    }
    Batch upserts = versions.without(ColumnIds.SYS_TO);
    Batch changes =
        ops.size() == versions.rows()
            ? upserts
            : Batch.concat(List.of(upserts, versions.project(ColumnIds.KEY)))
                .select(rows, 0, ops.size());
    return changes.with(ColumnIds.SYS_FROM, deltas).with(ColumnIds.OP, ops);
  }

  private static boolean isReplaced(Batch versions, int row, @Nullable Batch next, int nextRow) {
    return next != null
        && next.longs(ColumnIds.SYS_FROM).get(nextRow) == versions.longs(ColumnIds.SYS_TO).get(row)
        && versions.keys().compare(row, next.keys(), nextRow) == 0;
  }

  /** These changes, each with the delta of its key's next one among them as its SYS_TO. */
  public static Batch withEnds(Batch changes) {
    BytesVector keys = changes.keys();
    LongVector from = changes.longs(ColumnIds.SYS_FROM);
    long[] to =
        IntStream.range(0, changes.rows())
            .mapToLong(
                row ->
                    row + 1 < keys.size() && keys.compare(row, keys, row + 1) == 0
                        ? from.get(row + 1)
                        : ColumnIds.CURRENT)
            .toArray();
    return changes.with(ColumnIds.SYS_TO, new LongVector(to, to.length));
  }

  /** The versions that a scan wants, among changes that are given {@link #withEnds}. */
  public static Batch versions(Scan scan, Batch changes) {
    LongVector ops = changes.longs(ColumnIds.OP);
    LongVector from = changes.longs(ColumnIds.SYS_FROM);
    LongVector to = changes.longs(ColumnIds.SYS_TO);
    return changes
        .without(ColumnIds.OP)
        .filter(row -> ops.get(row) == ColumnIds.UPSERT && scan.wants(from.get(row), to.get(row)));
  }

  /** The changes, given {@link #withEnds}, that no read from a floor on needs. */
  public static Batch passedBy(long floor, Batch changes) {
    LongVector ops = changes.longs(ColumnIds.OP);
    LongVector from = changes.longs(ColumnIds.SYS_FROM);
    LongVector to = changes.longs(ColumnIds.SYS_TO);
    return changes.filter(row -> (ops.get(row) == ColumnIds.UPSERT ? to : from).get(row) <= floor);
  }
}
