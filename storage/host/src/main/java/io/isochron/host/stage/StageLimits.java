package io.isochron.host.stage;

/**
 * How much a node's staging area may use.
 *
 * @param cacheBytes memory for chunks that have not been applied yet, and as much again for those
 *     that are waiting to be written
 * @param mergeBytes memory for merging one shard's chunks; a larger stage is merged through files
 * @param budgetBytes disk for committed stages; past it, absent copies are no longer waited for,
 *     and past twice as much, new writes are pushed back
 * @param reserveBytes disk that new writes must leave free, so that the engine can still checkpoint
 */
public record StageLimits(long cacheBytes, long mergeBytes, long budgetBytes, long reserveBytes) {
  /** The free disk that writes need in order to go on unhindered. */
  public long roomBytes() {
    return budgetBytes + reserveBytes;
  }

  /** A stage up to this size needs no file of its own. */
  long sharedBytes() {
    return Math.min(1 << 20, budgetBytes / 32);
  }

  /** A change to one shard of this size is put on no more disks than its commit needs. */
  long bulkBytes() {
    return Math.min(256 << 10, cacheBytes / 4096);
  }
}
