package io.isochron.backup;

import io.isochron.catalog.state.Node;
import io.isochron.client.Operator;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Backoff;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Turns;
import io.isochron.nodeapi.Refusals;
import io.isochron.rpc.Method;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Runs a backup's or a restore's requests a few at a time, and tries each again while nodes are
 * away.
 */
final class RetryingCalls {
  /** Each task holds a few copies of one file. */
  private static final int AT_ONCE = 12;

  private static final Duration ANSWER = Duration.ofMinutes(2);
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  /** A node cannot put off a file that has arrived, so it is sent no more than this at once. */
  private static final long FILE_BYTES_A_NODE = 40 << 20;

  private final Operator operator;
  private final Map<String, Turns> roomByNode = new ConcurrentHashMap<>();

  RetryingCalls(Operator operator) {
    this.operator = operator;
  }

  Operator operator() {
    return operator;
  }

  /** Runs every task, or stops at the first failure and throws it. */
  void runAll(List<Runnable> tasks) {
    Queue<Runnable> rest = new ConcurrentLinkedQueue<>(tasks);
    AtomicInteger finished = new AtomicInteger();
    Runnable work =
        () -> {
          try {
            for (Runnable task; (task = rest.poll()) != null; ) {
              task.run();
              int done = finished.incrementAndGet();
              operator
                  .progress()
                  .offer(() -> "%d of %d parts are copied".formatted(done, tasks.size()));
            }
          } finally {
            rest.clear();
          }
        };
    Futures.join(
        CompletableFuture.allOf(
            Stream.generate(() -> operator.scheduler().spawn(Futures.asSupplier(work)))
                .limit(AT_ONCE)
                .toArray(CompletableFuture<?>[]::new)));
  }

  /** The answer of the first of these nodes that gives one. */
  <Q, R> R ask(List<Node> nodes, Method<Q, R> method, Q request) {
    return persist(nodes, node -> call(node, method, request));
  }

  <Q, R> R call(Node node, Method<Q, R> method, Q request) {
    if (!(request instanceof BackupMethods.WithFile file)) {
      return operator.call(node.address(), method, request, ANSWER);
    }
    Turns room = roomByNode.computeIfAbsent(node.name(), _ -> new Turns(FILE_BYTES_A_NODE));
    Futures.join(room.take(file.fileBytes()));
    try {
      return operator.call(node.address(), method, request, ANSWER);
    } finally {
      room.giveBack(file.fileBytes());
    }
  }

  /** Waits until the catalog answers, which takes an election after its members have started. */
  void awaitCatalog() {
    persist(List.of("the catalog"), name -> name, _ -> operator.members());
  }

  <R> R persist(List<Node> nodes, Function<Node, R> attempt) {
    return persist(nodes, Node::name, attempt);
  }

  private <N, R> R persist(List<N> nodes, Function<N, String> name, Function<N, R> attempt) {
    Deadline deadline = operator.scheduler().deadline(PATIENCE);
    Backoff pauses = new Backoff(Duration.ofMillis(20), Duration.ofSeconds(1));
    for (int turn = 1; ; turn++) {
      N node = nodes.get((turn - 1) % nodes.size());
      try {
        return attempt.apply(node);
      } catch (IsochronException e) {
        // After 72000 the next try starts from the new floor.
        boolean passing = Refusals.isRefusal(e) || e.state() == SqlState.HISTORY_GONE;
        boolean triedAll = turn % nodes.size() == 0;
        if (!passing || triedAll && deadline.hasPassed()) {
          throw e.state().error(name.apply(node) + ": " + e.getMessage(), e);
        }
        if (triedAll) {
          operator.scheduler().sleep(pauses.next());
        }
      }
    }
  }
}
