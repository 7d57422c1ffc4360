package io.isochron.node;

import io.isochron.catalog.state.Node;
import io.isochron.config.ClusterConfig;
import io.isochron.config.NodeConfig;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The order in which a machine's event loops may have cores of their own. Each of its nodes works
 * out the same one.
 */
final class LoopRanks {
  /** A read takes about so many times longer in a gateway than in a memory node. */
  private static final int GATEWAY_LOOPS_A_MEMORY_LOOP = 3;

  private record Loop(String node, int turn, boolean isOfEngine) {}

  private LoopRanks() {}

  /** The rank of each of a node's loops; none if its loops may claim no core. */
  static List<Integer> of(ClusterConfig config, NodeConfig node, Sizing size) {
    List<Loop> loops = new ArrayList<>();
    for (NodeConfig other : Sizing.beside(config, node)) {
      boolean isMemory = other.role().equals(Sizing.MEMORY_ENGINE);
      if (isMemory || other.role().equals(Node.GATEWAY)) {
        for (int i = 0; i < size.lookupThreads(other.role()); i++) {
          loops.add(
              new Loop(other.name(), isMemory ? i * GATEWAY_LOOPS_A_MEMORY_LOOP : i, isMemory));
        }
      }
    }
    loops.sort(
        Comparator.comparingInt(Loop::turn)
            .thenComparing(Loop::isOfEngine)
            .thenComparing(Loop::node));
    return IntStream.range(0, loops.size())
        .filter(rank -> loops.get(rank).node.equals(node.name()))
        .boxed()
        .toList();
  }
}
