package io.isochron.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class SilencesTest {
  private static final long MILLI = Duration.ofMillis(1).toNanos();
  private static final long MINUTE = Duration.ofMinutes(1).toNanos();

  @Test
  void aLeaderThatKeepsPausingRaisesOneFalseAlarmAndIsThenWaitedFor() {
    Silences silences = new Silences(0);
    assertThat(silences.patience(MINUTE)).isEqualTo(Silences.LEAST_PATIENCE);

    int alarms = 0;
    for (long now = MINUTE; now < 2 * MINUTE; now += MINUTE / 6) {
      boolean isMissed = 250 * MILLI > silences.patience(now);
      alarms += isMissed ? 1 : 0;
      silences.ended(250 * MILLI, isMissed, now);
    }

    assertThat(alarms).isOne();
    assertThat(silences.patience(10 * MINUTE)).isEqualTo(Silences.LEAST_PATIENCE);
  }

  @Test
  void onePauseIsNoSlownessButManyAre() {
    LostTime lost = new LostTime();
    lost.slept(10 * MILLI, MINUTE);
    assertThat(lost.leastPercent()).isZero();

    for (int i = 0; i < 100; i++) {
      lost.slept(10 * MILLI, 30 * MILLI);
    }
    assertThat(lost.leastPercent()).isEqualTo(66);
  }
}
