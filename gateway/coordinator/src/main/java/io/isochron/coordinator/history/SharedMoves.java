package io.isochron.coordinator.history;

import io.isochron.core.run.Deadline;
import io.isochron.core.run.Done;
import io.isochron.core.run.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Lets a gateway's statements share one move of a table's history. A move that nobody waits for
 * stands still for a while before it is given up. So a client that times out and asks again loses
 * none of the work. Thread-safe.
 */
final class SharedMoves {
  private static final Duration GRACE = Duration.ofMinutes(1);
  private static final Duration GLANCE = Duration.ofMillis(100);

  private final Scheduler scheduler;
  private final Map<Integer, Shared> byTable = new ConcurrentHashMap<>();

  SharedMoves(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /**
   * Waits for any move that does a part of the work, and then makes its own for what is left. After
   * a cancel it may block until that one is given up, or is finished for another statement.
   */
  void run(int table, long horizon, Pace pace, Consumer<Pace> move) {
    Shared own = new Shared(horizon, pace);
    for (Shared other; (other = byTable.putIfAbsent(table, own)) != null; ) {
      if (!other.isWorthAwaiting(horizon, pace)) {
        move.accept(pace);
        return;
      }
      while (!scheduler.awaitDone(other.ended, GLANCE)) {
        if (pace.cancelled().getAsBoolean()) {
          throw Move.cancellation();
        }
      }
    }
    try {
      move.accept(pace.sharedBy(own::isGivenUp, own::isUnwanted, own::warn));
    } finally {
      byTable.remove(table);
      own.ended.complete(Done.DONE);
    }
  }

  private final class Shared {
    final CompletableFuture<Done> ended = new CompletableFuture<>();
    private final long horizon;
    private final Duration maxWait;

    // Guarded by this.
    private final List<Pace> waiters = new ArrayList<>();
    private Deadline grace = scheduler.deadline(GRACE);

    Shared(long horizon, Pace first) {
      this.horizon = horizon;
      maxWait = first.maxWait();
      waiters.add(first);
    }

    /** Takes on a statement that it suits. If it suits nobody, it ends and so makes way. */
    synchronized boolean isWorthAwaiting(long wanted, Pace pace) {
      if (horizon <= wanted && maxWait.compareTo(pace.maxWait()) <= 0) {
        return waiters.add(pace);
      }
      if (isUnwanted()) {
        grace = scheduler.deadline(Duration.ZERO);
      }
      return waiters.isEmpty();
    }

    synchronized boolean isUnwanted() {
      if (waiters.removeIf(it -> it.cancelled().getAsBoolean())) {
        grace = scheduler.deadline(GRACE);
      }
      return waiters.isEmpty();
    }

    synchronized boolean isGivenUp() {
      return isUnwanted() && grace.hasPassed();
    }

    synchronized void warn(String trouble) {
      waiters.forEach(it -> it.warnings().accept(trouble));
    }
  }
}
