package io.isochron.console.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TroubleLogTest {
  private static final Trouble STUCK = new Trouble("It is stuck", "for a reason", false);

  private final List<String> log = new ArrayList<>();
  private final TroubleLog troubleLog = new TroubleLog(log::add, log::add);

  @Test
  void aPassingTroubleIsNotLogged() {
    troubleLog.review(List.of(STUCK), Duration.ZERO);
    troubleLog.review(List.of(), Duration.ofSeconds(5));

    assertThat(log).isEmpty();
  }

  @Test
  void aLastingTroubleIsLoggedNowAndThenAndWhenItEnds() {
    for (int seconds = 0; seconds < 400; seconds += 5) {
      troubleLog.review(List.of(STUCK), Duration.ofSeconds(seconds));
    }
    troubleLog.review(List.of(), Duration.ofSeconds(400));

    assertThat(log)
        .containsExactly(STUCK.text(), STUCK.text(), "No longer so, after 400 s: It is stuck");
  }
}
