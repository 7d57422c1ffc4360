package io.isochron.rpc;

import static io.netty.channel.SelectStrategy.SELECT;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PollingTest {
  private long span;
  private final Polling polling = new Polling(() -> span);

  @Test
  void withNoSpanALoopSleepsUnlessItHasTasks() throws Exception {
    assertThat(polling.calculateStrategy(() -> 3, false)).isEqualTo(SELECT);
    assertThat(polling.calculateStrategy(() -> 3, true)).isEqualTo(3);
    assertThat(polling.vainNanos()).isZero();
  }

  @Test
  void aLoopLooksForEventsUntilItsSpanIsOver() throws Exception {
    span = Long.MAX_VALUE;
    assertThat(polling.calculateStrategy(() -> 0, false)).isZero();
    assertThat(polling.calculateStrategy(() -> 2, false)).isEqualTo(2);
    assertThat(polling.vainNanos()).isPositive();

    span = 100_000;
    while (polling.calculateStrategy(() -> 0, false) != SELECT) {}
  }
}
