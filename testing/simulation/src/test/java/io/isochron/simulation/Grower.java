package io.isochron.simulation;

import io.isochron.catalog.Command;
import io.isochron.catalog.FailureDomains;
import io.isochron.catalog.Placement;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Shard;
import io.isochron.catalog.state.Table;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * An operator who adds and removes engine nodes, and asks for second copies, so that shards move.
 */
final class Grower {
  private static final int MOST_ADDED = 3;

  private final SimCluster cluster;
  private final Sessions sessions;
  private final SplittableRandom random;

  /**
   * Never an engine's first node, nor with zones its second, so that a table can always be put in
   * any engine.
   */
  private final List<SimNode> dispensable;

  private int added;

  Grower(SimCluster cluster, Sessions sessions, SplittableRandom random) {
    this.cluster = cluster;
    this.sessions = sessions;
    this.random = random;
    dispensable =
        new ArrayList<>(
            cluster.withRole(
                node ->
                    node.isEngine()
                        && !node.name().matches(cluster.zones > 0 ? ".*-[12]" : ".*-1")));
  }

  Done changeSomething(SimNode.Gateway gateway) {
    Command command = anyCommand(sessions.latest(gateway));
    try {
      gateway.writes().run(command, Sessions.MAX_WAIT);
    } catch (IsochronException e) {
      // An engine may lack a second node, and a node may never have been admitted.
      if (e.state() != SqlState.INVALID_PARAMETER && e.state() != SqlState.UNDEFINED_OBJECT) {
        throw e;
      }
    }
    return Done.DONE;
  }

  private Command anyCommand(CatalogState state) {
    Table table = sessions.any(List.copyOf(state.tables().values()));
    String engine = sessions.any(table.engines());
    int kind = random.nextInt(5);
    if (kind < 2 && added < MOST_ADDED) {
      added++;
      SimNode node = cluster.add(engine);
      node.mayBeOutside = true;
      cluster.start(node);
      dispensable.add(node);
      return new Command.AddNode(node.member);
    } else if (kind < 4 && !dispensable.isEmpty()) {
      SimNode node = dispensable.remove(random.nextInt(dispensable.size()));
      node.mayBeOutside = true;
      return new Command.RetireNode(node.name());
    }
    return new Command.SetEngines(
        table.id(), Stream.concat(table.engines().stream(), Stream.of(engine)).toList());
  }

  /** Whether no node is leaving, and no shard has a holder to spare. */
  static boolean hasFinished(CatalogState state) {
    Placement placement = new Placement(state.nodes(), FailureDomains.of(state));
    for (Table table : state.tables().values()) {
      for (Shard shard : table.shards()) {
        if (placement.kept(table.copies(), shard.holders()).size() < shard.holders().size()) {
          return false;
        }
      }
    }
    return state.nodes().values().stream().noneMatch(Node::leaving);
  }
}
