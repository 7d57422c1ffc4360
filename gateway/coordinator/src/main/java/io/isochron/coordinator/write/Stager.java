package io.isochron.coordinator.write;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Manifest;
import io.isochron.catalog.state.Staged;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.Shards;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import io.isochron.engine.CopyId;
import io.isochron.nodeapi.Peers;
import io.isochron.nodeapi.StagedChunk;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;

/**
 * Turns one stream's changes into chunks. When enough rows have gathered, it sorts, packs and ships
 * them in the background. One thread at a time.
 */
final class Stager {
  /** How many flushes may be on their way while the next one gathers. */
  static final int FLUSHES_IN_FLIGHT = 2;

  /**
   * Across machines a stream begins with flushes of this size, so that rows leave while others
   * still arrive. They grow with the stream, since every flush is one more chunk for each shard to
   * merge.
   */
  private static final long FIRST_REMOTE_FLUSH = 12 << 20;

  private final Writes writes;
  private final Peers peers;
  private final SendBudget couriers;
  private final long write;
  private final long stream;
  private final boolean counted;
  private final Duration maxWait;
  private final Map<CopyId, Manifest> manifests = new TreeMap<>();
  private final Deque<CompletableFuture<Map<CopyId, Manifest>>> inFlight = new ArrayDeque<>();

  /** For each table, the batches since the last flush, in the order of their arrival. */
  private Map<Integer, List<ShardedBatch>> gathered = new TreeMap<>();

  /** The columns that each table's chunks have. */
  private final Map<Integer, int[]> columns = new ConcurrentHashMap<>();

  private final boolean isRemote;
  private long flushedBytes;
  private long gatheredBytes;
  private final long[] shardBytes = new long[Shards.COUNT];

  /** What the last flush's rows packed to, as a share of their size. At first, the worst. */
  private volatile double packedShare = 1;

  private int sequence;
  private boolean closed;

  /**
   * Numbers its chunks from {@code first} on.
   *
   * @param counted false for rows that stand for changes which another stager has counted
   */
  Stager(Writes writes, long write, StagedChunk.Place first, boolean counted, Duration maxWait) {
    this.writes = writes;
    peers = writes.peers();
    couriers = writes.couriers();
    this.write = write;
    stream = first.stream();
    sequence = first.sequence();
    this.counted = counted;
    this.maxWait = maxWait;
    isRemote = writes.isAcrossMachines();
    couriers.streamOpened();
  }

  void add(int table, ShardedBatch sharded) {
    if (closed) {
      throw SqlState.ROLLED_BACK.error(
          "a stream of write %d has ended, and takes no more rows; run the transaction again"
              .formatted(write));
    }
    CatalogState state = writes.stateOf(write);
    Write.requireOpen(state, write);
    Table target = requireNonNull(state.tables().get(table));
    columns.computeIfAbsent(table, _ -> Packer.ids(target));
    long wanted = isRemote ? Math.max(FIRST_REMOTE_FLUSH, flushedBytes / 4) : Long.MAX_VALUE;
    long most = Math.min(wanted, couriers.flushBytes(packedShare * (1 + target.copies().size())));
    gathered.computeIfAbsent(table, _ -> new ArrayList<>()).add(sharded);
    gatheredBytes += sharded.memoryBytes();
    long largestShard = 0;
    for (int shard = 0; shard < Shards.COUNT; shard++) {
      shardBytes[shard] += sharded.memoryBytesOf(shard);
      largestShard = Math.max(largestShard, shardBytes[shard]);
    }
    // One more batch like this one would be too many.
    if (gatheredBytes + sharded.memoryBytes() > most || largestShard >= couriers.shardBytes()) {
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
    StagedChunk.Place place = new StagedChunk.Place(stream, sequence++);
    long fullBytes = gatheredBytes;
    gathered = new TreeMap<>();
    flushedBytes += gatheredBytes;
    gatheredBytes = 0;
    Arrays.fill(shardBytes, 0);
    inFlight.add(peers.scheduler().spawn(() -> ship(full, fullBytes, place)));
  }

  private void awaitOldest() {
    Futures.join(inFlight.remove())
        .forEach((shard, manifest) -> manifests.merge(shard, manifest, Manifest::plus));
  }

  private Map<CopyId, Manifest> ship(
      Map<Integer, List<ShardedBatch>> full, long fullBytes, StagedChunk.Place place) {
    Map<CopyId, Manifest> shipped = new ConcurrentSkipListMap<>();
    List<CompletableFuture<StagedChunk>> packing = new ArrayList<>();
    full.forEach(
        (table, batches) -> {
          for (int shard : ShardedBatch.shardsOf(batches)) {
            Function<Packer, StagedChunk> pack =
                packer -> pack(packer, batches, new CopyId(table, shard), place, shipped);
            long bytes = batches.stream().mapToLong(it -> it.memoryBytesOf(shard)).sum();
            packing.add(couriers.pack(bytes, pack));
          }
        });
    List<StagedChunk> chunks = packing.stream().map(Futures::join).toList();
    packedShare =
        chunks.stream().mapToDouble(chunk -> chunk.packed().length).sum() / Math.max(1, fullBytes);
    for (List<ShardedBatch> batches : full.values()) {
      batches.forEach(ShardedBatch::release);
      batches.clear();
    }
    new ChunkDelivery(peers, couriers, write, chunks).deliver(maxWait);
    return shipped;
  }

  private StagedChunk pack(
      Packer packer,
      List<ShardedBatch> batches,
      CopyId shard,
      StagedChunk.Place place,
      Map<CopyId, Manifest> manifests) {
    StagedChunk chunk =
        packer.pack(batches, requireNonNull(columns.get(shard.table())), shard, place);
    chunk = counted ? chunk : chunk.uncounted();
    manifests.put(shard, chunk.manifest());
    return chunk;
  }
}
