package io.isochron.supervisor;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.Command;
import io.isochron.catalog.FailureDomains;
import io.isochron.catalog.Loads;
import io.isochron.catalog.Placement;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Table;
import io.isochron.coordinator.capacity.Room;
import io.isochron.coordinator.capacity.SizeSurvey;
import io.isochron.engine.CopyId;
import io.isochron.supervisor.Layout.Spot;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The next steps for the shards that need any, for as long as the nodes and their sizes stay as
 * they are. A new copy is registered first, which keeps the stages it will need; an old one is let
 * go only once all that stay can stand without it.
 *
 * <p>Shards wait in queues: those that are being written first, and then those with the fewest
 * copies left. A copy goes only where there is room for it. One that is missing comes at the pace
 * of healing, and one that only moves at a slower one.
 */
final class Plan {
  /** Of each kind, in one round. */
  static final int MOST_MOVES = 1024;

  /** A queue's turn ends once so many of its shards have found their receivers busy. */
  private static final int MOST_HELD = 128;

  /** How far the copies have got. */
  interface Copies {
    /** Whether a holder has its copy, or has yet to build it. */
    boolean isBuilt(CopyId id, Node holder);

    /** Whether a shard's other holders may be let go. */
    boolean canStandAlone(CopyId id, List<Node> staying);
  }

  record Paces(MoveRateLimit moving, MoveRateLimit healing) {}

  private enum Outcome {
    /** Nothing can be done until the nodes, their room or the shard change. */
    AT_REST,
    HANDING_OVER,
    BEGUN,
    HELD
  }

  private final Layout layout;
  private final Placement usual;
  private final SizeSurvey sizes;
  private final Paces paces;
  private final Map<CopyId, Set<String>> replaced;

  /** By {@link #rank}. A shard stays in its queue until the catalog shows its move. */
  private final Map<Integer, SequencedSet<Spot>> lacking = new TreeMap<>();

  private final SequencedSet<Spot> handing = new LinkedHashSet<>();
  private final Set<Spot> building = new LinkedHashSet<>();
  private boolean isBalanceDue = true;

  /**
   * @param room in which no copy is counted yet
   * @param replaced for each shard, its holders that are or were lost while their copy is being
   *     made anew; it is kept up to date for the next plan
   */
  Plan(
      Layout.Placements placements,
      SizeSurvey sizes,
      Room room,
      Paces paces,
      Map<CopyId, Set<String>> replaced) {
    layout = new Layout(placements, sizes, room);
    usual = placements.usual();
    this.sizes = sizes;
    this.paces = paces;
    this.replaced = replaced;
  }

  /** The moves to make now. */
  List<Command.Move> next(Map<Integer, Table> tables, Copies copies, boolean mayBalance) {
    layout.follow(tables, this::requeue);
    if (isIdle() && !(mayBalance && isBalanceDue)) {
      return List.of();
    }
    Round round = new Round(copies);
    round.countUnderWay();
    round.handOver();
    lacking.values().forEach(round::heal);
    if (mayBalance && isBalanceDue && !round.isHealing) {
      round.balance(tables.values());
    }
    return round.moves;
  }

  /** Whether nothing will be due until the nodes, the tables or their sizes change. */
  boolean isFinal() {
    return isIdle() && !isBalanceDue;
  }

  private boolean isIdle() {
    return handing.isEmpty() && lacking.values().stream().allMatch(Set::isEmpty);
  }

  private void requeue(@Nullable Spot old, @Nullable Spot now) {
    isBalanceDue = true;
    if (old != null) {
      queueOf(old).remove(old);
      handing.remove(old);
      building.remove(old);
    }
    if (now != null) {
      building.add(now);
      if (!now.verdict.isComplete()) {
        queueOf(now).add(now);
      }
    }
    Spot spot = now == null ? requireNonNull(old) : now;
    if (now == null || now.verdict.isComplete() && now.holdersUp() == now.holders.size()) {
      replaced.remove(spot.id());
    }
  }

