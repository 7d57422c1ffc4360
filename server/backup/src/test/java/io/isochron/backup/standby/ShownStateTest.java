package io.isochron.backup.standby;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.state.Site;
import io.isochron.catalog.state.StreamPosition;
import io.isochron.client.OperatorMethods.SiteReport;
import io.isochron.core.run.SystemScheduler;
import java.time.Duration;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ShownStateTest {
  private static StreamPosition at(long delta) {
    return new StreamPosition(new UUID(1, 1), delta, 0, Instant.ofEpochSecond(delta));
  }

  @Test
  void aStandbyWaitsUntilThePrimarysClientsSeeADelta() {
    Iterator<Long> published = List.of(6L, 6L, 7L).iterator();
    ShownState shown =
        new ShownState(
            new SystemScheduler(1, _ -> {}),
            () -> new SiteReport(Site.PRIMARY, at(published.next())));
    assertThatThrownBy(() -> shown.await(at(7), Duration.ZERO)).hasMessageContaining("is behind");
    assertThat(shown.await(at(7), Duration.ofMinutes(1))).isNull();
    assertThat(published).isExhausted();
    assertThat(shown.await(at(6), Duration.ZERO)).isNull();
  }
}
