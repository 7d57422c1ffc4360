package io.isochron.supervisor;

import io.isochron.catalog.Command;
import io.isochron.catalog.Loads;
import io.isochron.catalog.Placement;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Table;
import io.isochron.coordinator.capacity.Room;
import io.isochron.coordinator.capacity.SizeSurvey;
import io.isochron.engine.CopyId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * The next step for every shard. A new copy is registered first, which keeps the stages it will
 * need; an old one is let go only once all that stay can stand without it.
 *
 * <p>A copy goes only where there is room for it. One that is missing comes at the pace of healing,
 * and one that only moves at a slower one.
 */
final class Plan {
  private static final int MOVES_AN_ENTRY = 1024;

  /** How far the copies have got. */
  interface Copies {
    /** Whether a holder has its copy, or has yet to build it. */
    boolean isBuilt(Table table, int shard, Node holder);

    /** Whether a shard's other holders may be let go. */
    boolean canStandAlone(Table table, int shard, List<Node> staying);
  }

  record Paces(MoveRateLimit moving, MoveRateLimit healing) {}

  /** A shard as it is placed now. */
  private record Placed(Table table, int shard, List<Node> holders) {
    CopyId id() {
      return new CopyId(table.id(), shard);
    }

    List<String> names() {
      return table.shards().get(shard).holders();
    }

    long holdersUp() {
      return holders.stream().filter(Node::up).count();
    }
  }

  private final Placement placement;
  private final SizeSurvey sizes;
  private final Room room;
  private final Paces paces;
  private final Copies copies;
  private final Loads loads;
  private final Set<String> toBalance = new LinkedHashSet<>();
  private final List<Placed> shards = new ArrayList<>();
  private final List<Command.Move> moves = new ArrayList<>();
  private final List<Balance.Settled> settled = new ArrayList<>();
  private final Map<CopyId, List<Node>> keepers = new HashMap<>();
  private boolean waiting;

  Plan(
      Collection<Table> tables,
      Placement placement,
      SizeSurvey sizes,
      Room room,
      Paces paces,
      Copies copies) {
    this.placement = placement;
    this.sizes = sizes;
    this.room = room;
    this.paces = paces;
    this.copies = copies;
    loads = new Loads(sizes);
    tables.forEach(table -> toBalance.addAll(table.copies()));
    paces.moving.recount();
    paces.healing.recount();
    for (Table table : tables) {
      for (int shard = 0; shard < table.shardCount(); shard++) {
        shards.add(new Placed(table, shard, placement.nodes(table.shards().get(shard).holders())));
        count(shards.getLast());
      }
    }
  }

  private void count(Placed shard) {
    int table = shard.table.id();
    List<Node> kept = placement.kept(shard.table.copies(), shard.names());
    keepers.put(shard.id(), kept);
    kept.forEach(node -> loads.add(node, table));
    Node newest = shard.holders.getLast();
    if (kept.size() < shard.holders.size() && kept.contains(newest)) {
      paces.moving.countUnderWay(newest, loads.weight(table, newest.role()));
    }
    for (Node holder : shard.holders) {
      if (holder.up() && !copies.isBuilt(shard.table, shard.shard, holder)) {
        paces.healing.countUnderWay(holder, sizes.bytes(shard.id(), holder.role()));
      }
    }
  }

  /**
   * Plans for the shards that lack a holder or have one to spare, those with the fewest left first.
   *
   * @param replaced what the plan before returned
   * @return for each shard, its holders that are or were lost while their copy is being made anew
   */
  Map<CopyId, Set<String>> heal(Map<CopyId, Set<String>> replaced) {
    Map<CopyId, Set<String>> stillReplaced = new HashMap<>();
    if (shards.stream().anyMatch(shard -> shard.holdersUp() < shard.holders.size())) {
      shards.sort(Comparator.comparingLong(Placed::holdersUp));
    }
    for (Placed shard : shards) {
      Set<String> gone = new HashSet<>(replaced.getOrDefault(shard.id(), Set.of()));
      gone.retainAll(shard.names());
      shard.holders.stream().filter(placement::isExcluded).forEach(it -> gone.add(it.name()));
      if (moves.size() >= MOVES_AN_ENTRY || !step(shard, gone)) {
        if (!gone.isEmpty()) {
          stillReplaced.put(shard.id(), gone);
        }
      }
    }
    return stillReplaced;
  }

