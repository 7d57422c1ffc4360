package io.isochron.coordinator.write;

import io.isochron.catalog.state.Table;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeySort;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.packed.PackedBatch;
import io.isochron.core.packed.Scratch;
import io.isochron.engine.CopyId;
import io.isochron.protocol.Chunk;
import java.util.List;

/**
 * Makes chunks: collects a shard's rows, sorts them, and packs the last change to each key. It goes
 * a column at a time through buffers that it keeps, so the work stays in the cache. One thread at a
 * time.
 */
final class Packer {
  private final BytesVector keys = new BytesVector(0);
  private final LongVector collectedLongs = new LongVector(0);
  private final BytesVector collectedBytes = new BytesVector(0);
  private final LongVector sortedLongs = new LongVector(0);
  private final BytesVector sortedBytes = new BytesVector(0);
  private final Scratch scratch = new Scratch();
  private final ByteSink out = new ByteSink();
  private long unpackedBytes;

  /** The columns of a table's chunks. */
  static int[] ids(Table table) {
    return ColumnIds.union(table.schema().valueIds(), ColumnIds.KEY, ColumnIds.OP);
  }

  /** Packs exactly these columns of a shard that has rows in some of the batches. */
  Chunk pack(List<ShardedBatch> batches, int[] ids, CopyId shard, Chunk.Place place) {
    List<ShardedBatch> parts = batches.stream().filter(it -> it.rowsOf(shard.shard()) > 0).toList();
    collect(parts, shard.shard(), ColumnIds.KEY, keys);
    int[] order = KeySort.order(keys);
    int rows = KeySort.keepLast(keys, order, 0, order.length);
    unpackedBytes = 0;
    out.truncate(0);
    PackedBatch.pack(
        rows, ids, i -> sorted(parts, shard.shard(), ids[i], order, rows), scratch, out);
    return new Chunk(shard, place, order.length, (int) unpackedBytes, out.toArray());
  }

  /** Roughly the memory that it keeps. */
  long byteSize() {
    return 4L * Long.BYTES * collectedLongs.values().length
        + out.array().length
        + keys.data().length
        + 2L * collectedBytes.data().length;
  }

  private Vector sorted(List<ShardedBatch> parts, int shard, int id, int[] order, int rows) {
    boolean holdsBytes = ColumnIds.holdsBytes(id);
    Vector collected =
        id == ColumnIds.KEY
            ? keys
            : collect(parts, shard, id, holdsBytes ? collectedBytes : collectedLongs);
    Vector sorted = holdsBytes ? sortedBytes : sortedLongs;
    sorted.truncate(0);
    sorted.appendRows(collected, order, 0, rows);
    unpackedBytes += sorted.byteSize();
    return sorted;
  }

  private static Vector collect(List<ShardedBatch> parts, int shard, int id, Vector into) {
    into.truncate(0);
    for (ShardedBatch part : parts) {
      Batch batch = part.batch();
      if (batch.has(id)) {
        into.appendRange(batch.column(id), part.start(shard), part.start(shard + 1));
      } else {
        into.appendNulls(part.rowsOf(shard));
      }
    }
    return into;
  }
}
