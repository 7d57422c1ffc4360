package io.isochron.coordinator.read;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Table;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.core.schema.Backfill;
import io.isochron.engine.CopyId;
import io.isochron.engine.Scan;
import io.isochron.nodeapi.Peers;
import io.isochron.nodeapi.Program;
import io.isochron.nodeapi.Route;
import io.isochron.nodeapi.SummaryCalls;
import io.isochron.rpc.Method;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads and checks materialized views, with one request to each node. Its calls block. */
public final class SummaryReads {
  private static final Logger LOG = LoggerFactory.getLogger(SummaryReads.class);
  private static final Duration TIMEOUT = SummaryCalls.PATIENCE.plusMillis(1200);

  /** No other node can answer a check in a slow one's place. */
  private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(10);

  /** Waits for a reply, unless the statement is cancelled first. */
  public interface Waiter {
    <T> T await(CompletableFuture<T> reply);
  }

  /**
   * What is wanted of a view.
   *
   * @param scan at the delta to read
   * @param bytesAShard about the most that an answer may take, for each shard that it covers
   */
  public record Request(
      String view, List<Integer> shards, Scan scan, byte[] program, long bytesAShard) {}

  /** One node's summary of some shards. */
  public record Answer(Node node, List<Integer> shards, byte[] summary) {}

  /** The shards of which a node had a wrong summary. */
  public record Fault(Node node, String view, List<Integer> shards) {}

  private final Peers peers;

  SummaryReads(Peers peers) {
    this.peers = peers;
  }

  /** Asks each shard's copies in turn, once. A shard that is in no answer must be scanned. */
  public List<Answer> read(Table table, Request request, ReadOptions options, Waiter waiter) {
    long delta = request.scan.last();
    List<Backfill> backfills =
        table.backfillsAt(delta).stream().filter(it -> request.scan.returns(it.column())).toList();
    SummaryCalls.Definition definition =
        new SummaryCalls.Definition(
            request.view,
            request.scan.over(0, 0, false),
            new Program.Fragment(request.program, backfills));
    Map<Integer, Iterator<Node>> untried = new TreeMap<>();
    Iterator<List<Node>> candidates =
        Reads.route(table, 0, delta, Route.FOR_SCANS, options)
            .candidatesOf(request.shards, peers)
            .iterator();
    request.shards.forEach(
        shard -> untried.put(shard, candidates.next().stream().filter(peers::seemsUp).iterator()));
    List<Answer> answers = new ArrayList<>();
    for (List<Integer> left = request.shards; !left.isEmpty(); ) {
      Map<Node, List<Integer>> byNode = new LinkedHashMap<>();
      for (int shard : left) {
        Iterator<Node> nodes = requireNonNull(untried.get(shard));
        if (nodes.hasNext()) {
          byNode.computeIfAbsent(nodes.next(), _ -> new ArrayList<>()).add(shard);
        }
      }
      Function<List<Integer>, SummaryCalls.Read> reads =
          shards ->
              new SummaryCalls.Read(
                  target(table, delta, shards),
                  definition,
                  options.maxWait(),
                  request.bytesAShard * shards.size());
      List<Integer> refused = new ArrayList<>();
      Map<Node, SummaryCalls.Found> replies =
          ask(byNode, SummaryCalls.READ, reads, SummaryCalls.Found::done, waiter);
      byNode.forEach(
          (node, shards) -> {
            SummaryCalls.Found found = replies.get(node);
            refused.addAll(found == null ? shards : found.refused());
            if (found != null && found.summary() != null) {
              shards.removeAll(new HashSet<>(found.refused()));
              shards.removeAll(new HashSet<>(found.unkept()));
              answers.add(new Answer(node, shards, found.summary()));
            }
          });
      left = refused.stream().sorted().toList();
    }
    return answers;
  }

  /**
   * Has each node compare its summaries of a table with the rows at a delta.
   *
   * @throws IsochronException if one has not, and has been asked for as long as allowed
   */
  public List<Fault> check(Table table, long delta, Duration maxWait, Waiter waiter) {
    Deadline deadline = peers.scheduler().deadline(maxWait);
    List<Fault> faults = new ArrayList<>();
    Set<String> done = new HashSet<>();
    while (true) {
      ask(
              holdersBut(done, table),
              SummaryCalls.CHECK,
              it -> target(table, delta, it),
              SummaryCalls.Checked::done,
              waiter)
          .forEach(
              (node, checked) -> {
                done.add(node.name());
                checked
                    .wrong()
                    .forEach((view, shards) -> faults.add(new Fault(node, view, shards)));
              });
      List<String> unchecked = holdersBut(done, table).keySet().stream().map(Node::name).toList();
      if (unchecked.isEmpty()) {
        return faults;
      }
      if (deadline.hasPassed()) {
        throw SqlState.UNAVAILABLE.error(
            "the summaries of materialized views on %s could not be checked within max_wait; see sys.nodes"
                .formatted(unchecked));
      }
      peers.scheduler().sleep(Duration.ofMillis(50));
    }
  }

  private Map<Node, List<Integer>> holdersBut(Set<String> done, Table table) {
    Map<Node, List<Integer>> byNode = new LinkedHashMap<>();
    CatalogState state = peers.catalog().state();
    for (int shard = 0; shard < table.shards().size(); shard++) {
      for (Node node : Peers.holders(state, new CopyId(table.id(), shard))) {
        if (!done.contains(node.name())) {
          byNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(shard);
        }
      }
    }
    return byNode;
  }

  private SummaryCalls.Target target(Table table, long delta, List<Integer> shards) {
    return new SummaryCalls.Target(
        peers.scheduler().random().nextLong(),
        table.id(),
        delta,
        shards.stream().mapToInt(it -> it).toArray(),
        shards.stream().mapToLong(it -> table.shards().get(it).neededFor(delta)).toArray());
  }

  /** Repeats each node's request until its reply is done. A node that fails is left out. */
  private <Q, R> Map<Node, R> ask(
      Map<Node, List<Integer>> shards,
      Method<Q, R> method,
      Function<List<Integer>, Q> requests,
      Predicate<R> isDone,
      Waiter waiter) {
    Map<Node, Q> open = new LinkedHashMap<>();
    shards.forEach((node, own) -> open.put(node, requests.apply(own)));
    Map<Node, R> replies = new LinkedHashMap<>();
    while (!open.isEmpty()) {
      List<Node> nodes = List.copyOf(open.keySet());
      List<CompletableFuture<Optional<R>>> calls =
          open.entrySet().stream().map(it -> call(it.getKey(), method, it.getValue())).toList();
      for (int i = 0; i < nodes.size(); i++) {
        Node node = nodes.get(i);
        Optional<R> reply = waiter.await(calls.get(i));
        if (reply.isEmpty() || isDone.test(reply.get())) {
          open.remove(node);
          reply.ifPresent(done -> replies.put(node, done));
        }
      }
    }
    return replies;
  }

  private <Q, R> CompletableFuture<Optional<R>> call(Node node, Method<Q, R> method, Q request) {
    return peers
        .call(node, method, request, method.equals(SummaryCalls.CHECK) ? CHECK_TIMEOUT : TIMEOUT)
        .thenApply(Optional::of)
        .exceptionally(
            failure -> {
              LOG.debug("{} gave no summary: {}", node.name(), failure.getMessage());
              return Optional.empty();
            });
  }
}
