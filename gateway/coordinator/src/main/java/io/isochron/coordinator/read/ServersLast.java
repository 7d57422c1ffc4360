package io.isochron.coordinator.read;

import io.isochron.catalog.state.Node;
import io.isochron.nodeapi.Route;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;

/**
 * Keeps lookups from real servers while a built-in copy is merely late. A server takes hundreds of
 * times the work for each, so it would fall behind at once, and take the cores that it shares.
 */
final class ServersLast {
  /** How long a lookup awaits built-in copies before it asks a server too. */
  static final Duration WAIT = Duration.ofMillis(250);

  private static final Comparator<Node> ORDER =
      Comparator.comparing(node -> !(node.up() && isBuiltIn(node)));

  private ServersLast() {}

  static boolean isBuiltIn(Node node) {
    return Route.FOR_KEYS.contains(node.role());
  }

  /** The same nodes, with no server before a built-in one that the catalog takes to be up. */
  static List<Node> order(List<Node> ranked) {
    for (Node node : ranked) {
      if (!isBuiltIn(node)) {
        return ranked.stream().sorted(ORDER).toList();
      }
    }
    return ranked;
  }
}
