package io.isochron.backup;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Lineage;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.catalog.wire.Seen;
import io.isochron.client.Operator;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Backoff;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Done;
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
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a backup's or a restore's requests a few at a time, and tries each again while nodes are
 * away.
 */
final class RetryingCalls {
  private static final Logger LOG = LoggerFactory.getLogger(RetryingCalls.class);

  /** Each task holds a few copies of one file. */
  private static final int AT_ONCE = 12;

  private static final Duration ANSWER = Duration.ofMinutes(2);
  private static final Duration QUESTION = Duration.ofSeconds(1);
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  /** A node cannot put off a file that has arrived, so it is sent no more than this at once. */
  private static final long FILE_BYTES_A_NODE = 40 << 20;

  private final Operator operator;
  private final Map<String, Turns> roomByNode = new ConcurrentHashMap<>();

  /** Null if any node may answer. */
  private final @Nullable Lineage lineage;

  RetryingCalls(Operator operator) {
    this(operator, null);
  }

  private RetryingCalls(Operator operator, @Nullable Lineage lineage) {
    this.operator = operator;
    this.lineage = lineage;
  }

  /** Calls that no node answers across a recovery, which gives this state's numbers to others. */
  RetryingCalls about(CatalogState state) {
    return new RetryingCalls(operator, state.lineage());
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
      return send(node, method, request);
    }
    Turns room = roomByNode.computeIfAbsent(node.name(), _ -> new Turns(FILE_BYTES_A_NODE));
    Futures.join(room.take(file.fileBytes()));
    try {
      return send(node, method, request);
    } finally {
      room.giveBack(file.fileBytes());
    }
  }

  private <Q, R> R send(Node node, Method<Q, R> method, Q request) {
    return lineage == null
        ? operator.call(node.address(), method, request, ANSWER)
        : Futures.join(
            operator.within(lineage.era()).call(node.address(), method, request, ANSWER));
  }

  /** Spares the wait for a node that refuses because of a recovery. */
  private void requireNotRecovered(Node node) {
    if (lineage == null) {
      return;
    }
    Seen seen;
    try {
      seen = operator.call(node.address(), CatalogMethods.LAST_SEEN, Done.DONE, QUESTION);
    } catch (IsochronException e) {
      LOG.debug("{} does not say how far it is: {}", node.name(), e.getMessage());
      return;
    }
    if (!lineage.recoveries().containsAll(seen.followed().recoveries())) {
      throw SqlState.ROLLED_BACK.error(
          "the catalog was recovered during the backup; take a new one, in an empty place");
    }
  }

  /** Waits until the catalog answers, which takes an election after its members have started. */
  void awaitCatalog() {
    persist(List.of("the catalog"), name -> name, _ -> operator.members(), _ -> {});
  }

  <R> R persist(List<Node> nodes, Function<Node, R> attempt) {
    return persist(nodes, Node::name, attempt, this::requireNotRecovered);
  }

  /** {@code refusedAgain} is told of each node that refuses a second time, and may throw. */
  private <N, R> R persist(
      List<N> nodes, Function<N, String> name, Function<N, R> attempt, Consumer<N> refusedAgain) {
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
        if (turn > nodes.size()) {
          refusedAgain.accept(node);
        }
        if (triedAll) {
          operator.scheduler().sleep(pauses.next());
        }
      }
    }
  }
}
