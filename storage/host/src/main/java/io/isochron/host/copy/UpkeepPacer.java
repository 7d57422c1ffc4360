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
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;

/**
 * Fits a node's checkpoints and merges in between large writes. While those flow, one merge runs at
 * a time, and one checkpoint, at a pace that follows the backlog and pausing while a commit needs
 * the disk. Work that falls behind all the same gets more turns, at the writes' cost. Thread-safe.
 */
public final class UpkeepPacer {
  /** Work that has waited this long no longer gives way. */
  static final Duration PATIENCE = Duration.ofSeconds(30);

  /** A checkpoint that has begun holds its copy's files, so it takes a step at least this often. */
  static final Duration LONGEST_YIELD = Duration.ofSeconds(1);

  private static final Duration GLANCE = Duration.ofMillis(10);
  private static final int OVERDUE_AT_ONCE = 3;

  private final Scheduler scheduler;
  private final BulkWrites writes;
  private final BooleanSupplier hasRoom;
  private final Lane checkpoints = new Lane();
  private final Lane merges = new Lane();

  /** While {@code hasRoom} is false, stages must not be left to pile up. */
  public UpkeepPacer(Scheduler scheduler, BulkWrites writes, BooleanSupplier hasRoom) {
    this.scheduler = scheduler;
    this.writes = writes;
    this.hasRoom = hasRoom;
  }

  BulkWrites writes() {
    return writes;
  }

  /** Runs a checkpoint in its turn. At each yield point it leaves the disk to a commit. */
  void checkpoint(Runnable work) {
    Deadline overdue = scheduler.deadline(PATIENCE);
    BooleanSupplier isUrgent =
        () ->
            overdue.hasPassed()
                || writes.backlog() > BulkWrites.STEADY_BACKLOG
                || !hasRoom.getAsBoolean();
    Runnable giveWay =
        () -> {
          Deadline nextStep = scheduler.deadline(LONGEST_YIELD);
          while (writes.awaitsDisk() && !isUrgent.getAsBoolean() && !nextStep.hasPassed()) {
            scheduler.sleep(GLANCE);
          }
        };
    checkpoints.run(
        () -> {
          if (isUrgent.getAsBoolean()) {
            return OVERDUE_AT_ONCE;
          }
          return writes.awaitsDisk() || !writes.allowsCheckpoint() ? 0 : 1;
        },
        () -> YieldPoint.with(giveWay, Futures.asSupplier(work)));
  }

  /**
   * Runs a merge in its turn. It begins between two writes if it can, when cores are idle. It does
   * not pause for the next one, whose apply may need what it holds.
   */
  void merge(Runnable work) {
    Deadline overdue = scheduler.deadline(PATIENCE);
    Deadline forAGap = scheduler.deadline(PATIENCE.dividedBy(3));
    merges.run(
        () -> {
          if (overdue.hasPassed()) {
            return OVERDUE_AT_ONCE;
          }
          return writes.hasOneInHand() && !forAGap.hasPassed() ? 0 : 1;
        },
        work);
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

    private final AtomicInteger running = new AtomicInteger();
    private final Signal finished = new Signal();

    void run(IntSupplier limit, Runnable work) {
      BooleanSupplier mayStart = () -> !writes.areFlowing() || running.get() < limit.getAsInt();
      Locks.holding(
          first,
          () -> {
            while (!mayStart.getAsBoolean()) {
              finished.await(mayStart, scheduler.deadline(GLANCE));
            }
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
