package io.isochron.coordinator.read;

import io.isochron.catalog.state.Node;
import io.isochron.core.error.IsochronException;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Futures;
import io.isochron.nodeapi.Peers;
import io.isochron.nodeapi.ReadCalls;
import io.isochron.nodeapi.Refusals;
import io.isochron.nodeapi.Route;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Looks keys up in one shard. It asks the best copy, and the next whenever one refuses or is slow.
 * All copies give the same answer, so the first to arrive is taken.
 */
final class ShardLookup {
  private static final Duration PAUSE = Duration.ofMillis(10);

  private final Peers peers;
  private final HedgeTimer hedges;
  private final Route route;
  private final ReadCalls.Lookup request;
  private final ReplyRoom room;
  private final Consumer<Node> served;
  private final Deadline deadline;
  private final Deadline serversTurn;
  private final CompletableFuture<ReadCalls.Rows> result = new CompletableFuture<>();

  // Guarded by this.
  private List<Node> candidates = List.of();
  private List<Node> round = List.of();
  private int asked;
  private final List<String> awaited = new ArrayList<>(2);
  private final Refusals refusals = new Refusals();
  private boolean pausing;
  private boolean answered;

  private ShardLookup(
      Peers peers,
      HedgeTimer hedges,
      Route route,
      ReadCalls.Lookup request,
      ReplyRoom room,
      Consumer<Node> served) {
    this.room = room;
    this.served = served;
    this.peers = peers;
    this.hedges = hedges;
    this.route = route;
    this.request = request;
    deadline = peers.scheduler().deadline(route.maxWait());
    serversTurn = peers.scheduler().deadline(ServersLast.WAIT);
  }

  /** The rows of as many of the first keys as fit in the room. */
  static CompletableFuture<ReadCalls.Rows> start(
      Peers peers,
      HedgeTimer hedges,
      Route route,
      long delta,
      List<byte[]> keys,
      ReplyRoom room,
      Consumer<Node> served) {
    ShardLookup lookup =
        new ShardLookup(
            peers,
            hedges,
            route,
            new ReadCalls.Lookup(route.copy(), delta, route.needed(), keys, room.mostBytes()),
            room,
            served);
    lookup.beginRound();
    return lookup.result;
  }

  private void beginRound() {
    try {
      List<Node> now = ServersLast.order(route.candidates(peers));
      synchronized (this) {
        pausing = false;
        candidates = now;
        round =
            awaited.isEmpty()
                ? now
                : now.stream().filter(node -> !awaited.contains(node.name())).toList();
        asked = 0;
      }
    } catch (IsochronException e) {
      result.completeExceptionally(e);
    }
    askNext();
  }

  private void askNext() {
    if (result.isDone()) {
      return;
    }
    Node node = null;
    Runnable release = null;
    IsochronException unserved = null;
    synchronized (this) {
      if (asked < round.size() && !isTooSoonFor(round.get(asked))) {
        try {
          release = room.reserve(!awaited.isEmpty());
        } catch (IsochronException e) {
          unserved = e;
        }
        if (release != null) {
          node = round.get(asked++);
          awaited.add(node.name());
        }
      } else if (deadline.hasPassed() || refusals.areFinal(candidates)) {
        unserved = awaited.isEmpty() ? refusals.error(route.copy()) : null;
      } else if (!pausing) {
        pausing = true;
        peers.scheduler().after(PAUSE, this::beginRound);
      }
    }
    if (node != null && release != null) {
      ask(node, release);
    } else if (unserved != null) {
      result.completeExceptionally(unserved);
    }
  }

  private boolean isTooSoonFor(Node next) {
    return !awaited.isEmpty()
        && !ServersLast.isBuiltIn(next)
        && !serversTurn.hasPassed()
        && !deadline.hasPassed()
        && candidates.stream()
            .anyMatch(it -> ServersLast.isBuiltIn(it) && awaited.contains(it.name()));
  }

  private void accept(Node node, ReadCalls.Rows reply) {
    synchronized (this) {
      if (answered) {
        return;
      }
      answered = true;
    }
    served.accept(node);
    result.complete(reply);
  }

  private void ask(Node node, Runnable release) {
    CompletableFuture<ReadCalls.Rows> reply =
        peers.call(node, ReadCalls.LOOKUP, request, request.timeout());
    hedges.ifSlow(
        reply,
        room.effort(request.keys().size()),
        () -> {
          peers.noteLate(node);
          askNext();
        });
    Futures.when(
        reply,
        rows -> {
          release.run();
          accept(node, rows);
        },
        failure -> {
          release.run();
          if (!Refusals.isRefusal(failure)) {
            result.completeExceptionally(failure);
            return;
          }
          synchronized (this) {
            awaited.remove(node.name());
            refusals.add(node, failure);
          }
          askNext();
        });
  }
}
