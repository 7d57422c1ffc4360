package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Replay a failure with {@code -Dresumed.first=SEED -Dresumed.seeds=1}. */
class ResumedWritesTest {
  private static final long FIRST = Long.getLong("resumed.first", 1);
  private static final long SEEDS = Long.getLong("resumed.seeds", 8);

  @Test
  void aWriteInPartsCommitsWholeOrNotAtAllWhicheverGatewaysFail() {
    assertThat(LongStream.range(FIRST, FIRST + SEEDS).map(Simulation::runWithResumedWrites).sum())
        .isGreaterThan(SEEDS - 1);
  }
}
