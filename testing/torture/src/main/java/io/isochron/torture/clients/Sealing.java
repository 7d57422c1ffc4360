package io.isochron.torture.clients;

import io.isochron.testkit.reshaping.Notary;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;

/** Seals and verifies tags of a table that only it uses. */
final class Sealing extends Client {
  private static final Duration MAX_WAIT = Duration.ofSeconds(3);

  private final Notary notary;

  Sealing(Trial trial, SplittableRandom random, int number, List<Notary> all) {
    super(trial, random, number, MAX_WAIT, Duration.ofMillis(5));
    notary =
        new Notary(new JdbcLink(own(new Connections(trial, MAX_WAIT)), number), random, number);
    all.add(notary);
  }

  @Override
  void turn() {
    notary.turn();
  }
}
