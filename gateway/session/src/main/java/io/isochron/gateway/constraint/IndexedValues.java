package io.isochron.gateway.constraint;

import io.isochron.catalog.state.Table;
import io.isochron.coordinator.read.Reads;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.KeyRange;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.Format;
import io.isochron.core.schema.DataType;
import io.isochron.engine.Scan;
import io.isochron.executor.context.FewRows;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.rows.Rows;
import io.isochron.executor.scan.RowsOfKeys;
import io.isochron.executor.value.ValueOrder;
import io.isochron.gateway.read.TableAccess;
import io.isochron.nodeapi.RangeCalls;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Asks an index for the rows of many values, with one message to each node. It blocks. */
record IndexedValues(TableAccess committed, Plan.TableScan scan, List<Integer> ids) {
  /** So many leave a reply room for some rows that only share a hash. */
  static final int AT_ONCE = RangeCalls.MOST_ROWS / 2;

  /** Null unless an index has all of some columns, and the values are few and hash as those do. */
  static @Nullable IndexedValues of(
      TableAccess committed, Plan.TableScan scan, List<Integer> ids, LatestRows.Values values) {
    Table table = committed.table();
    List<DataType> types = Expressions.types(Expressions.columns(table.schema(), ids));
    return Format.written() >= 5
            && values.rows().count() <= Batch.ROWS
            && types.equals(values.types().subList(0, ids.size()))
            && types.stream().noneMatch(ValueOrder::isLoose)
            && Reads.indexesFor(table, Set.copyOf(ids), committed.options()).stream()
                .anyMatch(it -> it.columns().containsAll(ids))
        ? new IndexedValues(committed, scan, ids)
        : null;
  }

  /** The scan's rows that have one of some values, and perhaps others; null if it takes a scan. */
  @Nullable Rows candidates(Rows values) {
    Map<Integer, Vector> byColumn = new HashMap<>();
    for (int i = 0; i < ids.size(); i++) {
      byColumn.put(ids.get(i), values.column(i));
    }
    long delta = committed.last();
    Scan all = new Scan(delta, delta, false, RowsOfKeys.ids(scan), KeyRange.ALL, List.of(), true);
    List<Integer> shards = IntStream.range(0, committed.table().shardCount()).boxed().toList();
    return committed
        .fewRows(new FewRows(all, shards, false, byColumn))
        .map(rows -> RowsOfKeys.read(scan, committed.table().sharding(), rows))
        .orElse(null);
  }
}
