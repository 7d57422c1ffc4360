package io.isochron.coordinator.history;

import io.isochron.catalog.state.Node;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Backoff;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.nodeapi.Peers;
import io.isochron.nodeapi.ReadCalls;
import io.isochron.nodeapi.Refusals;
import io.isochron.nodeapi.Route;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Gets one part of a move done, by whichever copy of its shard can. It is run once. */
final class MoveTask {
  private static final Duration LONGEST_SILENCE = Duration.ofSeconds(20);

  /** The one page that a move's program gives, and the node that ran it. */
  record Answer(Node node, byte[] page) {}

  private final Peers peers;
  private final MoveProgress progress;
  private final Route route;
  private final Supplier<List<Node>> candidates;
  private final String sparedEngine;
  private final String what;

  /** Short at first, to get past a paused node; longer after each silence, for a busy one. */
  private final Backoff silences = new Backoff(Duration.ofMillis(1200), LONGEST_SILENCE);

  private Duration silence = silences.next();

  /** Doubles each time that a copy is given up on, since the work may just be long. */
  private long leniency = 1;

  /** It asks a node of {@code sparedEngine} only if the others refuse. */
  MoveTask(
      Peers peers,
      MoveProgress progress,
      Route route,
      Supplier<List<Node>> candidates,
      String sparedEngine,
      String what) {
    this.peers = peers;
    this.progress = progress;
    this.route = route;
    this.candidates = candidates;
    this.sparedEngine = sparedEngine;
    this.what = what;
  }

  /** Asks copies in turn, until one answers, waiting is no use, or the move has failed. */
  Answer run(Function<Node, ReadCalls.OpenScan> request, CompletableFuture<Done> moveFailed) {
    Refusals refusals = new Refusals();
    Backoff pauses = new Backoff(Duration.ofMillis(100), Duration.ofSeconds(1));
    Answer answer = askEach(request, refusals);
    for (long refusedSince = peers.scheduler().nanoTime(); answer == null; ) {
      Duration atLeast = refusals.areFinal(candidates.get()) ? Duration.ZERO : route.maxWait();
      if (!progress.isWorthWaiting(refusedSince, atLeast)) {
        throw refusals.error(route.copy());
      }
      if (peers.scheduler().awaitDone(moveFailed, pauses.next())) {
        Futures.join(moveFailed);
      }
      answer = askEach(request, refusals);
    }
    return answer;
  }

  private @Nullable Answer askEach(Function<Node, ReadCalls.OpenScan> request, Refusals refusals) {
    for (List<Node> untried = candidates.get(); !untried.isEmpty(); ) {
      ReadCalls.OpenScan scan;
      Node node;
      MoveProgress.Task task;
      synchronized (progress) {
        node = leastBusy(untried);
        scan = request.apply(node);
        task = progress.begin(node.name(), what);
      }
      untried.remove(node);
      try {
        byte[] page = ask(node, scan, task);
        progress.succeeded(task);
        return new Answer(node, page);
      } catch (IsochronException e) {
        progress.failed(task, e.getMessage());
        // After 72000 the next try starts from the new floor.
        if (!Refusals.isRefusal(e) && e.state() != SqlState.HISTORY_GONE) {
          throw e;
        }
        if (refusals.add(node, e) && e.state() == SqlState.NODE_UNREACHABLE) {
          silence = silences.next();
        }
      }
    }
    return null;
  }

  private Node leastBusy(List<Node> nodes) {
    return Collections.min(
        nodes,
        Comparator.comparing((Node it) -> !peers.seemsUp(it))
            .thenComparing(it -> it.role().equals(sparedEngine))
            .thenComparingLong(it -> progress.tasksOn(it.name()))
            .thenComparingInt(it -> progress.tasksBegunOn(it.name())));
  }

  private byte[] ask(Node node, ReadCalls.OpenScan request, MoveProgress.Task task) {
    ReadCalls.Pages reply = Futures.join(peers.call(node, ReadCalls.OPEN_SCAN, request, silence));
    ReadCalls.NextPage poll = new ReadCalls.NextPage(reply.cursor(), 0);
    try {
      while (reply.pages().isEmpty()) {
        Duration spent = progress.age(task);
        if (spent.compareTo(progress.overdueAfter().multipliedBy(leniency)) > 0) {
          leniency *= 2;
          peers.suspect(node);
          throw SqlState.UNAVAILABLE.error("it had not finished in " + spent.toSeconds() + " s");
        }
        // A late reply is worth waiting for as long as the work would take to do again.
        Duration timeout = Collections.min(List.of(silence.plus(spent), LONGEST_SILENCE));
        reply = Futures.join(peers.call(node, ReadCalls.NEXT_PAGE, poll, timeout));
      }
      return reply.pages().getFirst().bytes();
    } finally {
      if (!reply.ended()) {
        Futures.bestEffort(
            peers.call(node, ReadCalls.CLOSE_SCAN, poll.cursor(), silence), "closing a scan");
      }
    }
  }
}
