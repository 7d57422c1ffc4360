package io.isochron.host.copy;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.state.DeltaGaps;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class ServerViewsTest {
  @Test
  void noViewAnswersAtADeltaThatARecoverySkipped() {
    DeltaGaps gaps = DeltaGaps.NONE.plus(new DeltaGaps.Gap(10, 12, 1000, Instant.EPOCH, null));
    assertThat(ServerViews.readable(gaps, 3, 1005)).containsExactly(3L, 11L, 1000L, 1006L);
    assertThat(ServerViews.readable(gaps, 3, 999)).containsExactly(3L, 11L);
    assertThat(ServerViews.readable(gaps, 500, 1000)).containsExactly(1000L, 1001L);
    assertThat(ServerViews.readable(gaps, 1002, 1001)).isEmpty();
  }
}
