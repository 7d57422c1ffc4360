package io.isochron.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.state.Node;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LayoutTest {
  private static ClusterConfig spread(String machines, Map<String, Integer> counts) {
    return ClusterConfig.spread(List.of(machines.split(" ")), 7000, counts);
  }

  private static List<NodeConfig> members(String machines, Map<String, Integer> counts) {
    return spread(machines, counts).withRole(Node.CATALOG);
  }

  @Test
  void fiveMachinesOrMoreGetFiveMembersUnlessToldOtherwise() {
    assertThat(members("a b c d", Map.of())).hasSize(3);
    assertThat(members("a b c d e", Map.of()))
        .extracting(NodeConfig::machine)
        .containsExactlyInAnyOrder("a", "b", "c", "d", "e");
    assertThat(members("a b c d e f g", Map.of(Node.CATALOG, 3))).hasSize(3);
  }

  @Test
  void membersAreSpreadOverTheZonesInWhateverOrderTheMachinesAreListed() {
    String machines = "a@x b@x c@x d@x e@x f@y g@y h@y i@z j@z";
    List<NodeConfig> members = members(machines, Map.of("spare", 1));
    assertThat(members).extracting(NodeConfig::machine).doesNotHaveDuplicates();
    assertThat(members)
        .extracting(NodeConfig::zone)
        .containsExactlyInAnyOrder("x", "x", "y", "y", "z", "z");
    assertThat(members).filteredOn(NodeConfig::spare).hasSize(1);
    assertThatThrownBy(() -> spread("a@ b", Map.of())).hasMessageContaining("name a zone");
  }

  @Test
  void aSpareIsStoredAsOneAndIsNoCatalogByItself(@TempDir Path folder) {
    ConfigFile file = ConfigFile.in(folder);
    ClusterConfig config = spread("a@x=catalog,gateway b@y=spare", Map.of());
    file.write(config);
    assertThat(file.read()).isEqualTo(config);
    assertThat(file.read().node("catalog-2").toNode().spare()).isTrue();
    assertThatThrownBy(config.without("catalog-1")::check)
        .hasMessageContaining("needs a node of the role catalog");
  }
}
