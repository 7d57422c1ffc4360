package io.isochron.host.copy;

import io.isochron.core.batch.Shards;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Scheduler;
import io.isochron.host.stage.Stages;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Whether large writes are coming one after another. Checkpoints and merges then wait, within
 * bounds, because they would take the disk from the seals and the cores from the applies.
 * Thread-safe.
 */
public final class Rush {
  /** A change of this many bytes to one shard is part of a large write. */
  private static final long LARGE_BYTES = 256 << 10;

  /**
   * This long after a large apply, the other engines should be done and the next write arriving.
   */
  private static final Duration LULL = Duration.ofSeconds(4);

  // A copy waits from once to twice these, by its shard, so that they do not all catch up at once.
  private static final int LEAST_APPLIES = 10;
  private static final Duration LEAST_WAIT = Duration.ofSeconds(30);

  private final Scheduler scheduler;
  private final Stages stages;
  private volatile @Nullable Deadline lull;

  public Rush(Scheduler scheduler, Stages stages) {
    this.scheduler = scheduler;
    this.stages = stages;
  }

  /** Notes that a copy has applied a change of this size. */
  void applied(long bytes) {
    if (bytes >= LARGE_BYTES) {
      lull = scheduler.deadline(LULL);
    }
  }

  /** Whether a copy should go on putting off the upkeep that it has owed for so long. */
  boolean holdsBack(int shard, int applies, long waitedNanos) {
    double allowance = 1 + (double) shard / Shards.COUNT;
    Deadline next = lull;
    return (next != null && !next.hasPassed() || stages.isReceivingBulk())
        && applies <= allowance * LEAST_APPLIES
        && waitedNanos < allowance * LEAST_WAIT.toNanos()
        && stages.hasRoomToSpare();
  }
}
