package io.isochron.gateway.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LatenciesTest {
  @Test
  void quantilesOfAnIntervalLieInTheBucketsOfItsSpans() {
    Latencies latencies = new Latencies();
    latencies.add(Long.MAX_VALUE / 2);
    Latencies.Counts before = latencies.counts();
    for (int i = 0; i < 1000; i++) {
      latencies.add(i < 980 ? 400_000 : 10_000_000);
    }

    Latencies.Counts interval = latencies.counts().since(before);

    assertThat(interval.total()).isEqualTo(1000);
    assertThat(interval.nanosAt(0.5)).isBetween(300_000L, 500_000L);
    assertThat(interval.nanosAt(0.99)).isBetween(7_000_000L, 10_000_000L);
    assertThat(before.nanosAt(0.5)).isEqualTo(30_000_000_000L);
  }
}
