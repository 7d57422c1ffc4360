package io.isochron.catalog.client;

import io.isochron.catalog.Catalog.Proven;
import io.isochron.catalog.Catalog.Scope;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.catalog.wire.CatalogMethods.Known;
import io.isochron.core.error.IsochronException;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds a state by which a gateway may read a delta that it knows, with or without a majority of
 * the catalog. Thread-safe.
 *
 * <p>The rows cannot have changed, but rights, views, tags and retained history can. A gateway
 * tells a client of such a change only once its own state has it. So a state that no gateway is
 * ahead of has every such change that any client knows of.
 */
final class PastReads {
  /** The other gateways are asked only once the catalog has been silent for this long. */
  static final Duration PATIENCE = Duration.ofMillis(500);

  private static final Logger LOG = LoggerFactory.getLogger(PastReads.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final int MOST_CATCH_UPS = 3;

  private final Network network;
  private final Scheduler scheduler;
  private final CatalogMirror mirror;
  private final FreshReads freshReads;
  private final String self;

  /** The engine nodes that failed to answer last time. They are asked, but not waited for. */
  private final Set<String> unreachable = ConcurrentHashMap.newKeySet();

  /** Until then, reads do not wait for the catalog first. */
  private volatile Deadline silence;

  PastReads(
      Network network,
      Scheduler scheduler,
      CatalogMirror mirror,
      FreshReads freshReads,
      String self) {
    this.network = network;
    this.scheduler = scheduler;
    this.mirror = mirror;
    this.freshReads = freshReads;
    this.self = self;
    silence = scheduler.deadline(Duration.ZERO);
  }

  boolean isCatalogSilent() {
    return !silence.hasPassed();
  }

  CompletableFuture<Proven> prove(Duration limit) {
    return scheduler.spawn(
        () -> {
          if (isCatalogSilent()) {
            Futures.when(freshReads.fresh(PATIENCE), _ -> noteAnswer(), _ -> noteSilence());
            Optional<CatalogState> agreed = askGateways();
            if (agreed.isPresent()) {
              return new Proven(agreed.get(), Scope.PAST_DELTAS);
            }
          }
          CompletableFuture<Proven> fresh = freshReads.provenForTables(limit);
          while (!scheduler.awaitDone(fresh, PATIENCE)) {
            Optional<CatalogState> agreed = askGateways();
            if (agreed.isPresent() && !fresh.isDone()) {
              noteSilence();
              return new Proven(agreed.get(), Scope.PAST_DELTAS);
            }
          }
          return Futures.join(fresh);
        });
  }

  private void noteAnswer() {
    silence = scheduler.deadline(Duration.ZERO);
  }

  private void noteSilence() {
    silence = scheduler.deadline(PATIENCE.multipliedBy(10));
  }

  /** Empty unless every other gateway answers, and this one has or can get all that each has. */
  private Optional<CatalogState> askGateways() {
    askEngineNodes();
    try {
      for (int attempt = 0; attempt < MOST_CATCH_UPS; attempt++) {
        CatalogState asked = mirror.state();
        List<Node> others = otherGateways(asked);
        List<CompletableFuture<Known>> answers =
            others.stream()
                .map(it -> network.call(it.address(), CatalogMethods.KNOWN, Done.DONE, TIMEOUT))
                .toList();
        boolean isLevel = true;
        for (int i = 0; i < others.size(); i++) {
          isLevel &= catchUp(others.get(i), Futures.join(answers.get(i)));
        }
        CatalogState now = mirror.state();
        // What it has just learned may name another gateway.
        if (isLevel && addresses(otherGateways(now)).equals(addresses(others))) {
          return Optional.of(now);
        }
      }
    } catch (IsochronException e) {
      LOG.debug("Not every gateway has said how far it has got: {}", e.getMessage());
    }
    return Optional.empty();
  }

  /** One that still follows the catalog knows of the gateways that have been added since. */
  private void askEngineNodes() {
    Map<Node, CompletableFuture<Known>> answers = new LinkedHashMap<>();
    for (Node node : mirror.state().nodes().values()) {
      if (node.isEngine() && !node.address().isEmpty()) {
        CompletableFuture<Known> answer =
            network.call(node.address(), CatalogMethods.KNOWN, Done.DONE, TIMEOUT);
        Futures.when(
            answer, _ -> unreachable.remove(node.name()), _ -> unreachable.add(node.name()));
        answers.put(node, answer);
      }
    }
    answers.keySet().removeIf(node -> unreachable.contains(node.name()));
    answers.forEach(
        (node, answer) -> {
          try {
            catchUp(node, Futures.join(answer));
          } catch (IsochronException e) {
            LOG.debug("{} has not passed on its entries: {}", node.name(), e.getMessage());
          }
        });
  }

  /** A node of another cluster or from after a recovery has no entries that continue these. */
  private boolean catchUp(Node node, Known theirs) {
    Known own = mirror.known(mirror.state().clusterId());
    if (!theirs.clusterId().equals(own.clusterId())) {
      return false;
    }
    if (theirs.index() > own.index()) {
      mirror.advance(
          Futures.join(network.call(node.address(), CatalogMethods.RELAY, own, TIMEOUT)).events());
    }
    return theirs.index() <= mirror.state().index();
  }

  private List<Node> otherGateways(CatalogState state) {
    return state.nodes().values().stream()
        .filter(node -> node.role().equals(Node.GATEWAY) && !node.name().equals(self))
        .toList();
  }

  private static List<String> addresses(List<Node> nodes) {
    return nodes.stream().map(Node::address).toList();
  }
}
