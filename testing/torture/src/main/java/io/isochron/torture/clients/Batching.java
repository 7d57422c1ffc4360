package io.isochron.torture.clients;

import io.isochron.testkit.batching.Batcher;
import java.time.Duration;
import java.util.SplittableRandom;

/** Sends batches to tables with constraints that only its like use. */
final class Batching extends Client {
  private static final Duration MAX_WAIT = Duration.ofSeconds(3);

  final Batcher batcher;

  Batching(Trial trial, SplittableRandom random, int number) {
    super(trial, random, number, MAX_WAIT, Duration.ofMillis(40));
    batcher =
        new Batcher(new JdbcLink(own(new Connections(trial, MAX_WAIT)), number), random, number);
  }

  @Override
  void turn() {
    batcher.turn();
  }
}
