package io.isochron.supervisor;

import io.isochron.catalog.Command;
import io.isochron.catalog.Loads;
import io.isochron.catalog.Placement;
import io.isochron.catalog.Separation;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Table;
import io.isochron.coordinator.capacity.Room;
import io.isochron.engine.CopyId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds the moves that even out one engine's nodes. No move goes where there is no room, or brings
 * a shard's copies closer together, and each does one of three things, none of which a later one
 * can undo:
 *
 * <ol>
 *   <li>It takes them further apart.
 *   <li>It takes a shard from a node that has more than its share of that table, so that every
 *       table's reads and writes are spread.
 *   <li>It narrows a gap in bytes, within those shares.
 * </ol>
 */
final class Balance {
  /** A move must narrow a gap by one part in this many of the mean, or merges would cause moves. */
  private static final int TOLERANCE = 20;

  /** A shard that has just the holders that it should, all of them up. */
  record Settled(Table table, int shard) {
    CopyId id() {
      return new CopyId(table.id(), shard);
    }

    List<String> holders() {
      return table.shards().get(shard).holders();
    }
  }

  private final String engine;
  private final Placement placement;
  private final Loads loads;
  private final Room room;
  private final MoveRateLimit pace;
  private final List<Node> nodes;
  private final long meanBytes;
  private final Separation widest;

  Balance(String engine, Placement placement, Loads loads, Room room, MoveRateLimit pace) {
    this.room = room;
    this.engine = engine;
    this.placement = placement;
    this.loads = loads;
    this.pace = pace;
    nodes = placement.usable(engine);
    meanBytes = (long) nodes.stream().mapToLong(loads::bytes).average().orElse(0);
    widest = Separation.of(nodes);
  }

  /** Plans at most so many moves, the largest first, and takes their shards out of the list. */
  List<Command.Move> plan(List<Settled> shards, int most) {
    shards.sort(Comparator.comparingLong(it -> -loads.weight(it.table.id(), engine)));
    // Gaps wait for the rest, which may close them. Otherwise shards would move twice.
    List<Command.Move> moves = plan(shards, most, false);
    return moves.isEmpty() ? plan(shards, most, true) : moves;
  }

  private List<Command.Move> plan(List<Settled> shards, int most, boolean forGaps) {
    List<Command.Move> moves = new ArrayList<>();
    Offer offer = null;
    for (var each = shards.iterator(); each.hasNext() && moves.size() < most; ) {
      Settled shard = each.next();
      if (offer == null || offer.table != shard.table.id()) {
        offer = new Offer(shard.table.id(), forGaps);
      }
      Optional<Command.Move> move = offer.moveOf(shard);
      if (move.isPresent()) {
        moves.add(move.get());
        each.remove();
        offer = null;
      }
    }
    return moves;
  }

  /** The nodes that can take a shard of one table now, lightest first. */
  private final class Offer {
    final int table;
    private final boolean forGaps;
    private final long weight;
    private final int share;
    private final List<Node> ready;
    private final List<Node> belowShare;

    Offer(int table, boolean forGaps) {
      this.forGaps = forGaps;
      this.table = table;
      weight = loads.weight(table, engine);
      int copies = nodes.stream().mapToInt(node -> loads.copies(node, table)).sum();
      share = Math.ceilDiv(copies, Math.max(1, nodes.size()));
      ready =
          nodes.stream()
              .filter(pace::hasRoom)
              .sorted(Comparator.comparingLong(loads::bytes))
              .toList();
      belowShare = ready.stream().filter(node -> loads.copies(node, table) < share).toList();
    }

    Optional<Command.Move> moveOf(Settled shard) {
      List<Node> holders = placement.nodes(shard.holders());
      for (Node from : holders) {
        if (from.role().equals(engine) && placement.isUsable(from)) {
          Optional<Node> to =
              receivers(holders, from)
                  .filter(node -> room.fits(node, shard.id()) && staysAfter(shard, from, node))
                  .findFirst();
          if (to.isPresent()) {
            loads.remove(from, table);
            loads.add(to.get(), table);
            room.take(to.get(), shard.id());
            pace.begin(to.get(), weight);
            return Optional.of(
                new Command.Move(
                    table, shard.shard, shard.holders(), during(shard, from, to.get())));
          }
        }
      }
      return Optional.empty();
    }

    private Stream<Node> receivers(List<Node> holders, Node from) {
      Separation now = Separation.of(holders);
      int machines = Separation.allMachines(holders);
      Predicate<Node> free = to -> !holders.contains(to);
      Predicate<Node> further = to -> Separation.of(replaced(holders, from, to)).compareTo(now) > 0;
      Predicate<Node> noCloser =
          to ->
              Separation.of(replaced(holders, from, to)).compareTo(now) >= 0
                  && Separation.allMachines(replaced(holders, from, to)) >= machines;
      Predicate<Node> ownMachine =
          to -> Separation.allMachines(replaced(holders, from, to)) > machines;
      boolean crowded = machines < holders.size();
      boolean cramped =
          crowded
              || now.zones() < Math.min(Placement.WANTED_MACHINES, holders.size())
                  && widest.zones() > 1;
      boolean overShare = loads.copies(from, table) > share;
      return Stream.concat(
          cramped
              ? Stream.concat(belowShare.stream(), ready.stream()).filter(free.and(further))
              : Stream.empty(),
          belowShare.stream()
              .filter(free)
              .filter(
                  to ->
                      overShare
                          || (forGaps && narrowsGap(from, to))
                          || crowded && ownMachine.test(to))
              .filter(noCloser));
    }

    private boolean narrowsGap(Node from, Node to) {
      long giver = loads.bytes(from);
      long taker = loads.bytes(to);
      return giver > meanBytes
          && taker < meanBytes
          && giver - taker > weight + meanBytes / TOLERANCE;
    }
  }

  /** Whether placement, given both copies, would let the old one go and no other. */
  private boolean staysAfter(Settled shard, Node from, Node to) {
    return Set.copyOf(placement.kept(shard.table.copies(), during(shard, from, to)))
        .equals(Set.copyOf(replaced(placement.nodes(shard.holders()), from, to)));
  }

  /** The holders while a copy moves: the one that goes comes first, and the one that comes last. */
  private static List<String> during(Settled shard, Node from, Node to) {
    return Stream.of(List.of(from.name()), shard.holders(), List.of(to.name()))
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  private static List<Node> replaced(List<Node> holders, Node from, Node to) {
    return holders.stream().map(node -> node.equals(from) ? to : node).toList();
  }
}
