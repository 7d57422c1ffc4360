package io.isochron.coordinator.write;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Table;
import io.isochron.engine.CopyId;
import io.isochron.protocol.Chunk;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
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

  private record Held(int table, ShardedBatch changes) {}

  private final long mostBytes;
  private final List<Held> held = new ArrayList<>();
  private long rows;
  private long bytes;
  private boolean spilled;

  Pocket(Couriers couriers) {
    mostBytes = Math.min(MOST_BYTES, couriers.flushBytes() / 4);
  }

  /** Keeps some changes if they fit, as long as nothing has been staged. */
  boolean offer(int table, ShardedBatch changes) {
    rows += changes.batch().rows();
    bytes += changes.batch().byteSize();
    boolean fits = !spilled && rows <= MOST_ROWS && bytes <= mostBytes;
    if (fits && changes.batch().rows() > 0) {
      held.add(new Held(table, changes));
    }
    return fits;
  }

  /** Hands over what it holds, in order, and takes nothing from then on. */
  void spill(BiConsumer<Integer, ShardedBatch> stage) {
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
    List<ShardedBatch> batches =
        held.stream().filter(it -> it.table == table.id()).map(Held::changes).toList();
    Packer packer = new Packer();
    for (int shard : ShardedBatch.shardsOf(batches)) {
      Chunk chunk =
          packer.pack(
              batches, Packer.ids(table), new CopyId(table.id(), shard), new Chunk.Place(0, 0));
      packed.add(new Command.Rows(table.id(), shard, chunk.changes(), chunk.packed()));
    }
  }
}
