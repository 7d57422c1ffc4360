package io.isochron.catalog;

import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Gives each node's shards different partners. Dealt out in turn, shards lie on fixed groups of
 * machines, and all of a lost machine's copies would be rebuilt from the same few.
 */
public final class Partners {
  private static final int TRIES = 4;

  /** The same for every table, so that tables that were dealt alike still lie alike. */
  private static final long SEED = 1;

  private Partners() {}

  /**
   * Has shards trade holders of one engine at random. Every node keeps its number of copies, and no
   * shard's copies come closer together.
   */
  public static List<List<String>> mixed(
      Placement placement, Table table, List<List<String>> dealt) {
    List<List<Node>> shards = new ArrayList<>(dealt.stream().map(placement::nodes).toList());
    Random random = new Random(SEED);
    for (int one = 0; one < shards.size(); one++) {
      for (int place = 0; place < shards.get(one).size(); place++) {
        for (int tries = 0; tries < TRIES; tries++) {
          if (trade(placement, table, shards, one, random.nextInt(shards.size()), place)) {
            break;
          }
        }
      }
    }
    return shards.stream().map(Partners::names).toList();
  }

  private static boolean trade(
      Placement placement, Table table, List<List<Node>> shards, int one, int other, int place) {
    List<Node> first = shards.get(one);
    List<Node> second = shards.get(other);
    if (place >= second.size()
        || !first.get(place).role().equals(second.get(place).role())
        || first.contains(second.get(place))
        || second.contains(first.get(place))) {
      return false;
    }
    List<Node> newFirst = with(first, place, second.get(place));
    List<Node> newSecond = with(second, place, first.get(place));
    if (!isAsGood(placement, table, first, newFirst)
        || !isAsGood(placement, table, second, newSecond)) {
      return false;
    }
    shards.set(one, newFirst);
    shards.set(other, newSecond);
    return true;
  }

  private static List<Node> with(List<Node> holders, int place, Node node) {
    List<Node> changed = new ArrayList<>(holders);
    changed.set(place, node);
    return changed;
  }

  private static boolean isAsGood(
      Placement placement, Table table, List<Node> before, List<Node> after) {
    return Separation.allMachines(after) >= Separation.allMachines(before)
        && Separation.of(after).compareTo(Separation.of(before)) >= 0
        && placement.keepsSafe(after)
        && placement.kept(table.copies(), names(after)).size() == after.size();
  }

  private static List<String> names(List<Node> holders) {
    return holders.stream().map(Node::name).toList();
  }
}
