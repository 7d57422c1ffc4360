package io.isochron.coordinator.write;

import io.isochron.catalog.state.Node;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.nodeapi.Peers;
import io.isochron.nodeapi.StageCalls;
import io.isochron.rpc.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Hands a gateway's messages of chunks to the network a {@link WindowSize} at a time, while its
 * {@link WirePace} allows, and takes the writes and the nodes in turn. Under overload bulk writes
 * therefore wait here, and a smaller write has little ahead of it in its connection. Thread-safe;
 * no call blocks.
 */
final class ChunkQueue {
  /** After this long, a message is taken to be stuck at its node rather than on its way. */
  private static final Duration LATE = Duration.ofMillis(300);

  private static final Duration REST = Duration.ofMillis(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  /**
   * Messages go in the order of their turns: the bytes that their flush has for their node so far.
   */
  private record Message(
      Node node,
      StageCalls.Chunks chunks,
      long bytes,
      long turn,
      long number,
      CompletableFuture<StageCalls.Stored> stored) {}

  private static final Comparator<Message> IN_TURN =
      Comparator.comparingLong(Message::turn).thenComparingLong(Message::number);

  private final Peers peers;
  private final WirePace pace;

  // Guarded by this.
  private final WindowSize size;
  private final Map<String, PriorityQueue<Message>> waiting = new TreeMap<>();

  /** How many late messages each node has. It gets no more until they have arrived or failed. */
  private final Map<String, Integer> late = new HashMap<>();

  private long inFlight;
  private long currentTurn;
  private long numbered;
  private boolean isResting;

  ChunkQueue(Peers peers, WirePace pace) {
    this.peers = peers;
    this.pace = pace;
    size = new WindowSize(peers.scheduler().nanoTime());
  }

  /**
   * Completes once the node has stored the chunks.
   *
   * @param ahead the bytes of the same flush that go to that node before these
   */
  CompletableFuture<Done> send(Node node, StageCalls.Chunks chunks, long bytes, long ahead) {
    if (Address.isLoopback(node.address())) {
      return peers.call(node, StageCalls.STAGE, chunks, TIMEOUT).thenCompose(this::pause);
    }
    CompletableFuture<StageCalls.Stored> stored = new CompletableFuture<>();
    synchronized (this) {
      waiting
          .computeIfAbsent(node.name(), _ -> new PriorityQueue<>(IN_TURN))
          .add(new Message(node, chunks, bytes, currentTurn + ahead, numbered++, stored));
    }
    sendWhatFits();
    return stored.thenCompose(this::pause);
  }

  private CompletableFuture<Done> pause(StageCalls.Stored reply) {
    return peers.scheduler().pause(Duration.ofMillis(reply.pauseMillis()));
  }

  /** Fails a stream's messages that are still here. */
  void withdraw(long write, long stream) {
    List<Message> dropped = new ArrayList<>();
    synchronized (this) {
      for (PriorityQueue<Message> queue : waiting.values()) {
        queue.removeIf(
            it ->
                it.chunks.write() == write
                    && it.chunks.chunks().getFirst().place().stream() == stream
                    && dropped.add(it));
      }
      waiting.values().removeIf(PriorityQueue::isEmpty);
    }
    dropped.forEach(
        it -> it.stored.completeExceptionally(SqlState.CANCELLED.error("its stream has ended")));
  }

  /** Whether it is only this gateway that keeps a node from answering. */
  synchronized boolean isHoldingBack(String node) {
    return waiting.containsKey(node) && !late.containsKey(node);
  }

  private void sendWhatFits() {
    for (Runnable next = takeNext(); next != null; next = takeNext()) {
      peers.scheduler().start(next);
    }
  }

  /** Returns what sends it. */
  private synchronized @Nullable Runnable takeNext() {
    Message next = inFlight >= size.bytes() ? null : firstInTurn();
    if (next == null) {
      return null;
    }
    waiting.computeIfPresent(
        next.node.name(), (_, queue) -> queue.poll() == null || queue.isEmpty() ? null : queue);
    currentTurn = Math.max(currentTurn, next.turn);
    pace.sending(next.node, next.bytes);
    if (pace.lags(next.node)) {
      // It is late from the start, and so takes none of the other machines' window.
      late.merge(next.node.name(), 1, Integer::sum);
      return () -> follow(next, call(next), true);
    }
    inFlight += next.bytes;
    return () -> transmit(next);
  }

  /** Of the messages that the pace allows now. If it holds all back, a timer looks again. */
  private @Nullable Message firstInTurn() {
    List<Message> firsts =
        waiting.entrySet().stream()
            .filter(it -> !late.containsKey(it.getKey()))
            .map(it -> it.getValue().element())
            .sorted(IN_TURN)
            .toList();
    for (Message first : firsts) {
      if (!pace.holdsBack(first.node)) {
        return first;
      }
    }
    if (!firsts.isEmpty() && !isResting) {
      isResting = true;
      peers.scheduler().after(REST, this::endRest);
    }
    return null;
  }

  private void endRest() {
    synchronized (this) {
      isResting = false;
    }
    sendWhatFits();
  }

  private CompletableFuture<StageCalls.Stored> call(Message message) {
    CompletableFuture<StageCalls.Stored> reply =
        peers.call(message.node, StageCalls.STAGE, message.chunks, TIMEOUT);
    pace.echo(message.node);
    Futures.forward(reply, message.stored);
    return reply;
  }

  private void transmit(Message message) {
    long sentAt = peers.scheduler().nanoTime();
    CompletableFuture<StageCalls.Stored> reply = call(message);
    peers.scheduler().awaitDone(reply, LATE);
    boolean isLate = !reply.isDone();
    synchronized (this) {
      if (reply.state() == Future.State.SUCCESS) {
        long now = peers.scheduler().nanoTime();
        size.timed(now - sentAt, now, inFlight >= size.bytes());
      }
      inFlight -= message.bytes;
      if (isLate) {
        late.merge(message.node.name(), 1, Integer::sum);
      }
    }
    sendWhatFits();
    follow(message, reply, isLate);
  }

  private void follow(Message message, CompletableFuture<StageCalls.Stored> reply, boolean isLate) {
    Futures.when(
        reply, _ -> settle(message, isLate, null), failure -> settle(message, isLate, failure));
  }

  /** What waits for a node that cannot be reached fails at once, as it would have if sent. */
  private void settle(Message message, boolean wasLate, @Nullable Throwable failure) {
    PriorityQueue<Message> doomed;
    synchronized (this) {
      if (wasLate) {
        late.computeIfPresent(message.node.name(), (_, count) -> count == 1 ? null : count - 1);
      }
      doomed =
          failure != null && Peers.is(SqlState.NODE_UNREACHABLE, failure)
              ? waiting.remove(message.node.name())
              : null;
    }
    while (failure != null && doomed != null && !doomed.isEmpty()) {
      doomed.remove().stored.completeExceptionally(failure);
    }
    sendWhatFits();
  }
}
