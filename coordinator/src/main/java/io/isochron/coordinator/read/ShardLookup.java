package io.isochron.coordinator.read;

import io.isochron.catalog.state.Node;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.error.IsochronException;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Futures;
import io.isochron.protocol.Peers;
import io.isochron.protocol.ReadCalls;
import io.isochron.protocol.Refusals;
import io.isochron.protocol.Route;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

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
  private final Consumer<Node> served;
  private final Deadline deadline;
  private final CompletableFuture<List<StoredRow>> result = new CompletableFuture<>();

  // Guarded by this.
  private List<Node> candidates = List.of();
  private Iterator<Node> round = Collections.emptyIterator();
  private final List<String> awaited = new ArrayList<>(2);
  private final Refusals refusals = new Refusals();
  private boolean pausing;
  private boolean answered;

  private ShardLookup(
      Peers peers,
      HedgeTimer hedges,
      Route route,
      ReadCalls.Lookup request,
      Consumer<Node> served) {
    this.served = served;
    this.peers = peers;
    this.hedges = hedges;
    this.route = route;
    this.request = request;
    deadline = peers.scheduler().deadline(route.maxWait());
  }

  static CompletableFuture<List<StoredRow>> start(
      Peers peers,
      HedgeTimer hedges,
      Route route,
      long delta,
      List<byte[]> keys,
      Consumer<Node> served) {
    ShardLookup lookup =
        new ShardLookup(
            peers,
            hedges,
            route,
            new ReadCalls.Lookup(route.copy(), delta, route.needed(), keys),
            served);
    lookup.beginRound();
    if (keys.size() == 1) {
      return lookup.result;
    }
    // A reply may stop short of the last keys.
    return lookup.result.thenCompose(
        first ->
            first.size() == keys.size()
                ? CompletableFuture.completedFuture(first)
                : start(
                        peers,
                        hedges,
                        route,
                        delta,
                        keys.subList(first.size(), keys.size()),
                        served)
                    .thenApply(rest -> Stream.concat(first.stream(), rest.stream()).toList()));
  }

  private void beginRound() {
    try {
      List<Node> now = route.candidates(peers);
      synchronized (this) {
        pausing = false;
        candidates = now;
        round =
            awaited.isEmpty()
                ? now.iterator()
                : now.stream().filter(node -> !awaited.contains(node.name())).toList().iterator();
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
    IsochronException unserved = null;
    synchronized (this) {
      if (round.hasNext()) {
        node = round.next();
        awaited.add(node.name());
      } else if (deadline.hasPassed() || refusals.areFinal(candidates)) {
        unserved = awaited.isEmpty() ? refusals.error(route.copy()) : null;
      } else if (!pausing) {
        pausing = true;
        peers.scheduler().after(PAUSE, this::beginRound);
      }
    }
    if (node != null) {
      ask(node);
    } else if (unserved != null) {
      result.completeExceptionally(unserved);
    }
  }

  private void accept(Node node, ReadCalls.Rows reply) {
    synchronized (this) {
      if (answered) {
        return;
      }
      answered = true;
    }
    served.accept(node);
    result.complete(reply.rows());
  }

  private void ask(Node node) {
    Duration timeout = Duration.ofMillis(2000 + 5L * request.keys().size());
    CompletableFuture<ReadCalls.Rows> reply = peers.call(node, ReadCalls.LOOKUP, request, timeout);
    hedges.ifSlow(
        reply,
        request.keys().size(),
        () -> {
          peers.suspect(node);
          askNext();
        });
    Futures.when(
        reply,
        rows -> accept(node, rows),
        failure -> {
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
