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
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds the moves that even out one engine's nodes. No move goes where there is no room, or brings
 * a shard's copies closer together, and each does one of four things, none of which a later one can
 * undo while the sizes stay:
 *
 * <ol>
 *   <li>It takes a shard from a node whose disk is nearly full.
 *   <li>It takes its copies further apart.
 *   <li>It takes a shard from a node that has more than its share of that table, so that every
 *       table's reads and writes are spread.
 *   <li>It narrows a gap in bytes, within those shares.
 * </ol>
 *
 * <p>Where the third would bring the copies closer, other engines' copies may move along with it.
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

  /** What a pass looks for. */
  private enum Aim {
    RELIEF,
    SHARES,
    CHAINS,
    GAPS
  }

  /** One copy's part in a move. */
  private record Shift(Node from, Node to) {}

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
    return Stream.of(Aim.values())
        .filter(aim -> aim != Aim.RELIEF || nodes.stream().anyMatch(room::isOverfull))
        .map(aim -> plan(shards, most, aim))
        .filter(moves -> !moves.isEmpty())
        .findFirst()
        .orElse(List.of());
  }

  private List<Command.Move> plan(List<Settled> shards, int most, Aim aim) {
    List<Command.Move> moves = new ArrayList<>();
    Offer offer = null;
    for (var each = shards.iterator(); each.hasNext() && moves.size() < most; ) {
      Settled shard = each.next();
      if (offer == null || offer.table != shard.table.id()) {
        offer = new Offer(shard.table.id(), aim);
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
    private final Aim aim;
    private final long weight;
    private final int share;
    private final List<Node> ready;
    private final List<Node> belowShare;

    /** Holders from which no copy could go anywhere. Most of a table's shards lie alike. */
    private final Set<List<String>> barren = new HashSet<>();

    Offer(int table, Aim aim) {
      this.aim = aim;
      this.table = table;
      weight = loads.weight(table, engine);
      share = share(engine, table);
      ready =
          nodes.stream()
              .filter(pace::hasRoom)
              .sorted(Comparator.comparingLong(loads::bytes))
              .toList();
      belowShare = ready.stream().filter(node -> loads.copies(node, table) < share).toList();
    }

    Optional<Command.Move> moveOf(Settled shard) {
      if (!barren.add(shard.holders())) {
        return Optional.empty();
      }
      List<Node> holders = placement.nodes(shard.holders());
      for (Node from : holders) {
        if (from.role().equals(engine) && placement.isUsable(from)) {
          Stream<List<Shift>> options =
              switch (aim) {
                case RELIEF -> relievers(holders, from).map(to -> List.of(new Shift(from, to)));
                case CHAINS -> chains(holders, from);
                case SHARES, GAPS ->
                    receivers(holders, from).map(to -> List.of(new Shift(from, to)));
              };
          for (var each = options.iterator(); each.hasNext(); ) {
            List<Shift> option = each.next();
            if (isPossible(shard, option)) {
              return Optional.of(begin(shard, option));
            }
            barren.remove(shard.holders()); // A smaller shard may fit.
          }
        }
      }
      return Optional.empty();
    }

    /** A copy that keeps up is worth more than even shares, or than a fourth machine. */
    private Stream<Node> relievers(List<Node> holders, Node from) {
      if (!room.isOverfull(from)) {
        return Stream.empty();
      }
      Separation now = Separation.of(holders);
      return Stream.concat(belowShare.stream(), ready.stream())
          .filter(to -> !holders.contains(to))
          .filter(to -> Separation.of(replaced(holders, from, to)).compareTo(now) >= 0);
    }

    private Stream<List<Shift>> chains(List<Node> holders, Node from) {
      return loads.copies(from, table) <= share
          ? Stream.empty()
          : belowShare.stream()
              .filter(to -> !holders.contains(to))
              .flatMap(to -> completions(holders, List.of(new Shift(from, to))));
    }

    /** Each further copy is of another engine, and goes where the last one leaves a hole. */
    private Stream<List<Shift>> completions(List<Node> holders, List<Shift> chain) {
      if (isNoCloser(holders, after(holders, chain))) {
        return Stream.of(chain);
      }
      return holders.stream()
          .filter(_ -> chain.size() < Placement.WANTED_MACHINES)
          .filter(other -> chain.stream().noneMatch(it -> it.from.role().equals(other.role())))
          .flatMap(other -> shiftBeside(chain.getLast().from, other, holders).stream())
          .flatMap(
              next ->
                  completions(holders, Stream.concat(chain.stream(), Stream.of(next)).toList()));
    }

    private Optional<Shift> shiftBeside(Node hole, Node from, List<Node> holders) {
      return placement.usable(from.role()).stream()
          .filter(to -> isBeside(to, hole) && !holders.contains(to) && pace.hasRoom(to))
          .filter(to -> loads.copies(to, table) < share(to.role(), table))
          .findFirst()
          .map(to -> new Shift(from, to));
    }

    private Stream<Node> receivers(List<Node> holders, Node from) {
      Separation now = Separation.of(holders);
      int machines = Separation.allMachines(holders);
      Predicate<Node> free = to -> !holders.contains(to);
      Predicate<Node> further = to -> Separation.of(replaced(holders, from, to)).compareTo(now) > 0;
      Predicate<Node> noCloser = to -> isNoCloser(holders, replaced(holders, from, to));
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
                          || (aim == Aim.GAPS && narrowsGap(from, to))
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

  private int share(String role, int table) {
    List<Node> all = placement.usable(role);
    int copies = all.stream().mapToInt(node -> loads.copies(node, table)).sum();
    return Math.ceilDiv(copies, Math.max(1, all.size()));
  }

  private static boolean isBeside(Node one, Node other) {
    return one.machine().equals(other.machine())
        || (one.zone() != null && one.zone().equals(other.zone()));
  }

  private static boolean isNoCloser(List<Node> before, List<Node> after) {
    return Separation.of(after).compareTo(Separation.of(before)) >= 0
        && Separation.allMachines(after) >= Separation.allMachines(before);
  }

  /**
   * Whether there is room, and placement would then let the old copies go. It may also drop a spare
   * whose zone a new copy now covers.
   */
  private boolean isPossible(Settled shard, List<Shift> shifts) {
    if (!shifts.stream().allMatch(it -> room.fits(it.to, shard.id()))) {
      return false;
    }
    List<Node> planned = after(placement.nodes(shard.holders()), shifts);
    List<Node> kept = placement.kept(shard.table.copies(), during(shard, shifts));
    return planned.containsAll(kept)
        && shifts.stream().allMatch(it -> kept.contains(it.to))
        && Separation.of(kept).zones() == Separation.of(planned).zones();
  }

  private Command.Move begin(Settled shard, List<Shift> shifts) {
    int table = shard.table.id();
    for (Shift shift : shifts) {
      loads.remove(shift.from, table);
      loads.add(shift.to, table);
      room.release(shift.from, shard.id());
      room.take(shift.to, shard.id());
      pace.begin(shift.to, loads.weight(table, shift.to.role()));
    }
    return new Command.Move(table, shard.shard, shard.holders(), during(shard, shifts));
  }

  /** The holders while copies move: those that go come first, and those that come last. */
  private static List<String> during(Settled shard, List<Shift> shifts) {
    return Stream.of(
            shifts.stream().map(it -> it.from.name()).toList(),
            shard.holders(),
            shifts.stream().map(it -> it.to.name()).toList())
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  private static List<Node> after(List<Node> holders, List<Shift> shifts) {
    List<Node> changed = holders;
    for (Shift shift : shifts) {
      changed = replaced(changed, shift.from, shift.to);
    }
    return changed;
  }

  private static List<Node> replaced(List<Node> holders, Node from, Node to) {
    return holders.stream().map(node -> node.equals(from) ? to : node).toList();
  }
}