  /** Then plans the moves that even the nodes out. */
  void balance() {
    toBalance.stream()
        .flatMap(engine -> placement.usable(engine).stream())
        .filter(room::isOverfull)
        .forEach(
            node ->
                room.releaseUnless(node, id -> keepers.getOrDefault(id, List.of()).contains(node)));
    for (String engine : toBalance) {
      waiting |=
          placement.usable(engine).stream().anyMatch(it -> it.up() && !paces.moving.hasRoom(it));
      moves.addAll(
          new Balance(engine, placement, loads, room, paces.moving)
              .plan(settled, MOVES_AN_ENTRY - moves.size()));
    }
  }

  List<Command.Move> moves() {
    return moves;
  }

  /** Whether nothing will be due until the nodes, the tables or their sizes change. */
  boolean isFinal() {
    return moves.isEmpty() && !waiting;
  }

  /** Returns whether the shard has just the holders that it should, all of them up. */
  private boolean step(Placed shard, Set<String> replaced) {
    List<String> present = shard.names();
    List<String> wanted = wanted(shard, present, loads, node -> mayTake(node, shard));
    if (wanted.equals(present)) {
      boolean isSettled = shard.holdersUp() == present.size();
      if (isSettled) {
        settled.add(new Balance.Settled(shard.table, shard.shard));
      }
      return isSettled;
    }
    waiting = true;
    List<Node> added =
        placement.nodes(wanted.stream().filter(name -> !present.contains(name)).toList());
    if (added.isEmpty()) {
      if (!keepsThoseThatReturned(shard, replaced)) {
        handOver(shard, wanted);
      }
      return false;
    }
    added.forEach(node -> room.take(node, shard.id()));
    if (onlyMoves(shard.holders, wanted)
        ? begins(added, paces.moving, node -> loads.weight(shard.table.id(), node.role()))
        : begins(added, paces.healing, node -> sizes.bytes(shard.id(), node.role()))) {
      move(shard, Stream.concat(present.stream(), added.stream().map(Node::name)).toList());
    }
    return false;
  }

  private List<String> wanted(
      Placed shard, List<String> present, Loads counted, Predicate<Node> mayTake) {
    return placement.wanted(shard.table, present, counted, mayTake);
  }

  /** An operator who removes a node has chosen to have the others serve from disk if they must. */
  private boolean mayTake(Node node, Placed shard) {
    return room.fits(node, shard.id())
        || room.fitsOnDisk(node, shard.id())
            && shard.holders.stream().anyMatch(it -> it.leaving() && it.role().equals(node.role()))
            && placement.usable(node.role()).stream()
                .noneMatch(it -> !shard.holders.contains(it) && room.fits(it, shard.id()));
  }

  /** A lost node that comes back keeps its copy if that is current before the new one is. */
  private boolean keepsThoseThatReturned(Placed shard, Set<String> replaced) {
    List<String> returned =
        shard.holders.stream()
            .filter(node -> replaced.contains(node.name()) && node.up() && placement.isUsable(node))
            .map(Node::name)
            .toList();
    if (returned.isEmpty()) {
      return false;
    }
    // Until it is known which copy stays, their engine's loads are not known either.
    placement.nodes(returned).forEach(node -> toBalance.remove(node.role()));
    List<String> returnedLast =
        shard.holders.stream()
            .sorted(
                Comparator.<Node, Boolean>comparing(node -> returned.contains(node.name()))
                    .thenComparing(node -> copies.isBuilt(shard.table, shard.shard, node)))
            .map(Node::name)
            .toList();
    List<String> staying = wanted(shard, returnedLast, new Loads(sizes), _ -> false);
    return staying.size() < returnedLast.size() && handOver(shard, staying);
  }

  private boolean handOver(Placed shard, List<String> staying) {
    boolean isReady = copies.canStandAlone(shard.table, shard.shard, placement.nodes(staying));
    if (isReady) {
      move(shard, staying);
    }
    return isReady;
  }

  private void move(Placed shard, List<String> holders) {
    moves.add(new Command.Move(shard.table.id(), shard.shard, shard.names(), holders));
  }

  /** Whether each new holder only takes the place of one that still serves. */
  private static boolean onlyMoves(List<Node> holders, List<String> wanted) {
    return wanted.size() <= holders.size()
        && holders.stream().allMatch(node -> node.up() || wanted.contains(node.name()));
  }

  private static boolean begins(
      List<Node> receivers, MoveRateLimit pace, ToLongFunction<Node> bytes) {
    boolean isDue = receivers.stream().allMatch(pace::hasRoom);
    if (isDue) {
      receivers.forEach(node -> pace.begin(node, bytes.applyAsLong(node)));
    }
    return isDue;
  }
}
