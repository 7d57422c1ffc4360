package io.isochron.coordinator.write;

import io.isochron.catalog.state.Table;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeySort;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.packed.PackedBatch;
import io.isochron.core.packed.PackedVector;
import io.isochron.core.packed.Scratch;
import io.isochron.engine.CopyId;
import io.isochron.nodeapi.StagedChunk;
import java.util.Arrays;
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
  private final KeySort sort = new KeySort();
  private final Reordering reordering = new Reordering();
  private final Scratch scratch = new Scratch();
  private final ByteSink out = new ByteSink();

  // Of the chunk that is being made.
  private ShardedBatch[] parts = {};
  private int shard;
  private int rows;
  private long unpackedBytes;

  /** For each part, the place of the column that {@link #reordering} was last worked out for. */
  private int[] followed = {};

  private int picked;

  /** The columns of a table's chunks. */
  static int[] ids(Table table) {
    return ColumnIds.union(table.schema().valueIds(), ColumnIds.KEY, ColumnIds.OP);
  }

  /** Packs exactly these columns of a shard that has rows in some of the batches. */
  StagedChunk pack(List<ShardedBatch> batches, int[] ids, CopyId id, StagedChunk.Place place) {
    shard = id.shard();
    parts = batches.stream().filter(it -> it.rowsOf(id.shard()) > 0).toArray(ShardedBatch[]::new);
    followed = new int[parts.length];
    collect(ColumnIds.KEY, 0, keys);
    int changes = keys.size();
    sortKeys(changes);
    unpackedBytes = 0;
    out.truncate(0);
    PackedBatch.pack(rows, ids, i -> packColumn(ids[i], i), out);
    parts = new ShardedBatch[0];
    return new StagedChunk(id, place, changes, (int) unpackedBytes, out.toArray());
  }

  /** Roughly the memory that it keeps. */
  long byteSize() {
    return 5 * reordering.byteSize()
        + out.array().length
        + keys.data().length
        + 2L * collectedBytes.data().length;
  }

  /** Rows that a later one replaces all go to one place, in a word after the others'. */
  private void sortKeys(int changes) {
    reordering.resize(changes, changes + Long.SIZE);
    int[] order = reordering.picks;
    rows = sort.lastOfEachKey(keys, order);
    int[] places = reordering.places;
    Arrays.fill(places, 0, changes, Long.SIZE * Reordering.words(rows));
    for (int place = 0; place < rows; place++) {
      places[order[place]] = place;
    }
    // Every row has a key, so the order is also what following that column would pick.
    picked = rows;
    Arrays.fill(reordering.present, 0, rows / Long.SIZE, -1);
    reordering.present[rows / Long.SIZE] = (1L << rows) - 1;
    Arrays.setAll(followed, part -> parts[part].column(ColumnIds.KEY, 0));
  }

  private void packColumn(int id, int likely) {
    boolean holdsBytes = ColumnIds.holdsBytes(id);
    Vector collected =
        id == ColumnIds.KEY
            ? keys
            : collect(id, likely, holdsBytes ? collectedBytes : collectedLongs);
    follow(id, likely);
    Vector sorted = holdsBytes ? sortedBytes : sortedLongs;
    sorted.truncate(0);
    if (collected instanceof BytesVector strings) {
      sortedBytes.gather(strings, reordering.picks, picked, longest());
    } else {
      sorted.appendRows(collected, reordering.picks, 0, picked);
    }
    unpackedBytes +=
        sorted.byteSize() + (long) (rows - picked) * (holdsBytes ? Integer.BYTES : Long.BYTES);
    PackedVector.pack(rows, reordering.present, sorted, scratch, out);
  }

  /** Works out where a column's values go, unless it is NULL in the same rows as the one before. */
  private void follow(int id, int likely) {
    boolean isAlike = true;
    for (int part = 0; part < parts.length; part++) {
      int column = parts[part].column(id, likely);
      isAlike &= parts[part].areAlike(column, followed[part]);
      followed[part] = column;
    }
    if (isAlike) {
      return;
    }
    reordering.clear();
    for (int part = 0, first = 0, value = 0; part < parts.length; part++) {
      if (followed[part] >= 0) {
        value = parts[part].markValues(followed[part], shard, first, value, reordering);
      }
      first += parts[part].rowsOf(shard);
    }
    picked = reordering.pick(0, Reordering.words(rows), 0);
  }

  /** The column's values that are not NULL, in the order of their arrival. */
  private Vector collect(int id, int likely, Vector into) {
    into.truncate(0);
    for (ShardedBatch part : parts) {
      int column = part.column(id, likely);
      if (column >= 0) {
        part.collect(column, shard, into);
      }
    }
    return into;
  }

  /** A bound on the strings of the column that was last followed. */
  private int longest() {
    int longest = 0;
    for (int part = 0; part < parts.length; part++) {
      longest =
          followed[part] < 0 ? longest : Math.max(longest, parts[part].longest(followed[part]));
    }
    return longest;
  }
}
