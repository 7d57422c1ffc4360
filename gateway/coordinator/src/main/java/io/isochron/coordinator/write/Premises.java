package io.isochron.coordinator.write;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.Shards;
import io.isochron.core.bytes.Format;
import io.isochron.core.schema.IndexKey;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The rows on which a statement rests without holding their tables, as its commit names them to the
 * catalog. Thread-safe.
 */
public final class Premises {
  /** Beyond so many, whole shards stand in for the rows, and the commit stays small. */
  private static final int MOST_HASHES = 1024;

  private record Way(int table, @Nullable IndexKey by, boolean onlyPresence) {}

  private static final class Sought {
    final SortedSet<Long> hashes = new TreeSet<>();
    long shards;
  }

  private final Map<Integer, Long> wholeShards = new TreeMap<>();
  private final Map<Way, Sought> rows = new LinkedHashMap<>();

  private final SortedSet<Integer> unheld = new TreeSet<>();

  /** The catalog of an earlier version compares only shards. */
  private int room = Format.written() >= 5 ? MOST_HASHES : 0;

  /** The rows of some keys, or their absence. */
  public synchronized void addKeys(Table table, BytesVector keys) {
    for (int row = 0; row < keys.size(); row++) {
      addKey(table, keys, row, false);
    }
  }

  /** That a key has a row, whatever is in it. */
  public synchronized void addPresence(Table table, BytesVector keys, int row) {
    addKey(table, keys, row, true);
  }

  private void addKey(Table table, BytesVector keys, int row, boolean onlyPresence) {
    add(
        new Way(table.id(), null, onlyPresence),
        Shards.bit(table.sharding().of(keys, row)),
        keys.hash(row));
  }

  /** That no row of some shards gets the values of these hashes. */
  public synchronized void addValues(Table table, List<Integer> shards, IndexKey by, int[] hashes) {
    long bits = bits(shards);
    for (int hash : hashes) {
      add(new Way(table.id(), by, false), bits, hash);
    }
  }

  /** All the rows of some shards. */
  public synchronized void addShards(Table table, List<Integer> shards) {
    addShards(table.id(), bits(shards));
  }

  /** That no write holds a table. It needs version 5. */
  synchronized void addUnheld(int table) {
    unheld.add(table);
  }

  synchronized boolean hasUnheld() {
    return !unheld.isEmpty();
  }

  private static long bits(List<Integer> shards) {
    long bits = 0;
    for (int shard : shards) {
      bits |= Shards.bit(shard);
    }
    return bits;
  }

  private void addShards(int table, long bits) {
    wholeShards.merge(table, bits, (some, others) -> some | others);
  }

  private void add(Way way, long shards, long hash) {
    if (room == 0) {
      addShards(way.table, shards);
      return;
    }
    Sought sought = rows.computeIfAbsent(way, _ -> new Sought());
    sought.shards |= shards;
    room -= sought.hashes.add(hash) ? 1 : 0;
  }

  public synchronized List<Integer> tables() {
    SortedSet<Integer> ids = new TreeSet<>(wholeShards.keySet());
    rows.keySet().forEach(way -> ids.add(way.table));
    return List.copyOf(ids);
  }

  /** Numbers that stand for the keys whose rows it has read in a table, ascending. */
  synchronized List<Long> keysOf(int table) {
    Sought keys = rows.get(new Way(table, null, false));
    return keys == null ? List.of() : keys.hashes.stream().map(it -> it + table).sorted().toList();
  }

  /** A command that runs another only if these rows are as they were at a delta. */
  public synchronized Command guard(long since, Command commit) {
    if (wholeShards.isEmpty() && rows.isEmpty() && unheld.isEmpty()) {
      return commit;
    }
    List<Command.RowsRead> reads = new ArrayList<>();
    rows.forEach(
        (way, sought) ->
            reads.add(
                new Command.RowsRead(
                    way.table,
                    sought.shards,
                    way.by,
                    way.onlyPresence,
                    sought.hashes.stream().mapToLong(it -> it).toArray())));
    return new Command.IfUnchanged(
        since, new TreeMap<>(wholeShards), commit, reads, List.copyOf(unheld));
  }
}
