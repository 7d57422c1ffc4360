package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Replay a failure with {@code -Dsimulation.first=SEED -Drecoveries.seeds=1}. */
class RecoveriesTest {
  private static final long FIRST = Long.getLong("simulation.first", 1);
  private static final long SEEDS = Long.getLong("recoveries.seeds", 20);

  @Test
  void thePromisesHoldThoughTheCatalogIsRecoveredAmidEveryKindOfFault() {
    long losses =
        LongStream.range(FIRST, FIRST + SEEDS)
            .map(seed -> Simulation.runWithRecoveries(seed, Disasters.Bug.NONE))
            .sum();
    assertThat(losses).as("recoveries that lost deltas").isGreaterThanOrEqualTo(SEEDS / 4);
  }

  @ParameterizedTest
  @CsvSource({
    "NO_JUMP, names two states",
    "TRUSTED_TAIL, names two states",
    "EAGER_DELETION, too old to recover from"
  })
  void aPlantedBugIsCaught(Disasters.Bug bug, String complaint) {
    for (long seed = 1; seed <= 200; seed++) {
      try {
        var _ = Simulation.runWithRecoveries(seed, bug);
      } catch (AssertionError caught) {
        if (caught.getMessage().contains(complaint)) {
          return;
        }
        // Another check may notice the bug first, but then the bug must be why the seed fails.
        var _ = Simulation.runWithRecoveries(seed, Disasters.Bug.NONE);
      }
    }
    throw new AssertionError("no seed with %s fails with \"%s\"".formatted(bug, complaint));
  }
}
