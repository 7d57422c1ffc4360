package io.isochron.host;

import io.isochron.host.stage.StageLimits;
import java.time.Duration;

/**
 * An engine node's limits.
 *
 * @param applyRowsPerSecond caps how fast changes are applied; 0 is no cap
 * @param rebuildsAtOnce how many large copies may be rebuilt at the same time
 * @param checkpointDelay how long applied changes may rest on the stage alone
 * @param verifyPause the time between reading back one copy's files and the next's, on a node with
 *     few copies
 * @param unlistedBytes the weight of the records of cold files that may stay in the catalog
 */
public record HostSettings(
    long applyRowsPerSecond,
    int rebuildsAtOnce,
    Duration checkpointDelay,
    Duration verifyPause,
    StageLimits stage,
    long unlistedBytes) {
  /** Some three thousand files, and a quarter of the least room that a catalog has for them. */
  public static final long UNLISTED_BYTES = 1_000_000;

  private static final long LEAST_SCAN_BYTES = 16 << 20;

  /** A rebuild holds a backup's file whole, and several batches of what may be long rows. */
  private static final long HEAP_A_REBUILD = 192 << 20;

  /** The memory for small changes that are applied and not yet checkpointed. */
  long redoBytes() {
    return stage.cacheBytes() / 8;
  }

  /** The memory that all scans share. A node that caches no stage must still be able to scan. */
  long scanBytes() {
    return Math.max(LEAST_SCAN_BYTES, stage.cacheBytes());
  }

  /**
   * What stages, scans and cold indexes may hold together. The rest of the heap is the engine's.
   */
  long memoryBytes() {
    return 2 * scanBytes();
  }

  /** How many copies with few versions may be rebuilt beside the large ones. Each holds batches. */
  public int smallRebuildsAtOnce() {
    return Math.clamp(scanBytes() / LEAST_SCAN_BYTES, 2, 8);
  }

  /** How many names of cold files a sweep or a scrub holds, unless one move has more. */
  int coldNamesAtOnce() {
    return (int) Math.max(8, unlistedBytes / 50);
  }

  /** How long small changes gather before they are synced together. */
  Duration redoDelay() {
    return checkpointDelay.dividedBy(8);
  }

  /** The usual limits for a node with these cores and this heap. */
  public static HostSettings standard(long applyRowsPerSecond, int cores, long heapBytes) {
    long mergeBytes = Math.min(64 << 20, heapBytes / 4 / Math.max(2, cores));
    StageLimits stage = new StageLimits(heapBytes / 4, mergeBytes, 4L << 30, 256 << 20);
    return new HostSettings(
        applyRowsPerSecond,
        Math.max(1, (int) Math.min(cores / 2, heapBytes / HEAP_A_REBUILD)),
        Duration.ofSeconds(2),
        Duration.ofSeconds(10),
        stage,
        UNLISTED_BYTES);
  }
}
