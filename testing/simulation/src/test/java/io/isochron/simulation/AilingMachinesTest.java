package io.isochron.simulation;

import static io.isochron.simulation.Simulation.FIRST_WITH_ZONES;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Replay a failure with {@code -Dailing.first=SEED -Dailing.seeds=1}. */
class AilingMachinesTest {
  private static final long FIRST = Long.getLong("ailing.first", 1);
  private static final long SEEDS = Long.getLong("ailing.seeds", 10);

  @Test
  void thePromisesHoldWhileMachinesAndZonesAreSilentSlowOrFlapping() {
    long deltas =
        LongStream.range(FIRST, FIRST + SEEDS)
            .map(seed -> seed % 2 == 0 ? seed : FIRST_WITH_ZONES + seed)
            .map(seed -> Simulation.runWithAilments(seed).deltas())
            .sum();
    assertThat(deltas).isGreaterThan(10 * (SEEDS - 1));
  }
}
