package io.isochron.coordinator.read;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Table;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Each table's number of rows as it was last counted, until the table changes. Thread-safe. */
public final class RowCounts {
  private record Count(long lastDelta, long rows) {}

  private final Map<Integer, Count> byTable = new ConcurrentHashMap<>();

  /** Null if it has to be counted. */
  public @Nullable Long of(Table table) {
    if (table.shards().stream().allMatch(it -> it.lastChange() == 0)) {
      return 0L;
    }
    Count known = byTable.get(table.id());
    return known == null || known.lastDelta != table.lastDelta() ? null : known.rows;
  }

  /** For a table of a state. */
  public void note(Table table, long rows, CatalogState state) {
    byTable.put(table.id(), new Count(table.lastDelta(), rows));
    if (byTable.size() > 2 * state.tables().size()) {
      byTable.keySet().retainAll(state.tables().keySet());
    }
  }
}
