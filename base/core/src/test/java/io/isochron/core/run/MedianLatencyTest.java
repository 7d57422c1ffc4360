package io.isochron.core.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class MedianLatencyTest {
  private final MedianLatency usual =
      new MedianLatency(Duration.ofNanos(1000), Duration.ofNanos(16_000));

  @Test
  void aFewVeryLongWaitsDoNotMoveIt() {
    for (int wait = 0; wait < 1000; wait++) {
      usual.record(wait % 4 == 0 ? Long.MAX_VALUE : 5000);
    }
    assertThat(usual.nanos()).isBetween(4000L, 6000L);
  }

  @Test
  void itStaysWithinItsBounds() {
    for (int wait = 0; wait < 100; wait++) {
      usual.record(1_000_000);
    }
    assertThat(usual.nanos()).isEqualTo(16_000);
    for (int wait = 0; wait < 100; wait++) {
      usual.record(0);
    }
    assertThat(usual.nanos()).isEqualTo(1000);
  }
}