  private SequencedSet<Spot> queueOf(Spot spot) {
    return spot.verdict.lacks()
        ? lacking.computeIfAbsent(rank(spot), _ -> new LinkedHashSet<>())
        : handing;
  }

  /** A shard that is down to one copy cannot wait, written or not. */
  private static int rank(Spot spot) {
    int up = spot.holdersUp();
    return up < FailureDomains.NEEDED ? up : spot.isPressing ? FailureDomains.NEEDED : 1 + up;
  }

  /** What it decides counts only here, until the catalog shows it. */
  private final class Round {
    final List<Command.Move> moves = new ArrayList<>();
    private final Copies copies;
    private final Loads loads = layout.loads.draft();
    private final Room room = layout.room.copy();

    /** Until it is known which copy stays, an engine's loads are not known either. */
    private final Set<String> undecidedEngines = new HashSet<>();

    private int begun;
    boolean isHealing;

    Round(Copies copies) {
      this.copies = copies;
    }

    void countUnderWay() {
      paces.moving.recount();
      paces.healing.recount();
      building.removeIf(spot -> !countUnderWay(spot));
    }

    private boolean countUnderWay(Spot spot) {
      List<Node> kept = spot.verdict.kept();
      Node newest = spot.holders.getLast();
      boolean isUnderWay = kept.size() < spot.holders.size() && kept.contains(newest);
      if (isUnderWay) {
        paces.moving.countUnderWay(newest, loads.weight(spot.table.id(), newest.role()));
      }
      for (Node holder : spot.holders) {
        if (holder.up() && !copies.isBuilt(spot.id(), holder)) {
          paces.healing.countUnderWay(holder, sizes.bytes(spot.id(), holder.role()));
          isUnderWay = true;
        }
      }
      return isUnderWay;
    }

    void handOver() {
      for (Spot spot : List.copyOf(handing)) {
        if (moves.size() < MOST_MOVES && step(spot) == Outcome.AT_REST) {
          handing.remove(spot);
        }
      }
    }

    /** One that is held goes to the back, so that a busy node keeps no other waiting. */
    void heal(SequencedSet<Spot> queue) {
      List<Spot> again = new ArrayList<>();
      int held = 0;
      while (!queue.isEmpty() && held < MOST_HELD && begun < MOST_MOVES) {
        Spot spot = queue.removeFirst();
        switch (step(spot)) {
          case AT_REST -> {}
          case HANDING_OVER -> handing.add(spot);
          case BEGUN -> again.add(spot);
          case HELD -> {
            again.add(spot);
            held++;
          }
        }
      }
      queue.addAll(again);
    }

    /** Plans the moves that even the nodes out. */
    void balance(Collection<Table> tables) {
      Set<String> engines = new LinkedHashSet<>();
      tables.forEach(table -> engines.addAll(table.copies()));
      engines.removeAll(undecidedEngines);
      engines.stream()
          .flatMap(engine -> usual.usable(engine).stream())
          .filter(room::isOverfull)
          .forEach(node -> room.releaseUnless(node, id -> layout.keeps(node, id)));
      List<Balance.Settled> settled = new ArrayList<>();
      layout
          .spots()
          .filter(spot -> spot.holdersUp() == spot.holders.size() && !handing.contains(spot))
          .filter(spot -> !queueOf(spot).contains(spot))
          .forEach(spot -> settled.add(new Balance.Settled(spot.table, spot.shard)));
      int most = moves.size() + MOST_MOVES - begun;
      boolean isWaiting = !undecidedEngines.isEmpty();
      for (String engine : engines) {
        isWaiting |=
            usual.usable(engine).stream().anyMatch(it -> it.up() && !paces.moving.hasRoom(it));
        moves.addAll(
            new Balance(engine, usual, loads, room, paces.moving)
                .plan(settled, most - moves.size()));
      }
      isBalanceDue = isWaiting || !moves.isEmpty();
    }

