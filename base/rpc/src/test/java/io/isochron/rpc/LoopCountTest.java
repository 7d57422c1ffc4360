package io.isochron.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoopCountTest {
  private final LoopCount count = new LoopCount(4);

  private int after(int periods, double busy) {
    return IntStream.range(0, periods).map(_ -> count.after(busy)).reduce(0, (_, last) -> last);
  }

  @Test
  void loopsAreAddedAtOnceAndTakenAwayOnlyAfterACalm() {
    assertThat(after(100, 0.6)).isEqualTo(1);
    assertThat(after(1, 0.9)).isEqualTo(2);
    assertThat(after(100, 1.2)).isEqualTo(2);
    assertThat(after(10, 3.9)).isEqualTo(4);
    assertThat(after(3, 0.1)).isEqualTo(4);
    assertThat(after(100, 0.1)).isEqualTo(1);
    assertThat(after(100, -0.1)).as("a measure that has run behind").isEqualTo(1);
  }

  @Test
  void twoLoopsThatMostlyWakeUpBecomeOne() {
    after(1, 0.9);
    assertThat(after(10, 0.9)).isEqualTo(1);
  }
}
