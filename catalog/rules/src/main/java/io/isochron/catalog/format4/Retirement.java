package io.isochron.catalog.format4;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.LogicalTable;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Shard;
import io.isochron.catalog.state.Table;
import io.isochron.core.error.SqlState;
import java.util.Collections;
import java.util.List;

/**
 * Lets a node begin to leave only if the cluster can do without it, and without all those that are
 * leaving already. Nothing takes a retirement back.
 */
final class Retirement {
  private Retirement() {}

  static void begin(Draft draft, Command.RetireNode retire) {
    Nodes.retire(draft, retire.name());
    if (!retire.unlessNeeded()) {
      return;
    }
    Node node = draft.node(retire.name());
    Placement before = new Placement(draft.before.nodes(), domains(draft, node.name()));
    Placement after = new Placement(draft.nodes, domains(draft, node.name()));
    int staying = after.usable(node.role()).size();
    if (node.role().equals(Node.GATEWAY) && staying == 0) {
      throw SqlState.INVALID_PARAMETER.error(
          "%s is the last gateway node that is not leaving; add another first"
              .formatted(node.name()));
    }
    for (Table table : draft.tables.values()) {
      if (staying < Collections.frequency(table.copies(), node.role())
          || table.shards().stream()
              .anyMatch(it -> strands(after, table, it) && !strands(before, table, it))) {
        throw Tables.nowhereToGo(LogicalTable.of(draft.before, table), node.name());
      }
    }
  }

  /**
   * What the shards must be able to stay spread over, now that a node is leaving. While just one
   * zone is up, the nodes of the others may all begin to leave, though none can go before the rest.
   */
  static FailureDomains domains(Draft draft, String leaving) {
    List<Node> up = draft.nodes.values().stream().filter(it -> it.isEngine() && it.up()).toList();
    boolean isOfLostZone =
        !up.isEmpty()
            && up.stream().allMatch(it -> FailureDomains.ZONES.areApart(it, draft.node(leaving)))
            && !FailureDomains.ZONES.areSpread(up);
    return isOfLostZone ? FailureDomains.MACHINES : draft.domains();
  }

  /** Whether a shard would have to stay on a node that is leaving. */
  private static boolean strands(Placement placement, Table table, Shard shard) {
    Loads loads = new Loads(Loads.Weights.EQUAL);
    return placement.nodes(shard.holders()).stream().anyMatch(Node::leaving)
        && placement.nodes(placement.wanted(table, shard.holders(), loads)).stream()
            .anyMatch(Node::leaving);
  }
}