    private Outcome step(Spot spot) {
      List<String> present = spot.names();
      Set<String> gone = noteReplaced(spot);
      List<String> wanted =
          spot.placement.wanted(spot.table, present, loads, node -> mayTake(node, spot));
      if (wanted.equals(present)) {
        return Outcome.AT_REST;
      }
      List<Node> added =
          usual.nodes(wanted.stream().filter(name -> !present.contains(name)).toList());
      if (added.isEmpty()) {
        if (!keepsThoseThatReturned(spot, gone)) {
          handOver(spot, wanted);
        }
        return Outcome.HANDING_OVER;
      }
      added.forEach(node -> room.take(node, spot.id()));
      boolean onlyMoves = onlyMoves(spot, wanted);
      MoveRateLimit pace = onlyMoves ? paces.moving : paces.healing;
      boolean mayBorrow = spot.isPressing && !onlyMoves;
      isHealing |= !onlyMoves && added.stream().allMatch(Node::up);
      if (!added.stream().allMatch(node -> pace.hasRoom(node, mayBorrow))) {
        return Outcome.HELD;
      }
      for (Node node : added) {
        pace.begin(
            node,
            onlyMoves
                ? loads.weight(spot.table.id(), node.role())
                : sizes.bytes(spot.id(), node.role()));
      }
      move(spot, Stream.concat(present.stream(), added.stream().map(Node::name)).toList());
      begun++;
      return Outcome.BEGUN;
    }

    private Set<String> noteReplaced(Spot spot) {
      Set<String> gone = new HashSet<>(replaced.getOrDefault(spot.id(), Set.of()));
      gone.retainAll(spot.names());
      spot.names().stream().filter(spot.placement::isExcluded).forEach(gone::add);
      replaced.compute(spot.id(), (_, _) -> gone.isEmpty() ? null : gone);
      return gone;
    }

    /**
     * An operator who removes a node has chosen to have the others serve from disk if they must.
     */
    private boolean mayTake(Node node, Spot spot) {
      return room.fits(node, spot.id())
          || room.fitsOnDisk(node, spot.id())
              && spot.holders.stream().anyMatch(it -> it.leaving() && it.role().equals(node.role()))
              && spot.placement.usable(node.role()).stream()
                  .noneMatch(it -> !spot.holders.contains(it) && room.fits(it, spot.id()));
    }

    /** A lost node that comes back keeps its copy if that is current before the new one is. */
    private boolean keepsThoseThatReturned(Spot spot, Set<String> gone) {
      List<Node> returned =
          spot.holders.stream()
              .filter(
                  node -> gone.contains(node.name()) && node.up() && spot.placement.isUsable(node))
              .toList();
      if (returned.isEmpty()) {
        return false;
      }
      returned.forEach(node -> undecidedEngines.add(node.role()));
      List<String> returnedLast =
          spot.holders.stream()
              .sorted(
                  Comparator.<Node, Boolean>comparing(returned::contains)
                      .thenComparing(node -> copies.isBuilt(spot.id(), node)))
              .map(Node::name)
              .toList();
      List<String> staying =
          spot.placement.wanted(spot.table, returnedLast, new Loads(sizes), _ -> false);
      return staying.size() < returnedLast.size() && handOver(spot, staying);
    }

    private boolean handOver(Spot spot, List<String> staying) {
      boolean isReady = copies.canStandAlone(spot.id(), usual.nodes(staying));
      if (isReady) {
        move(spot, staying);
      }
      return isReady;
    }

    private void move(Spot spot, List<String> holders) {
      moves.add(new Command.Move(spot.table.id(), spot.shard, spot.names(), holders));
    }
  }

  /** Whether each new holder only takes the place of one that still serves well. */
  private static boolean onlyMoves(Spot spot, List<String> wanted) {
    return wanted.size() <= spot.holders.size()
        && spot.holders.stream()
            .allMatch(
                node ->
                    node.up() && !spot.placement.isExcluded(node.name())
                        || wanted.contains(node.name()));
  }
}
