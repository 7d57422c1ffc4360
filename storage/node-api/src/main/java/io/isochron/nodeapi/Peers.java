package io.isochron.nodeapi;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.machine.Branches;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Table;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.CopyId;
import io.isochron.rpc.Method;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Calls other nodes, and remembers which of them have just been silent so that the next request
 * tries those last. Thread-safe. Only time depends on what it remembers.
 */
public final class Peers {
  private static final long SUSPICION_NANOS = Duration.ofSeconds(1).toNanos();

  private final Catalog catalog;
  private final Network network;
  private final Scheduler scheduler;
  private final PageCalls pageCalls;
  private final Map<String, Long> suspectSince = new ConcurrentHashMap<>();

  /** The nodes that have been late, and have answered nothing since. */
  private final Set<String> late = ConcurrentHashMap.newKeySet();

  private final AtomicInteger turns = new AtomicInteger();

  public Peers(Catalog catalog, Network network, Scheduler scheduler) {
    this.catalog = catalog;
    this.network = network;
    this.scheduler = scheduler;
    pageCalls = new PageCalls(network, scheduler);
  }

  public Catalog catalog() {
    return catalog;
  }

  public Scheduler scheduler() {
    return scheduler;
  }

  public <Q, R> CompletableFuture<R> call(
      Node node, Method<Q, R> method, Q request, Duration timeout) {
    return watched(node, network.call(node.address(), method, request, timeout));
  }

  /** Waits for a scan's pages, beyond the timeout while the node's other long replies arrive. */
  <Q> ReadCalls.Pages awaitPages(
      Node node, Method<Q, ReadCalls.Pages> method, Q request, Duration timeout) {
    return Futures.join(watched(node, pageCalls.await(node, method, request, timeout)));
  }

  private <R> CompletableFuture<R> watched(Node node, CompletableFuture<R> reply) {
    return reply.whenComplete(
        (_, failure) -> {
          if (failure == null) {
            suspectSince.remove(node.name());
            late.remove(node.name());
          } else if (is(SqlState.NODE_UNREACHABLE, failure)) {
            suspect(node);
          }
        });
  }

  /**
   * A number for taking equal nodes in turn. It is scrambled, so that no pattern of reads matches
   * it.
   */
  int nextTurn() {
    return turns.incrementAndGet() * 0x9E3779B9 >>> 16;
  }

  /** One late reply may be one stalled thread, so only a second in a row sends reads elsewhere. */
  public void noteLate(Node node) {
    if (!late.add(node.name())) {
      suspect(node);
    }
  }

  public void suspect(Node node) {
    suspectSince.put(node.name(), scheduler.nanoTime());
  }

  public boolean seemsUp(Node node) {
    Long since = suspectSince.get(node.name());
    return node.up() && (since == null || scheduler.nanoTime() - since > SUSPICION_NANOS);
  }

  /** These nodes in their order, but with those that seem down at the end. */
  public List<Node> upFirst(List<Node> nodes) {
    List<Node> ordered = new ArrayList<>(nodes.size());
    int up = 0;
    for (Node node : nodes) {
      ordered.add(seemsUp(node) ? up++ : ordered.size(), node);
    }
    return ordered;
  }

  /** The nodes that keep a copy of a shard; none if this state has no such shard. */
  public static List<Node> holders(CatalogState state, CopyId shard) {
    Table table = Branches.findPlaced(state, shard.table());
    List<Node> holders = new ArrayList<>();
    if (table != null && shard.shard() < table.shardCount()) {
      for (String name : table.shards().get(shard.shard()).holders()) {
        holders.add(requireNonNull(state.nodes().get(name)));
      }
    }
    return holders;
  }

  /** The engine nodes that keep no copy of a shard, in an order that everyone agrees on. */
  public static List<Node> standIns(CatalogState state, CopyId shard) {
    List<Node> holders = holders(state, shard);
    List<Node> others = new ArrayList<>(state.nodes().values());
    others.removeIf(node -> !node.isEngine() || holders.contains(node));
    Collections.rotate(others, shard.table() + shard.shard());
    return others;
  }

  public static boolean is(SqlState state, Throwable failure) {
    return Futures.unwrap(failure) instanceof IsochronException error && error.state() == state;
  }
}
