package io.isochron.coordinator.write;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Manifest;
import io.isochron.catalog.state.Staged;
import io.isochron.catalog.state.Table;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Milestones;
import io.isochron.engine.CopyId;
import io.isochron.nodeapi.Peers;
import io.isochron.nodeapi.StagedChunk;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Turns changes into chunks. When enough rows have gathered, it sorts, packs and ships them in the
 * background. The changes may be of several streams, in rising order, and share a chunk unless a
 * savepoint or a cut lies between them. One thread at a time.
 */
final class Stager {
  /** How many flushes may be on their way while the next one gathers. */
  static final int FLUSHES_IN_FLIGHT = 2;

  /**
   * Across machines a stream begins with flushes of this size, so that rows leave while others
   * still arrive. They grow with the stream, since every flush is one more chunk for each shard to
   * merge.
   */
  private static final long FIRST_REMOTE_FLUSH = 32 << 20;

  /** Rows that make one chunk for each shard that they touch. */
  private record Group(StagedChunk.Place place, Table table, List<ShardedBatch> batches) {}

  /** What one chunk adds to its shard's manifest. */
  private record Shipped(long stream, CopyId shard, Manifest manifest) {}

  private record Flush(
      long firstStream,
      long lastStream,
      Set<CopyId> shards,
      CompletableFuture<List<Shipped>> shipped) {}

  private final Writes writes;
  private final Peers peers;
  private final SendBudget couriers;
  private final long write;
  private final long ownStream;
  private final boolean counted;
  private final Duration maxWait;

  /** The first stream after each savepoint. */
  private final NavigableSet<Long> savepoints = new TreeSet<>();

  /** The streams that share no chunk with earlier ones, whatever becomes of the savepoints. */
  private final NavigableSet<Long> cuts = new TreeSet<>();

  /** The changes since the last flush, in the order of their arrival. */
  private final List<StreamBatch> gathered = new ArrayList<>();

  /** A flush that has failed stays here, so that nothing commits without its rows. */
  private final Deque<Flush> inFlight = new ArrayDeque<>();

  /** In the order of their streams. */
  private final List<Shipped> shipped = new ArrayList<>();

  private final Map<CopyId, Manifest> manifests = new TreeMap<>();

