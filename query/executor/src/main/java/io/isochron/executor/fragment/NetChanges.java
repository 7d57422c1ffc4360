package io.isochron.executor.fragment;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.executor.rows.Selection;
import io.isochron.executor.value.ValueOrder;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Folds the versions that began or ended between two deltas into the changes of each key. */
final class NetChanges {
  private static final int NONE = -1;

  private final Batch versions;
  private final LongVector starts;
  private final LongVector ends;

  /** For each change, the version that it ended, or NONE. */
  private final int[] oldRows;

  /** For each change, the version that it made, or for a delete the one that it ended. */
  private final int[] shownRows;

  private final LongVector deltas;
  private final LongVector ops;

  private NetChanges(Batch versions) {
    this.versions = versions;
    starts = versions.longs(ColumnIds.SYS_FROM);
    ends = versions.longs(ColumnIds.SYS_TO);
    oldRows = new int[2 * versions.rows()];
    shownRows = new int[oldRows.length];
    deltas = new LongVector(versions.rows());
    ops = new LongVector(versions.rows());
  }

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
   * @param oldIds the columns whose earlier values to add, each under its {@link #oldId}
   */
  static Batch of(Batch versions, long after, int[] oldIds) {
    NetChanges changes = new NetChanges(versions);
    BytesVector keys = versions.keys();
    for (int first = 0, row = 0; row < versions.rows(); row++) {
      if (row + 1 == versions.rows() || keys.compare(row, keys, row + 1) != 0) {
        changes.addNet(first, row, after);
        first = row + 1;
      }
    }
    return changes.toBatch(oldIds);
  }

  /** The same between each delta and the one before, for ordered versions that are cut anywhere. */
  static BatchCursor ofEachDelta(BatchCursor versions, long after, int[] oldIds) {
    BatchCursor each =
        new BatchCursor() {
          private @Nullable Batch ahead;

          // The version that the first one ahead replaced, if any.
          private @Nullable Batch replaced;

          @Override
          public @Nullable Batch next() {
            Batch batch = ahead != null ? ahead : versions.next();
            if (batch == null) {
              return null;
            }
            ahead = versions.next();
            int last = batch.rows() - 1;
            boolean goesOn = ahead != null && isReplaced(batch, last, ahead, 0);
            NetChanges changes =
                new NetChanges(replaced == null ? batch : Batch.concat(List.of(replaced, batch)));
            changes.addEach(replaced == null ? 0 : 1, goesOn, after);
            replaced = goesOn ? batch.slice(last, last + 1) : null;
            return changes.toBatch(oldIds);
          }
        };
    return each.map(batch -> batch).onClose(versions::close);
  }

  private static boolean isReplaced(Batch batch, int row, Batch later, int by) {
    return batch.longs(ColumnIds.SYS_TO).get(row) == later.longs(ColumnIds.SYS_FROM).get(by)
        && batch.keys().compare(row, later.keys(), by) == 0;
  }

  /** Above every column's own id, and of the same kind. */
  static int oldId(int id) {
    return id + (1 << 20);
  }

  private void addNet(int first, int last, long after) {
    boolean lives = ends.get(last) == ColumnIds.CURRENT;
    add(
        starts.get(first) <= after ? first : NONE,
        lives ? last : NONE,
        lives ? starts.get(last) : ends.get(last));
  }

  private void addEach(int first, boolean lastIsReplaced, long after) {
    int last = versions.rows() - 1;
    for (int row = first; row <= last; row++) {
      if (starts.get(row) > after) {
        boolean replaces = row > 0 && isReplaced(versions, row - 1, versions, row);
        add(replaces ? row - 1 : NONE, row, starts.get(row));
      }
      if (ends.get(row) != ColumnIds.CURRENT
          && !(row == last ? lastIsReplaced : isReplaced(versions, row, versions, row + 1))) {
        add(row, NONE, ends.get(row));
      }
    }
  }

  private void add(int old, int now, long delta) {
    if (old != NONE && now != NONE ? differ(versions, old, now) : old != now) {
      oldRows[ops.size()] = old;
      shownRows[ops.size()] = now != NONE ? now : old;
      deltas.append(delta);
      ops.append(now != NONE ? ColumnIds.UPSERT : ColumnIds.DELETE);
    }
  }

  private Batch toBatch(int[] oldIds) {
    int count = ops.size();
    Batch changes = versions.select(shownRows, 0, count);
    int width = changes.ids().length;
    int[] ids = Arrays.copyOf(changes.ids(), width + oldIds.length);
    Vector[] vectors = Arrays.copyOf(changes.vectors(), ids.length);
    Selection upserts = new Selection(count).keep(row -> ops.get(row) == ColumnIds.UPSERT);
    for (int i = ColumnIds.firstValue(changes.ids()); upserts.size() < count && i < width; i++) {
      vectors[i] = upserts.spread(upserts.of(vectors[i]));
    }
    Selection lived = new Selection(count).keep(row -> oldRows[row] != NONE);
    int[] olds = Arrays.stream(oldRows, 0, count).filter(row -> row != NONE).toArray();
    for (int i = 0; i < oldIds.length; i++) {
      ids[width + i] = oldId(oldIds[i]);
      vectors[width + i] = lived.spread(versions.column(oldIds[i]).select(olds, olds.length));
    }
    return new Batch(count, ids, vectors).with(ColumnIds.SYS_FROM, deltas).with(ColumnIds.OP, ops);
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
