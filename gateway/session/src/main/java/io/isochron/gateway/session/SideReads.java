package io.isochron.gateway.session;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.BytesVector;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a small statement looks up in tables other than the one that it changes. It commits only if
 * that is still so. Thread-safe.
 */
final class SideReads {
  /**
   * More would hardly ever be unchanged in a busy table. Such a statement has a snapshot instead.
   */
  private static final int MOST_KEYS = 64;

  private final int changed;
  private final Map<Integer, Long> shards = new TreeMap<>();
  private long since;
  private long keyCount;

  SideReads(int changed) {
    this.changed = changed;
  }

  synchronized void add(Table table, long delta, BytesVector keys) {
    if (table.id() != changed) {
      since = delta;
      keyCount += keys.size();
      for (int row = 0; keyCount <= MOST_KEYS && row < keys.size(); row++) {
        shards.merge(
            table.id(), 1L << table.sharding().of(keys, row), (some, others) -> some | others);
      }
    }
  }

  synchronized Command guard(Command commit) {
    return shards.isEmpty() || keyCount > MOST_KEYS
        ? commit
        : new Command.IfUnchanged(since, new TreeMap<>(shards), commit);
  }
}
