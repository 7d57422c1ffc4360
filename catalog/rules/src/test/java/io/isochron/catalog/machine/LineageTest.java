package io.isochron.catalog.machine;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.ClockReading;
import io.isochron.catalog.state.Lineage;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.wire.Followed;
import io.isochron.core.bytes.Codec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class LineageTest {
  @Test
  void anElectionAddsAtMost25BytesToTheState() {
    assertThat(bytesAfter100000Elections()).isLessThan(25 * 100_000);
  }

  @Test
  void theStateDoesNotGrowWithEveryElection() {
    assertThat(bytesAfter100000Elections()).isLessThan(1 << 20);
  }

  @Test
  void twoStartsFromTheSameDisksPartThoughBothBeginWithAnEntryThatHasNoTime() {
    Lineage first = startedAt(Instant.parse("2027-01-05T12:00:00Z"));
    Lineage second = startedAt(Instant.parse("2027-01-05T12:01:00Z"));

    assertThat(first.lastSharedIndex(second)).isEqualTo(1);
  }

  /** A lineage, beside the one that it would be if nothing were forgotten. */
  private record Twins(Lineage trimmed, Lineage whole) {
    Twins plus(Lineage.Stretch next) {
      return new Twins(trimmed.plus(next).keeping(3), whole.plus(next));
    }
  }

  @Test
  void forgettingChangesNoComparisonThatIsNotRefused() {
    int refused = 0;
    int compared = 0;
    for (int seed = 1; seed <= 100; seed++) {
      List<Twins> all = branchingHistory(new Random(seed));
      for (Twins node : all) {
        Followed followed = Followed.of(node.trimmed);
        for (Twins catalog : all) {
          boolean isOnlyOlder = node.whole.firstNotIn(catalog.whole) == null;
          if (followed.isTooFarFrom(catalog.trimmed)) {
            assertThat(isOnlyOlder).isFalse();
            refused++;
            continue;
          }
          assertThat(node.trimmed.firstNotIn(catalog.trimmed))
              .isEqualTo(node.whole.firstNotIn(catalog.whole));
          long shared = node.whole.lastSharedDelta(catalog.whole);
          assertThat(node.trimmed.lastSharedDelta(catalog.trimmed))
              .isBetween(shared, isOnlyOlder ? Long.MAX_VALUE : shared);
          compared += isOnlyOlder || catalog.trimmed.forgotten().isEmpty() ? 0 : 1;
        }
      }
    }
    assertThat(refused).isGreaterThan(1000);
    assertThat(compared).isGreaterThan(1000);
  }

  /** Elections, and now and then a recovery from any earlier log. */
  private static List<Twins> branchingHistory(Random random) {
    List<Twins> all = new ArrayList<>(List.of(new Twins(Lineage.NONE, Lineage.NONE)));
    for (long nth = 1; nth <= 50; nth++) {
      boolean recovers = random.nextInt(15) == 0;
      Twins from = recovers ? all.get(random.nextInt(all.size())) : all.getLast();
      all.add(
          from.plus(
              new Lineage.Stretch(nth, 10 * nth, Instant.EPOCH, 10 * nth - 1, nth, recovers)));
    }
    return all;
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
