package io.isochron.catalog.format4;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.wire.ProbeReply;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The zones that the catalog's log is kept in. A majority of the members is in two zones unless one
 * zone has a majority itself. A commit must then wait for a member outside that zone too.
 *
 * @param members those that have started; one that has not is still catching up
 * @param spares those that are marked so, which are left out of {@code members}
 */
public record LogZones(List<Node> members, List<Node> spares) {
  private record Memo(Map<String, Node> nodes, LogZones zones) {}

  /** Every node asks for every commit, and a cluster may have a thousand nodes. */
  private static volatile Memo last = new Memo(Map.of(), new LogZones(List.of(), List.of()));

  @SuppressWarnings("ReferenceEquality") // States share their nodes until one changes.
  public static LogZones of(CatalogState state) {
    Memo known = last;
    if (known.nodes == state.nodes()) {
      return known.zones;
    }
    List<Node> members = new ArrayList<>();
    for (Node node : state.nodes().values()) {
      if (node.role().equals(Node.CATALOG) && node.boot() > 0 && !node.spare()) {
        members.add(node);
      }
    }
    LogZones zones =
        new LogZones(members, state.nodes().values().stream().filter(Node::spare).toList());
    last = new Memo(state.nodes(), zones);
    return zones;
  }

  /** While a member and a spare change places, both are marked as spares, and either may vote. */
  public LogZones withSparesThat(Predicate<Node> vote) {
    if (spares.isEmpty() || !areNamed() && spares.stream().allMatch(it -> it.zone().isEmpty())) {
      return this;
    }
    List<Node> all = new ArrayList<>(members);
    spares.stream().filter(vote).forEach(all::add);
    return new LogZones(all, List.of());
  }

  /** Whether a commit may carry its rows, which then have no disks but the members'. */
  public static boolean mayCarryRows(CatalogState state) {
    LogZones log = of(state);
    return log.members.isEmpty()
        || log.members.getFirst().zone().isEmpty()
        || FailureDomains.ZONES.areSpread(log.members)
        || FailureDomains.of(state) == FailureDomains.MACHINES;
  }

  /** Whether any member has a zone. */
  public boolean areNamed() {
    return members.stream().anyMatch(member -> !member.zone().isEmpty());
  }

  /** Whether a majority may be on disks in one zone, though there are members elsewhere. */
  private boolean isLopsided() {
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

  /**
   * Whether an entry that these members hold is in as many zones as it must be. That is not left to
   * arithmetic, since the voters differ from the members while they change.
   */
  public boolean areEnough(Predicate<Node> holders) {
    return !areNamed()
        || !FailureDomains.ZONES.areSpread(members)
        || FailureDomains.ZONES.areSpread(members.stream().filter(holders).toList());
  }

  /** Whether these voters could commit an entry that is in too few zones. */
  public boolean mayCommitInOne(ProbeReply.Electorate voters) {
    if (areEnough(_ -> false)) {
      return false;
    }
    // A voter that has yet to start as a node is in no zone that counts.
    return members.stream()
        .map(Node::zone)
        .filter(zone -> !zone.isEmpty())
        .anyMatch(
            zone ->
                voters.carries(
                    voter ->
                        members.stream()
                            .noneMatch(it -> it.name().equals(voter) && !it.zone().equals(zone))));
  }

  /** Whether a commit could be acknowledged now, as far as the catalog knows. */
  public boolean canCommit() {
    return !isLopsided() || areEnough(Node::up);
  }
}
