package io.isochron.coordinator.read;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.FailureDomains;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.catalog.wire.ProbeReply;
import io.isochron.coordinator.read.Progress.CopyStatus;
import io.isochron.coordinator.read.Progress.NodeState;
import io.isochron.coordinator.read.Progress.NodeStatus;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import io.isochron.engine.CopyId;
import io.isochron.nodeapi.HealthCalls;
import io.isochron.nodeapi.Peers;
import io.isochron.rpc.Method;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Asks every node at once how it stands, and puts the answers into words. */
final class NodeSurvey {
  private static final String NOT_SERVING = "it runs, but does not serve";

  private final Peers peers;
  private final CatalogState state;
  private final Map<String, CompletableFuture<?>> answers = new HashMap<>();
  private final Map<String, CompletableFuture<String>> ownTroubles = new HashMap<>();
  private final Map<String, CompletableFuture<Boolean>> unfit = new HashMap<>();
  private final List<CompletableFuture<ProbeReply.Electorate>> electorates = new ArrayList<>();

  NodeSurvey(Peers peers, CatalogState state) {
    this.peers = peers;
    this.state = state;
    for (Node node : state.nodes().values()) {
      answers.put(
          node.name(),
          node.isEngine()
              ? Progress.report(peers, node, state)
              : peers.call(node, HealthCalls.PING, Done.DONE, Progress.REPORT_TIMEOUT));
      ownTroubles.put(node.name(), ask(node, CatalogMethods.TROUBLE));
      if (!node.isEngine()) {
        unfit.put(node.name(), ask(node, CatalogMethods.UNFIT));
      }
      if (node.role().equals(Node.CATALOG)) {
        electorates.add(ask(node, CatalogMethods.VOTERS));
      }
    }
  }

  private <R> CompletableFuture<R> ask(Node node, Method<Done, R> method) {
    return peers.call(node, method, Done.DONE, Progress.REPORT_TIMEOUT);
  }

  private static <R> Optional<R> answer(@Nullable CompletableFuture<R> reply) {
    return requireNonNull(reply).handle((value, _) -> Optional.ofNullable(value)).join();
  }

  List<NodeStatus> statuses() {
    Set<String> voters =
        electorates.stream()
            .flatMap(reply -> answer(reply).stream())
            .max(Comparator.comparingLong(ProbeReply.Electorate::index))
            .map(ProbeReply.Electorate::current)
            .orElse(Set.of());
    return state.nodes().values().stream()
        .map(node -> status(node, voters.contains(node.name())))
        .toList();
  }

  private NodeStatus status(Node node, boolean votes) {
    Object answer = answer(answers.get(node.name())).orElse(null);
    String cause = answer(ownTroubles.get(node.name())).filter(it -> !it.isEmpty()).orElse(null);
    NodeState standing = NodeState.UP;
    List<String> troubles = new ArrayList<>();
    if (node.leaving()) {
      troubles.add(leaving(node));
    }
    if (node.spare()) {
      troubles.add("a spare, which takes the vote of a member that stays away");
    } else if (node.role().equals(Node.CATALOG) && !votes) {
      troubles.add("it has no vote: finish `cluster add`, or remove it");
    }
    if (answer == null) {
      standing = NodeState.DOWN;
      troubles.add(
          cause == null
              ? "it does not answer this gateway"
              : hasRefused(node) ? NOT_SERVING : "it is starting");
      healing(node).ifPresent(troubles::add);
    } else if (!node.isEngine() && answer(unfit.get(node.name())).orElse(cause != null)) {
      standing = NodeState.DOWN;
      troubles.add(NOT_SERVING);
    } else if (answer instanceof HealthCalls.Report report) {
      Optional.ofNullable(report.shortage()).ifPresent(troubles::add);
      Optional.ofNullable(report.refusal())
          .ifPresent(why -> troubles.add("it takes no new writes: " + why));
      List<String> lags = lags(Progress.copiesIn(report, state));
      if (!lags.isEmpty()) {
        standing = NodeState.CATCHING_UP;
        troubles.addAll(lags);
        cause =
            report.holdUp() == null && report.index() < state.index()
                ? "it has yet to hear of the latest deltas from the catalog"
                : report.holdUp();
      }
    }
    return new NodeStatus(node, standing, votes, troubles, cause);
  }

  private boolean hasRefused(Node node) {
    return requireNonNull(answers.get(node.name()))
        .handle((_, failure) -> failure != null && Peers.is(SqlState.UNAVAILABLE, failure))
        .join();
  }

  /** What is becoming of an absent node's copies. */
  private Optional<String> healing(Node absent) {
    FailureDomains domains = FailureDomains.of(state);
    int held = 0;
    int replaced = 0;
    int needed = 0;
    for (Table table : state.tables().values()) {
      int wanted = Collections.frequency(table.copies(), absent.role());
      for (int shard = 0; shard < table.shardCount(); shard++) {
        if (table.shards().get(shard).holders().contains(absent.name())) {
          List<Node> others = Peers.holders(state, new CopyId(table.id(), shard));
          others.removeIf(it -> !it.up() || it.equals(absent));
          held++;
          if (others.stream().filter(it -> it.role().equals(absent.role())).count() >= wanted) {
            replaced += domains.keepSafe(others) ? 1 : 0;
            needed += domains.keepSafe(others) ? 0 : 1;
          }
        }
      }
    }
    if (replaced > 0) {
      return Optional.of(
          "healing: %d of the %d copies that it still has are being made again on other nodes"
              .formatted(replaced, held));
    } else if (needed > 0) {
      return Optional.of(
          "%d of its copies are kept, since their shards need two %s"
              .formatted(needed, domains.plural(state.nodes().values())));
    }
    return held == 0
        ? Optional.empty()
        : Optional.of(
            "its %d copies are made again if it stays away, as far as other %s nodes have room"
                .formatted(held, absent.role()));
  }

  private String leaving(Node node) {
    FailureDomains domains = FailureDomains.of(state);
    List<Node> up = state.nodes().values().stream().filter(it -> it.isEngine() && it.up()).toList();
    if (node.isEngine()
        && !node.zone().isEmpty()
        && domains == FailureDomains.ZONES
        && !domains.areSpread(up)) {
      return "it is leaving, but only one zone is up: start the others' engine nodes, or remove them all";
    }
    long copies = state.copiesOn(node.name());
    return copies == 0
        ? "it is leaving, once no write depends on it"
        : "it is leaving, and has %d copies left to hand over".formatted(copies);
  }

  private List<String> lags(List<CopyStatus> copies) {
    Map<String, Long> counts = new TreeMap<>();
    long oldest =
        copies.stream()
            .map(CopyStatus::appliedDelta)
            .filter(Objects::nonNull)
            .reduce(state.lastDelta(), Math::min);
    for (CopyStatus copy : copies) {
      String doing =
          switch (copy.state()) {
            case CURRENT, DOWN -> null;
            case FENCED -> "fenced, until they have been rebuilt";
            case REBUILDING -> "being built from other copies";
            case LAGGING ->
                copy.appliedDelta() == null
                    ? "being opened"
                    : "behind, the furthest at delta %d of %d".formatted(oldest, state.lastDelta());
          };
      if (doing != null) {
        counts.merge(doing, 1L, Long::sum);
      }
    }
    return counts.entrySet().stream()
        .map(
            it -> "%d of its %d copies are %s".formatted(it.getValue(), copies.size(), it.getKey()))
        .toList();
  }
}
