package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Replay a failure with {@code -Dsimulation.first=SEED -Dsimulation.seeds=1}. */
class SimulationTest {
  private static final long FIRST = Long.getLong("simulation.first", 1);
  private static final long SEEDS = Long.getLong("simulation.seeds", 200);

  @Test
  void thePromisesHoldThroughEveryKindOfFault(@TempDir Path folder) throws Exception {
    int jvms = Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 2, 8);
    Seeds.Totals totals = Seeds.runInJvms(FIRST, SEEDS, jvms, folder);
    assertThat(totals.failed()).as("seeds that failed, as printed above").isZero();
    assertThat(totals.seeds()).isEqualTo(SEEDS);
    assertThat(totals.deltas()).isGreaterThan(10 * (SEEDS - 1));
    assertThat(totals.reads()).isGreaterThan(50 * (SEEDS - 1));
    assertThat(totals.readingCold()).isGreaterThanOrEqualTo(SEEDS / 2);
  }
}
