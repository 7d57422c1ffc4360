package io.isochron.host.cold;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Lineage;
import io.isochron.catalog.state.Node;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.nodeapi.HealthCalls;
import io.isochron.nodeapi.Peers;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * After a recovery, a node that starts may need cold files that no table lists ({@link
 * ArchivedRanges}). It reports on its copies only once it is done with them.
 */
final class RewindWatch {
  private static final Duration QUESTION = Duration.ofSeconds(1);

  /** A node that is dead must not keep purged rows in the store for ever. */
  private static final Duration PATIENCE = Duration.ofDays(1);

  private final Peers peers;
  private final Set<String> done = ConcurrentHashMap.newKeySet();

  RewindWatch(Peers peers) {
    this.peers = peers;
  }

  /** Whether some node may yet need them. Asks those for the next call, and does not block. */
  boolean isWaiting(CatalogState state) {
    if (!isRecoveredSince(state.lineage(), peers.scheduler().now().minus(PATIENCE))) {
      return false;
    }
    List<Node> awaited =
        state.nodes().values().stream()
            .filter(node -> node.isEngine() && !done.contains(node.name()))
            .toList();
    for (Node node : awaited) {
      Futures.bestEffort(
          peers
              .call(node, HealthCalls.REPORT, Done.DONE, QUESTION)
              .thenApply(report -> state.isCurrent(report.boot()) && done.add(node.name())),
          "asking whether a node has followed the recovery");
    }
    return !awaited.isEmpty();
  }

  /** A recovery does not know the time, so the term that follows it tells. */
  private static boolean isRecoveredSince(Lineage lineage, Instant time) {
    List<Lineage.Stretch> stretches = lineage.stretches();
    for (int nth = stretches.size() - 1;
        nth > 0 && stretches.get(nth).stampedAt().isAfter(time);
        nth--) {
      Lineage.Stretch before = stretches.get(nth - 1);
      if (before.recovery() && before.term() > 0) {
        return true;
      }
    }
    return false;
  }
}
