package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Replay a failure with {@code -Daudit.first=SEED -Daudit.seeds=1}. */
class AuditTest {
  private static final long FIRST = Long.getLong("audit.first", 1);
  private static final long SEEDS = Long.getLong("audit.seeds", 10);

  @Test
  void everyRetainedDeltaKeepsItsChecksumOnEveryEngineAndOlderOnesAreRefused() {
    List<Auditor> runs =
        LongStream.range(FIRST, FIRST + SEEDS)
            .mapToObj(seed -> AuditRun.run(seed, Plant.NONE))
            .toList();
    int checked = runs.stream().mapToInt(Auditor::checked).sum();
    int cold = runs.stream().mapToInt(Auditor::checkedCold).sum();
    int refused = runs.stream().mapToInt(Auditor::refused).sum();
    System.out.printf(
        "seeds %d to %d: %d deltas checked, %d of them cold, and %d refused%n",
        FIRST, FIRST + SEEDS - 1, checked, cold, refused);
    assertThat((long) checked).isGreaterThan(10 * (SEEDS - 1));
    assertThat((long) cold).isGreaterThanOrEqualTo(5 * (SEEDS - 1));
    assertThat((long) refused).isGreaterThanOrEqualTo(SEEDS - 1);
  }

  @Test
  void checkTableShowsUpAnEngineThatSkipsADelta() {
    // In some runs the archiver or a lookup notices first.
    Stream<Throwable> failures =
        LongStream.rangeClosed(1, 40)
            .mapToObj(seed -> catchThrowable(() -> AuditRun.run(seed, Plant.SKIPPED_DELTA)));
    assertThat(
            failures.anyMatch(
                it -> it != null && it.getMessage().contains("[each engine's checksum")))
        .isTrue();
  }
}
