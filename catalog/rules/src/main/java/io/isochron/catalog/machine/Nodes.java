package io.isochron.catalog.machine;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.AuditEvent;
import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Table;
import io.isochron.core.error.SqlState;
import java.util.List;
import java.util.stream.Stream;

/** Who belongs to the cluster, and which run of each node counts. */
final class Nodes {
  private Nodes() {}

  static void bootstrap(Draft draft, Request.Bootstrap bootstrap) {
    if (draft.before.index() != 0) {
      throw SqlState.DUPLICATE_OBJECT.error(
          "cluster %s has already been formed".formatted(draft.clusterId));
    }
    draft.clusterId = bootstrap.clusterId();
    bootstrap.nodes().forEach(node -> admit(draft, node));
  }

  static void start(Draft draft, Request.Start start) {
    Node node = draft.node(start.node());
    if (node.boot() != start.previous()) {
      throw SqlState.ROLLED_BACK.error(
          "another run of %s has started meanwhile; try again".formatted(node.name()));
    }
    ClusterVersion.requireSupported(draft, start);
    beginRun(draft, node.withNewestFormat(start.newestFormat()), true);
    if (node.role().equals(Node.GATEWAY)) {
      AdvisoryLocks.number(draft, node.name());
    }
    if (start.heapBytes() > 0) {
      draft.backlog = draft.backlog.withHeap(node, start.heapBytes());
    }
    draft.recorder.timeIsKnown();
    draft.lineage = draft.lineage.runningAt(draft.stamp);
  }

  private static void beginRun(Draft draft, Node node, boolean up) {
    Writes.endThoseOf(draft, node.currentBoot());
    draft.put(node.withRun(draft.index, up));
  }

  static void recover(Draft draft, Request.Recover recover) {
    List<String> members = recover.members();
    recover.givenUp().forEach(draft.recorder::left);
    draft.recoveries =
        Stream.concat(draft.recoveries.stream(), Stream.of(draft.before.lastDelta())).toList();
    Sites.recover(draft, recover);
    draft.recorder.addOnceTimed(
        AuditEvent.of(
            "recover",
            "cluster " + draft.clusterId,
            draft.site.upstream() != null
                ? "the catalog goes on with " + String.join(", ", members)
                : "the numbers between deltas %d and %d are skipped; the catalog goes on with %s"
                    .formatted(
                        draft.before.lastDelta(),
                        recover.nextDelta(),
                        String.join(", ", members))));
    LostNumbers.skipUpTo(draft, recover.nextDelta());
    // No lost move can have had that epoch, so the files of all of them are swept.
    for (Table table : draft.tables.values()) {
      draft.put(table.withHistory(table.history().inEpoch(recover.nextDelta())));
    }
    draft.writes.values().forEach(write -> Writes.end(draft, write));
    for (Node node : draft.nodes.values()) {
      beginRun(draft, node, false);
      if (node.role().equals(Node.CATALOG) && !members.contains(node.name())) {
        draft.forgetNode(node.name());
        draft.recorder.addOnceTimed(AuditEvents.about(node, "remove_node"));
      }
    }
    recover.configured().forEach(node -> readmit(draft, node));
  }

  /** A node that only lost entries had added may hold the only copies of some shards. */
  private static void readmit(Draft draft, Node node) {
    if (node.role().equals(Node.CATALOG)
        || draft.nodes.containsKey(node.name())
        || draft.before.audit().formerNodes().contains(node.name())) {
      return;
    }
    // It was given the address of a node whose removal is lost too.
    draft.nodes.values().stream()
        .filter(
            other -> other.address().equals(node.address()) && !other.role().equals(Node.CATALOG))
        .forEach(other -> draft.put(other.withoutAddress()));
    if (draft.nodes.values().stream().noneMatch(other -> other.address().equals(node.address()))) {
      admit(draft, node);
      draft.recorder.addOnceTimed(AuditEvents.about(node, "add_node"));
    }
  }

  /** What is said of an earlier run changes nothing. */
  static void mark(Draft draft, Boot boot, boolean up) {
    if (!draft.before.isCurrent(boot)) {
      return;
    }
    Node node = draft.node(boot.node());
    if (node.up() != up) {
      draft.put(node.withRun(node.boot(), up));
    }
    if (!up) {
      Writes.endThoseOf(draft, boot);
    }
  }

  static void add(Draft draft, Node node) {
    requireOutsideRaft(node);
    join(draft, node);
  }

  static void join(Draft draft, Node node) {
    admit(draft, node);
    if (!draft.before.nodes().containsKey(node.name())) {
      draft.recorder.addByOperator(AuditEvents.about(node, "add_node"));
    }
  }

  static void markSpare(Draft draft, Request.MarkSpare mark) {
    Node node = draft.node(mark.member());
    if (node.spare() != mark.spare()) {
      draft.put(node.asSpare(mark.spare()));
      draft.recorder.add(
          null, AuditEvents.about(node, mark.spare() ? "demote_node" : "promote_node"));
    }
  }

  static void forget(Draft draft, String name) {
    Node node = draft.nodes.get(name);
    if (node != null) {
      draft.forgetNode(name);
      draft.recorder.addByOperator(AuditEvents.about(node, "remove_node"));
    }
  }

  /** Admitting the same node again changes nothing, so that an operator can repeat a command. */
  static void admit(Draft draft, Node node) {
    Node fresh = unstarted(node);
    for (Node other : draft.nodes.values()) {
      if (unstarted(other).equals(fresh)) {
        return;
      }
      if (other.name().equals(node.name()) || other.address().equals(node.address())) {
        throw SqlState.DUPLICATE_OBJECT.error(
            "node \"%s\" at %s is already a member; choose another name and address, or remove it first"
                .formatted(other.name(), other.address()));
      }
    }
    draft.put(fresh.asSpare(node.spare()));
  }

  private static Node unstarted(Node node) {
    return Node.of(node.name(), node.role(), node.address(), node.machine())
        .inZone(node.zone())
        .withDurability(node.durable());
  }

  static void retire(Draft draft, String name) {
    Node node = draft.node(name);
    requireOutsideRaft(node);
    draft.put(node.asLeaving());
    Tables.requireOtherHolders(draft, name);
    if (!node.leaving()) {
      draft.recorder.addByOperator(AuditEvents.about(node, "retire_node"));
    }
  }

  static void remove(Draft draft, Command.RemoveNode remove) {
    String name = remove.name();
    Node node = draft.node(name);
    requireOutsideRaft(node);
    for (Table table : draft.tables.values()) {
      if (table.shards().stream().anyMatch(shard -> shard.holders().contains(name))) {
        throw SqlState.UNAVAILABLE.error(
            "node \"%s\" still holds copies of table \"%s\"; retire it, and wait until they have moved"
                .formatted(name, table.name()));
      }
      // A commit may have counted on its disk since the supervisor looked.
      if (remove.unlessSealer()
          && table.shards().stream()
              .flatMap(shard -> shard.pending().stream())
              .anyMatch(change -> change.sealers().contains(name))) {
        throw SqlState.UNAVAILABLE.error(
            "node \"%s\" still has a write to table \"%s\" that not every copy has; wait until they do"
                .formatted(name, table.name()));
      }
    }
    Writes.endThoseOf(draft, node.currentBoot());
    forget(draft, name);
  }

  private static void requireOutsideRaft(Node node) {
    if (node.role().equals(Node.CATALOG)) {
      throw SqlState.INVALID_PARAMETER.error(
          "\"%s\" is a catalog member, which only `cluster add` and `cluster remove` can change"
              .formatted(node.name()));
    }
  }
}
