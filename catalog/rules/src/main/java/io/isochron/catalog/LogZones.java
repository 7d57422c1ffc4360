package io.isochron.catalog;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The zones that the catalog's log is kept in. A majority of the members is in two zones unless one
 * zone has a majority itself. A commit must then wait for a member outside that zone too.
 *
 * @param members those that have started; one that has not is still catching up
 */
public record LogZones(List<Node> members) {
  public static LogZones of(CatalogState state) {
    List<Node> members = new ArrayList<>();
    for (Node node : state.nodes().values()) {
      if (node.role().equals(Node.CATALOG) && node.boot() > 0 && !node.spare()) {
        members.add(node);
      }
    }
    return new LogZones(members);
  }

  /** Whether a commit may carry its rows, which then have no disks but the members'. */
  public static boolean mayCarryRows(CatalogState state) {
    LogZones log = of(state);
    return log.members.isEmpty()
        || log.members.getFirst().zone().isEmpty()
        || FailureDomains.ZONES.areSpread(log.members)
        || FailureDomains.of(state) == FailureDomains.MACHINES;
  }

  /** Whether a majority may be on disks in one zone, though there are members elsewhere. */
  public boolean isLopsided() {
    for (Node member : members) {
      int together = 0;
      for (Node other : members) {
        together += !member.zone().isEmpty() && member.zone().equals(other.zone()) ? 1 : 0;
      }
      if (2 * together > members.size()) {
        return together < members.size();
      }
    }
    return false;
  }

  /** Whether an entry is in as many zones as it must be, once a majority and these hold it. */
  public boolean areEnough(Predicate<Node> holders) {
    return !isLopsided()
        || FailureDomains.ZONES.areSpread(members.stream().filter(holders).toList());
  }

  /** Whether a commit could be acknowledged now, as far as the catalog knows. */
  public boolean canCommit() {
    return areEnough(Node::up);
  }
}
