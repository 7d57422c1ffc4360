package io.isochron.catalog.raft;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Change;
import io.isochron.catalog.state.Lineage;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Shard;
import io.isochron.catalog.wire.CatalogMethods;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * What the engine nodes say of the staged writes at a log's end. If one never committed, a later
 * leader has had its rows deleted, and a state that kept it would have a delta that nobody can
 * apply.
 *
 * @param firstGone the first delta whose stage has been deleted in that way
 * @param unheard the nodes that staged an earlier delta, of which none has answered
 */
record DoubtfulStages(OptionalLong firstGone, Set<String> unheard) {
  /**
   * Blocks.
   *
   * @param committed a delta of this state that is known to have committed
   */
  static DoubtfulStages of(CatalogState state, long committed, Peers peers) {
    List<Change> doubtful = stagedAfter(state, committed);
    Map<String, Lineage> swept = doubtful.isEmpty() ? Map.of() : lastSweeps(state, peers);
    Set<String> unheard = new TreeSet<>();
    for (Change change : doubtful) {
      if (swept.entrySet().stream()
          .anyMatch(it -> isGone(change, state.lineage(), it.getKey(), it.getValue()))) {
        return new DoubtfulStages(OptionalLong.of(change.delta()), unheard);
      }
      if (change.sealers().stream().noneMatch(swept::containsKey)) {
        change.sealers().stream().filter(state.nodes()::containsKey).forEach(unheard::add);
      }
    }
    return new DoubtfulStages(OptionalLong.empty(), unheard);
  }

  /** Oldest first. A change that has been released was applied, so all up to it had committed. */
  private static List<Change> stagedAfter(CatalogState state, long committed) {
    List<Shard> shards =
        state.tables().values().stream().flatMap(table -> table.shards().stream()).toList();
    long certain = shards.stream().mapToLong(Shard::released).reduce(committed, Math::max);
    return shards.stream()
        .flatMap(shard -> shard.between(certain, Long.MAX_VALUE).stream())
        .filter(change -> change.rows() == null)
        .sorted(Comparator.comparingLong(Change::delta))
        .toList();
  }

  private static Map<String, Lineage> lastSweeps(CatalogState state, Peers peers) {
    List<Node> engines = state.nodes().values().stream().filter(Node::isEngine).toList();
    Map<String, Lineage> replies =
        peers.askAll(engines.stream().map(Node::address).toList(), CatalogMethods.LAST_SWEEP);
    Map<String, Lineage> byName = new TreeMap<>();
    for (Node node : engines) {
      Lineage reply = replies.get(node.address());
      if (reply != null) {
        byName.put(node.name(), reply);
      }
    }
    return byName;
  }

  /**
   * Any node can show that the log's last term ended before a change. Where the log has gone a way
   * of its own, or a recovery gave it up, it may have committed without that node, so only a sealer
   * counts, which has gone another way since.
   */
  private static boolean isGone(Change change, Lineage logged, String node, Lineage swept) {
    Lineage.Stretch theirs = swept.firstNotIn(logged);
    Lineage.Stretch ours = logged.firstNotIn(swept);
    if (theirs == null || change.delta() <= swept.lastSharedDelta(logged)) {
      return false;
    }
    boolean sealed = change.sealers().contains(node);
    return ours == null
        ? sealed || !theirs.recovery()
        : sealed && !ours.recovery() && lastBegan(swept).isAfter(lastBegan(logged));
  }

  private static Instant lastBegan(Lineage lineage) {
    return lineage.stretches().getLast().stampedAt();
  }
}
