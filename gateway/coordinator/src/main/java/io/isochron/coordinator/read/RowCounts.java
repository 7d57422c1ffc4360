package io.isochron.coordinator.read;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Table;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/** Each table's number of rows as it was last counted, until the table changes. Thread-safe. */
public final class RowCounts {
  private record Count(long lastDelta, long rows) {}

  private final Map<Integer, Count> byTable = new ConcurrentHashMap<>();

  /** For a table of a state. */
  public long of(Table table, CatalogState state, LongSupplier counting) {
    if (table.shards().stream().allMatch(it -> it.lastChange() == 0)) {
      return 0;
    }
    Count known = byTable.get(table.id());
    if (known == null || known.lastDelta != table.lastDelta()) {
      known = new Count(table.lastDelta(), counting.getAsLong());
      byTable.put(table.id(), known);
      if (byTable.size() > 2 * state.tables().size()) {
        byTable.keySet().retainAll(state.tables().keySet());
      }
    }
    return known.rows;
  }
}
