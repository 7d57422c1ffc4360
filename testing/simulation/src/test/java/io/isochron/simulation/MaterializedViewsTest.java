package io.isochron.simulation;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Replay a failure with {@code -Dviews.first=SEED -Dviews.seeds=1}. */
class MaterializedViewsTest {
  static LongStream seeds() {
    long first = Long.getLong("views.first", 1);
    return LongStream.range(first, first + Long.getLong("views.seeds", 6));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aViewEqualsItsQueryAtEveryDeltaThroughFaultsAndIsKeptAgainAfterThem(long seed) {
    ViewsRun.run(seed);
  }
}
