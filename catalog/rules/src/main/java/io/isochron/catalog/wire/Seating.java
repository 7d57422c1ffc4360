package io.isochron.catalog.wire;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Lineage;
import io.isochron.catalog.state.Node;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * The catalog's spares as a node last saw them change, and where in the log that was. A log that
 * lacks that entry may take a member that votes for a spare.
 *
 * @param index that of a committed entry, or 0 if the node has never seen a spare
 * @param lineage that of the state at that entry
 */
public record Seating(UUID clusterId, Set<String> spares, long index, Lineage lineage) {
  public static Seating none(UUID clusterId) {
    return new Seating(clusterId, Set.of(), 0, Lineage.NONE);
  }

  /** This, once the node has followed the log to a state. */
  public Seating upTo(CatalogState state) {
    Set<String> now =
        state.nodes().values().stream()
            .filter(Node::spare)
            .map(Node::name)
            .collect(Collectors.toCollection(TreeSet::new));
    return now.equals(spares) && (index == 0 || bindsOn(state))
        ? this
        : new Seating(clusterId, now, state.index(), state.lineage());
  }

  /** Whether a state's log must have this entry, since no later recovery can have given it up. */
  public boolean bindsOn(CatalogState state) {
    return index > 0
        && clusterId.equals(state.clusterId())
        && lineage.recoveries().containsAll(state.lineage().recoveries());
  }

  /** Whether the latest state of a catalog lacks this entry, though it must have it. */
  public boolean isLostIn(CatalogState state) {
    return bindsOn(state)
        && index > Math.min(state.index(), lineage.lastSharedIndex(state.lineage()));
  }
}
