package io.isochron.torture.clients;

import io.isochron.testkit.contention.Contender;
import io.isochron.testkit.contention.Contest;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;

/**
 * Competes with its like for a few keys, unique values and parents. Bystanders only add rows, all
 * at once.
 */
final class Contending extends Client {
  private static final Duration MAX_WAIT = Duration.ofSeconds(3);

  private static final long BEAT_NANOS = Duration.ofMillis(100).toNanos();

  private final Contender contender;
  private final boolean isBystander;

  Contending(
      Trial trial, SplittableRandom random, int number, Contest contest, boolean isBystander) {
    super(trial, random, number, MAX_WAIT, Duration.ofMillis(5));
    this.isBystander = isBystander;
    contender =
        new Contender(contest, new JdbcLink(own(new Connections(trial, MAX_WAIT)), number), random);
  }

  @Override
  void turn() {
    if (isBystander) {
      LockSupport.parkNanos(BEAT_NANOS - Math.floorMod(System.nanoTime(), BEAT_NANOS));
      contender.addNote();
    } else {
      contender.turn();
    }
  }
}
