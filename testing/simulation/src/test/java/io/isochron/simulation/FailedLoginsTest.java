package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Command;
import io.isochron.core.error.SqlState;
import io.isochron.gateway.users.FailedLogins;
import io.isochron.testkit.sim.SimWorld;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FailedLoginsTest {
  private static final int SECONDS = 3600;
  private static final int EACH_SECOND = 50;

  @Test
  void aFloodMakesFewEventsAndHidesNoAttemptThoughTheCatalogIsAwayForAWhile() {
    List<Command.FailedLogin> events = new ArrayList<>();
    new SimWorld(1)
        .run(
            Duration.ofHours(3),
            clock -> {
              Instant back = clock.now().plusSeconds(300);
              FailedLogins logins =
                  new FailedLogins(
                      clock,
                      "boss"::equals,
                      all -> {
                        if (clock.now().isBefore(back)) {
                          throw SqlState.UNAVAILABLE.error("no leader");
                        }
                        events.addAll(all);
                      });
              for (int second = 0; second < SECONDS; second++) {
                for (int i = 0; i < EACH_SECOND; i++) {
                  String madeUp = second + "\n" + i + "x".repeat(1000);
                  logins.note(madeUp, "127.0.0." + i, madeUp, "wrong");
                }
                logins.note("boss", "127.0.1." + second % 200, "", "wrong");
                clock.sleep(Duration.ofSeconds(1));
              }
              clock.sleep(Duration.ofMinutes(4));
            });

    assertThat(events).hasSizeLessThan(SECONDS / 10 + 100);
    assertThat(attempts(events)).isEqualTo(SECONDS * (EACH_SECOND + 1L));
    assertThat(attempts(events.stream().filter(it -> it.actor().login().equals("boss")).toList()))
        .isEqualTo(SECONDS);
    assertThat(events)
        .allMatch(it -> it.toString().length() < 400 && !it.toString().contains("\n"));
  }

  private static long attempts(List<Command.FailedLogin> events) {
    return events.stream().mapToLong(it -> Long.parseLong(it.detail().split(" ", 2)[0])).sum();
  }
}