  private final boolean isRemote;
  private long flushedBytes;
  private long gatheredBytes;
  private long[] shardBytes = {};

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
    ownStream = first.stream();
    sequence = first.sequence();
    this.counted = counted;
    this.maxWait = maxWait;
    isRemote = writes.isAcrossMachines();
    couriers.streamOpened();
  }

  /** Adds changes to the stream that it began with. */
  void add(int table, ShardedBatch changes) {
    add(new StreamBatch(ownStream, table, changes));
  }

  void add(StreamBatch batch) {
    if (closed) {
      throw SqlState.ROLLED_BACK.error(
          "a stream of write %d has ended, and takes no more rows; run the transaction again"
              .formatted(write));
    }
    Table target = tableOf(batch);
    long wanted = isRemote ? Math.max(FIRST_REMOTE_FLUSH, flushedBytes / 4) : Long.MAX_VALUE;
    long most = Math.min(wanted, couriers.flushBytes(packedShare * (1 + target.copies().size())));
    gathered.add(batch);
    long largestShard = count(batch.changes(), 1);
    // One more batch like this one would be too many.
    if (gatheredBytes + batch.changes().memoryBytes() > most
        || largestShard >= couriers.shardBytes()) {
      flush();
    }
  }

  private Table tableOf(StreamBatch batch) {
    CatalogState state = writes.stateOf(write);
    Write.requireOpen(state, write);
    return requireNonNull(state.tables().get(batch.table()));
  }

  /**
   * Adds a batch to the gathered bytes, or takes it out, and returns those of the largest shard.
   */
  private long count(ShardedBatch changes, int sign) {
    gatheredBytes += sign * changes.memoryBytes();
    if (shardBytes.length < changes.shardCount()) {
      shardBytes = Arrays.copyOf(shardBytes, changes.shardCount());
    }
    long largestShard = 0;
    for (int shard = 0; shard < changes.shardCount(); shard++) {
      shardBytes[shard] += sign * changes.memoryBytesOf(shard);
      largestShard = Math.max(largestShard, shardBytes[shard]);
    }
    return largestShard;
  }

  /** From now on no chunk holds changes from both before this stream and from it on. */
  void addSavepoint(long stream) {
    savepoints.add(stream);
  }

  /** Gives a stream chunks of its own. */
  void keepApart(long stream) {
    cuts.add(stream);
    cuts.add(stream + 1);
  }

  void dropCuts() {
    cuts.clear();
  }

  void removeSavepointsFrom(long stream) {
    savepoints.tailSet(stream, true).clear();
  }

  /**
   * Forgets the changes of a stream and of all later ones, and returns the shards for which nodes
   * may have chunks of them. Throws if changes of earlier streams were lost with them.
   */
  Set<CopyId> discardFrom(long stream) {
    while (!gathered.isEmpty() && gathered.getLast().stream() >= stream) {
      var _ = count(gathered.removeLast().changes(), -1);
    }
    Set<CopyId> touched = new TreeSet<>();
    while (!inFlight.isEmpty() && inFlight.getLast().firstStream >= stream) {
      Flush discarded = inFlight.removeLast();
      touched.addAll(discarded.shards);
      // Whether it arrives no longer matters, but it holds memory until it ends.
      Futures.join(discarded.shipped.exceptionally(_ -> List.of()));
    }
    while (!inFlight.isEmpty() && inFlight.getLast().lastStream >= stream) {
      awaitOldest();
    }
    while (!shipped.isEmpty() && shipped.getLast().stream >= stream) {
      Shipped chunk = shipped.removeLast();
      touched.add(chunk.shard);
      manifests.merge(chunk.shard, chunk.manifest.negated(), Manifest::plus);
      manifests.remove(chunk.shard, Manifest.EMPTY);
    }
    return touched;
  }

  /** Ships the rest, waits until two machines have each chunk, and says what was staged. */
  List<Staged> drain() {
    flush();
    while (!inFlight.isEmpty()) {
      awaitOldest();
    }
    return Write.staged(manifests);
  }

  /** Every chunk so far of the stream that it began with lies before this, and no later one. */
  StagedChunk.Place nextPlace() {
    return new StagedChunk.Place(ownStream, sequence);
  }

  void close() {
    if (!closed) {
      closed = true;
      gathered.clear();
      couriers.streamClosed();
    }
  }

  /** Sends what has gathered on its way. */
  void flush() {
    if (gathered.isEmpty()) {
      return;
    }
    if (inFlight.size() == FLUSHES_IN_FLIGHT) {
      awaitOldest();
    }
    Milestones.note(Milestones.Step.PARSED, peers.scheduler());
    List<Group> groups = groups();
    Set<CopyId> shards = new TreeSet<>();
    for (Group group : groups) {
      for (int shard : ShardedBatch.shardsOf(group.batches)) {
        shards.add(new CopyId(group.table.id(), shard));
      }
    }
    long fullBytes = gatheredBytes;
    inFlight.add(
        new Flush(
            gathered.getFirst().stream(),
            gathered.getLast().stream(),
            shards,
            peers.scheduler().spawn(() -> ship(groups, fullBytes))));
    gathered.clear();
    flushedBytes += gatheredBytes;
    gatheredBytes = 0;
    Arrays.fill(shardBytes, 0);
  }

  /** Splits the gathered changes at each savepoint and cut, and then by table. */
  private List<Group> groups() {
    List<Group> groups = new ArrayList<>();
    for (int from = 0, to = 0; from < gathered.size(); from = to) {
      long first = gathered.get(from).stream();
      long next =
          Math.min(
              requireNonNullElse(savepoints.higher(first), Long.MAX_VALUE),
              requireNonNullElse(cuts.higher(first), Long.MAX_VALUE));
      while (to < gathered.size() && (next == Long.MAX_VALUE || gathered.get(to).stream() < next)) {
        to++;
      }
      StagedChunk.Place place = new StagedChunk.Place(gathered.get(to - 1).stream(), sequence++);
      Map<Integer, Group> tables = new TreeMap<>();
      for (StreamBatch batch : gathered.subList(from, to)) {
        tables
            .computeIfAbsent(
                batch.table(), _ -> new Group(place, tableOf(batch), new ArrayList<>()))
            .batches
            .add(batch.changes());
      }
      groups.addAll(tables.values());
    }
    return groups;
  }

  private void awaitOldest() {
    List<Shipped> chunks =
        writes.nodeWaits().during(write, () -> Futures.join(inFlight.element().shipped));
    inFlight.remove();
    shipped.addAll(chunks);
    chunks.forEach(chunk -> manifests.merge(chunk.shard, chunk.manifest, Manifest::plus));
  }

  private List<Shipped> ship(List<Group> groups, long fullBytes) {
    Map<StagedChunk, Manifest> sums = Collections.synchronizedMap(new IdentityHashMap<>());
    List<CompletableFuture<StagedChunk>> packing = new ArrayList<>();
    for (Group group : groups) {
      int[] columns = Packer.ids(group.table);
      for (int shard : ShardedBatch.shardsOf(group.batches)) {
        CopyId id = new CopyId(group.table.id(), shard);
        Function<Packer, StagedChunk> pack =
            packer -> {
              StagedChunk packed = packer.pack(group.batches, columns, id, group.place);
              StagedChunk chunk = counted ? packed : packed.uncounted();
              sums.put(chunk, chunk.manifest());
              return chunk;
            };
        long bytes = group.batches.stream().mapToLong(it -> it.memoryBytesOf(shard)).sum();
        packing.add(couriers.pack(bytes, pack));
      }
    }
    List<StagedChunk> chunks = packing.stream().map(Futures::join).toList();
    packedShare =
        chunks.stream().mapToDouble(chunk -> chunk.packed().length).sum() / Math.max(1, fullBytes);
    for (Group group : groups) {
      group.batches.forEach(ShardedBatch::release);
      group.batches.clear();
    }
    new ChunkDelivery(peers, couriers, write, chunks).deliver(maxWait);
    return chunks.stream()
        .map(it -> new Shipped(it.place().stream(), it.shard(), requireNonNull(sums.get(it))))
        .toList();
  }
}
