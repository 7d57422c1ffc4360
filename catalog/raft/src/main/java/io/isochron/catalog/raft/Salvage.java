package io.isochron.catalog.raft;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.member.Replica;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Lineage;
import io.isochron.catalog.state.MovedHistory;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.catalog.wire.CatalogMethods.Event;
import io.isochron.catalog.wire.CatalogMethods.Known;
import io.isochron.catalog.wire.Seen;
import io.isochron.core.bytes.Codec;
import io.isochron.core.error.IsochronException;
import io.isochron.core.run.Done;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * As much of a catalog as can still be had: one member's whole log, and the committed entries after
 * it that a running node has kept. The engines and the cold store have acted on those entries, so a
 * state without them may look for data that is no longer there.
 *
 * @param helper the node that supplied the last entries, if the log lacked any
 * @param ahead by name, the nodes that have seen entries which are lost all the same
 * @param guide the node that has said where those entries moved history, if any
 * @param unheardSealers as in {@link DoubtfulStages}
 * @param unheardNotes as in {@link HistoryNotes}
 */
record Salvage(
    Replica replica,
    @Nullable String helper,
    Map<String, Seen> ahead,
    @Nullable Guide guide,
    Set<String> unheardSealers,
    Set<String> unheardNotes) {
  private static final Logger LOG = LoggerFactory.getLogger(Salvage.class);

  record Guide(String node, MovedHistory moved) {}

  /**
   * Blocks.
   *
   * @param restored gives a new replica at the image's snapshot
   */
  static Salvage of(String self, RaftImage image, Supplier<Replica> restored, Peers peers) {
    Replica own = restored.get();
    long certain = own.state().index();
    long certainDelta = own.state().lastDelta();
    Map<Known, Long> passed = replay(own, image, Long.MAX_VALUE);
    Collection<Node> nodes = own.state().nodes().values();
    Map<String, Seen> replies =
        peers.askAll(nodes.stream().map(Node::address).toList(), CatalogMethods.LAST_SEEN);
    Map<String, Seen> ahead = new TreeMap<>();
    for (Node node : nodes) {
      Seen seen = replies.get(node.address());
      if (seen != null
          && seen.latest().clusterId().equals(own.clusterId())
          && seen.latest().index() > certain
          && !passed.containsKey(seen.latest())) {
        ahead.put(node.name(), seen);
      }
    }
    List<Node> furthestFirst =
        nodes.stream()
            .filter(node -> ahead.containsKey(node.name()))
            .sorted(
                Comparator.comparingLong(
                    node -> -requireNonNull(ahead.get(node.name())).latest().index()))
            .toList();
    for (Node node : furthestFirst) {
      Seen seen = requireNonNull(ahead.get(node.name()));
      if (seen.keptAfter().index() > certain && !passed.containsKey(seen.keptAfter())) {
        continue;
      }
      // The log may end in entries that never committed, so the node's own replace all that they
      // can.
      Replica replica = restored.get();
      replay(replica, image, seen.keptAfter().index());
      if (follow(replica, node, seen, peers) && replica.state().nodes().containsKey(self)) {
        ahead.values().removeIf(it -> it.latest().index() <= replica.state().index());
        return guided(replica, node.name(), furthestFirst, ahead, Set.of(), peers);
      }
    }
    long through =
        ahead.values().stream()
            .mapToLong(seen -> replacedAfter(own.state().lineage(), seen.lineage()))
            .reduce(Long.MAX_VALUE, Math::min);
    DoubtfulStages doubts =
        DoubtfulStages.of(
            own.state(), lastCommitted(own.state(), certainDelta, replies.values()), peers);
    if (doubts.firstGone().isPresent()) {
      through = Math.min(through, lastBefore(doubts.firstGone().getAsLong(), passed, certain));
    }
    Replica kept = own;
    if (certain <= through && through < own.state().index()) {
      // What they began has been rolled back, so the rows of such a delta may be nowhere.
      Replica committed = restored.get();
      replay(committed, image, through);
      kept = committed.state().nodes().containsKey(self) ? committed : own;
    }
    return guided(kept, null, furthestFirst, ahead, doubts.unheard(), peers);
  }

  /** Learns where the history is from a running node, and then from disks that have seen more. */
  private static Salvage guided(
      Replica kept,
      @Nullable String helper,
      List<Node> furthestFirst,
      Map<String, Seen> ahead,
      Set<String> unheardSealers,
      Peers peers) {
    CatalogState state = kept.state();
    Guide running = guide(kept, furthestFirst, ahead, peers);
    Seen seen = running == null ? null : ahead.get(running.node());
    HistoryNotes notes =
        seen == null
            ? HistoryNotes.of(state, state.index(), state.lineage(), peers)
            : HistoryNotes.of(state, seen.latest().index(), seen.lineage(), peers);
    Guide guide =
        notes
            .correct(state, running == null ? MovedHistory.UNKNOWN : running.moved())
            .orElse(running);
    return new Salvage(kept, helper, ahead, guide, unheardSealers, notes.unheard());
  }

  /** The last of a state's deltas that a running node has seen, if that is later than one known. */
  private static long lastCommitted(CatalogState state, long known, Collection<Seen> replies) {
    return replies.stream()
        .filter(seen -> seen.latest().clusterId().equals(state.clusterId()))
        .mapToLong(seen -> Math.min(seen.lastDelta(), state.lastDeltaSharedWith(seen.lineage())))
        .reduce(known, Math::max);
  }

  /** The index of the last state without a delta. */
  private static long lastBefore(long delta, Map<Known, Long> passed, long start) {
    return passed.entrySet().stream()
        .filter(it -> it.getValue() < delta)
        .mapToLong(it -> it.getKey().index())
        .reduce(start, Math::max);
  }

  /** The index after which a log's entries never committed, as a node has seen a later term's. */
  private static long replacedAfter(Lineage logged, Lineage seen) {
    Lineage.Stretch other = seen.firstNotIn(logged);
    return other != null && !other.recovery() && other.term() > logged.term()
        ? other.afterIndex()
        : Long.MAX_VALUE;
  }

  /** Only a node that no other is ahead of knows where the history is now. */
  private static @Nullable Guide guide(
      Replica kept, List<Node> nodes, Map<String, Seen> ahead, Peers peers) {
    long furthest = ahead.values().stream().mapToLong(it -> it.latest().index()).max().orElse(0);
    for (Node node : nodes) {
      Seen seen = ahead.get(node.name());
      if (seen == null || seen.latest().index() < furthest) {
        continue;
      }
      try {
        CatalogState later =
            Codec.of(CatalogState.class)
                .read(
                    peers
                        .call(node.address(), CatalogMethods.LAST_STATE, Done.DONE)
                        .withTheRest(
                            it -> peers.call(node.address(), CatalogMethods.LAST_STATE_PIECE, it)));
        return new Guide(node.name(), MovedHistory.between(kept.state(), later));
      } catch (IsochronException e) {
        LOG.warn("{} did not supply its state: {}", node.name(), e.getMessage());
      }
    }
    return null;
  }

  /**
   * Runs an image's entries up to an index, committed or not, and gives the states that they made,
   * each with its last delta.
   */
  private static Map<Known, Long> replay(Replica replica, RaftImage image, long through) {
    Map<Known, Long> passed = new HashMap<>();
    image
        .decodedEntries()
        .filter(entry -> entry.hasStateMachineLogEntry() && entry.getIndex() <= through)
        .forEach(
            entry -> {
              replica.apply(
                  entry.getTerm(),
                  entry.getIndex(),
                  entry.getStateMachineLogEntry().getLogData().toByteArray(),
                  entry.getIndex());
              passed.put(known(replica), replica.state().lastDelta());
            });
    return passed;
  }

  /** Returns whether the replica has reached the state that a node has seen. */
  private static boolean follow(Replica replica, Node node, Seen seen, Peers peers) {
    while (replica.state().index() < seen.latest().index()) {
      long before = replica.state().index();
      List<Event> events;
      try {
        events = peers.call(node.address(), CatalogMethods.RELAY, known(replica)).events();
      } catch (IsochronException e) {
        LOG.warn("{} did not supply its entries: {}", node.name(), e.getMessage());
        return false;
      }
      events.stream()
          .filter(it -> it.index() <= seen.latest().index())
          .forEach(it -> replica.apply(it.index(), it.entry()));
      if (replica.state().index() == before) {
        return false;
      }
    }
    return known(replica).equals(seen.latest());
  }

  private static Known known(Replica replica) {
    return new Known(replica.clusterId(), replica.state().index(), replica.state().stampedAt());
  }

  /** The highest that it keeps, or that a running node has seen. */
  long highestIndex() {
    return ahead.values().stream()
        .mapToLong(it -> it.latest().index())
        .reduce(replica.state().index(), Math::max);
  }

  /** The nodes that have heard of a delta that is not kept, with the number of their last. */
  Map<String, Long> seenLater() {
    Map<String, Long> later = new TreeMap<>();
    ahead.forEach(
        (name, seen) -> {
          if (seen.lastDelta() > replica.state().lastDeltaSharedWith(seen.lineage())) {
            later.put(name, seen.lastDelta());
          }
        });
    return later;
  }

  MovedHistory moved() {
    return guide == null ? MovedHistory.UNKNOWN : guide.moved();
  }

  /** The tables whose data lost entries are known to have put out of reach. */
  List<String> tablesAtRisk() {
    return replica.state().tables().values().stream()
        .filter(table -> !moved().tables().containsKey(table.id()))
        .filter(table -> ahead.values().stream().anyMatch(seen -> seen.mayHaveLetGo(table)))
        .map(Table::name)
        .toList();
  }
}
