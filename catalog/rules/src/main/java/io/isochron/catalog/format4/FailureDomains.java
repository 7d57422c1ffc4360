package io.isochron.catalog.format4;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import java.util.Collection;
import java.util.List;

/**
 * What may be lost at once, with its disks. Whatever is saved must be on disks in two such domains.
 */
public enum FailureDomains {
  /** For a cluster whose engine nodes are all in one zone, which it cannot outlive anyway. */
  MACHINES,

  /** A machine that has no zone shares none, and so is a domain of its own. */
  ZONES;

  /** How many domains must have a change on disk. */
  public static final int NEEDED = 2;

  /**
   * The domains of a cluster's engine nodes. A zone counts once a node there has started or has
   * been given a copy, and until all its nodes are leaving.
   */
  public static FailureDomains of(CatalogState state) {
    Node first = null;
    for (Node node : state.nodes().values()) {
      boolean isElsewhere = first == null || !node.zone().equals(first.zone());
      if (isElsewhere && keepsData(node, state)) {
        if (first != null || node.zone().isEmpty()) {
          return ZONES;
        }
        first = node;
      }
    }
    return MACHINES;
  }

  private static boolean keepsData(Node node, CatalogState state) {
    return node.isEngine()
        && node.durable()
        && !node.leaving()
        && (node.boot() > 0 || state.copiesOn(node.name()) > 0);
  }

  /** The domain that a node is in, as a message would name it. */
  public String of(Node node) {
    return this == ZONES && !node.zone().isEmpty()
        ? "zone " + node.zone()
        : "machine " + node.machine();
  }

  public boolean areApart(Node one, Node other) {
    return this == ZONES && !one.zone().isEmpty()
        ? !one.zone().equals(other.zone())
        : !one.machine().equals(other.machine());
  }

  /** Whether no one domain has all of these nodes. */
  public boolean areSpread(List<Node> nodes) {
    for (Node node : nodes) {
      if (areApart(nodes.getFirst(), node)) {
        return true;
      }
    }
    return false;
  }

  /** Whether the copies of these nodes, where those last, would outlive any one domain. */
  public boolean keepSafe(Collection<Node> holders) {
    return areSpread(holders.stream().filter(Node::durable).toList());
  }

  /** "zones" or "machines", for a message about some nodes. */
  public String plural(Collection<Node> nodes) {
    return this == ZONES && nodes.stream().anyMatch(node -> !node.zone().isEmpty())
        ? "zones"
        : "machines";
  }
}
