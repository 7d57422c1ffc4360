package io.isochron.supervisor;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.OpenWrite;
import io.isochron.catalog.state.Shard;
import io.isochron.catalog.state.Table;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Decides when a leaving node can go: nothing is left on it, and nothing depends on it. */
final class Departures {
  /** The catalog's index when each node was first seen to be leaving. */
  private final Map<String, Long> since = new HashMap<>();

  List<Command> due(CatalogState state) {
    List<Node> leaving =
        state.nodes().values().stream()
            .filter(node -> node.leaving() && !node.role().equals(Node.CATALOG))
            .toList();
    since.keySet().retainAll(leaving.stream().map(Node::name).toList());
    if (leaving.isEmpty()) {
      return List.of();
    }
    Set<String> holding = new HashSet<>();
    Set<String> sealing = new HashSet<>();
    for (Table table : state.tables().values()) {
      for (Shard shard : table.shards()) {
        holding.addAll(shard.holders());
        shard.pending().forEach(change -> sealing.addAll(change.sealers()));
      }
    }
    return leaving.stream()
        // A sealer that is down may be only restarting, with a write that no copy has yet.
        .filter(node -> !holding.contains(node.name()) && !sealing.contains(node.name()))
        .filter(node -> !node.up() || !hasEarlierWrite(state, node))
        .<Command>map(node -> new Command.RemoveNode(node.name()))
        .toList();
  }

  /** Later writes are not waited for, or a busy gateway could never leave. */
  private boolean hasEarlierWrite(CatalogState state, Node node) {
    long index = since.computeIfAbsent(node.name(), _ -> state.index());
    for (OpenWrite write : state.writes().values()) {
      if (write.id() <= index
          && (write.gateway().equals(node.currentBoot())
              || write.streams().containsValue(node.currentBoot()))) {
        return true;
      }
    }
    return false;
  }
}
