package io.isochron.torture.clients;

import io.isochron.testkit.contention.Contender;
import io.isochron.testkit.contention.Contest;
import java.time.Duration;
import java.util.SplittableRandom;

/** Competes with its like for a few keys, unique values and parents. */
final class Contending extends Client {
  private static final Duration MAX_WAIT = Duration.ofSeconds(3);

  private final Contender contender;

  Contending(Trial trial, SplittableRandom random, int number, Contest contest) {
    super(trial, random, number, MAX_WAIT, Duration.ofMillis(5));
    contender =
        new Contender(contest, new JdbcLink(own(new Connections(trial, MAX_WAIT)), number), random);
  }

  @Override
  void turn() {
    contender.turn();
  }
}
