package io.isochron.coordinator.write;

import static java.util.Objects.requireNonNullElseGet;

import io.isochron.catalog.state.Node;
import io.isochron.core.run.BufferPool;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Done;
import io.isochron.core.run.Scheduler;
import io.isochron.core.run.Turns;
import io.isochron.nodeapi.Peers;
import io.isochron.nodeapi.StageCalls;
import io.isochron.nodeapi.StagedChunk;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;

/** Shares a gateway's memory for outgoing chunks among its streams and the nodes they go to. */
final class SendBudget {
  private static final long LARGEST_FLUSH = 48 << 20;

  /** With the batch that takes it past this, a chunk still fits in a message between nodes. */
  private static final long LARGEST_CHUNK = 24 << 20;

  /** While it packs a shard, a packer has its rows collected, sorted, packed and cut to size. */
  private static final int PACKING_COPIES = 5;

  final BufferPool<ShardedBatch.Room> batches;
  final BufferPool<Packer> packers;
  private final Peers peers;
  private final WirePace pace;
  private final ChunkQueue wire;
  private final long bufferBytes;

  /** One for each byte that the packers may hold together. */
  private final Turns packing;

  private final AtomicInteger streams = new AtomicInteger();
  private final Map<String, Long> unacknowledgedBytes = new ConcurrentHashMap<>();
  private final AtomicLong allUnacknowledgedBytes = new AtomicLong();
  private final Map<String, Deadline> answeringUntil = new ConcurrentHashMap<>();

  /**
   * For each node with chunks outstanding, a second after it was sent the first or last answered.
   */
  private final Map<String, Deadline> silentFrom = new ConcurrentHashMap<>();

  SendBudget(Peers peers, WirePace pace, long bufferBytes) {
    this.peers = peers;
    this.pace = pace;
    wire = new ChunkQueue(peers, pace);
    this.bufferBytes = bufferBytes;
    packing = new Turns(bufferBytes / 2);
    batches = new BufferPool<>(bufferBytes / 2);
    packers = new BufferPool<>(bufferBytes / 16);
  }

  void streamOpened() {
    streams.incrementAndGet();
  }

  void streamClosed() {
    streams.decrementAndGet();
  }

  /**
   * How much a stream may gather before it ships.
   *
   * @param sentTimes how many bytes its chunks and their messages take for each that is gathered
   */
  long flushBytes(double sentTimes) {
    // Messages have a buffer of their own, as large as that of the rows.
    return Math.min(LARGEST_FLUSH, (long) (share() / Math.max(1, sentTimes / 2)));
  }

  /** How much of that may be of one shard, which is packed as a whole. */
  long shardBytes() {
    return Math.min(LARGEST_CHUNK, bufferBytes / 2 / PACKING_COPIES);
  }

  private long share() {
    return bufferBytes / (Math.max(1L, streams.get()) * (Stager.FLUSHES_IN_FLIGHT + 1));
  }

  /** Packs so many bytes of rows, once there is room for the copies that it makes of them. */
  CompletableFuture<StagedChunk> pack(long bytes, Function<Packer, StagedChunk> work) {
    Supplier<StagedChunk> task =
        () -> {
          Packer packer = requireNonNullElseGet(packers.take(), Packer::new);
          StagedChunk chunk = work.apply(packer);
          packers.give(packer, packer.byteSize());
          return chunk;
        };
    return packing
        .take(PACKING_COPIES * bytes)
        .thenCompose(_ -> peers.scheduler().compute(Scheduler.Pool.WRITE, task))
        .whenComplete((_, _) -> packing.giveBack(PACKING_COPIES * bytes));
  }

  /** Whether a node is so far behind that it gets no more. It fetches what it missed from peers. */
  boolean isStalled(Node node) {
    // Once the nodes together are too far behind, each may have only its equal share.
    int shares = allUnacknowledgedBytes.get() > bufferBytes ? unacknowledgedBytes.size() : 0;
    return unacknowledgedBytes.getOrDefault(node.name(), 0L) > bufferBytes / Math.max(3, shares);
  }

  /**
   * Those that have had chunks outstanding for a second, and have answered for none, and those
   * whose machine lags.
   */
  Set<String> silentNodes() {
    Set<String> silent = new TreeSet<>();
    silentFrom.forEach(
        (node, from) -> {
          if (from.hasPassed()
              && unacknowledgedBytes.getOrDefault(node, 0L) > 0
              && !wire.isHoldingBack(node)) {
            silent.add(node);
          }
        });
    peers.catalog().state().nodes().values().stream()
        .filter(pace::lags)
        .forEach(it -> silent.add(it.name()));
    return silent;
  }

  /** Drops what a stream that will not count has yet to send. */
  void withdraw(long write, long stream) {
    wire.withdraw(write, stream);
  }

  boolean isAnswering(String node) {
    Deadline until = answeringUntil.get(node);
    return until != null && !until.hasPassed() || wire.isHoldingBack(node);
  }

  /** Sends chunks that follow {@code ahead} bytes of their flush to that node. */
  CompletableFuture<Done> send(Node node, long write, List<StagedChunk> chunks, long ahead) {
    long bytes = chunks.stream().mapToLong(chunk -> chunk.packed().length).sum();
    if (unacknowledgedBytes.merge(node.name(), bytes, Long::sum) == bytes) {
      silentFrom.put(node.name(), peers.scheduler().deadline(StageCalls.SEAL_PATIENCE));
    }
    allUnacknowledgedBytes.addAndGet(bytes);
    return wire.send(node, new StageCalls.Chunks(write, chunks), bytes, ahead)
        .whenComplete(
            (_, failure) -> {
              unacknowledgedBytes.merge(node.name(), -bytes, Long::sum);
              allUnacknowledgedBytes.addAndGet(-bytes);
              if (failure == null) {
                silentFrom.put(node.name(), peers.scheduler().deadline(StageCalls.SEAL_PATIENCE));
                answeringUntil.put(node.name(), peers.scheduler().deadline(Quorum.PATIENCE));
              }
            });
  }
}
