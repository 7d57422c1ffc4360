package io.isochron.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.isochron.catalog.state.DeltaGaps.Gap;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DeltaGapsTest {
  private static final Instant NOON = Instant.parse("2030-01-01T12:00:00Z");
  private static final List<Long> DELTAS = List.of(1L, 2L, 3L, 10L, 20L, 21L, 22L);
  private static final DeltaGaps GAPS =
      DeltaGaps.NONE
          .plus(new Gap(2, 3, 10, NOON, null))
          .plus(new Gap(10, 10, 20, NOON.plusNanos(1000), null));

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void deltasAreCountedAcrossGaps() {
    for (long number = 0; number <= 22; number++) {
      long upTo = number;
      assertThat(GAPS.countUpTo(number))
          .isEqualTo(DELTAS.stream().filter(it -> it <= upTo).count());
    }
    assertThat(LongStream.rangeClosed(1, 7).map(GAPS::numberOf)).containsExactlyElementsOf(DELTAS);
    assertThat(LongStream.of(0, 2, 3, 4, 7, 99).map(back -> GAPS.before(22, back)))
        .containsExactly(22L, 20L, 10L, 3L, 0L, 0L);
  }

  @Test
  void skippedAndUnconfirmedNumbersAreRefused() {
    assertThat(LongStream.rangeClosed(0, 22).filter(it -> GAPS.hiding(it).isEmpty()))
        .containsExactly(0L, 1L, 2L, 10L, 20L, 21L, 22L);
    assertThatThrownBy(() -> GAPS.requireReadable(3)).hasMessageContaining("kept its changes");
    assertThatThrownBy(() -> GAPS.requireReadable(4))
        .hasMessageContainingAll("skipped", "2 and 10");
  }

  @Test
  void soAreTheTimesFromTheKeptLogsEndUntilTheCatalogRanAgain() {
    DeltaGaps ended = GAPS.endedAt(NOON.plusSeconds(60)).endedAt(NOON.plusSeconds(99));
    ended.requireKnownAt(NOON);
    assertThatThrownBy(() -> ended.requireKnownAt(NOON.plusSeconds(59)))
        .hasMessageContaining("recovered");
    ended.requireKnownAt(NOON.plusSeconds(60));
  }

  @Test
  void aLaterRecoveryFromTheSameLogPassesAllThatAnEarlierOneCanHaveGivenOut() {
    long first = DeltaGaps.NONE.nextNumber(7, NOON, NOON.plusSeconds(60), random);
    long second = DeltaGaps.NONE.nextNumber(7, NOON, NOON.plusSeconds(70), random);
    assertThat(second - first).isEqualTo(10_000_000);
    assertThat(second).as("a double holds it exactly").isLessThan(1L << 53);
  }

  @Test
  void aClockThatIsBehindStillGivesANumberFarBeyondTheHighest() {
    long highest = DeltaGaps.NONE.nextNumber(7, NOON, NOON, random);
    for (long seen : List.of(7L, highest)) {
      long next = DeltaGaps.NONE.nextNumber(seen, NOON, NOON.minusSeconds(3600), random);
      assertThat(next).isGreaterThan(highest + 1_000_000_000L);
      assertThat(DeltaGaps.NONE.nextNumber(seen, NOON, NOON.minusSeconds(3600), random))
          .isNotCloseTo(next, within(1_000_000_000L));
    }
  }
}
