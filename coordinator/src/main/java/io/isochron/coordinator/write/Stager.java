package io.isochron.coordinator.write;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Manifest;
import io.isochron.catalog.state.Staged;
import io.isochron.core.batch.Batch;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.CopyId;
import io.isochron.protocol.Chunk;
import io.isochron.protocol.Peers;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;

/**
 * Turns one stream's changes into chunks. When enough rows have gathered, it sorts, packs and ships
 * them in the background. One thread at a time.
 */
final class Stager {
  /** How many flushes may be on their way while the next one gathers. */
  static final int FLUSHES_IN_FLIGHT = 2;

  /** Roughly what a vector costs beyond its values. */
  private static final long VECTOR_BYTES = 128;

  private final Peers peers;
  private final Couriers couriers;
  private final long write;
  private final long stream;
  private final Duration maxWait;
  private final Map<CopyId, Manifest> manifests = new TreeMap<>();
  private final Deque<CompletableFuture<Map<CopyId, Manifest>>> inFlight = new ArrayDeque<>();

  /** For each table, the batches since the last flush, in the order of their arrival. */
  private Map<Integer, List<ShardedBatch>> gathered = new TreeMap<>();

  /** The columns that each table's chunks have. */
  private final Map<Integer, int[]> columns = new ConcurrentHashMap<>();

  private long gatheredBytes;
  private int sequence;
  private boolean closed;

  Stager(Peers peers, Couriers couriers, long write, long stream, Duration maxWait) {
    this.peers = peers;
    this.couriers = couriers;
    this.write = write;
    this.stream = stream;
    this.maxWait = maxWait;
    couriers.streamOpened();
  }

  void add(int table, ShardedBatch sharded) {
    CatalogState state = peers.catalog().state();
    Write.requireOpen(state, write);
    int[] ids =
        columns.computeIfAbsent(table, _ -> Packer.ids(requireNonNull(state.tables().get(table))));
    gathered.computeIfAbsent(table, _ -> new ArrayList<>()).add(sharded);
    Batch changes = sharded.batch();
    gatheredBytes +=
        Math.max(changes.byteSize(), (long) Integer.BYTES * ids.length * changes.rows())
            + VECTOR_BYTES * ids.length;
    if (gatheredBytes >= couriers.flushBytes()) {
      flush();
    }
  }

  /** Ships the rest, waits until two machines have each chunk, and says what was staged. */
  List<Staged> drain() {
    flush();
    while (!inFlight.isEmpty()) {
      awaitOldest();
    }
    return Write.staged(manifests);
  }

  void close() {
    if (!closed) {
      closed = true;
      gathered.clear();
      couriers.streamClosed();
    }
  }

  private void flush() {
    if (gathered.isEmpty()) {
      return;
    }
    if (inFlight.size() == FLUSHES_IN_FLIGHT) {
      awaitOldest();
    }
    var full = gathered;
    Chunk.Place place = new Chunk.Place(stream, sequence++);
    gathered = new TreeMap<>();
    gatheredBytes = 0;
    inFlight.add(peers.scheduler().spawn(() -> ship(full, place)));
  }

  private void awaitOldest() {
    Futures.join(inFlight.remove())
        .forEach((shard, manifest) -> manifests.merge(shard, manifest, Manifest::plus));
  }

  private Map<CopyId, Manifest> ship(Map<Integer, List<ShardedBatch>> full, Chunk.Place place) {
    Map<CopyId, Manifest> shipped = new ConcurrentSkipListMap<>();
    List<CompletableFuture<Chunk>> packing = new ArrayList<>();
    full.forEach(
        (table, batches) -> {
          for (int shard : ShardedBatch.shardsOf(batches)) {
            Supplier<Chunk> pack = () -> pack(batches, new CopyId(table, shard), place, shipped);
            packing.add(peers.scheduler().compute(Scheduler.Pool.WRITE, pack));
          }
        });
    List<Chunk> chunks = packing.stream().map(Futures::join).toList();
    for (List<ShardedBatch> batches : full.values()) {
      batches.forEach(ShardedBatch::release);
      batches.clear();
    }
    new Shipment(peers, couriers, write, chunks).deliver(maxWait);
    return shipped;
  }

  private Chunk pack(
      List<ShardedBatch> batches,
      CopyId shard,
      Chunk.Place place,
      Map<CopyId, Manifest> manifests) {
    Packer packer = requireNonNullElseGet(couriers.packers.take(), Packer::new);
    Chunk chunk = packer.pack(batches, requireNonNull(columns.get(shard.table())), shard, place);
    couriers.packers.give(packer, packer.byteSize());
    manifests.put(shard, chunk.manifest());
    return chunk;
  }
}
