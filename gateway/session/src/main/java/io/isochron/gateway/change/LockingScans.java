package io.isochron.gateway.change;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.KeyedRow;
import io.isochron.core.batch.StoredRow;
import io.isochron.engine.Scan;
import io.isochron.engine.fragment.PageCursor;
import io.isochron.executor.context.FewRows;
import io.isochron.executor.context.OpenTable;
import io.isochron.gateway.session.Transaction;
import java.util.List;
import java.util.Optional;

/** A scan may take long, and a write without its lock would lose to every quicker one. */
record LockingScans(int id, OpenTable table, Transaction transaction) implements OpenTable {
  @Override
  public long first() {
    return table.first();
  }

  @Override
  public long last() {
    return table.last();
  }

  @Override
  public List<StoredRow> lookup(BytesVector keys) {
    return table.lookup(keys);
  }

  @Override
  public Optional<List<KeyedRow>> fewRows(FewRows wanted) {
    transaction.beginsFewRows(id, last(), wanted.shards());
    return table.fewRows(wanted);
  }

  @Override
  public PageCursor scan(int shard, Scan scan, byte[] program) {
    transaction.beginsScan(id, last(), shard);
    return table.scan(shard, scan, program);
  }
}
