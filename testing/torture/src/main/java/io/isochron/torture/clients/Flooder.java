package io.isochron.torture.clients;

import io.isochron.torture.history.Event;
import java.sql.SQLException;
import java.time.Duration;
import java.util.SplittableRandom;

/** Sends COPYs of all sizes, one straight after another, however far behind the engines are. */
final class Flooder extends Client {
  private static final int MOST_ROWS = 3000;

  /** Too many for the catalog to carry, and few enough to commit at a high rate. */
  private static final int MIDDLING_ROWS = 300;

  Flooder(Trial trial, SplittableRandom random, int number) {
    super(trial, random, number, Duration.ofSeconds(3), Duration.ofNanos(1));
  }

  @Override
  void turn() throws SQLException {
    String table = trial.tables().get(number % trial.tables().size());
    int rows = random.nextBoolean() ? MIDDLING_ROWS : 1 + Trial.skewed(random, MOST_ROWS);
    Step step = Step.random(trial, random, Step.Way.COPY, table, rows);
    if (new Attempt(trial, connection(), trial.newLabel()).runAlone(step).delta() == Event.NONE) {
      backOff();
    }
  }
}
