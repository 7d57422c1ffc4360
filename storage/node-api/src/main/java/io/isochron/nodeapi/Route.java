package io.isochron.nodeapi;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.Placement;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Shard;
import io.isochron.catalog.state.Table;
import io.isochron.core.error.SqlState;
import io.isochron.engine.CopyId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Which copies may answer a read of one shard, and for how long to keep asking them.
 *
 * @param needed the change that a copy must have applied
 * @param eligible picks the nodes that may be asked
 * @param preference engines from best to worst; any other comes after them
 */
public record Route(
    CopyId copy, long needed, Predicate<Node> eligible, List<String> preference, Duration maxWait) {
  public static final List<String> FOR_KEYS = List.of("memory", "row", "column", "analytic");
  public static final List<String> FOR_RANGES = List.of("row", "column", "analytic", "memory");
  public static final List<String> FOR_SCANS = List.of("column", "analytic", "row", "memory");

  /** The best of a table's engines, in an order of preference. */
  public static String firstEngine(Table table, List<String> preference) {
    return preference.stream()
        .filter(table.engines()::contains)
        .findFirst()
        .orElse(table.engines().getFirst());
  }

  /** The nodes to ask now, best first. */
  public List<Node> candidates(Peers peers) {
    return ranked(copy.shard(), peers, peers.catalog().state(), false);
  }

  /** The same for a query's scan, which also uses the copies that are kept only for safety. */
  List<Node> candidatesForQuery(Peers peers) {
    return ranked(copy.shard(), peers, peers.catalog().state(), true);
  }

  /** The same for each of some shards of its table. Those that lie alike are ranked only once. */
  public List<List<Node>> candidatesOf(List<Integer> shards, Peers peers) {
    CatalogState state = peers.catalog().state();
    List<Shard> placed = tableIn(state).shards();
    Map<List<String>, List<Node>> ranked = new HashMap<>();
    List<List<Node>> all = new ArrayList<>(shards.size());
    for (int shard : shards) {
      all.add(
          ranked.computeIfAbsent(
              placed.get(shard).holders(), _ -> ranked(shard, peers, state, false)));
    }
    return all;
  }

  private Table tableIn(CatalogState state) {
    Table table = state.tables().get(copy.table());
    if (table == null) {
      throw SqlState.UNDEFINED_TABLE.error("the table was purged while it was being read");
    }
    return table;
  }

  private List<Node> ranked(int shard, Peers peers, CatalogState state, boolean usesSpares) {
    Table table = tableIn(state);
    List<String> holders = table.shards().get(shard).holders();
    List<Node> best = new ArrayList<>(holders.size());
    // Every point read comes this way, so each node is ranked once, and inserted in its place.
    int[] ranks = new int[holders.size()];
    for (String name : holders) {
      Node node = requireNonNull(state.nodes().get(name));
      if (eligible.test(node)) {
        int place = preference.indexOf(node.role());
        int rank =
            (place < 0 ? preference.size() : place)
                + (peers.seemsUp(node) ? 0 : preference.size() + 1);
        int at = best.size();
        for (; at > 0 && ranks[at - 1] > rank; at--) {
          ranks[at] = ranks[at - 1];
        }
        ranks[at] = rank;
        best.add(at, node);
      }
    }
    if (best.size() > 1 && ranks[0] == ranks[1]) {
      int lasting =
          usesSpares && holders.size() <= Placement.WANTED_MACHINES
              ? holders.size()
              : Collections.frequency(table.copies(), best.getFirst().role());
      spread(best, ranks, Math.min(best.size(), lasting), peers);
    }
    return best;
  }

  /**
   * Takes the best engine's copies in turn, so that a hot key's reads are shared. One beyond the
   * number that is to be asked is left last, since it may still be being built.
   */
  private static void spread(List<Node> best, int[] ranks, int asked, Peers peers) {
    int equals = 1;
    while (equals < asked && ranks[equals] == ranks[0]) {
      equals++;
    }
    if (equals > 1) {
      Collections.rotate(best.subList(0, equals), peers.nextTurn());
    }
  }
}
