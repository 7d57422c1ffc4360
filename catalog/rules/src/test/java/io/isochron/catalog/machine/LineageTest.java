package io.isochron.catalog.machine;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.core.bytes.Codec;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class LineageTest {
  @Test
  void anElectionAddsAtMost25BytesToTheState() {
    assertThat(bytesAfter100000Elections()).isLessThan(25 * 100_000);
  }

  @Test
  @ExpectedToFail(
      value = "the list of terms is never trimmed",
      withExceptions = AssertionError.class)
  void theStateDoesNotGrowWithEveryElection() {
    assertThat(bytesAfter100000Elections()).isLessThan(1 << 20);
  }

  private static int bytesAfter100000Elections() {
    List<Node> nodes = List.of(Node.of("row", "row", "here", "here"));
    Request form = new Request.Bootstrap(new UUID(1, 1), nodes);
    CatalogState state =
        Rules.apply(CatalogState.UNFORMED, 1, Entry.untimed(form), Labels.NONE).state();
    for (long term = 2; term <= 100_000; term++) {
      Request start = new Request.Start("row", state.nodes().get("row").boot(), term, 0);
      state = Rules.apply(state, term, Entry.untimed(start).beginning(term), Labels.NONE).state();
    }
    return Codec.of(CatalogState.class).encode(state).length;
  }
}
