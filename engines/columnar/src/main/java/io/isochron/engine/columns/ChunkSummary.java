package io.isochron.engine.columns;

import io.isochron.core.disk.BlockRef;

/**
 * What is kept in memory about a chunk: enough to pass over it without reading anything.
 *
 * @param sysFrom includes 0 if any row may have NULL there
 * @param sysTo is {@code CURRENT} at both ends if the chunk stores no SYS_TO
 * @param directory the block that lists its columns
 */
public record ChunkSummary(
    int rows, byte[] firstKey, byte[] lastKey, MinMax sysFrom, MinMax sysTo, BlockRef directory) {
  /** False only if no row here is valid at any delta from {@code first} to {@code last}. */
  boolean mayBeValid(long first, long last) {
    return sysFrom.min() <= last && sysTo.max() > first;
  }
}
