package io.isochron.coordinator.read;

import io.isochron.catalog.FailureDomains;
import io.isochron.catalog.Placement;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Shard;
import io.isochron.catalog.state.Table;
import io.isochron.core.bytes.Format;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The copies that must have a delta before it counts as applied in every engine.
 *
 * <p>Of the shards that the delta changed, and of any with an earlier change that some copy may
 * lack, they are those that are to stay: a successor counts in place of the copy that it replaces.
 * Every other shard was applied before its node was lost or its move began, so nobody waits for
 * those.
 */
final class AwaitedCopies {
  private record Layout(List<String> copies, List<String> holders, boolean isOwed) {}

  private final Placement placement;
  private final Map<Layout, List<Node>> known = new HashMap<>();

  private AwaitedCopies(CatalogState state) {
    Set<String> down =
        state.nodes().values().stream()
            .filter(node -> !node.up())
            .map(Node::name)
            .collect(Collectors.toSet());
    placement =
        new Placement(
            state.nodes(),
            FailureDomains.of(state),
            down,
            down,
            Placement.Borrowing.FOR_WANT_OF_NODES);
  }

  /** For each node's name, the shards of each table. */
  static Map<String, Map<Integer, BitSet>> of(CatalogState state, long delta) {
    AwaitedCopies rule = new AwaitedCopies(state);
    Map<String, Map<Integer, BitSet>> byNode = new TreeMap<>();
    for (Table table : state.tables().values()) {
      for (int number = 0; number < table.shardCount(); number++) {
        Shard shard = table.shards().get(number);
        boolean isOwed = shard.released() == delta || shard.neededFor(delta) > shard.released();
        Layout layout = new Layout(table.copies(), shard.holders(), isOwed);
        for (Node node : rule.known.computeIfAbsent(layout, rule::awaited)) {
          byNode
              .computeIfAbsent(node.name(), _ -> new TreeMap<>())
              .computeIfAbsent(table.id(), _ -> new BitSet())
              .set(number);
        }
      }
    }
    return byNode;
  }

  private List<Node> awaited(Layout shard) {
    List<Node> holders = placement.nodes(shard.holders);
    // A node of a release before format 5 waits for all that it holds.
    if (Format.written() < 5) {
      return holders;
    }
    List<Node> staying = placement.kept(shard.copies, shard.holders);
    if (shard.isOwed) {
      return staying;
    }
    List<Node> established = staying;
    if (staying.size() < holders.size()) {
      List<String> unfilled = new ArrayList<>(shard.copies);
      established = new ArrayList<>();
      for (Node holder : holders) {
        if (unfilled.remove(holder.role())) {
          established.add(holder);
        }
      }
    }
    return established.stream().filter(Node::up).toList();
  }
}
