package io.isochron.catalog.member;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.catalog.wire.ProbeReply;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Proves, without any disk, that this member still leads: a majority of the voters know no later
 * term. All who ask while one round is under way share the next. Thread-safe, and never blocks.
 */
final class LeadProofs {
  private static final Duration PATIENCE = Duration.ofMillis(500);

  private final String name;
  private final Replica replica;
  private final ReplicatedLog log;
  private final Network network;
  private boolean asking;

  /** Gives the term that the next round proves. */
  private @Nullable CompletableFuture<Long> next;

  LeadProofs(String name, Replica replica, ReplicatedLog log, Network network) {
    this.name = name;
    this.replica = replica;
    this.log = log;
    this.network = network;
  }

  /** Succeeds if no later leader had been elected when it was called. */
  CompletableFuture<?> prove(long term) {
    CompletableFuture<Long> round;
    boolean begins;
    synchronized (this) {
      round = next == null ? new CompletableFuture<>() : next;
      next = round;
      begins = !asking;
      asking = true;
    }
    if (begins) {
      askNext();
    }
    return round.handle(
        (proved, _) -> {
          if (proved == null || proved != term) {
            throw SqlState.NODE_UNREACHABLE.error(name + " may no longer lead the catalog");
          }
          return proved;
        });
  }

  private void askNext() {
    CompletableFuture<Long> round;
    synchronized (this) {
      round = next;
      next = null;
      asking = round != null;
    }
    if (round != null) {
      Futures.always(round, this::askNext);
      try {
        ask(round);
      } catch (RuntimeException e) {
        round.completeExceptionally(e);
      }
    }
  }

  private void ask(CompletableFuture<Long> round) {
    long term = log.term();
    ProbeReply.Lead lead = log.lead(term);
    if (lead == null || log.term() != term) {
      throw SqlState.NODE_UNREACHABLE.error(name + " does not lead");
    }
    Set<String> others = new TreeSet<>(lead.voters().current());
    others.addAll(lead.voters().former());
    others.remove(name);
    Set<String> agreed = ConcurrentHashMap.newKeySet();
    agreed.add(name);
    AtomicInteger left = new AtomicInteger(others.size() + 1);
    Runnable count =
        () -> {
          boolean isLast = left.decrementAndGet() == 0;
          if (lead.voters().carries(agreed::contains)) {
            round.complete(term);
          } else if (isLast) {
            round.completeExceptionally(SqlState.NODE_UNREACHABLE.error("no majority agrees"));
          }
        };

    CatalogState state = replica.state();
    var probe = new CatalogMethods.Probe(state.clusterId(), lead.committed(), state.index());
    for (String voter : others) {
      Node node = state.nodes().get(voter);
      if (node == null) {
        count.run();
        continue;
      }
      Futures.when(
          network.call(node.address(), CatalogMethods.PROBE, probe, PATIENCE),
          reply -> {
            if (reply.term() <= term) {
              agreed.add(reply.member());
            }
            count.run();
          },
          _ -> count.run());
    }
    count.run();
  }
}
