package io.isochron.client.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class PulseTest {
  private static long patienceMillis(long ranMillis, long slowestMillis) {
    return Pulse.patience(
            Duration.ofMillis(ranMillis).toNanos(), Duration.ofMillis(slowestMillis).toNanos())
        .toMillis();
  }

  @Test
  void aSilentGatewayIsLeftInHalfTheTimeAfterWhichTheCatalogRollsItsWritesBack() {
    assertThat(patienceMillis(3_600_000, 9_000)).isLessThanOrEqualTo(2_500);
  }

  @Test
  void oneSlowAnswerCostsAShortLoadLittleMoreThanASecond() {
    assertThat(patienceMillis(4_000, 450)).isBetween(900L, 1_500L);
  }

  @Test
  void aLongLoadWaitsLongerThanAShortOne() {
    assertThat(patienceMillis(60_000, 1)).isGreaterThan(patienceMillis(2_000, 1));
  }
}
