package io.isochron.catalog.raft;

import io.isochron.catalog.machine.Entry;
import io.isochron.catalog.machine.Request;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.core.error.SqlState;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/**
 * Every node that a log has heard of. A member is listed in the catalog before it gets a vote and
 * until it has lost it, and its name is never used again.
 *
 * @param last where that log ends
 * @param left the nodes that have been removed, or given up by a recovery
 * @param spares by name, the addresses of those of the present that stand by, and have no vote
 */
record Roll(Position last, Set<String> present, Set<String> left, Map<String, String> spares) {
  static Roll of(RaftImage image) {
    CatalogState state = image.snapshot().replica().machine().state();
    Set<String> present = new TreeSet<>(state.nodes().keySet());
    Set<String> left = new TreeSet<>(state.audit().formerNodes());
    Set<String> spares = new TreeSet<>();
    Map<String, String> addresses = new TreeMap<>();
    state.nodes().forEach((name, node) -> addresses.put(name, node.address()));
    state.nodes().values().stream().filter(Node::spare).forEach(node -> spares.add(node.name()));
    image
        .decodedEntries()
        .filter(LogEntryProto::hasStateMachineLogEntry)
        .map(entry -> Entry.decode(entry.getStateMachineLogEntry().getLogData().toByteArray()))
        .forEach(
            entry -> {
              if (entry.subject() instanceof Request.Seat(Node member)) {
                addresses.putIfAbsent(member.name(), member.address());
                if (present.add(member.name()) && member.spare()) {
                  spares.add(member.name());
                }
              } else if (entry.subject()
                  instanceof Request.MarkSpare(String member, boolean spare)) {
                var _ = spare ? spares.add(member) : spares.remove(member);
              } else if (entry.subject() instanceof Request.Unseat(String member)) {
                present.remove(member);
                left.add(member);
              }
            });
    present.addAll(image.describe().voters().all().keySet());
    left.removeAll(present);
    spares.removeAll(image.describe().voters().all().keySet());
    addresses.keySet().retainAll(spares);
    return new Roll(image.last(), present, left, addresses);
  }

  /**
   * Refuses if another log has voters that this one never had. Then neither continues the other,
   * whichever is longer.
   *
   * @param owner the member whose log this is
   */
  void requireKnows(String owner, MemberStatus other) {
    Set<String> strangers =
        new TreeSet<>(other.log() == null ? Set.of() : other.log().voters().all().keySet());
    strangers.removeAll(present);
    strangers.removeAll(left);
    if (!strangers.isEmpty()) {
      throw SqlState.UNAVAILABLE.error(
          "one of two catalogs to be stopped: that of %s has never had the members %s, who vote in that of %s; set aside the folders of the one that you give up"
              .formatted(owner, strangers, other.name()));
    }
  }

  /** The members and spares that this log or some of these know of, and that have not answered. */
  Set<String> missingFrom(Collection<MemberStatus> statuses) {
    Set<String> missing = new TreeSet<>(spares.keySet());
    statuses.forEach(status -> missing.addAll(status.acquaintances().keySet()));
    statuses.forEach(status -> missing.remove(status.name()));
    missing.removeAll(left);
    return missing;
  }
}
