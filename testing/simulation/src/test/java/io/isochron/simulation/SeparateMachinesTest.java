package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The whole simulation, with proofs by beacons that memory nodes read for the gateways. */
class SeparateMachinesTest {
  private static final long FIRST = Long.getLong("simulation.first", 1);
  private static final long SEEDS = Long.getLong("simulation.seeds", 20);

  @Test
  void thePromisesHoldThroughEveryKindOfFault() {
    long looks =
        LongStream.range(FIRST, FIRST + SEEDS)
            .map(seed -> Simulation.runOnMachines(seed, false))
            .sum();
    assertThat(looks).isGreaterThan(50 * SEEDS);
  }

  @Test
  void theyHoldThroughRecoveriesOfTheCatalog() {
    assertThat(
            LongStream.range(FIRST, FIRST + Math.ceilDiv(SEEDS, 4))
                .map(Simulation::recoverOnMachines)
                .sum())
        .isGreaterThan(5 * SEEDS);
  }

  @Test
  void aBeaconThatShowsAnEntryOnlyOnceItHasCommittedIsCaught() {
    assertThatThrownBy(
            () -> LongStream.rangeClosed(1, 200).forEach(it -> Simulation.runOnMachines(it, true)))
        .isInstanceOf(AssertionError.class)
        .satisfies(it -> System.out.println("LATE: " + it.getMessage().lines().limit(2).toList()));
  }
}
