package io.isochron.gateway.constraint;

import io.isochron.catalog.state.Table;
import io.isochron.coordinator.write.StagedRows;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeyRange;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Locks;
import io.isochron.core.schema.Constraint;
import io.isochron.executor.rows.Selection;
import io.isochron.gateway.change.CommittedRows;
import io.isochron.gateway.session.SessionState;
import io.isochron.gateway.session.ValueSet;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;

/**
 * Gathers the unique values of a write's rows, but for those that their keys have in the committed
 * table too. Two of those cannot be equal, and a large delta has mostly such. It blocks.
 */
final class ChangedValues {
  private static final int SHARDS_AT_ONCE = 16;

  private final SessionState session;
  private final Table table;
  private final UniqueValues values;
  private final CommittedRows committed;
  private final int[] ids;
  private final ValueSet gathered;
  private final ReentrantLock lock = new ReentrantLock();

  private ChangedValues(
      SessionState session,
      LatestRows latest,
      Table table,
      Constraint.Unique unique,
      ValueSet gathered) {
    this.session = session;
    this.table = table;
    this.gathered = gathered;
    values = new UniqueValues(session, table.schema(), unique);
    committed = new CommittedRows(latest.committed(table));
    ids =
        unique.usedColumns().stream()
            .filter(id -> !table.schema().keyIds().contains(id))
            .mapToInt(id -> id)
            .distinct()
            .sorted()
            .toArray();
  }

  /** The committed table must have the constraint. */
  static void addTo(
      ValueSet gathered,
      SessionState session,
      LatestRows latest,
      int id,
      Constraint.Unique unique) {
    Table table = latest.table(id);
    StagedRows staged = latest.staged(table);
    if (staged != null) {
      ChangedValues changed = new ChangedValues(session, latest, table, unique, gathered);
      Futures.inParallel(
          session.cluster().scheduler(),
          IntStream.range(0, table.shardCount()).boxed().toList(),
          SHARDS_AT_ONCE,
          shard ->
              staged
                  .changes(shard, KeyRange.ALL, changed.ids)
                  .forEach(page -> changed.add(shard, RowWatch.upserts(page))));
    }
  }

  private void add(int shard, Batch upserts) {
    for (int done = 0; done < upserts.rows(); ) {
      session.cancellation().check();
      Batch before = committed.read(shard, upserts.slice(done, upserts.rows()), ids);
      Batch now = upserts.slice(done, done + before.rows());
      done += now.rows();
      Selection changed = new Selection(now.rows()).keep(row -> !isSame(before, now, row));
      if (changed.size() > 0) {
        var found = values.of(changed.of(Expressions.rowsOf(now, table.schema(), values.read())));
        Locks.holding(lock, () -> UniqueValues.gather(found, gathered));
      }
    }
  }

  private boolean isSame(Batch before, Batch now, int row) {
    boolean same = before.longs(ColumnIds.SYS_FROM).get(row) != 0;
    for (int i = 0; same && i < ids.length; i++) {
      same = isSame(before.column(ids[i]), now.column(ids[i]), row);
    }
    return same;
  }

  private static boolean isSame(Vector one, Vector other, int row) {
    if (one.isNull(row) || other.isNull(row)) {
      return one.isNull(row) && other.isNull(row);
    }
    return switch (one) {
      case LongVector longs -> longs.get(row) == ((LongVector) other).get(row);
      case BytesVector bytes -> bytes.compare(row, (BytesVector) other, row) == 0;
    };
  }
}
