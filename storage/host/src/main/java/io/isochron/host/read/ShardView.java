package io.isochron.host.read;

import io.isochron.catalog.state.Table;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.FoundRows;
import io.isochron.core.batch.KeyRange;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.packed.KeySearch;
import io.isochron.core.packed.PackedBatch;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A shard as of a read's delta: the engine at one delta, under the committed stages of later ones.
 *
 * @param layers newest first
 */
record ShardView(long engineDelta, List<Layer> layers) {
  /**
   * The chunks of one change that the engine lacks, newest first. Each may be read as it comes.
   *
   * @param made as {@link Table#columnsMadeBy} gives them
   */
  record Layer(long delta, Iterable<PackedBatch> chunks, Table.@Nullable Columns made) {
    private KeySearch searchFor(byte[] key) {
      KeySearch search = new KeySearch(key);
      if (chunks instanceof List<PackedBatch> inMemory) {
        search.prefetch(inMemory);
      }
      return search;
    }
  }

  /**
   * For each of the first keys, its newest staged change; or else what the engine has stored for
   * it.
   */
  List<StoredRow> over(List<StoredRow> stored, List<byte[]> asked) {
    if (layers.isEmpty()) {
      return stored;
    }
    FoundRows rows = new FoundRows(stored.size());
    List<byte[]> keys = asked.subList(0, stored.size());
    BitSet found = new BitSet();
    for (Layer layer : layers) {
      KeySearch[] searches = new KeySearch[keys.size()];
      for (int i = 0; i < searches.length; i++) {
        searches[i] = layer.searchFor(keys.get(i));
      }
      for (PackedBatch chunk : layer.chunks) {
        for (int i = found.nextClearBit(0); rows.wants(i); i = found.nextClearBit(i + 1)) {
          int row = searches[i].in(chunk);
          if (row >= 0) {
            rows.set(i, stored(layer, chunk.row(row)));
            found.set(i);
          }
        }
        if (!rows.wants(found.nextClearBit(0))) {
          return rows.rows();
        }
      }
    }
    for (int i = found.nextClearBit(0); rows.wants(i); i = found.nextClearBit(i + 1)) {
      rows.set(i, stored.get(i));
    }
    return rows.rows();
  }

  /** Adds the newest staged change to each key in a range. False once there is no room for one. */
  boolean addStaged(KeyRange keys, RangeServer.Room room, Map<byte[], StoredRow> changes) {
    byte[] to = keys.to();
    for (Layer layer : layers) {
      KeySearch first = layer.searchFor(keys.from());
      KeySearch past = to == null ? null : new KeySearch(to);
      for (PackedBatch chunk : layer.chunks) {
        int from = place(first.in(chunk));
        int end = past == null ? chunk.rows() : place(past.in(chunk));
        if (end - from > room.rows) {
          return false;
        }
        for (int row = from; row < end; row++) {
          Batch change = chunk.row(row);
          StoredRow stored = stored(layer, change);
          if (changes.putIfAbsent(change.keys().get(0), stored) == null
              && !room.take(1, stored.values().length)) {
            return false;
          }
        }
      }
    }
    return true;
  }

  private static int place(int found) {
    return found >= 0 ? found : -found - 1;
  }

  private static StoredRow stored(Layer layer, Batch change) {
    return change.longs(ColumnIds.OP).get(0) == ColumnIds.DELETE
        ? StoredRow.ABSENT
        : StoredRow.of(layer.delta, layer.made == null ? change : layer.made.conform(change), 0);
  }
}
