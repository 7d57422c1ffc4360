package io.isochron.torture.clients;

import io.isochron.testkit.feeding.Feeder;
import java.time.Duration;
import java.util.SplittableRandom;

/** Checks its loads and sends late rows, to tables of its own. */
final class Feeding extends Client {
  private static final Duration MAX_WAIT = Duration.ofSeconds(3);

  final Feeder feeder;

  Feeding(Trial trial, SplittableRandom random, int number) {
    super(trial, random, number, MAX_WAIT, Duration.ofMillis(40));
    feeder =
        new Feeder(
            link -> new JdbcLink(own(new Connections(trial, MAX_WAIT)), number + link),
            random,
            number);
  }

  @Override
  void turn() {
    feeder.turn();
  }
}
