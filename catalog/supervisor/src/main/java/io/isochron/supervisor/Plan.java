package io.isochron.supervisor;

import io.isochron.catalog.Command;
import io.isochron.catalog.Loads;
import io.isochron.catalog.Placement;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.Shards;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The next step for every shard. A new copy is registered first, which keeps the stages it will
 * need; an old one is let go only once all that stay can stand without it.
 *
 * <p>A copy that is missing is registered at once. One that only moves waits for the pace.
 */
final class Plan {
  private static final int MOVES_AN_ENTRY = 256;

  /** Says whether a shard's other holders may be let go. */
  interface Handovers {
    boolean canStandAlone(Table table, int shard, List<Node> staying);
  }

  private final Placement placement;
  private final MoveRateLimit pace;
  private final Loads loads;
  private final boolean sized;
  private final List<Command.Move> moves = new ArrayList<>();
  private final List<Balance.Settled> settled = new ArrayList<>();
  private boolean waiting;

  /** Without the sizes, nothing that is paced begins. */
  Plan(
      Collection<Table> tables,
      Placement placement,
      Loads.@Nullable Weights sizes,
      MoveRateLimit pace,
      Handovers handovers) {
    this.placement = placement;
    this.pace = pace;
    sized = sizes != null;
    loads = new Loads(sizes == null ? Loads.Weights.EQUAL : sizes);
    pace.recount();
    tables.forEach(this::count);
    for (Table table : tables) {
      for (int shard = 0; shard < Shards.COUNT && moves.size() < MOVES_AN_ENTRY; shard++) {
        step(table, shard, handovers);
      }
    }
    List<String> engines =
        tables.stream().flatMap(table -> table.copies().stream()).distinct().toList();
    for (String engine : sized ? engines : List.<String>of()) {
      waiting |=
          placement.usable(engine).stream().anyMatch(node -> node.up() && !pace.hasRoom(node));
      moves.addAll(
          new Balance(engine, placement, loads, pace).plan(settled, MOVES_AN_ENTRY - moves.size()));
    }
  }

  List<Command.Move> moves() {
    return moves;
  }

  /** Whether nothing will be due until the nodes, the tables or their sizes change. */
  boolean isFinal() {
    return moves.isEmpty() && !waiting;
  }

  private void count(Table table) {
    for (var shard : table.shards()) {
      List<Node> kept = placement.kept(table.copies(), shard.holders());
      kept.forEach(node -> loads.add(node, table.id()));
      Node newest = placement.nodes(shard.holders()).getLast();
      if (kept.size() < shard.holders().size() && kept.contains(newest)) {
        pace.countUnderWay(newest, loads.weight(table.id(), newest.role()));
      }
    }
  }

  private void step(Table table, int shard, Handovers handovers) {
    List<String> present = table.shards().get(shard).holders();
    List<String> wanted = placement.wanted(table.id(), table.copies(), present, loads);
    List<Node> holders = placement.nodes(present);
    if (wanted.equals(present)) {
      if (holders.stream().allMatch(Node::up)) {
        settled.add(new Balance.Settled(table, shard));
      }
      return;
    }
    waiting = true;
    List<String> added = wanted.stream().filter(name -> !present.contains(name)).toList();
    if (added.isEmpty()) {
      if (handovers.canStandAlone(table, shard, placement.nodes(wanted))) {
        moves.add(new Command.Move(table.id(), shard, present, wanted));
      }
    } else if (!onlyMoves(holders, wanted) || begins(table, placement.nodes(added))) {
      moves.add(
          new Command.Move(
              table.id(),
              shard,
              present,
              Stream.concat(present.stream(), added.stream()).toList()));
    }
  }

  /** Whether each new holder only takes the place of one that still serves. */
  private static boolean onlyMoves(List<Node> holders, List<String> wanted) {
    return wanted.size() <= holders.size()
        && holders.stream().allMatch(node -> node.up() || wanted.contains(node.name()));
  }

  private boolean begins(Table table, List<Node> receivers) {
    boolean room = sized && receivers.stream().allMatch(pace::hasRoom);
    if (room) {
      receivers.forEach(node -> pace.begin(node, loads.weight(table.id(), node.role())));
    }
    return room;
  }
}
