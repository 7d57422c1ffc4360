package io.isochron.catalog.client;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.wire.CatalogMethods.Holder;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One node's place in the tree along which engine nodes pass the feed on, so that what the leader
 * sends for an entry does not grow with their number. Only time depends on it.
 *
 * @param parent the address to poll, or null for the leader
 * @param gap the pause after news, in which more may gather for one answer
 * @param pace the least time between polls that do not keep to the gap
 * @param holder null unless it is an engine node. Those at the top of the tree take all rows even
 *     with no children, since a recovery may need their last entries.
 */
record Relays(
    Map<String, Node> nodes,
    @Nullable String parent,
    Duration gap,
    Duration pace,
    @Nullable Holder holder) {
  private static final int CHILDREN = 6;
  private static final Duration LEAST_GAP = Duration.ofMillis(5);
  private static final Duration GAP_A_NODE = Duration.ofMillis(1).dividedBy(10);

  /** A gateway's clients wait for every entry, so it polls the leader, and with no pause. */
  static Relays of(Map<String, Node> nodes, String self) {
    Duration pace =
        Duration.ofNanos(
            FreshReads.leastGapNanos(
                nodes.values().stream().filter(Node::servesPointReads).count()));
    Node own = nodes.get(self);
    if (own == null || own.role().equals(Node.GATEWAY)) {
      return new Relays(nodes, null, Duration.ZERO, pace, null);
    }
    List<Node> engines =
        nodes.values().stream()
            .filter(node -> node.isEngine() && node.up())
            .sorted(
                Comparator.comparing((Node node) -> !node.servesPointReads())
                    .thenComparing(Node::name))
            .toList();
    int place = engines.indexOf(own);
    return new Relays(
        nodes,
        place < CHILDREN ? null : engines.get(place / CHILDREN - 1).address(),
        Collections.max(List.of(LEAST_GAP, GAP_A_NODE.multipliedBy(nodes.size()))),
        pace,
        own.isEngine()
            ? new Holder(self, place < CHILDREN || (place + 1) * CHILDREN < engines.size())
            : null);
  }

  /** The commit of a large write follows other entries closely, and must not fall in the gap. */
  boolean skipsGap(CatalogState state, String self) {
    Node own = nodes.get(self);
    return gap.isZero()
        || (parent == null
            && own != null
            && own.servesPointReads()
            && state.writes().values().stream().anyMatch(write -> !write.brief()));
  }
}
