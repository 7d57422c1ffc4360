package io.isochron.coordinator.write;

import static java.util.Objects.requireNonNullElseGet;

import io.isochron.catalog.Command;
import io.isochron.catalog.LogZones;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Table;
import io.isochron.core.run.BufferPool;
import io.isochron.engine.CopyId;
import io.isochron.nodeapi.StagedChunk;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A write's first changes. If no more follow, they need no messages of their own: they travel with
 * the request to seal them, or if they are very few, in the commit. One thread at a time.
 */
final class InlineRows {
  /** Beyond this, packing in parallel saves more time than a round trip takes. */
  private static final int MOST_BYTES = 512 << 10;

  /** Every node receives a commit. Beyond this for them all, two more round trips cost less. */
  private static final int BROADCAST_BYTES = 512 << 10;

  /**
   * Every node keeps a commit's rows in memory until they are released. So once their room runs
   * short, the more writes wait for that, the smaller one must be, by what this many bytes would
   * leave for each.
   */
  private static final long SHARED_BYTES = 32 << 20;

  /** Roughly what a packed column takes beyond its values. */
  private static final int COLUMN_BYTES = 10;

  private final long mostBytes;
  private final BufferPool<Packer> packers;
  private final Deque<StreamBatch> held = new ArrayDeque<>();
  private long rows;
  private long bytes;
  private int columns;
  private int shards;
  private boolean spilled;

  InlineRows(SendBudget couriers) {
    packers = couriers.packers;
    mostBytes = Math.min(MOST_BYTES, couriers.flushBytes(1) / 4);
  }

  /** Keeps some changes if they fit, as long as nothing has been staged. */
  boolean offer(StreamBatch batch) {
    ShardedBatch changes = batch.changes();
    boolean fits = !spilled && bytes + changes.byteSize() <= mostBytes;
    if (fits && changes.rows() > 0) {
      held.add(batch);
      rows += changes.rows();
      bytes += changes.byteSize();
      columns = Math.max(columns, changes.columns());
      shards = Math.max(shards, changes.shardCount());
    }
    return fits;
  }

  /** Forgets the changes of a stream and of all later ones. */
  void discardFrom(long stream) {
    while (!held.isEmpty() && held.getLast().stream() >= stream) {
      ShardedBatch changes = held.removeLast().changes();
      rows -= changes.rows();
      bytes -= changes.byteSize();
    }
  }

  boolean hasSpilled() {
    return spilled;
  }

  /** Hands over what it holds, in order, and takes nothing from then on. */
  void spill(Consumer<StreamBatch> stage) {
    spilled = true;
    while (!held.isEmpty()) {
      stage.accept(held.removeFirst());
    }
  }

  /** What it holds, for a commit to carry; or null if that is too much. */
  @Nullable List<Command.Rows> forCommit(CatalogState state) {
    long size = bytes + Math.min(rows, shards) * columns * COLUMN_BYTES;
    List<StagedChunk> chunks =
        size <= mostBytes / 8
                && size * state.nodes().size() <= BROADCAST_BYTES
                && (size * state.stages().size() <= SHARED_BYTES || state.backlog().isRoomy())
                && LogZones.mayCarryRows(state)
            ? pack(state)
            : null;
    return chunks == null
        ? null
        : chunks.stream()
            .map(
                it ->
                    new Command.Rows(
                        it.shard().table(), it.shard().shard(), it.changes(), it.packed()))
            .toList();
  }

  /** One chunk for each shard that it holds changes to; or null if it has handed them over. */
  @Nullable List<StagedChunk> pack(CatalogState state) {
    if (spilled) {
      return null;
    }
    List<StagedChunk> packed = new ArrayList<>();
    for (int id : held.stream().mapToInt(StreamBatch::table).distinct().sorted().toArray()) {
      Table table = state.tables().get(id);
      if (table == null) {
        return null;
      }
      pack(table, packed);
    }
    return packed;
  }

  private void pack(Table table, List<StagedChunk> packed) {
    List<ShardedBatch> batches =
        held.stream().filter(it -> it.table() == table.id()).map(StreamBatch::changes).toList();
    Packer packer = requireNonNullElseGet(packers.take(), Packer::new);
    int[] ids = Packer.ids(table);
    for (int shard : ShardedBatch.shardsOf(batches)) {
      packed.add(
          packer.pack(batches, ids, new CopyId(table.id(), shard), new StagedChunk.Place(0, 0)));
    }
    packers.give(packer, packer.byteSize());
  }
}
