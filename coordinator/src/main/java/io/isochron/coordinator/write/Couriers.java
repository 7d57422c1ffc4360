package io.isochron.coordinator.write;

import io.isochron.catalog.state.Node;
import io.isochron.core.batch.Batch;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Done;
import io.isochron.core.run.Spares;
import io.isochron.protocol.Chunk;
import io.isochron.protocol.Peers;
import io.isochron.protocol.StageCalls;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** Shares a gateway's memory for outgoing chunks among its streams and the nodes they go to. */
final class Couriers {
  private static final long LARGEST_FLUSH = 32 << 20;
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  final Spares<Batch> batches;
  final Spares<Packer> packers;
  private final Peers peers;
  private final long bufferBytes;
  private final AtomicInteger streams = new AtomicInteger();
  private final Map<String, Long> unacknowledgedBytes = new ConcurrentHashMap<>();
  private final AtomicLong allUnacknowledgedBytes = new AtomicLong();
  private final Map<String, Deadline> answeringUntil = new ConcurrentHashMap<>();

  Couriers(Peers peers, long bufferBytes) {
    this.peers = peers;
    this.bufferBytes = bufferBytes;
    batches = new Spares<>(bufferBytes / 2);
    packers = new Spares<>(bufferBytes / 16);
  }

  void streamOpened() {
    streams.incrementAndGet();
  }

  void streamClosed() {
    streams.decrementAndGet();
  }

  /** How much a stream may gather before it ships. */
  long flushBytes() {
    return Math.min(
        LARGEST_FLUSH,
        bufferBytes / (Math.max(1L, streams.get()) * (Stager.FLUSHES_IN_FLIGHT + 1)));
  }

  /** Whether a node is so far behind that it gets no more. It fetches what it missed from peers. */
  boolean isStalled(Node node) {
    // Once the nodes together are too far behind, each may have only its equal share.
    int shares = allUnacknowledgedBytes.get() > bufferBytes ? unacknowledgedBytes.size() : 0;
    return unacknowledgedBytes.getOrDefault(node.name(), 0L) > bufferBytes / Math.max(3, shares);
  }

  boolean isAnswering(String node) {
    Deadline until = answeringUntil.get(node);
    return until != null && !until.hasPassed();
  }

  CompletableFuture<Done> send(Node node, long write, List<Chunk> chunks) {
    long bytes = chunks.stream().mapToLong(chunk -> chunk.packed().length).sum();
    unacknowledgedBytes.merge(node.name(), bytes, Long::sum);
    allUnacknowledgedBytes.addAndGet(bytes);
    return peers
        .call(node, StageCalls.STAGE, new StageCalls.Chunks(write, chunks), TIMEOUT)
        .whenComplete(
            (_, failure) -> {
              unacknowledgedBytes.merge(node.name(), -bytes, Long::sum);
              allUnacknowledgedBytes.addAndGet(-bytes);
              if (failure == null) {
                answeringUntil.put(node.name(), peers.scheduler().deadline(Quorum.PATIENCE));
              }
            });
  }
}
