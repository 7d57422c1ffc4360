package io.isochron.catalog.machine;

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
    draft.formatVersion = Rules.FORMAT_VERSION;
    bootstrap.nodes().forEach(node -> admit(draft, node));
  }

  static void start(Draft draft, Request.Start start) {
    Node node = draft.node(start.node());
    if (node.boot() != start.previous()) {
      throw SqlState.ROLLED_BACK.error(
          "another run of %s has started meanwhile; try again".formatted(node.name()));
    }
    beginRun(draft, node, true);
  }

  private static void beginRun(Draft draft, Node node, boolean up) {
    Writes.endThoseOf(draft, node.currentBoot());
    draft.put(node.withRun(draft.index, up));
  }

  static void recover(Draft draft, List<String> members) {
    draft.recoveries =
        Stream.concat(draft.recoveries.stream(), Stream.of(draft.before.lastDelta())).toList();
    for (Node node : draft.nodes.values()) {
      beginRun(draft, node, false);
      if (node.role().equals(Node.CATALOG) && !members.contains(node.name())) {
        draft.forgetNode(node.name());
      }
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
    admit(draft, node);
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
    draft.put(fresh);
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
  }

  static void remove(Draft draft, String name) {
    Node node = draft.node(name);
    requireOutsideRaft(node);
    for (Table table : draft.tables.values()) {
      if (table.shards().stream().anyMatch(shard -> shard.holders().contains(name))) {
        throw SqlState.UNAVAILABLE.error(
            "node \"%s\" still holds copies of table \"%s\"; retire it, and wait until they have moved"
                .formatted(name, table.name()));
      }
    }
    Writes.endThoseOf(draft, node.currentBoot());
    draft.forgetNode(name);
  }

  private static void requireOutsideRaft(Node node) {
    if (node.role().equals(Node.CATALOG)) {
      throw SqlState.INVALID_PARAMETER.error(
          "\"%s\" is a catalog member, which only `cluster add` and `cluster remove` can change"
              .formatted(node.name()));
    }
  }

  static long machines(List<Node> nodes) {
    return nodes.stream().map(Node::machine).distinct().count();
  }
}
