package io.isochron.coordinator.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.state.Node;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class FillsTest {
  /** A concurrent map shows a key twice if it is removed and put back during an iteration. */
  @Test
  void aNodeMayEndOneRequestAndBeginAnotherWhileTheyAreCounted() {
    Map<String, Integer> running =
        new AbstractMap<>() {
          @Override
          public Set<Map.Entry<String, Integer>> entrySet() {
            return Set.of(Map.entry("row-1", 1), Map.entry("row-1", 2));
          }
        };
    Node row = Node.of("row-1", "row", "here", "here");

    assertThat(new Fills(null, null, running).leastBusyFirst(new ArrayList<>(List.of(row))))
        .containsExactly(row);
  }
}
