package io.isochron.catalog.machine;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.core.bytes.Codec;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class LineageTest {
  @Test
  void anElectionAddsAtMost25BytesToTheState() {
    List<Node> nodes = List.of(Node.of("row", "row", "here", "here"));
    Request form = new Request.Bootstrap(new UUID(1, 1), nodes);
    CatalogState state =
        Rules.apply(CatalogState.UNFORMED, 1, Entry.untimed(form), Labels.NONE).state();
    for (long term = 2; term <= 100_000; term++) {
      Request start = new Request.Start("row", state.nodes().get("row").boot(), term, 0);
      state = Rules.apply(state, term, Entry.untimed(start).beginning(term), Labels.NONE).state();
    }
    assertThat(Codec.of(CatalogState.class).encode(state).length).isLessThan(25 * 100_000);
  }
}
