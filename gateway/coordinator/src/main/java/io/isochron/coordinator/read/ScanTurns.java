package io.isochron.coordinator.read;

import io.isochron.core.batch.Shards;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.core.run.Turns;
import io.isochron.nodeapi.ShardScan;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * Lets only so many statements begin a scan at once, since each asks all its shards together. A
 * turn ends when they have answered, whatever the client does, so others can wait for it.
 */
public final class ScanTurns {
  /** Twice as many would be more scans than two engine nodes take. */
  private static final int MOST_TURNS = 64;

  private static final int LEAST_TURNS = 8;
  private static final Duration LEAST_PATIENCE = Duration.ofSeconds(2);

  private final Scheduler scheduler;
  private final Turns turns;

  /** The turns take about so much memory, within limits. */
  public ScanTurns(Scheduler scheduler, long bytes) {
    this.scheduler = scheduler;
    turns = new Turns(Math.clamp(bytes / ShardScan.TABLE_BYTES, LEAST_TURNS, MOST_TURNS));
  }

  /** One statement's read of one table. It takes a turn for each 64 of the table's shards. */
  public final class Reader {
    private final int weight;

    // Guarded by this.
    private boolean admitted;
    private boolean hasTurn;
    private int unanswered;

    public Reader(int shards) {
      weight = Math.ceilDiv(shards, Shards.DEFAULT);
    }

    /**
     * Starts a shard's scan. The first waits for a turn for as long as the line moves.
     *
     * @param patience how long the line may stand still
     * @param cancellable makes a wait end if the statement is cancelled
     */
    public ShardScan start(
        Supplier<ShardScan> starter,
        Duration patience,
        UnaryOperator<CompletableFuture<Done>> cancellable) {
      if (join()) {
        await(
            weight,
            patience.compareTo(LEAST_PATIENCE) < 0 ? LEAST_PATIENCE : patience,
            cancellable);
        synchronized (this) {
          hasTurn = true;
        }
      }
      ShardScan scan;
      try {
        scan = starter.get();
      } catch (RuntimeException e) {
        leave();
        throw e;
      }
      Futures.always(scan.underWay(), this::leave);
      return scan;
    }

    /** Returns whether this is the first. */
    private synchronized boolean join() {
      unanswered++;
      boolean first = !admitted;
      admitted = true;
      return first;
    }

    private void leave() {
      boolean last;
      synchronized (this) {
        last = --unanswered == 0 && hasTurn;
        hasTurn &= !last;
      }
      if (last) {
        turns.giveBack(weight);
      }
    }
  }

  private void await(
      int weight, Duration patience, UnaryOperator<CompletableFuture<Done>> cancellable) {
    CompletableFuture<Done> turn = turns.take(weight);
    try {
      CompletableFuture<Done> wait = turn.isDone() ? turn : cancellable.apply(turn);
      for (long ended = turns.ended();
          !scheduler.awaitDone(wait, patience);
          ended = turns.ended()) {
        if (ended == turns.ended()) {
          throw SqlState.OUT_OF_MEMORY.error(
              "this gateway has as many statements scanning as it can hold, and none has finished within max_wait; run fewer at once");
        }
      }
      Futures.join(wait);
    } catch (RuntimeException e) {
      turns.abandon(turn, weight);
      throw e;
    }
  }
}
