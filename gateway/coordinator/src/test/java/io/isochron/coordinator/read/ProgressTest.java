package io.isochron.coordinator.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Shard;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.TableHistory;
import io.isochron.engine.CopyId;
import io.isochron.nodeapi.HealthCalls;
import io.isochron.nodeapi.HealthCalls.Condition;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ProgressTest {
  private static Progress.CopyState stateOfEmptyCopy(Condition condition) {
    Node node = Node.of("memory-1", "memory", "here", "here");
    Shard shard = new Shard(List.of(node.name()), 5, List.of());
    Table table =
        new Table(
            1,
            "t",
            List.of(),
            List.of("memory"),
            0,
            5,
            0,
            TableHistory.whole(null, null),
            List.of(shard));
    Map<CopyId, HealthCalls.CopyReport> copies =
        Map.of(new CopyId(1, 0), new HealthCalls.CopyReport(condition, 0, 0));
    HealthCalls.Report report =
        new HealthCalls.Report(node.currentBoot(), 0, false, copies, null, null, null, null);
    return Progress.status(CatalogState.UNFORMED, table, 0, node, report).state();
  }

  @Test
  void aCopyThatReplaysItsRedoLogIsNotSaidToBeRebuilt() {
    assertThat(stateOfEmptyCopy(Condition.SERVING)).isEqualTo(Progress.CopyState.LAGGING);
    assertThat(stateOfEmptyCopy(Condition.REBUILDING)).isEqualTo(Progress.CopyState.REBUILDING);
  }
}
