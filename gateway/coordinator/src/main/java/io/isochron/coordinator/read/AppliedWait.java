package io.isochron.coordinator.read;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.core.bytes.Format;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Done;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.CopyId;
import io.isochron.nodeapi.HealthCalls;
import io.isochron.nodeapi.Peers;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;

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

  /**
   * The last question to each node about copies that others could stand in for, and its answers.
   */
  private final Map<String, CompletableFuture<HealthCalls.Applied>> polled = new HashMap<>();

  private final Map<String, Set<CopyId>> confirmed = new HashMap<>();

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
      AwaitedCopies awaited = AwaitedCopies.of(state, delta);
      awaited.required.forEach((node, shards) -> replies.put(node, ask(state, node, shards)));
      undecided(awaited).forEach((node, shards) -> poll(state, node, shards));
      Deadline glance = scheduler.deadline(GLANCE);
      replies.values().forEach(reply -> scheduler.awaitDone(reply, glance.remaining()));

      replies.values().removeIf(reply -> reply.state() == Future.State.SUCCESS);
      Set<String> waitedFor = new TreeSet<>(replies.keySet());
      waitedFor.addAll(undecided(awaited).keySet());
      if (waitedFor.isEmpty()) {
        return;
      }
      noteFailures(behind);
      behind.keySet().retainAll(waitedFor);
      // However short the wait, each node has its say once.
      if (deadline.hasPassed() && behind.size() == waitedFor.size()) {
        throw SqlState.UNAVAILABLE.error(
            "delta %d was not applied everywhere within max_wait (%s)"
                .formatted(delta, String.join("; ", behind.values())));
      }
      scheduler.sleep(glance.remaining());
    }
  }

  private void noteFailures(Map<String, String> behind) {
    BiConsumer<String, CompletableFuture<?>> note =
        (node, reply) -> {
          if (reply.isCompletedExceptionally()) {
            behind.put(node, node + ": " + reply.exceptionNow().getMessage());
          }
        };
    polled.forEach(note);
    asked.forEach((node, question) -> note.accept(node, question.reply));
  }

  /** By node, the copies that could still settle a choice. */
  private Map<String, Map<Integer, BitSet>> undecided(AwaitedCopies awaited) {
    polled.forEach(
        (node, reply) -> {
          if (reply.state() == Future.State.SUCCESS) {
            confirmed
                .computeIfAbsent(node, _ -> new HashSet<>())
                .addAll(reply.resultNow().copies());
          }
        });
    Map<String, Map<Integer, BitSet>> open = new TreeMap<>();
    for (AwaitedCopies.Choice choice : awaited.choices) {
      List<String> nodes = choice.need().nodes();
      List<String> lacking =
          nodes.stream()
              .filter(node -> !confirmed.getOrDefault(node, Set.of()).contains(choice.copy()))
              .toList();
      if (nodes.size() - lacking.size() < choice.need().count()) {
        lacking.forEach(node -> AwaitedCopies.add(open, node, choice.copy()));
      }
    }
    return open;
  }

  private void poll(CatalogState state, String name, Map<Integer, BitSet> shards) {
    CompletableFuture<HealthCalls.Applied> last = polled.get(name);
    if (last == null || last.isDone()) {
      polled.put(
          name,
          peers.call(
              requireNonNull(state.nodes().get(name)),
              HealthCalls.AWAIT_ANY_COPY,
              HealthCalls.AwaitCopies.of(state.index(), delta, shards),
              TIMEOUT));
    }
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
