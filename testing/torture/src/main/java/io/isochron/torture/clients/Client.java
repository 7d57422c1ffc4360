package io.isochron.torture.clients;

import io.isochron.torture.history.Event;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** A thread that takes turns at the cluster until it is closed. */
abstract class Client {
  private static final Duration AFTER_FAILURE = Duration.ofMillis(50);
  private static final Duration GRACE = Duration.ofSeconds(10);

  final Trial trial;
  final SplittableRandom random;
  final int number;
  private final Duration rest;
  private final List<Connections> owned = new ArrayList<>();
  private final Connections connections;
  private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
  private volatile boolean stopping;

  Client(Trial trial, SplittableRandom random, int number, Duration maxWait, Duration rest) {
    this.trial = trial;
    this.random = random;
    this.number = number;
    this.rest = rest;
    connections = new Connections(trial, maxWait);
    owned.add(connections);
  }

  abstract void turn() throws SQLException;

  /** Further connections, which end with the client. */
  final Connections own(Connections more) {
    owned.add(more);
    return more;
  }

  /**
   * Every third client hops at each request. The others keep to one gateway while it answers, or a
   * paused gateway would soon hold them all and nothing would happen behind its back.
   */
  final Connection connection() throws SQLException {
    return connections.near(number % 3 == 2 ? random.nextInt(1 << 10) : number);
  }

  final boolean isStopping() {
    return stopping;
  }

  final void start() {
    Thread.ofPlatform()
        .daemon()
        .name(getClass().getSimpleName() + "-" + number)
        .uncaughtExceptionHandler((_, failure) -> ended.completeExceptionally(failure))
        .start(this::run);
  }

  private void run() {
    while (!stopping) {
      long began = trial.history.now();
      try {
        turn();
      } catch (SQLException e) {
        trial.failed("", Event.NONE, began, e);
        backOff();
      }
      LockSupport.parkNanos(random.nextLong(2 * rest.toNanos()));
    }
    ended.complete(true);
  }

  static void backOff() {
    LockSupport.parkNanos(AFTER_FAILURE.toNanos());
  }

  final void askToStop() {
    stopping = true;
  }

  /** Waits for the last turn to enter the history, and cuts it short if it is stuck. */
  final void awaitEnd() {
    for (boolean done = false; !done; owned.forEach(Connections::close)) {
      done = ended.copy().completeOnTimeout(false, GRACE.toMillis(), TimeUnit.MILLISECONDS).join();
    }
  }
}
