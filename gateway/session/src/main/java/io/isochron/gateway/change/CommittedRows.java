package io.isochron.gateway.change;

import io.isochron.coordinator.write.Fills;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.ByShard;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeySort;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.batch.Vector;
import io.isochron.core.run.Futures;
import io.isochron.gateway.read.TableAccess;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** Reads a few columns of many rows, of a table that the write holds. Thread-safe; it blocks. */
public final class CommittedRows {
  /** The keys of one lookup through the stage, which gives whole rows. */
  private static final int SLOW_KEYS = 256;

  private static final int MOST_KEYS = 64 << 10;
  private static final int SHARDS_AT_ONCE = 16;

  private final TableAccess table;
  private final Fills fills;

  public CommittedRows(TableAccess table) {
    this.table = table;
    fills = table.session().cluster().writes().fills();
  }

  /**
   * The columns and SYS_FROM, which is 0 for an absent row, of the first few of one shard's keys.
   * The keys ascend.
   */
  public Batch read(int shard, Batch keys, int[] columns) {
    if (keys.rows() == 0 || table.isPending()) {
      return StoredRow.toBatch(Collections.nCopies(keys.rows(), StoredRow.ABSENT), columns);
    }
    Batch rows = fills.read(table.table(), shard, table.last(), keys, columns);
    return rows != null
        ? rows
        : StoredRow.toBatch(
            table.lookup(keys.slice(0, Math.min(SLOW_KEYS, keys.rows())).keys()), columns);
  }

  /** One column of some ascending keys of a shard; NULL where there is no row. */
  Vector column(int shard, BytesVector keys, int column) {
    Batch wanted = new Batch(keys.size(), new int[] {ColumnIds.KEY}, new Vector[] {keys});
    Vector values = ColumnIds.newVector(column, keys.size());
    while (values.size() < keys.size()) {
      table.session().cancellation().check();
      Batch some =
          read(
              shard,
              wanted.slice(values.size(), Math.min(keys.size(), values.size() + MOST_KEYS)),
              new int[] {column});
      values.appendRange(some.column(column), 0, some.rows());
    }
    return values;
  }

  /** The same for distinct keys in any order, and of any shards. */
  Vector column(BytesVector keys, int column) {
    ByShard byShard = ByShard.of(keys, table.table().sharding());
    int[] rows = byShard.rows();
    Vector[] found = new Vector[table.table().shardCount()];
    List<Integer> shards =
        IntStream.range(0, found.length)
            .filter(it -> byShard.start(it) < byShard.end(it))
            .boxed()
            .toList();
    Futures.inParallel(
        table.session().cluster().scheduler(),
        shards,
        SHARDS_AT_ONCE,
        shard -> {
          KeySort.sort(keys, rows, byShard.start(shard), byShard.end(shard));
          int[] own = Arrays.copyOfRange(rows, byShard.start(shard), byShard.end(shard));
          found[shard] = column(shard, (BytesVector) keys.select(own, own.length), column);
        });
    Vector sorted = ColumnIds.newVector(column, rows.length);
    shards.forEach(shard -> sorted.appendRange(found[shard], 0, found[shard].size()));
    int[] places = new int[rows.length];
    for (int place = 0; place < rows.length; place++) {
      places[rows[place]] = place;
    }
    return sorted.select(places, places.length);
  }
}
