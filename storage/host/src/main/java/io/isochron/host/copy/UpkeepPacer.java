package io.isochron.host.copy;

import io.isochron.core.run.Deadline;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Locks;
import io.isochron.core.run.Scheduler;
import io.isochron.core.run.Signal;
import io.isochron.core.run.YieldPoint;
import io.isochron.host.stage.BulkWrites;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;
import java.util.function.IntSupplier;

/**
 * Fits a node's checkpoints and merges in between large writes. While those flow, one merge runs at
 * a time, and one checkpoint, and both pause for a write. The further work falls behind, the
 * shorter its pauses, so that no write meets a sudden flood. Thread-safe.
 */
public final class UpkeepPacer {
  /** Work that has waited this long is overdue. Once it is late, its pauses end over as long. */
  static final Duration PATIENCE = Duration.ofSeconds(30);

  /**
   * Overdue checkpoints go round the copies in this time, at even gaps. Only then are they late.
   */
  static final Duration ROUND = PATIENCE.multipliedBy(2);

  /** A checkpoint that has begun holds its copy's files, so it takes a step at least this often. */
  static final Duration LONGEST_YIELD = Duration.ofSeconds(1);

  /** Beside a write, a merge rests up to so many times as long as it works. */
  private static final int MOST_REST = 3;

  private static final Duration GLANCE = Duration.ofMillis(10);
  private static final int URGENT_AT_ONCE = 3;

  private final Scheduler scheduler;
  private final BulkWrites writes;
  private final BooleanSupplier hasRoom;
  private final Lane checkpoints;
  private final Lane merges;

  /** While {@code hasRoom} is false, stages must not be left to pile up. */
  public UpkeepPacer(Scheduler scheduler, BulkWrites writes, BooleanSupplier hasRoom) {
    this.scheduler = scheduler;
    this.writes = writes;
    this.hasRoom = hasRoom;
    checkpoints = new Lane();
    merges = new Lane();
  }

  BulkWrites writes() {
    return writes;
  }

  /** Runs a checkpoint in its turn. At each yield point it leaves the disk to a commit. */
  void checkpoint(Runnable work) {
    Deadline overdue = scheduler.deadline(PATIENCE);
    Deadline latest = scheduler.deadline(PATIENCE.multipliedBy(2).plus(ROUND));
    DoubleSupplier slack =
        () -> Math.min(slackUntil(latest), 2 - 2 * writes.backlog() / BulkWrites.STEADY_BACKLOG);
    Runnable giveWay =
        () -> {
          double left = Math.max(0, slack.getAsDouble());
          pauseWhile(writes::awaitsDisk, LONGEST_YIELD.toNanos() * left * left);
        };
    checkpoints.run(
        () -> {
          if (slack.getAsDouble() <= 0) {
            return URGENT_AT_ONCE;
          }
          boolean isBehind = writes.allowsCheckpoint();
          boolean isItsTurn = overdue.hasPassed() && checkpoints.isTimeForNext(ROUND);
          return isItsTurn || isBehind && !writes.awaitsDisk() ? 1 : 0;
        },
        () -> YieldPoint.with(giveWay, Futures.asSupplier(work)));
  }

  /**
   * Runs a merge in its turn. It begins between two writes if it can, when cores are idle, and
   * slows down for the next one. It never stops, since an apply may need what it holds.
   */
  void merge(Runnable work) {
    Deadline forAGap = scheduler.deadline(PATIENCE.dividedBy(3));
    Deadline latest = scheduler.deadline(PATIENCE.multipliedBy(2));
    AtomicLong workingSince = new AtomicLong();
    Runnable giveWay =
        () -> {
          long worked = scheduler.nanoTime() - workingSince.get();
          if (worked >= GLANCE.toNanos() && !YieldPoint.isInAHurry()) {
            double rest = (double) worked * MOST_REST * slackUntil(latest);
            pauseWhile(writes::hasOneInHand, Math.min(rest, (double) LONGEST_YIELD.toNanos()));
            workingSince.set(scheduler.nanoTime());
          }
        };
    merges.run(
        () -> {
          if (latest.hasPassed()) {
            return URGENT_AT_ONCE;
          }
          return writes.hasOneInHand() && !forAGap.hasPassed() ? 0 : 1;
        },
        () -> {
          workingSince.set(scheduler.nanoTime());
          YieldPoint.with(giveWay, Futures.asSupplier(work));
        });
  }

  /** 1 until work is late, and then falling to 0. It is 0 while the disk is short of room. */
  private double slackUntil(Deadline latest) {
    return hasRoom.getAsBoolean()
        ? (double) latest.remainingUpTo(PATIENCE).toNanos() / PATIENCE.toNanos()
        : 0;
  }

  private void pauseWhile(BooleanSupplier isInTheWay, double mostNanos) {
    Deadline end = scheduler.deadline(Duration.ofNanos((long) mostNanos));
    while (isInTheWay.getAsBoolean() && !end.hasPassed()) {
      scheduler.sleep(end.remainingUpTo(GLANCE));
    }
  }

  /**
   * Whether the checkpoint of so many staged bytes has time to wait for a merge, and gains by it.
   */
  boolean mayMergeFirst(long bytes) {
    return bytes >= BulkWrites.LARGE_BYTES && !writes.areFlowing() && hasRoom.getAsBoolean();
  }

  /** A queue of one kind of work. */
  private final class Lane {
    /** Held by the first in line. */
    private final ReentrantLock first = new ReentrantLock(true);

    private final AtomicInteger waiting = new AtomicInteger();
    private final AtomicInteger running = new AtomicInteger();
    private final Signal finished = new Signal();
    private volatile long lastBegunAt = scheduler.nanoTime() - ROUND.toNanos();

    /** The most that have waited since none did. */
    private final AtomicInteger longest = new AtomicInteger(1);

    /** Whether the next must begin, for the whole queue to begin at even gaps within some time. */
    boolean isTimeForNext(Duration round) {
      return scheduler.nanoTime() - lastBegunAt >= round.toNanos() / longest.get();
    }

    void run(IntSupplier limit, Runnable work) {
      BooleanSupplier mayStart = () -> !writes.areFlowing() || running.get() < limit.getAsInt();
      int place = waiting.incrementAndGet();
      longest.updateAndGet(most -> place == 1 ? 1 : Math.max(most, place));
      Locks.holding(
          first,
          () -> {
            while (!mayStart.getAsBoolean()) {
              finished.await(mayStart, scheduler.deadline(GLANCE));
            }
            lastBegunAt = scheduler.nanoTime();
            waiting.decrementAndGet();
            running.incrementAndGet();
          });
      try {
        work.run();
      } finally {
        running.decrementAndGet();
        finished.raise();
      }
    }
  }
}
