package io.isochron.supervisor;

import io.isochron.catalog.Loads;
import io.isochron.catalog.state.Node;
import io.isochron.core.error.IsochronException;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.nodeapi.HealthCalls;
import io.isochron.nodeapi.Peers;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks the engine nodes how large their copies are: now and then, and whenever they change. */
final class Sizes {
  private static final Logger LOG = LoggerFactory.getLogger(Sizes.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final Duration SHELF_LIFE = Duration.ofMinutes(1);

  /** Even an empty copy has a cost, and this makes small tables spread by their number. */
  private static final long OVERHEAD_BYTES = 1 << 20;

  record TableInEngine(int table, String engine) {}

  /** A table's shards are alike, and their mean is steadier than any one's files during a merge. */
  record Survey(Map<TableInEngine, Long> meanBytes) implements Loads.Weights {
    @Override
    public long of(int table, String engine) {
      return OVERHEAD_BYTES + meanBytes.getOrDefault(new TableInEngine(table, engine), 0L);
    }
  }

  private record Result(List<Node> asked, Survey survey, Deadline stale) {}

  private final Peers peers;
  private volatile @Nullable Result last;

  Sizes(Peers peers) {
    this.peers = peers;
  }

  /** The last survey, or null if the engine nodes have changed since. */
  @Nullable Survey current(Map<String, Node> nodes) {
    Result result = last;
    return result != null && !result.stale.hasPassed() && result.asked.equals(engineNodes(nodes))
        ? result.survey
        : null;
  }

  /** Blocks, if a survey is due. */
  void refresh(Map<String, Node> nodes) {
    if (current(nodes) != null) {
      return;
    }
    List<Node> asked = engineNodes(nodes);
    Map<Node, CompletableFuture<HealthCalls.Sizes>> replies = new LinkedHashMap<>();
    asked.stream()
        .filter(Node::up)
        .forEach(
            node -> replies.put(node, peers.call(node, HealthCalls.SIZES, Done.DONE, TIMEOUT)));
    Map<TableInEngine, LongSummaryStatistics> found = new HashMap<>();
    replies.forEach(
        (node, reply) -> {
          try {
            Futures.join(reply)
                .bytes()
                .forEach(
                    (copy, bytes) ->
                        found
                            .computeIfAbsent(
                                new TableInEngine(copy.table(), node.role()),
                                _ -> new LongSummaryStatistics())
                            .accept(bytes));
          } catch (IsochronException e) {
            LOG.info("{} did not give its copies' sizes: {}", node.name(), e.getMessage());
          }
        });
    Map<TableInEngine, Long> means = new HashMap<>();
    found.forEach((table, sizes) -> means.put(table, (long) sizes.getAverage()));
    last = new Result(asked, new Survey(means), peers.scheduler().deadline(SHELF_LIFE));
  }

  private static List<Node> engineNodes(Map<String, Node> nodes) {
    return nodes.values().stream().filter(Node::isEngine).toList();
  }
}
