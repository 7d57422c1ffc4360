package io.isochron.console.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ComplaintsTest {
  private static final Trouble STUCK = new Trouble("It is stuck", "for a reason", false);

  private final List<String> log = new ArrayList<>();
  private final Complaints complaints = new Complaints(log::add, log::add);

  @Test
  void aPassingTroubleIsNotLogged() {
    complaints.review(List.of(STUCK), Duration.ZERO);
    complaints.review(List.of(), Duration.ofSeconds(5));

    assertThat(log).isEmpty();
  }

  @Test
  void aLastingTroubleIsLoggedNowAndThenAndWhenItEnds() {
    for (int seconds = 0; seconds < 400; seconds += 5) {
      complaints.review(List.of(STUCK), Duration.ofSeconds(seconds));
    }
    complaints.review(List.of(), Duration.ofSeconds(400));

    assertThat(log)
        .containsExactly(STUCK.text(), STUCK.text(), "No longer so, after 400 s: It is stuck");
  }
}
