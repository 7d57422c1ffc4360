package io.isochron.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class HeapsTest {
  private final Heaps heaps = Heaps.of(Map.of("small", 1L, "large", 5L));

  @Test
  void theLeastFollowsEveryChange() {
    assertThat(heaps.least()).isEqualTo(1);
    assertThat(heaps.with("new", 0).least()).isZero();
    assertThat(heaps.with("large", 9).least()).isEqualTo(1);
    assertThat(heaps.with("small", 7).least()).isEqualTo(5);
    assertThat(heaps.without("small").least()).isEqualTo(5);
    assertThat(heaps.with("small", 7)).isEqualTo(Map.of("small", 7L, "large", 5L));
  }
}
