package io.isochron.node;

import static io.isochron.node.Sizing.Rights.IDLE_CLASS;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.config.ClusterConfig;
import io.isochron.config.NodeConfig;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LoopRanksTest {
  private final ClusterConfig config =
      ClusterConfig.spread(
          List.of("a=catalog,gateway,memory,row", "b=memory,column,analytic"), 7000, Map.of());

  private List<Integer> ranks(String name, int cores) {
    NodeConfig node = config.node(name);
    return LoopRanks.of(config, node, Sizing.of(config, node, 32L << 30, cores, IDLE_CLASS));
  }

  @Test
  void aGatewayAndAMemoryNodeEachGetACoreBeforeEitherGetsASecond() {
    assertThat(ranks("gateway-1", 8)).containsExactly(0, 2, 3, 4, 6);
    assertThat(ranks("memory-1", 8)).containsExactly(1, 5);
    assertThat(ranks("row-1", 8)).isEmpty();
  }

  @Test
  void onlyTheNodesOfOneMachineShareAnOrder() {
    assertThat(ranks("memory-2", 8)).containsExactly(0, 1);
  }
}
