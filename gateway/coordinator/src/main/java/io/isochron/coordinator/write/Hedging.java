package io.isochron.coordinator.write;

import io.isochron.catalog.state.Node;
import io.isochron.core.error.IsochronException;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Puts a question to some nodes in turn, and goes on to the next without giving up on one that is
 * slow. A node is asked last for as long as it owes such an answer. Thread-safe.
 */
final class Hedging {
  private record Asked<R>(Node node, CompletableFuture<R> reply) {}

  private final Scheduler scheduler;
  private final Map<String, Integer> overdue = new ConcurrentHashMap<>();

  Hedging(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /**
   * Blocks until a reply is enough, or every node has answered or failed. Returns whether one was.
   *
   * @param patience how long each has before the next is asked too
   */
  <R> boolean ask(
      List<Node> nodes,
      Duration patience,
      Function<Node, CompletableFuture<R>> call,
      Predicate<R> isEnough,
      BiConsumer<Node, IsochronException> failed) {
    Set<String> slow = Set.copyOf(overdue.keySet());
    List<Node> unasked = new ArrayList<>(nodes);
    unasked.sort(Comparator.comparing(node -> slow.contains(node.name())));
    List<Asked<R>> awaited = new ArrayList<>();
    while (!unasked.isEmpty() || !awaited.isEmpty()) {
      Asked<R> latest = null;
      if (!unasked.isEmpty()) {
        Node node = unasked.removeFirst();
        latest = new Asked<>(node, call.apply(node));
        awaited.add(latest);
      }
      CompletableFuture<?> any =
          CompletableFuture.anyOf(
              awaited.stream().map(Asked::reply).toArray(CompletableFuture<?>[]::new));
      if (!scheduler.awaitDone(any, patience) && latest != null) {
        noteOverdue(latest);
      }
      for (Asked<R> asked : awaited.stream().filter(it -> it.reply.isDone()).toList()) {
        awaited.remove(asked);
        try {
          if (isEnough.test(Futures.join(asked.reply))) {
            return true;
          }
        } catch (IsochronException e) {
          failed.accept(asked.node, e);
        }
      }
    }
    return false;
  }

  private void noteOverdue(Asked<?> asked) {
    String node = asked.node.name();
    overdue.merge(node, 1, Integer::sum);
    Futures.always(
        asked.reply,
        () -> overdue.computeIfPresent(node, (_, count) -> count == 1 ? null : count - 1));
  }
}
