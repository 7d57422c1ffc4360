package io.isochron.supervisor;

import io.isochron.catalog.Command;
import io.isochron.catalog.FailureDomains;
import io.isochron.catalog.Placement;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Shard;
import io.isochron.catalog.state.Table;
import io.isochron.engine.CopyId;
import io.isochron.nodeapi.HealthCalls;
import io.isochron.nodeapi.Peers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Follows the {@link Plan} for the shards, and forgets the leaving nodes that it has emptied. */
final class Repairs {
  /** All that a plan follows from. Commits change none of it. */
  private record Premises(
      Map<String, Node> nodes,
      Set<String> lost,
      Sizes.@Nullable Survey sizes,
      List<List<String>> layout) {}

  /**
   * How things stood when a shard was first seen with these holders, some of them to spare.
   *
   * @param lastChange those that stay must checkpoint this far; under steady writes they would
   *     never be quite level with the catalog
   * @param index and must have followed the catalog this far; one that held the shard before may
   *     otherwise report a copy that it has yet to drop
   */
  private record Handover(List<String> holders, long lastChange, long index) {}

  private final Duration replaceAfter;
  private final Watch watch;
  private final Sizes sizes;
  private final MoveRateLimit pace;
  private final Departures departures = new Departures();

  private Map<CopyId, Handover> handovers = Map.of();

  private @Nullable Premises nothingDueUnder;

  Repairs(Duration replaceAfter, Watch watch, Sizes sizes, MoveRateLimit pace) {
    this.replaceAfter = replaceAfter;
    this.watch = watch;
    this.sizes = sizes;
    this.pace = pace;
  }

  List<Command> due(CatalogState state) {
    List<Command> commands = new ArrayList<>(departures.due(state));
    Premises premises = premises(state);
    if (!premises.equals(nothingDueUnder)) {
      Map<CopyId, Handover> earlier = handovers;
      handovers = new HashMap<>();
      Placement placement =
          new Placement(state.nodes(), FailureDomains.of(state), premises.lost, down(state));
      Plan plan =
          new Plan(
              state.tables().values(),
              placement,
              premises.sizes,
              pace,
              (table, shard, staying) -> canStandAlone(table, shard, staying, earlier, state));
      nothingDueUnder = plan.isFinal() ? premises : null;
      if (!plan.moves().isEmpty()) {
        commands.addFirst(new Command.Place(plan.moves()));
      }
    }
    return commands;
  }

  /** One that has yet to start is expected at any moment. */
  private static Set<String> down(CatalogState state) {
    return state.nodes().values().stream()
        .filter(node -> !node.up() && node.boot() > 0)
        .map(Node::name)
        .collect(Collectors.toSet());
  }

  private Premises premises(CatalogState state) {
    Set<String> lost =
        state.nodes().values().stream()
            .filter(node -> watch.hasBeenSilentFor(node, replaceAfter))
            .map(Node::name)
            .collect(Collectors.toSet());
    List<List<String>> layout = new ArrayList<>();
    for (Table table : state.tables().values()) {
      layout.add(table.copies());
      table.shards().forEach(shard -> layout.add(shard.holders()));
    }
    return new Premises(state.nodes(), lost, sizes.current(state.nodes()), layout);
  }

  private boolean canStandAlone(
      Table table,
      int number,
      List<Node> staying,
      Map<CopyId, Handover> earlier,
      CatalogState state) {
    Shard shard = table.shards().get(number);
    CopyId id = new CopyId(table.id(), number);
    Handover mark = earlier.get(id);
    if (mark == null || !mark.holders.equals(shard.holders())) {
      mark = new Handover(shard.holders(), shard.lastChange(), state.index());
    }
    handovers.put(id, mark);
    List<Node> ready = new ArrayList<>();
    for (Node node : staying) {
      HealthCalls.Report report = watch.report(node);
      HealthCalls.CopyReport copy = watch.serving(node, id);
      if (report != null
          && report.index() >= mark.index
          && copy != null
          && copy.durable() >= Math.max(shard.released(), mark.lastChange)) {
        ready.add(node);
      } else if (node.up()) {
        return false;
      }
    }
    FailureDomains domains = FailureDomains.of(state);
    if (!domains.keepSafe(ready) && domains.keepSafe(Peers.holders(state, id))) {
      return false;
    }
    return ready.size() == staying.size()
        || domains.keepSafe(ready)
            && Peers.holders(state, id).stream()
                .filter(node -> !staying.contains(node))
                .allMatch(node -> isReplaced(node, table, ready));
  }

  /**
   * Whether a leaving or lost node can go though some holders that stay are down, as when a machine
   * is lost. Its own engine must not be the worse for that.
   */
  private static boolean isReplaced(Node node, Table table, List<Node> ready) {
    int wanted = Collections.frequency(table.copies(), node.role());
    long there = ready.stream().filter(other -> other.role().equals(node.role())).count();
    return (node.leaving() || !node.up()) && there >= (node.up() ? wanted : Math.min(1, wanted));
  }
}
