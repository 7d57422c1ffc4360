package io.isochron.coordinator.write;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.ByShard;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeySort;
import io.isochron.core.batch.Shards;
import io.isochron.core.batch.Vector;
import io.isochron.core.packed.PackedBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A write's first few changes. If no more follow, they travel in its commit and are never staged.
 * One thread at a time.
 */
final class Pocket {
  private static final int MOST_ROWS = 64;
  private static final int MOST_BYTES = 4096;

  /**
   * Every node keeps a commit's rows in memory until they are released. So the more writes wait for
   * that, the smaller one must be, by what this many bytes would leave for each.
   */
  private static final long SHARED_BYTES = 16 << 20;

  /** Roughly what the catalog's state spends on a change, beyond its rows. */
  private static final int CHANGE_BYTES = 256;

  private record Held(int table, Batch changes) {}

  private final long mostBytes;
  private final List<Held> held = new ArrayList<>();
  private long rows;
  private long bytes;
  private boolean spilled;

  Pocket(Couriers couriers) {
    mostBytes = Math.min(MOST_BYTES, couriers.flushBytes() / 4);
  }

  /** Keeps some changes if they fit, as long as nothing has been staged. */
  boolean offer(int table, Batch changes) {
    rows += changes.rows();
    bytes += changes.byteSize();
    boolean fits = !spilled && rows <= MOST_ROWS && bytes <= mostBytes;
    if (fits && changes.rows() > 0) {
      held.add(
          new Held(
              table,
              changes.select(IntStream.range(0, changes.rows()).toArray(), 0, changes.rows())));
    }
    return fits;
  }

  /** Hands over what it holds, in order, and takes nothing from then on. */
  void spill(BiConsumer<Integer, Batch> stage) {
    spilled = true;
    held.forEach(it -> stage.accept(it.table, it.changes));
    held.clear();
  }

  /** What it holds, by table and shard; or null if the write has to be staged after all. */
  @Nullable List<Command.Rows> pack(CatalogState state) {
    if (spilled) {
      return null;
    }
    List<Command.Rows> packed = new ArrayList<>();
    for (int id : held.stream().mapToInt(Held::table).distinct().sorted().toArray()) {
      Table table = state.tables().get(id);
      if (table == null) {
        return null;
      }
      pack(table, packed);
    }
    long size = packed.stream().mapToLong(it -> it.packed().length + CHANGE_BYTES).sum();
    return size * state.stages().size() <= SHARED_BYTES ? packed : null;
  }

  private void pack(Table table, List<Command.Rows> packed) {
    Batch all =
        Batch.concat(
            held.stream().filter(it -> it.table == table.id()).map(Held::changes).toList());
    int[] ids = ColumnIds.union(table.schema().valueIds(), ColumnIds.KEY, ColumnIds.OP);
    Batch whole =
        new Batch(all.rows(), ids, IntStream.of(ids).mapToObj(all::column).toArray(Vector[]::new));
    ByShard byShard = ByShard.of(whole.keys());
    for (int shard = 0; shard < Shards.COUNT; shard++) {
      if (byShard.end(shard) > byShard.start(shard)) {
        Batch changes = whole.select(byShard.rows(), byShard.start(shard), byShard.end(shard));
        int[] order = KeySort.order(changes.keys());
        Batch sorted =
            changes.select(order, 0, KeySort.keepLast(changes.keys(), order, 0, order.length));
        packed.add(new Command.Rows(table.id(), shard, changes.rows(), PackedBatch.pack(sorted)));
      }
    }
  }
}
