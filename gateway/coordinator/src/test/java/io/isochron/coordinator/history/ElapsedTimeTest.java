package io.isochron.coordinator.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.state.Age;
import io.isochron.testkit.sim.SimProcess;
import io.isochron.testkit.sim.SimWorld;
import java.time.Duration;
import java.time.Instant;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

class ElapsedTimeTest {
  private static final Age HALF_AN_HOUR = Age.parse("30 minutes");

  @Test
  void aStepOfTheTimeOfDayAgesNothing() {
    play(
        (process, elapsed) -> {
          process.sleep(Duration.ofHours(1));
          Instant committed = process.now();
          process.sleep(Duration.ofSeconds(100));
          process.stepClock(Duration.ofHours(1));
          assertThat(elapsed.ago(HALF_AN_HOUR)).isBefore(committed);

          process.sleep(Duration.ofMinutes(28));
          assertThat(elapsed.ago(HALF_AN_HOUR)).isBefore(committed);
          process.sleep(Duration.ofMinutes(1));
          assertThat(elapsed.ago(HALF_AN_HOUR)).isAfter(committed);
          process.sleep(Duration.ofMinutes(2));
          assertThat(elapsed.ago(HALF_AN_HOUR)).isEqualTo(process.now().minusSeconds(1800));
        });
  }

  @Test
  void whatWasStampedWhileTheTimeWasBehindIsKeptAsLong() {
    play(
        (process, elapsed) -> {
          process.sleep(Duration.ofHours(2));
          process.stepClock(Duration.ofHours(-1));
          Instant committed = elapsed.observe();
          process.stepClock(Duration.ofHours(1));
          elapsed.observe();
          process.sleep(Duration.ofMinutes(29));
          assertThat(elapsed.ago(HALF_AN_HOUR)).isBefore(committed);
        });
  }

  @Test
  void aProcessThatHasJustStartedWaitsOutTheAgeButAtMostAnHour() {
    play(
        (process, elapsed) -> {
          process.sleep(Duration.ofMinutes(29));
          assertThat(elapsed.ago(HALF_AN_HOUR)).isEqualTo(Instant.EPOCH);
          process.sleep(Duration.ofMinutes(32));
          assertThat(elapsed.ago(Age.parse("7 days")))
              .isEqualTo(process.now().minus(Duration.ofDays(7)));
        });
  }

  private static void play(BiConsumer<SimProcess, ElapsedTime> test) {
    new SimWorld(1)
        .run(
            Duration.ofDays(1),
            clock -> {
              ElapsedTime elapsed = new ElapsedTime(clock::now, clock);
              elapsed.observe();
              test.accept((SimProcess) clock, elapsed);
            });
  }
}
