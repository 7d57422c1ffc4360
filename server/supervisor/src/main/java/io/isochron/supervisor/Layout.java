package io.isochron.supervisor;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.Loads;
import io.isochron.catalog.Placement;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Shard;
import io.isochron.catalog.state.Table;
import io.isochron.coordinator.capacity.Room;
import io.isochron.coordinator.capacity.SizeSurvey;
import io.isochron.engine.CopyId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where the shards lie and what that costs each node, under one view of the nodes and their sizes.
 * It follows the tables at the cost of what has changed in them. Not thread-safe.
 */
final class Layout {
  /** How copies are placed: as a rule, and for a shard with changes that an absent node lacks. */
  record Placements(Placement usual, Placement pressing) {}

  /** A shard as it is placed now. */
  static final class Spot {
    final Table table;
    final int shard;
    final List<Node> holders;
    final Placement placement;

    /** It is being written, and has a holder that is not waited for. */
    final boolean isPressing;

    final Verdict verdict;

    private Spot(Table table, int shard, Placement placement, boolean isPressing, Verdict verdict) {
      this.table = table;
      this.shard = shard;
      this.placement = placement;
      this.isPressing = isPressing;
      this.verdict = verdict;
      holders = verdict.holders;
    }

    CopyId id() {
      return new CopyId(table.id(), shard);
    }

    List<String> names() {
      return table.shards().get(shard).holders();
    }

    int holdersUp() {
      return (int) holders.stream().filter(Node::up).count();
    }
  }

  /**
   * What follows from a shard's holders alone, if every node had room.
   *
   * @param kept those that would stay if no other could be had
   * @param lacks whether it is to get another
   * @param isComplete whether it has just those that it should
   */
  record Verdict(List<Node> holders, List<Node> kept, boolean lacks, boolean isComplete) {}

  private record Kind(List<String> copies, List<String> holders, boolean isPressing) {}

  /** Is told of each shard that is new, has changed or is gone. */
  interface Listener {
    void replaced(@Nullable Spot old, @Nullable Spot now);
  }

  private record Known(Table table, Spot[] spots) {}

  final Loads loads;
  final Room room;
  private final Placements placements;
  private final SizeSurvey sizes;
  private final Map<Integer, Known> known = new TreeMap<>();
  private final Map<Kind, Verdict> verdicts = new HashMap<>();

  /** Takes a room in which no copy is counted yet. */
  Layout(Placements placements, SizeSurvey sizes, Room room) {
    this.placements = placements;
    this.sizes = sizes;
    this.room = room;
    loads = new Loads(sizes);
  }

  @SuppressWarnings("ReferenceEquality") // What an entry leaves alone stays the same object.
  void follow(Map<Integer, Table> tables, Listener listener) {
    for (Table table : tables.values()) {
      Known before = known.get(table.id());
      if (before == null || before.table != table) {
        Spot[] spots = before == null ? new Spot[table.shardCount()] : before.spots;
        for (int shard = 0; shard < spots.length; shard++) {
          spots[shard] = follow(spots[shard], table, shard, listener);
        }
        known.put(table.id(), new Known(table, spots));
      }
    }
    if (known.size() > tables.size()) {
      for (int purged : known.keySet().stream().filter(id -> !tables.containsKey(id)).toList()) {
        for (Spot spot : requireNonNull(known.remove(purged)).spots) {
          spot.verdict.kept.forEach(node -> loads.remove(node, purged));
          listener.replaced(spot, null);
        }
      }
    }
  }

  private Spot follow(@Nullable Spot old, Table table, int number, Listener listener) {
    Shard shard = table.shards().get(number);
    boolean isPressing =
        !shard.pending().isEmpty()
            && shard.holders().stream().anyMatch(placements.pressing::isExcluded);
    if (old != null
        && old.isPressing == isPressing
        && old.names().equals(shard.holders())
        && old.table.copies().equals(table.copies())) {
      return old;
    }
    Placement placement = isPressing ? placements.pressing : placements.usual;
    Verdict verdict =
        verdicts.computeIfAbsent(
            new Kind(table.copies(), shard.holders(), isPressing),
            _ -> judge(placement, table, shard.holders()));
    if (old != null) {
      old.verdict.kept.forEach(node -> loads.remove(node, table.id()));
    }
    Spot spot = new Spot(table, number, placement, isPressing, verdict);
    verdict.kept.forEach(node -> loads.add(node, table.id()));
    for (Node holder : spot.holders) {
      if (old == null || !old.holders.contains(holder)) {
        room.takeUnlessBuilt(holder, spot.id());
      }
    }
    listener.replaced(old, spot);
    return spot;
  }

  private Verdict judge(Placement placement, Table table, List<String> holders) {
    List<String> wanted = placement.wanted(table, holders, new Loads(sizes));
    return new Verdict(
        placement.nodes(holders),
        placement.kept(table.copies(), holders),
        !holders.containsAll(wanted),
        wanted.equals(holders));
  }

  /** Every shard, by table. */
  Stream<Spot> spots() {
    return known.values().stream().flatMap(it -> Stream.of(it.spots));
  }

  boolean keeps(Node node, CopyId id) {
    Known table = known.get(id.table());
    return table != null && table.spots[id.shard()].verdict.kept.contains(node);
  }
}
