package io.isochron.catalog.machine;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.ClockReading;
import io.isochron.catalog.state.Lineage;
import io.isochron.catalog.state.Node;
import io.isochron.core.bytes.Codec;
import java.time.Duration;
import java.time.Instant;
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

  @Test
  void twoStartsFromTheSameDisksPartThoughBothBeginWithAnEntryThatHasNoTime() {
    Lineage first = startedAt(Instant.parse("2027-01-05T12:00:00Z"));
    Lineage second = startedAt(Instant.parse("2027-01-05T12:01:00Z"));

    assertThat(first.lastSharedIndex(second)).isEqualTo(1);
  }

  private static Lineage startedAt(Instant time) {
    Request form = new Request.Bootstrap(new UUID(1, 1), List.of(Script.node("row-1")));
    CatalogState disks =
        Rules.apply(CatalogState.UNFORMED, 1, Entry.untimed(form), Labels.NONE).state();
    Entry reading =
        Entry.untimed(new Request.ReadClocks())
            .with(new ClockReading(time, Duration.ZERO, 3, true));
    return Rules.apply(disks, 3, reading.beginning(2), Labels.NONE).state().lineage();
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
