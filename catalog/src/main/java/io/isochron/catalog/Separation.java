package io.isochron.catalog;

import io.isochron.catalog.state.Node;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;

/**
 * How far apart a shard's copies are. The parts are in order of importance, and more is better.
 *
 * @param machines counted up to {@link Placement#WANTED_MACHINES}
 * @param zones counted as far
 * @param engineMachines the machines of each engine, added up
 */
public record Separation(int machines, int zones, int engineMachines)
    implements Comparable<Separation> {
  private static final Comparator<Separation> ORDER =
      Comparator.comparingInt(Separation::machines)
          .thenComparingInt(Separation::zones)
          .thenComparingInt(Separation::engineMachines);

  public static Separation of(List<Node> holders) {
    return new Separation(
        Math.min(Placement.WANTED_MACHINES, allMachines(holders)),
        Math.min(Placement.WANTED_MACHINES, distinct(durable(holders), Node::zone)),
        distinct(holders, node -> List.of(node.role(), node.machine())));
  }

  /** The machines that have a durable copy. */
  public static int allMachines(List<Node> holders) {
    return distinct(durable(holders), Node::machine);
  }

  private static List<Node> durable(List<Node> holders) {
    return holders.stream().filter(Node::durable).toList();
  }

  private static int distinct(List<Node> nodes, Function<Node, Object> place) {
    return (int) nodes.stream().map(place).distinct().count();
  }

  @Override
  public int compareTo(Separation other) {
    return ORDER.compare(this, other);
  }
}
