package io.isochron.catalog.format4;

import io.isochron.catalog.state.Node;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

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
        Math.min(
            Placement.WANTED_MACHINES, distinct(holders, Node::durable, Separation::shareAZone)),
        distinct(holders, _ -> true, (a, b) -> a.role().equals(b.role()) && shareAMachine(a, b)));
  }

  /** The machines that have a durable copy. */
  public static int allMachines(List<Node> holders) {
    return distinct(holders, Node::durable, Separation::shareAMachine);
  }

  private static boolean shareAMachine(Node one, Node other) {
    return one.machine().equals(other.machine());
  }

  private static boolean shareAZone(Node one, Node other) {
    return Objects.equals(one.zone(), other.zone());
  }

  /** Allocates nothing: for a new table, every node weighs every node for every shard. */
  private static int distinct(
      List<Node> nodes, Predicate<Node> counts, BiPredicate<Node, Node> alike) {
    int count = 0;
    for (int i = 0; i < nodes.size(); i++) {
      boolean isNew = counts.test(nodes.get(i));
      for (int j = 0; isNew && j < i; j++) {
        isNew = !counts.test(nodes.get(j)) || !alike.test(nodes.get(i), nodes.get(j));
      }
      count += isNew ? 1 : 0;
    }
    return count;
  }

  @Override
  public int compareTo(Separation other) {
    return ORDER.compare(this, other);
  }
}
