package io.isochron.coordinator.read;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.core.bytes.Format;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Done;
import io.isochron.core.run.Scheduler;
import io.isochron.nodeapi.HealthCalls;
import io.isochron.nodeapi.Peers;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** One wait for the {@link AwaitedCopies} of a delta, which may move meanwhile. For one thread. */
final class AppliedWait {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  /** How often it looks whether the copies that it waits for have been replaced. */
  private static final Duration GLANCE = Duration.ofMillis(100);

  private record Question(Map<Integer, BitSet> shards, CompletableFuture<Done> reply) {
    boolean covers(Map<Integer, BitSet> wanted) {
      return wanted.entrySet().stream()
          .allMatch(
              table -> {
                BitSet rest = (BitSet) table.getValue().clone();
                rest.andNot(shards.getOrDefault(table.getKey(), new BitSet()));
                return rest.isEmpty();
              });
    }
  }

  private final Peers peers;
  private final long delta;
  private final Map<String, Question> asked = new HashMap<>();

  AppliedWait(Peers peers, long delta) {
    this.peers = peers;
    this.delta = delta;
  }

  /** Blocks. The first state has the delta. */
  void run(CatalogState first, Duration maxWait, Runnable checkCancelled) {
    Scheduler scheduler = peers.scheduler();
    Deadline deadline = scheduler.deadline(maxWait);
    Map<String, String> behind = new TreeMap<>();
    while (true) {
      checkCancelled.run();
      CatalogState latest = peers.catalog().state();
      CatalogState state = latest.index() > first.index() ? latest : first;
      Map<String, CompletableFuture<Done>> replies = new TreeMap<>();
      noteFailures(behind);
      AwaitedCopies.of(state, delta)
          .forEach((node, shards) -> replies.put(node, ask(state, node, shards)));
      Deadline glance = scheduler.deadline(GLANCE);
      replies.values().forEach(reply -> scheduler.awaitDone(reply, glance.remaining()));

      replies.values().removeIf(reply -> reply.state() == Future.State.SUCCESS);
      if (replies.isEmpty()) {
        return;
      }
      noteFailures(behind);
      behind.keySet().retainAll(replies.keySet());
      // However short the wait, each node has its say once.
      if (deadline.hasPassed() && behind.size() == replies.size()) {
        throw SqlState.UNAVAILABLE.error(
            "delta %d was not applied everywhere within max_wait (%s)"
                .formatted(delta, String.join("; ", behind.values())));
      }
      scheduler.sleep(glance.remaining());
    }
  }

  private void noteFailures(Map<String, String> behind) {
    asked.forEach(
        (node, question) -> {
          if (question.reply.isCompletedExceptionally()) {
            behind.put(node, node + ": " + question.reply.exceptionNow().getMessage());
          }
        });
  }

  /** A question that is still open is not asked again, even for more copies, until it ends. */
  private CompletableFuture<Done> ask(
      CatalogState state, String name, Map<Integer, BitSet> shards) {
    Question last = asked.get(name);
    if (last != null && !last.reply.isDone()) {
      return last.covers(shards) ? last.reply : new CompletableFuture<>();
    }
    if (last != null && !last.reply.isCompletedExceptionally() && last.covers(shards)) {
      return last.reply;
    }
    Node node = requireNonNull(state.nodes().get(name));
    CompletableFuture<Done> reply =
        Format.written() >= 5
            ? peers.call(
                node,
                HealthCalls.AWAIT_COPIES,
                HealthCalls.AwaitCopies.of(state.index(), delta, shards),
                TIMEOUT)
            : peers.call(
                node,
                HealthCalls.AWAIT_APPLIED,
                new HealthCalls.AwaitApplied(state.index(), delta),
                TIMEOUT);
    asked.put(name, new Question(shards, reply));
    return reply;
  }
}
