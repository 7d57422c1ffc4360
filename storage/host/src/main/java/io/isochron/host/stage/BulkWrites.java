package io.isochron.host.stage;

import io.isochron.core.run.Deadline;
import io.isochron.core.run.Scheduler;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What large writes are doing on this node, and how far its checkpoints are behind them.
 * Thread-safe.
 */
public final class BulkWrites {
  /** The share of its bound at which the backlog settles under writes that never pause. */
  public static final double STEADY_BACKLOG = 0.6;

  /** A message, or a change to one shard, of this size is part of a large write. */
  public static final long LARGE_BYTES = 256 << 10;

  /** After its last chunk, a write has been sealed or has stalled within this time. */
  private static final Duration SEALING = Duration.ofMillis(300);

  /** So long after a large write was applied, no next write is taken to be on its way. */
  private static final Duration LULL = Duration.ofSeconds(2);

  /** Far less than makes a gateway give up on a node. */
  private static final Duration PAUSE = Duration.ofMillis(250);

  private final Scheduler scheduler;
  private final long mostBacklogBytes;
  private final AtomicLong backlogBytes = new AtomicLong();

  /** How many more of those bytes checkpoints may take up while large writes flow. */
  private final AtomicLong allowance = new AtomicLong();

  private final AtomicInteger applies = new AtomicInteger();
  private volatile Deadline sealed;
  private volatile Deadline lull;

  public BulkWrites(Scheduler scheduler, long mostBacklogBytes) {
    this.scheduler = scheduler;
    this.mostBacklogBytes = mostBacklogBytes;
    sealed = scheduler.deadline(Duration.ZERO);
    lull = sealed;
  }

  /**
   * Notes a message of chunks, and says how long its gateway is to pause. It does while the backlog
   * is over its bound, which slows it, since it has only so many bytes in flight.
   */
  public Duration arrived(long bytes) {
    if (bytes < LARGE_BYTES) {
      return Duration.ZERO;
    }
    sealed = scheduler.deadline(SEALING);
    lull = scheduler.deadline(LULL);
    return backlog() <= 1 ? Duration.ZERO : PAUSE;
  }

  /** Notes that a copy begins to apply a staged change, whose commit is therefore over. */
  public void applying(long bytes) {
    backlogBytes.addAndGet(bytes);
    double fullness = Math.min(1, backlog() / STEADY_BACKLOG);
    allowance.addAndGet((long) (bytes * fullness * fullness * fullness));
    if (bytes >= LARGE_BYTES) {
      sealed = scheduler.deadline(Duration.ZERO);
      lull = scheduler.deadline(LULL);
    }
  }

  /** Runs the apply of a staged change of this size. */
  public void whileApplying(long bytes, Runnable apply) {
    int large = bytes >= LARGE_BYTES ? 1 : 0;
    applies.addAndGet(large);
    try {
      apply.run();
    } finally {
      if (large > 0) {
        lull = scheduler.deadline(LULL);
      }
      applies.addAndGet(-large);
    }
  }

  /** Whether a large write is arriving, being sealed or being applied. */
  public boolean hasOneInHand() {
    return awaitsDisk() || applies.get() > 0;
  }

  /** Notes that changes of this size no longer wait for a checkpoint. */
  public void checkpointed(long bytes) {
    long left = backlogBytes.addAndGet(-bytes);
    boolean flowing = areFlowing();
    allowance.updateAndGet(had -> flowing ? Math.min(had - bytes, left) : 0);
  }

  /**
   * Whether checkpoints are behind their pace. That rises with the backlog, from nothing to the
   * writes' own at {@link #STEADY_BACKLOG}, so no write meets a sudden change in the disk's load.
   * It rises slowly at first: a file that is merged before its checkpoint is never written at all.
   */
  public boolean allowsCheckpoint() {
    return allowance.get() > 0;
  }

  /** Whether a large write is arriving or being sealed, and so needs the disk. */
  public boolean awaitsDisk() {
    return !sealed.hasPassed();
  }

  /** Whether large writes are coming one after another, and so need the cores. */
  public boolean areFlowing() {
    return applies.get() > 0 || !lull.hasPassed();
  }

  /** The staged bytes that have been applied and not checkpointed, as a share of their bound. */
  public double backlog() {
    return (double) backlogBytes.get() / mostBacklogBytes;
  }
}
