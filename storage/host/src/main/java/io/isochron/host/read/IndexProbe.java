package io.isochron.host.read;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.KeyedRow;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.packed.PackedBatch;
import io.isochron.core.schema.IndexKey;
import io.isochron.core.schema.Schema;
import io.isochron.engine.Scan;
import io.isochron.host.copy.CopyHandle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Finds one shard's rows through an index of its copy, and among the small changes over that. */
final class IndexProbe {
  /** Stages have no index, so a lookup reads them whole. Larger ones are waited for. */
  static final int MOST_STAGED_ROWS = 1024;

  private IndexProbe() {}

  /**
   * The rows of some ascending hashes in key order, and perhaps others; or null if there is no room
   * for them.
   */
  static @Nullable List<KeyedRow> read(
      CopyHandle handle,
      ShardView view,
      Schema schema,
      Scan scan,
      IndexKey index,
      int[] wanted,
      RangeServer.Room room) {
    try {
      handle.requireHistory(view.engineDelta());
      BytesVector listed = listed(handle, index, wanted, room.rows);
      if (listed == null && !handle.copy().hasIndex(index)) {
        throw SqlState.UNAVAILABLE.error("its copy has yet to build the index");
      }
      if (listed == null) {
        return null;
      }
      if (listed.size() == 0 && view.layers().isEmpty()) {
        handle.requireHistory(view.engineDelta());
        return List.of();
      }
      NavigableSet<byte[]> keys = staged(view, schema, index, wanted);
      for (int row = 0; row < listed.size(); row++) {
        keys.add(listed.get(row));
      }
      keys.removeIf(key -> !scan.keys().overlaps(key, key));
      List<KeyedRow> rows = fetch(handle, view, List.copyOf(keys), room);
      handle.requireHistory(view.engineDelta());
      return rows;
    } catch (IsochronException e) {
      throw handle.screen(e);
    }
  }

  private static @Nullable BytesVector listed(
      CopyHandle handle, IndexKey index, int[] hashes, int most) {
    BytesVector all = new BytesVector(0);
    for (int hash : hashes) {
      BytesVector keys = handle.copy().keysByIndex(index, hash, most - all.size());
      if (keys == null) {
        return null;
      }
      if (keys.size() > 0) {
        all.appendRange(keys, 0, keys.size());
      }
    }
    return all;
  }

  private static NavigableSet<byte[]> staged(
      ShardView view, Schema schema, IndexKey index, int[] wanted) {
    NavigableSet<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
    int[] ids = index.storedIds(schema);
    int room = MOST_STAGED_ROWS;
    for (ShardView.Layer layer : view.layers()) {
      for (PackedBatch chunk : layer.chunks()) {
        room -= chunk.rows();
        if (room < 0) {
          throw SqlState.UNAVAILABLE.error("its copy has yet to apply delta " + layer.delta());
        }
        Batch changes = chunk.unpack(ids);
        int[] hashes = index.hashes(changes, schema);
        for (int row = 0; row < hashes.length; row++) {
          if (Arrays.binarySearch(wanted, hashes[row]) >= 0) {
            keys.add(changes.keys().get(row));
          }
        }
      }
    }
    return keys;
  }

  private static @Nullable List<KeyedRow> fetch(
      CopyHandle handle, ShardView view, List<byte[]> keys, RangeServer.Room room) {
    List<KeyedRow> rows = new ArrayList<>();
    // One at a time, since any row may be megabytes.
    for (byte[] key : keys) {
      StoredRow row =
          view.over(handle.copy().lookup(view.engineDelta(), BytesVector.of(key)), List.of(key))
              .getFirst();
      if (!room.take(1, row.values().length)) {
        return null;
      }
      if (row.exists()) {
        rows.add(new KeyedRow(key, row));
      }
    }
    return rows;
  }
}
