package io.isochron.coordinator.read;

import io.isochron.catalog.FailureDomains;
import io.isochron.catalog.Placement;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Shard;
import io.isochron.catalog.state.Table;
import io.isochron.core.bytes.Format;
import io.isochron.engine.CopyId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The copies that must have a delta before it counts as applied in every engine.
 *
 * <p>Each engine needs as many copies of a shard as are to stay. Where it has more, because one is
 * moving or being replaced, any of them will do. A copy that is down counts as having the delta if
 * it is known to have applied it before, and the delta left its shard alone.
 */
final class AwaitedCopies {
  /** So many of some nodes must have the delta. */
  record Need(List<String> nodes, int count) {}

  record Choice(CopyId copy, Need need) {}

  private record Layout(
      List<String> copies, List<String> holders, List<String> behind, boolean isOwed) {}

  /** The copies that no other can stand in for: by node's name, the shards of each table. */
  final Map<String, Map<Integer, BitSet>> required = new TreeMap<>();

  final List<Choice> choices = new ArrayList<>();

  private final Placement placement;
  private final Map<Layout, List<Need>> known = new HashMap<>();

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

  static AwaitedCopies of(CatalogState state, long delta) {
    AwaitedCopies awaited = new AwaitedCopies(state);
    for (Table table : state.tables().values()) {
      for (int number = 0; number < table.shardCount(); number++) {
        Shard shard = table.shards().get(number);
        boolean isOwed = shard.released() == delta || shard.neededFor(delta) > shard.released();
        Layout layout = new Layout(table.copies(), shard.holders(), shard.behind(), isOwed);
        CopyId copy = new CopyId(table.id(), number);
        for (Need need : awaited.known.computeIfAbsent(layout, awaited::needs)) {
          if (need.count < need.nodes.size()) {
            awaited.choices.add(new Choice(copy, need));
          } else {
            need.nodes.forEach(node -> add(awaited.required, node, copy));
          }
        }
      }
    }
    return awaited;
  }

  static void add(Map<String, Map<Integer, BitSet>> byNode, String node, CopyId copy) {
    byNode
        .computeIfAbsent(node, _ -> new TreeMap<>())
        .computeIfAbsent(copy.table(), _ -> new BitSet())
        .set(copy.shard());
  }

  private List<Need> needs(Layout shard) {
    // A node of a release before format 5 waits for all that it holds.
    if (Format.written() < 5) {
      return List.of(new Need(shard.holders, shard.holders.size()));
    }
    List<String> staying =
        placement.kept(shard.copies, shard.holders).stream().map(Node::role).toList();
    return staying.stream()
        .distinct()
        .map(engine -> need(shard, engine, Collections.frequency(staying, engine)))
        .filter(need -> need.count > 0)
        .toList();
  }

  private Need need(Layout shard, String engine, int staying) {
    List<Node> holders =
        placement.nodes(shard.holders).stream().filter(it -> it.role().equals(engine)).toList();
    List<Node> unproven =
        holders.stream()
            .filter(it -> it.up() || shard.isOwed || shard.behind.contains(it.name()))
            .toList();
    int count = staying - (holders.size() - unproven.size());
    List<Node> up = unproven.stream().filter(Node::up).toList();
    return new Need((up.size() >= count ? up : unproven).stream().map(Node::name).toList(), count);
  }
}
