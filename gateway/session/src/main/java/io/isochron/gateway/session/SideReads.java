package io.isochron.gateway.session;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.BytesVector;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
  private final boolean takesStandIns;
  private final Map<Integer, Long> shards = new TreeMap<>();
  private final Set<Integer> askedForFew = new HashSet<>();
  private long since;
  private long keyCount;
  private boolean scanned;

  SideReads(int changed, boolean takesStandIns) {
    this.takesStandIns = takesStandIns;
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

  /** Notes a read by a key's first columns, or by an index. */
  synchronized void addFew(int table, long delta, List<Integer> read) {
    askedForFew.add(table);
    if (table != changed) {
      since = delta;
      read.forEach(shard -> shards.merge(table, 1L << shard, (some, others) -> some | others));
    }
  }

  /** Notes a scan if it may stand in for such a read, which no copy could answer at once. */
  synchronized boolean addStandIn(int table, long delta, int shard) {
    boolean standsIn = takesStandIns && askedForFew.contains(table);
    scanned = true;
    if (standsIn) {
      addFew(table, delta, List.of(shard));
    }
    return standsIn;
  }

  /** The tables, unless it scanned any, which may take too long for their writers to wait. */
  synchronized List<Integer> quicklyRead() {
    return scanned ? List.of() : List.copyOf(shards.keySet());
  }

  synchronized Command guard(Command commit) {
    return shards.isEmpty() || keyCount > MOST_KEYS
        ? commit
        : new Command.IfUnchanged(since, new TreeMap<>(shards), commit);
  }
}
