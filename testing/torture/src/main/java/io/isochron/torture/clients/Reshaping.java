package io.isochron.torture.clients;

import io.isochron.testkit.reshaping.Link;
import io.isochron.testkit.reshaping.Logbook;
import io.isochron.testkit.reshaping.Reshaper;
import java.time.Duration;
import java.util.SplittableRandom;

/** Rebuilds, renames, swaps, restores and drops tables that only its like use. */
final class Reshaping extends Client {
  private static final Duration MAX_WAIT = Duration.ofSeconds(3);

  private final Reshaper reshaper;

  Reshaping(Trial trial, SplittableRandom random, int number, Logbook book) {
    super(trial, random, number, MAX_WAIT, Duration.ofMillis(5));
    Link link = new JdbcLink(own(new Connections(trial, MAX_WAIT)), number);
    reshaper = new Reshaper(book, link, random, number);
  }

  @Override
  void turn() {
    reshaper.turn();
  }
}
